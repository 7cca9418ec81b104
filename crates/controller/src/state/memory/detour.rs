//! Sends a thread to another node by way of the disk, so that threads on two full nodes can change places.
//!
//! It is suspended, and for a while no thread is resumed where it was: that room is for a move. One thread goes at a time.

use crate::state::State;
use std::time::Duration;
use tidewater_model::{JobId, NodeId, ThreadKey};

/// If no other thread has taken its place so long after it was suspended, it may go back.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct Detour {
    key: ThreadKey,
    from: NodeId,
    until: Duration,
}

impl State {
    pub(in crate::state) fn send_by_disk(&mut self, key: ThreadKey) {
        let entry = self.directory.entry(key).filter(|it| it.intent.is_none() && !it.restoring);
        let Some(from) = entry.and_then(|it| it.owner).map(|seat| seat.node) else { return };
        let mut loads = self.members[from].report().jobs.iter();
        if self.memory.detour.is_none()
            && self.may_run_on(key.job)
            && !self.directory.recovers_as_a_whole(key.job)
            && loads.any(|load| load.job == key.job && self.can_be_saved(load))
        {
            tracing::debug!(job = %key.job, "suspending a thread to take it off {}", self.name_of(from));
            self.memory.detour = Some(Detour { key, from, until: self.now + PLACE_KEPT_FOR });
            self.directory.suspend(key.job, &[key.thread]);
            self.note_orders(from);
            self.absorb_directory();
        }
    }

    pub(super) fn follow_detour(&mut self) {
        let Some(detour) = &mut self.memory.detour else { return };
        if self.directory.entry(detour.key).is_some_and(|it| it.suspension_order().is_some()) {
            detour.until = self.now + PLACE_KEPT_FOR;
        } else if self.now >= detour.until {
            self.memory.detour = None;
        }
    }

    /// Whether the job must leave alone the room that a detour is making on the node.
    pub(super) fn is_kept_from(&self, node: NodeId, job: JobId, waits_on_disk: bool) -> bool {
        self.memory.detour.is_some_and(|it| it.from == node && (waits_on_disk || it.key.job == job))
    }
}
