//! Carries out what a thread's [`Agent`](tidewater_protocol::suspension::Agent) decides.

use crate::hosting::resident::Resident;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::{Amount, ThreadKey};
use tidewater_protocol::entry::Op;
use tidewater_protocol::wire::control::JobLoad;
use tidewater_protocol::wire::worker::Command;

/// Somebody may be waiting for the thread's memory. Output that is not stored by then stays in its checkpoint.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

impl Session {
    /// Returns whether the copy lives on.
    pub fn serve_suspension(&mut self, key: ThreadKey, now: Instant) -> bool {
        let thread = self.thread(key);
        let is_concerned = thread.copy.suspension.is_paused()
            || thread.entry.as_ref().is_some_and(|it| it.suspension_order().is_some());
        if !is_concerned || !thread.custody.is_settled() {
            return true;
        }
        let size = thread.size_on_disk().filter(|_| !self.waits_for_output(key, now));
        let thread = self.thread(key);
        let entry = thread.entry.as_ref().expect("custody is settled");
        let duties = thread.copy.suspension.duties(entry, size);
        if duties.save && !thread.copy.saving.is_awaited() {
            thread.copy.saving.want(true);
        }
        if let Some(is_paused) = duties.pause {
            thread.copy.flush_by = None;
            self.command(key, Command::Pause(is_paused));
            self.urge_heartbeat.notify_one();
        }
        self.quota.released.extend(duties.op.is_some().then_some(key));
        if let Some(op @ Op::Suspended(_)) = duties.op {
            self.lose_by(key, |custody| custody.lose_copy_as(op));
            return false;
        }
        duties.op.into_iter().for_each(|op| self.petition_now(key, op));
        true
    }

    fn waits_for_output(&mut self, key: ThreadKey, now: Instant) -> bool {
        let copy = &mut self.thread(key).copy;
        if !copy.suspension.is_flushing() {
            return false;
        }
        let deadline = *copy.flush_by.get_or_insert(now + FLUSH_TIMEOUT);
        if now < deadline {
            self.stir_at(key, deadline);
        }
        now < deadline
    }

    /// Adds a living thread to what the report says of its job's suspensions.
    pub fn count_suspension(&self, key: ThreadKey, thread: &Resident, load: &mut JobLoad) {
        let Some(entry) = thread.entry.as_ref().filter(|it| it.suspension.is_some()) else {
            return;
        };
        let charge_bytes = thread.copy.charge_bytes;
        if entry.suspension_order().is_some() {
            load.suspending += Amount { threads: 1, bytes: charge_bytes };
        } else if let Some(saved) = entry.on_disk().filter(|_| !thread.copy.started) {
            load.resuming_bytes +=
                saved.room_bytes.saturating_sub(charge_bytes + self.quota.wanted_by(key));
        }
    }
}

impl Resident {
    /// What it holds and the room that it needs, if it would be restored from its newest checkpoint. A thread
    /// that recovers alone and has exited is about to be recorded so, and stays.
    fn size_on_disk(&self) -> Option<(Amount, u64)> {
        let size = (self.quota, self.copy.charge_bytes);
        (self.is_movable() && self.is_checkpoint_committed()).then_some(size)
    }
}
