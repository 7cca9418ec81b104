//! How far ahead a sender may get on the elastic port.
//!
//! MPI lets a rank send as much as it likes to one that is waiting for something else, yet a fast
//! producer should not fill memory. So a blocked send waits for a while, and if it is still blocked
//! the bound doubles. A thread cannot tell whether a call blocked, so none of this is logged.

use super::limits::{BACKLOG_BYTES, BACKLOG_STREAM_BYTES, SLACK_PATIENCE};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slack {
    doublings: u32,
    #[serde(skip)]
    doubles_at: Option<Duration>,
}

impl Slack {
    /// Whether a stream with this backlog has room. If not, the wait for more begins.
    pub fn allows(&mut self, backlog_bytes: u64, now: Duration) -> bool {
        let bound = BACKLOG_STREAM_BYTES << self.doublings;
        if backlog_bytes < bound {
            self.doubles_at = None;
        } else if bound < BACKLOG_BYTES {
            self.doubles_at.get_or_insert(now + SLACK_PATIENCE * (1 << self.doublings));
        }
        backlog_bytes < bound
    }

    pub fn timer(&self) -> Option<Duration> {
        self.doubles_at
    }

    /// Returns whether the bound has grown.
    pub fn tick(&mut self, now: Duration) -> bool {
        let is_due = self.doubles_at.take_if(|at| *at <= now).is_some();
        self.doublings += u32::from(is_due);
        is_due
    }
}
