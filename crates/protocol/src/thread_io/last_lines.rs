//! Keeps a rank's last lines through a crash that no replay follows.
//!
//! A rank may print why its job must fail, and tell another, which exits. The job then stops, so a
//! copy that is restored never runs. Waiting for the controllers before each message would be slow,
//! so the lines that they have yet to store go in the log. A message waits for the controllers only if that has no room.
//!
//! Invariant: before anything that a rank has sent can end its job, all that it had printed by then
//! is stored, or in its safe log. If the job recovers as a whole, an end waits for a round, so the
//! lines are logged only then.

use super::limits::log_bytes;
use super::log::Entry;
use super::{Effects, ThreadIo};

impl ThreadIo {
    /// A replay has them in its log already. A child's messages wait until its lines are stored.
    fn has_lines_to_log(&self) -> bool {
        self.parent.is_none() && self.output.has_unlogged_text() && !self.log.is_replaying()
    }

    /// Says whether the log had room. Half of it is kept for answers, since a thread that cannot be saved would wait for ever for more.
    pub(super) fn log_lines(&mut self, fx: &mut Effects) -> bool {
        if !self.has_lines_to_log() {
            return true;
        }
        let has_room = self.make_room_in_log(fx).is_ready()
            && self.log.bytes_since_checkpoint() + self.output.buffered_bytes()
                <= 2 * log_bytes(self.size_bytes);
        while has_room && self.has_lines_to_log() {
            self.log.append(&Entry::Printed(self.output.take_unlogged_text()));
        }
        has_room
    }

    pub(super) fn has_logged_lines(&self) -> bool {
        self.log.unread().any(|entry| matches!(entry, Entry::Printed(_)))
    }

    /// The thread is being stopped, so its replay will never come to these.
    pub(super) fn print_logged_lines(&mut self, fx: &Effects) {
        for entry in self.log.unread() {
            if let Entry::Printed(text) = entry {
                self.output.write_logged(text, fx.now);
            }
        }
    }
}
