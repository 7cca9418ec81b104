//! Keeps the mail of all a worker's threads within the memory that its node has granted for it.
//!
//! Past that, sends block. Mail from other workers has a margin beyond it, so that senders cannot
//! keep out what their own receivers wait for, and past the margin it is dropped and sent again.

use super::World;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_protocol::wire::worker::{FromWorker, MailWant, Packet};

const ASK_GAP: Duration = Duration::from_millis(5);
const WISH_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct MailRoom {
    next_ask_ns: AtomicU64,
    next_wish_ns: AtomicU64,
}

impl World {
    /// How much more the threads may send.
    pub fn free_mail_bytes(&self) -> u64 {
        self.mail_page.mail_room().saturating_sub(self.counted_mail_bytes())
    }

    /// How much more they may send before the worker asks for more room.
    pub fn spare_mail_bytes(&self) -> u64 {
        self.ample_mail_bytes().saturating_sub(self.counted_mail_bytes())
    }

    fn ample_mail_bytes(&self) -> u64 {
        self.mail_page.mail_room() / 4 * 3
    }

    /// A debt holds back sends, but not what arrives, since receiving may be what pays it.
    fn counted_mail_bytes(&self) -> u64 {
        self.mail_page
            .mail_bytes
            .load(Relaxed)
            .saturating_add(self.mail_page.mail_debt_bytes.load(Relaxed))
    }

    /// The length of the packet's message from here on, if there is no room for that.
    pub fn mail_lacks(&self, packet: &Packet) -> Option<u64> {
        let len = packet.body.len() as u64 + u64::from(packet.head.offer?.fragment?.rest);
        let room = self.mail_page.mail_room();
        let needed = self.mail_page.mail_bytes.load(Relaxed).saturating_add(len);
        (needed > room.saturating_add(room / 2)).then_some(len)
    }

    /// Asks the node for more if little is left. `message_bytes` is what has been held up, if
    /// anything. Returns whether it asked.
    pub fn ask_for_mail_room(&self, message_bytes: u64, now: Duration) -> bool {
        let total_bytes = self.counted_mail_bytes().saturating_add(message_bytes);
        let next_ns = &self.mail_room.next_ask_ns;
        let asks =
            total_bytes > self.ample_mail_bytes() && now.as_nanos() as u64 >= next_ns.load(Relaxed);
        if asks {
            next_ns.store((now + ASK_GAP).as_nanos() as u64, Relaxed);
            self.uplink.push(&FromWorker::MailWant(MailWant { total_bytes, message_bytes }));
        }
        asks
    }

    /// As [`Self::ask_for_mail_room`], for a message that may go only if there is room to spare.
    pub fn wish_for_mail_room(&self, message_bytes: u64, now: Duration) -> bool {
        let total_bytes = self.counted_mail_bytes().saturating_add(message_bytes);
        let next_ns = &self.mail_room.next_wish_ns;
        let asks = now.as_nanos() as u64 >= next_ns.load(Relaxed);
        if asks {
            next_ns.store((now + WISH_GAP).as_nanos() as u64, Relaxed);
            self.uplink.push(&FromWorker::MailWish { total_bytes });
        }
        asks
    }
}
