//! Bounds the mail that lies in a job's checkpoints although it has since been received.
//!
//! Threads that take turns at their worker's room for mail could each be saved with all of it. So once such mail
//! passes half the tenant's quota, each large record that is captured has older ones saved afresh.
//!
//! Invariant: that rewrites at most about twice what is captured anyway, even if no record shrinks.

use crate::session::Session;
use std::collections::{BTreeSet, VecDeque};
use tidewater_model::{ThreadId, ThreadKey};

/// One job's, on this node.
#[derive(Default)]
pub struct SavedMail {
    /// The threads whose last records were large, oldest first, with those sizes.
    records: VecDeque<(ThreadId, u64)>,
    refreshing: BTreeSet<ThreadId>,
}

impl SavedMail {
    /// Returns the threads to save afresh, so that the records come to no more than `most_bytes`.
    fn note(&mut self, thread: ThreadId, bytes: u64, most_bytes: u64) -> Vec<ThreadId> {
        self.records.retain(|(other, _)| *other != thread);
        let total_bytes = bytes + self.records.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let was_asked = self.refreshing.remove(&thread);
        let mut excess_bytes = total_bytes.saturating_sub(most_bytes).min(2 * bytes);
        let mut stale = Vec::new();
        while let Some((thread, bytes)) =
            self.records.pop_front_if(|_| excess_bytes > 0 && !was_asked)
        {
            excess_bytes = excess_bytes.saturating_sub(bytes);
            stale.push(thread);
        }
        self.refreshing.extend(&stale);
        self.records.extend((bytes > 0).then_some((thread, bytes)));
        stale
    }
}

impl Session {
    /// The thread has been captured for a checkpoint, with so much record beyond its first part.
    pub fn note_saved_mail(&mut self, key: ThreadKey, bytes: u64) {
        let held_bytes = self.worker(key.job).map_or(0, |worker| worker.process.load().mail_bytes);
        let node_bytes = self.node.spec.memory_bytes;
        let hosted = self.hosted(key.job);
        let most_bytes = held_bytes.saturating_add(hosted.most_bytes.min(node_bytes) / 2);
        hosted.saved_mail.records.retain(|(thread, _)| hosted.threads.contains(thread));
        hosted.saved_mail.refreshing.retain(|thread| hosted.threads.contains(thread));
        for thread in hosted.saved_mail.note(key.thread, bytes, most_bytes) {
            self.thread(ThreadKey { thread, ..key }).copy.saving.want(true);
            self.stir(ThreadKey { thread, ..key });
        }
    }
}

#[test]
fn records_that_do_not_shrink_are_not_saved_again_and_again() {
    let mut saved = SavedMail::default();
    assert_eq!(saved.note(ThreadId(0), 10, 15), []);
    assert_eq!(saved.note(ThreadId(1), 10, 15), [ThreadId(0)]);
    assert_eq!(saved.note(ThreadId(0), 10, 15), []);
}
