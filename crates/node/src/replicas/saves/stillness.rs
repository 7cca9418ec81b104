//! Spares sleeping threads their timed checkpoints, each of which costs connections, kernel threads and syncs on two nodes.
//!
//! Invariant: only a checkpoint that the clock alone calls for is left out, and only if nothing in the worker has run since
//! the last. That is the worker's word, but a false one costs only its own job's time. See `journal/two-core-machines.md`.

use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::ThreadKey;
use tidewater_worker::host::Worker;

/// A worker that has been still for less is between two pieces of work.
const LEAST_STILL: Duration = Duration::from_secs(30);

/// Since when a worker has run no thread, and has held the same amount of mail.
#[derive(Default)]
pub struct Stillness {
    since: Option<Instant>,
    mail_bytes: u64,
}

impl Stillness {
    pub fn watch(&mut self, worker: &Worker) {
        let mail_bytes = worker.load().mail_bytes;
        self.note(worker.has_run(), mail_bytes, Instant::now());
    }

    fn note(&mut self, has_run: bool, mail_bytes: u64, now: Instant) {
        let has_changed = std::mem::replace(&mut self.mail_bytes, mail_bytes) != mail_bytes;
        self.since = self.since.filter(|_| !(has_run || has_changed)).or(Some(now));
    }

    fn began_before(&self, captured_at: Instant, now: Instant) -> bool {
        self.since.is_some_and(|since| since < captured_at && since + LEAST_STILL <= now)
    }
}

impl Session {
    /// Whether another checkpoint would hold the same, and lie on the same disks.
    pub(super) fn is_checkpoint_current(&mut self, key: ThreadKey, now: Instant) -> bool {
        let saving = &self.threads[&key].copy.saving;
        let captured_at = saving.last.filter(|_| saving.is_saved_here && saving.wanted.is_none());
        let worker = self.hosted(key.job).worker.as_mut();
        let is_still = captured_at.zip(worker).is_some_and(|(at, worker)| {
            // A run is told of only when it ends.
            let is_running = worker.process.load().runnable_now > 0;
            worker.stillness.watch(&worker.process);
            !is_running && worker.stillness.began_before(at, now)
        });
        is_still
            && (self.best_holders(key, now))
                .is_some_and(|best| best == self.threads[&key].copy.keeper.holders())
    }
}

#[test]
fn a_checkpoint_is_current_only_if_nothing_has_run_or_come_since_before_it() {
    let began = Instant::now();
    let at = |seconds| began + Duration::from_secs(seconds);
    let is_current = |captured_s, (has_run, mail_bytes), now_s| {
        let mut stillness = Stillness::default();
        stillness.note(true, 0, at(10));
        stillness.note(has_run, mail_bytes, at(15));
        stillness.note(false, mail_bytes, at(now_s));
        stillness.began_before(at(captured_s), at(now_s))
    };
    assert!(is_current(11, (false, 0), 70));
    assert!(!is_current(9, (false, 0), 70));
    assert!(!is_current(11, (false, 0), 20));
    assert!(!is_current(11, (true, 0), 70));
    assert!(!is_current(11, (false, 4096), 70));
}
