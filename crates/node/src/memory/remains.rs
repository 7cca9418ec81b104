//! Reports the mail that exited threads keep here, and unloads it when the leader wants that memory.
//!
//! Such a thread has saved its mail and never runs again, so giving up its copy loses no work. It is then restored
//! as a lost thread is: where there is room, or when its turn comes.

use crate::hosting::jobs::Hosted;
use crate::hosting::resident::Resident;
use crate::session::Session;
use std::cmp::Reverse;
use std::time::Duration;
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::entry::Op;
use tidewater_protocol::wire::control::Remains;
use tidewater_protocol::wire::worker::MAIL_REPORT_BYTES;

const MOST_LISTED: usize = 256;
/// A turn lasts this long, and as long again as a slow link would take for the mail.
const LEAST_TURN: Duration = Duration::from_secs(10);
const SLOW_BYTES_PER_S: u64 = 10 << 20;

impl Resident {
    fn keeps_only_mail(&self) -> bool {
        self.custody.is_settled()
            && self.copy.started
            && self.entry().exited
            && !self.copy.wishes.drained
    }
}

impl Session {
    pub fn largest_remains(&self, hosted: &Hosted) -> Vec<Remains> {
        // Less than that takes nothing of the node's capacity.
        let all_bytes = hosted.worker.as_ref().map_or(0, |it| it.process.load().mail_bytes);
        if all_bytes <= super::mail_room::FREE_BYTES {
            return Vec::new();
        }
        let job = hosted.job.id;
        let threads = hosted
            .threads
            .iter()
            .map(|&thread| (thread, &self.threads[&ThreadKey { job, thread }]));
        // A worker tells only of large changes, so the rest is taken to be spread evenly.
        let rest_bytes =
            threads.clone().fold(all_bytes, |rest, it| rest.saturating_sub(it.1.copy.mail_bytes));
        let untold_bytes = (rest_bytes / hosted.threads.len().max(1) as u64).min(MAIL_REPORT_BYTES);
        let mut remains =
            Vec::from_iter(threads.filter(|it| it.1.keeps_only_mail()).map(|(thread, it)| {
                let mail_bytes = it
                    .copy
                    .mail_bytes
                    .saturating_add(untold_bytes)
                    .min(self.node.spec.memory_bytes);
                let turn = LEAST_TURN + Duration::from_secs(mail_bytes / SLOW_BYTES_PER_S);
                Remains {
                    thread,
                    mail_bytes,
                    has_had_turn: it.copy.started_at.is_some_and(|at| at.elapsed() > turn),
                }
            }));
        remains.sort_by_key(|it| Reverse(it.mail_bytes));
        remains.truncate(MOST_LISTED);
        remains
    }

    pub fn unload_remains(&mut self, job: JobId, Remains { thread, mail_bytes, .. }: Remains) {
        let key = ThreadKey { job, thread };
        if self.threads.get(&key).is_some_and(Resident::keeps_only_mail) {
            tracing::info!("the mail of thread {key}, which has exited, makes way");
            let all_bytes = self
                .worker(job)
                .map_or(0, |it| it.process.load().mail_bytes.min(it.mail_room.bytes()));
            self.shrink_mail_room(job, all_bytes.saturating_sub(mail_bytes));
            self.lose_by(key, |custody| custody.lose_copy_as(Op::Unhoused { bytes: mail_bytes }));
        }
    }
}
