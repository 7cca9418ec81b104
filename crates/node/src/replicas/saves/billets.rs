//! Remembers for a moment where a job's threads should keep their second copies, since working that
//! out looks at every one of them. A stale answer costs only evenness.

use crate::session::Session;
use crate::transfers::errand::Kind;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{NodeId, ThreadId, ThreadKey};
use tidewater_protocol::billets::{Lodger, billets};

/// Keeps the work to a small part of a core, however many threads there are.
const KEPT_PER_THREAD: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Billets {
    chosen: BTreeMap<ThreadId, NodeId>,
    kept_until: Option<Instant>,
}

impl Session {
    pub(super) fn billet(&mut self, key: ThreadKey, now: Instant) -> Option<NodeId> {
        let hosted = self.jobs.get_mut(&key.job).filter(|hosted| hosted.retreat.len() > 1)?;
        let in_retreat = |node: &NodeId| hosted.retreat.iter().any(|(to, _)| to == node);
        if hosted.billets.kept_until.is_none_or(|until| now >= until) {
            let lodger = |&thread: &ThreadId| {
                let copy = &self.threads[&ThreadKey { thread, ..key }].copy;
                // A large thread is written for seconds, and the rest must not take its place meanwhile.
                let is_saving =
                    copy.duty.as_ref().is_some_and(|it| matches!(it.kind, Kind::Save { .. }));
                let bound_for = hosted.billets.chosen.get(&thread).copied().filter(|_| is_saving);
                let warm = bound_for.into_iter().chain(copy.warm_nodes()).find(in_retreat);
                Lodger { thread, bytes: copy.charge_bytes, warm }
            };
            hosted.billets = Billets {
                chosen: billets(hosted.threads.iter().map(lodger).collect(), &hosted.retreat),
                kept_until: Some(now + KEPT_PER_THREAD * hosted.threads.len() as u32),
            };
        }
        hosted.billets.chosen.get(&key.thread).copied().filter(in_retreat)
    }
}
