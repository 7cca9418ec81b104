//! Keeps a rank's last lines through a crash that no replay follows.
//!
//! A rank may print why its job must fail, and tell another, which exits. The job then stops, so a
//! copy that is restored never runs. Waiting for the controllers before each message would be slow,
//! so the lines that they have yet to store go in the log.
//!
//! Invariant: before anything that a rank has sent can end its job, all that it had printed by then
//! is stored, or in its safe log. If the job recovers as a whole, an end waits for a round, so the
//! lines are logged only then.

use super::log::Entry;
use super::{Effects, ThreadIo};

impl ThreadIo {
    /// A replay has them in its log already. A child's messages wait until its lines are stored.
    pub(super) fn has_lines_to_log(&self) -> bool {
        self.parent.is_none() && self.output.has_unlogged_text() && !self.log.is_replaying()
    }

    pub(super) fn log_lines(&mut self) {
        while self.has_lines_to_log() {
            self.log.append(&Entry::Printed(self.output.take_unlogged_text()));
        }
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
