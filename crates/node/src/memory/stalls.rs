//! Times how long all of a worker's threads have waited for other threads, or for room for mail.
//!
//! One node cannot tell that from a slow thread elsewhere, so the controller puts the reports together.

use crate::hosting::jobs::Hosted;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::wire::control::Stall;
use tidewater_protocol::wire::worker::ToWorker;

/// The most that one look counts for, so that a pause of the node is not taken for a wait.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// How often a worker is told that its job stands still.
const TELL_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Watch {
    lasted: Duration,
    looked_at: Option<Instant>,
    /// What `lasted` was when the worker was last told.
    told_after: Duration,
    /// The worker takes these for active, but they wait until some exited threads' mail is received.
    blocked_parents: u64,
}

impl Session {
    pub fn watch_for_stalls(&mut self, now: Instant) {
        let blocked_parents = self.count_blocked_parents();
        for (job, hosted) in &mut self.jobs {
            let Some(worker) = &mut hosted.worker else { continue };
            let watch = &mut worker.stall_watch;
            watch.blocked_parents = blocked_parents.get(job).copied().unwrap_or(0);
            let gap = watch.looked_at.replace(now).map_or(Duration::ZERO, |at| now - at);
            if worker.process.has_mail_moved() || self.fence.is_fenced() {
                (watch.lasted, watch.told_after) = Default::default();
            } else if worker.process.load().active_threads == watch.blocked_parents {
                watch.lasted += gap.min(LONGEST_GAP);
            }
        }
    }

    pub fn stall_of(&self, hosted: &Hosted) -> Option<Stall> {
        let worker = hosted.worker.as_ref()?;
        let load = worker.process.load();
        let is_at_rest = |&thread: &_| {
            let thread = &self.threads[&ThreadKey { job: hosted.job.id, thread }];
            thread.custody.is_settled() && thread.copy.started
        };
        let blocked_parents = worker.stall_watch.blocked_parents;
        (load.active_threads == blocked_parents).then(|| Stall {
            threads: hosted.threads.iter().filter(|thread| is_at_rest(thread)).count() as u64,
            lasted: worker.stall_watch.lasted,
            has_blocked_sender: load.blocked_senders > 0,
            has_blocked_parent: blocked_parents > 0,
            has_expectant_thread: load.expectant_threads > 0,
            refused_bytes: worker.mail_room.refused_bytes(),
        })
    }

    /// The controller's word may be from before the job went on again.
    pub fn on_job_stalled(&mut self, job: JobId) {
        let Some(worker) = &mut self.hosted(job).worker else { return };
        let watch = &mut worker.stall_watch;
        if watch.lasted >= watch.told_after + TELL_EVERY {
            watch.told_after = watch.lasted;
            let lasted = watch.lasted;
            worker.mail_room.note_starved();
            self.give_back_unused_mail_room(job, lasted);
            self.tell_worker(job, ToWorker::Stalled);
        }
    }
}
