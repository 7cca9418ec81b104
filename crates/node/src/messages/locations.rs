//! Where threads on other nodes were last heard to be.
//!
//! It is only a cache, so any of it may be wrong or be forgotten. It learns from passing mail, from
//! nodes that mail reached by mistake, and as a last resort from the directory. Of two reports, the
//! one with the later epoch wins.

use std::collections::HashMap;
use tidewater_model::{Epoch, JobId, NodeId, ThreadId, ThreadKey};

/// A job that passes this starts again with none.
const MOST_PER_JOB: usize = 1 << 17;

#[derive(Default)]
pub struct Locations(HashMap<JobId, HashMap<ThreadId, (NodeId, Epoch)>>);

impl Locations {
    pub fn get(&self, key: ThreadKey) -> Option<(NodeId, Epoch)> {
        self.0.get(&key.job)?.get(&key.thread).copied()
    }

    pub fn learn(&mut self, key: ThreadKey, node: NodeId, epoch: Epoch) {
        let cache = self.0.entry(key.job).or_default();
        if cache.len() >= MOST_PER_JOB {
            cache.clear();
        }
        let known = cache.entry(key.thread).or_insert((node, epoch));
        if epoch >= known.1 {
            *known = (node, epoch);
        }
    }

    /// The node `wrong` was sent mail for a thread that it lacks, and may know `better`.
    pub fn correct(&mut self, key: ThreadKey, wrong: NodeId, better: Option<(NodeId, Epoch)>) {
        match (self.get(key), better) {
            (Some((_, known)), Some((node, epoch))) if epoch > known => {
                self.learn(key, node, epoch)
            }
            (Some((node, _)), _) if node == wrong => self.forget(key),
            _ => {}
        }
    }

    pub fn forget(&mut self, key: ThreadKey) {
        self.0.entry(key.job).and_modify(|cache| _ = cache.remove(&key.thread));
    }

    pub fn forget_job(&mut self, job: JobId) {
        self.0.remove(&job);
    }

    pub fn shrink(&mut self) {
        self.0.values_mut().for_each(|cache| cache.shrink_to(2 * cache.len()));
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.0.keys().copied()
    }

    /// The spawned threads among them. Unlike ranks, there is no end to those.
    pub fn spawned(&self) -> Vec<ThreadKey> {
        let keys = (self.0.iter())
            .flat_map(|(&job, cache)| cache.keys().map(move |&thread| ThreadKey { job, thread }));
        keys.filter(|key| key.thread.rank().is_none()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_news_never_replaces_new_and_a_node_that_lacks_the_thread_is_forgotten() {
        let key = ThreadKey { job: JobId(1), thread: ThreadId(0) };
        let mut locations = Locations::default();
        locations.learn(key, NodeId(1), Epoch(4));
        locations.learn(key, NodeId(2), Epoch(3));
        locations.correct(key, NodeId(2), None);
        assert_eq!(locations.get(key), Some((NodeId(1), Epoch(4))));
        locations.correct(key, NodeId(1), Some((NodeId(3), Epoch(5))));
        assert_eq!(locations.get(key), Some((NodeId(3), Epoch(5))));
        locations.correct(key, NodeId(3), Some((NodeId(1), Epoch(4))));
        assert_eq!(locations.get(key), None);
    }
}
