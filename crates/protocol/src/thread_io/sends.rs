//! Lets a replay check its own messages, once their receiver is no longer there to do it.
//!
//! A receiver has the hash of each stream, so a sender that strays is found out when the two next
//! speak. Logging each send instead would cost a write for each message.
//!
//! Invariants:
//! - A thread that has exited keeps those hashes until each sender has a hash of its sends in its own
//!   safe log. No thread's progress waits for that. Only the node hears of a rank's exit later, so
//!   that a job cannot succeed before its ranks' messages have been compared.
//! - A sender logs that hash before its *farewell*, which tells each receiver where its stream ends,
//!   and retires only once their checkpoints have heard it. So a receiver whose sender has retired
//!   without one knows that a replay never came to that stream.

use super::log::Entry;
use super::post::Key;
use super::{Effects, ThreadIo};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use twox_hash::XxHash3_64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sends {
    /// How many messages the thread has sent, and the running hash of them and of where they went.
    count: u64,
    hash: u32,
    /// The count in the newest [`Entry::Sent`].
    logged_count: u64,
    /// Each has an offset of the log, and how many fragments of a stream are logged once that is safe.
    unsafe_marks: VecDeque<(u64, Key, u64)>,
}

impl Sends {
    /// Counts a message, and returns the hash of its bytes.
    pub fn add(&mut self, key: Key, message: &[u8]) -> u64 {
        let digest = XxHash3_64::oneshot(message);
        let words = [key.peer.0, key.port, digest].map(u64::to_le_bytes);
        self.hash = XxHash3_64::oneshot_with_seed(self.hash.into(), words.as_flattened()) as u32;
        self.count += 1;
        digest
    }
}

impl ThreadIo {
    /// Logs the hash of all the sends so far. Not during a replay.
    pub(super) fn log_sends(&mut self) {
        let Sends { count, hash, .. } = self.sends;
        if std::mem::replace(&mut self.sends.logged_count, count) < count {
            self.log.append(&Entry::Sent { count, hash });
        }
    }

    /// The stream's receiver has exited, and waits until this many fragments are logged. It asks again
    /// if there is no answer.
    pub(super) fn on_log_request(&mut self, key: Key, wanted: u64, fx: &mut Effects) {
        let Some((logged, end)) = self.outbox.logged_and_end(key) else { return };
        // A thread whose exit is saved never sends again.
        if logged >= wanted || self.is_exit_saved {
            let upto = if self.is_exit_saved { end } else { logged };
            self.outbox.tell_logged(key, upto, &mut fx.post(self.identity));
        } else if end >= wanted
            && !self.log.is_replaying()
            && self.sends.unsafe_marks.back().is_none_or(|&(_, it, upto)| (it, upto) != (key, end))
        {
            self.log_sends();
            self.sends.unsafe_marks.push_back((self.log.need(), key, end));
        }
    }

    pub(super) fn answer_log_requests(&mut self, fx: &mut Effects) {
        while let Some((_, key, upto)) =
            self.sends.unsafe_marks.pop_front_if(|(offset, ..)| self.log.is_safe(*offset))
        {
            self.outbox.tell_logged(key, upto, &mut fx.post(self.identity));
        }
    }

    /// Compares a replay's sends with the log, if it has come to a hash of them. It also takes the
    /// other entries that are no answers.
    pub(super) fn check_sends(&mut self, fx: &mut Effects) {
        while self.log.is_replaying() {
            let next = self.log.unread().next();
            match next {
                Some(Entry::Sent { count, hash }) if count <= self.sends.count => {
                    self.sends.logged_count = count;
                    if (count, hash) != (self.sends.count, self.sends.hash) {
                        self.diverged(self.me(), "sent other messages", fx);
                    }
                }
                Some(Entry::Inlined(child, mail)) => self.take_inline_mail(child, &mail, fx),
                Some(Entry::Printed(text)) if self.output.has_written(&text) => {}
                _ => return,
            }
            self.log.read();
        }
    }
}
