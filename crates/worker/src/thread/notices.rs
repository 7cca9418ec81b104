//! The runtime's own lines on a thread's standard error.
//!
//! Invariant: each is written at a point that the thread's history fixes, since a write may be logged.

use super::{Lock, Outcome, Thread, ready};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

const MOST_TOPICS: usize = 64;

impl Thread {
    /// Writes a line once the call in hand is over, unless there has been one about `topic`.
    pub(super) fn notice(&mut self, topic: &str, text: impl FnOnce() -> String) {
        let line = self.new_line(topic, text);
        match self.behaves_as(Behaviour::V3) {
            true => self.system.additions.held_notices.extend(line),
            false => self.state.notices.extend(line),
        }
    }

    /// As [`Self::notice`], for a caller that then writes it or blocks in every run.
    pub(super) fn notice_at_once(&mut self, topic: &str, text: impl FnOnce() -> String) {
        let line = self.new_line(topic, text);
        self.state.notices.extend(line);
    }

    fn new_line(&mut self, topic: &str, text: impl FnOnce() -> String) -> Vec<u8> {
        let noticed = &mut self.state.noticed;
        if noticed.len() >= MOST_TOPICS || noticed.contains(topic) {
            return Vec::new();
        }
        noticed.insert(topic.into());
        format!("tidewater: thread {}: {}\n", self.io.me(), text()).into()
    }

    pub(super) fn release_notices(&mut self) {
        if !self.system.additions.held_notices.is_empty() {
            self.state.notices.append(&mut self.system.additions.held_notices);
        }
    }

    pub(super) fn write_notices(&mut self, fx: &mut Effects) -> Outcome<()> {
        while !self.state.notices.is_empty() {
            self.await_unlocked(Lock::Output)?;
            let taken = ready(self.io.try_write(&Stream::Stderr, &self.state.notices, fx))?;
            self.state.notices.drain(..taken);
        }
        Ok(())
    }
}
