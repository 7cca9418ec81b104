//! A short cut for mail from a node to its worker: a ring in shared memory, and a door to knock on.
//!
//! Mail that takes the socket wakes the control thread, which then wakes a runner. Mail that takes
//! the chute wakes the first runner itself, or nobody if that runner is about to look anyway.
//!
//! Invariant: the chute keeps its order with the socket. The node uses it only when the worker has
//! heard every frame on the socket, and the worker empties it before it hears the next.
//!
//! The node reads nothing back but two counts and the door. A worker that lies about those garbles
//! or delays only its own mail.

use rustix::event::{EventfdFlags, eventfd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::*};
use std::{io, os::fd::OwnedFd};

const WORDS: usize = 16 << 10;

#[repr(C, align(64))]
#[derive(Debug)]
pub struct Chute {
    door: AtomicU32,
    /// Counts of words.
    put: AtomicU64,
    taken: AtomicU64,
    /// How many frames from the socket the worker has acted on.
    pub frames_heard: AtomicU64,
    /// Each message is a word that holds its length, and then its bytes.
    ring: [AtomicU64; WORDS],
}

/// What the first runner is doing about the chute. Whoever changes it must then look in the chute.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u32)]
pub enum Door {
    Shut,
    Asleep,
    /// It will look at once.
    Watched,
    /// It will look within a tick. No thread is blocked, so none can be kept waiting by that.
    Ajar,
}

/// The node's own counts, which it does not read back.
#[derive(Debug, Default)]
pub struct Putter {
    pub frames_sent: u64,
    put: u64,
}

impl Chute {
    /// What a knock rings. The sandbox does not let a worker make it block.
    pub fn new_doorbell() -> io::Result<OwnedFd> {
        Ok(eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?)
    }

    fn door_is(&self, door: Door) -> bool {
        self.door.load(SeqCst) == door as u32
    }

    /// Whether the first runner is about to look for mail.
    pub fn is_watched(&self) -> bool {
        self.door_is(Door::Watched)
    }

    /// Whether it will look soon enough, unasked.
    pub fn is_minded(&self) -> bool {
        [Door::Watched as u32, Door::Ajar as u32].contains(&self.door.load(SeqCst))
    }

    pub fn set_door(&self, door: Door) {
        if !self.door_is(door) {
            self.door.store(door as u32, SeqCst);
        }
    }

    pub fn change_door(&self, from: Door, to: Door) -> bool {
        self.door_is(from)
            && self.door.compare_exchange(from as u32, to as u32, SeqCst, SeqCst).is_ok()
    }

    /// Wakes the first runner if it sleeps. Returns whether it will look.
    pub fn knock(&self, doorbell: &OwnedFd) -> bool {
        if self.change_door(Door::Asleep, Door::Watched) {
            let _ = rustix::io::write(doorbell, &1u64.to_ne_bytes());
        }
        !self.door_is(Door::Shut)
    }

    pub fn is_asleep(&self) -> bool {
        self.door_is(Door::Asleep)
    }

    /// Puts a message in, if the chute is in use, has room, and would not overtake the socket.
    pub fn put(&self, putter: &mut Putter, message: &[u8]) -> bool {
        let words = 1 + message.len().div_ceil(8) as u64;
        let used = putter.put.wrapping_sub(self.taken.load(Acquire));
        if used.saturating_add(words) > WORDS as u64
            || self.frames_heard.load(Acquire) != putter.frames_sent
            || self.door_is(Door::Shut)
        {
            return false;
        }
        let (whole, rest) = message.as_chunks();
        let mut last = [0; 8];
        last[..rest.len()].copy_from_slice(rest);
        self.word(putter.put).store(message.len() as u64, Relaxed);
        let last = (!rest.is_empty()).then_some(&last);
        for (at, bytes) in (putter.put + 1..).zip(whole.iter().chain(last)) {
            self.word(at).store(u64::from_le_bytes(*bytes), Relaxed);
        }
        putter.put += words;
        self.put.store(putter.put, SeqCst);
        true
    }

    pub fn is_empty(&self) -> bool {
        self.put.load(SeqCst) == self.taken.load(SeqCst)
    }

    /// The oldest message, which stays until [`Chute::remove`]. Callers must take turns.
    pub fn first<'a>(&self, buffer: &'a mut Vec<[u8; 8]>) -> Option<&'a [u8]> {
        if self.is_empty() {
            return None;
        }
        let start = self.taken.load(Relaxed);
        let len = self.word(start).load(Relaxed);
        buffer.clear();
        let places = start + 1..start + 1 + len.div_ceil(8);
        buffer.extend(places.map(|at| self.word(at).load(Relaxed).to_le_bytes()));
        Some(&buffer.as_flattened()[..len as usize])
    }

    pub fn remove(&self) {
        let start = self.taken.load(Relaxed);
        self.taken.store(start + 1 + self.word(start).load(Relaxed).div_ceil(8), Release);
    }

    fn word(&self, count: u64) -> &AtomicU64 {
        &self.ring[count as usize % WORDS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared_page::SharedPage;

    fn open() -> SharedPage {
        let (page, _) = SharedPage::create().unwrap();
        page.chute.set_door(Door::Watched);
        page
    }

    #[test]
    fn messages_of_any_length_come_out_whole_and_in_order_around_the_ring() {
        let (page, mut putter, mut buffer) = (open(), Putter::default(), Vec::new());
        let message = |nth: usize| Vec::from_iter((0..nth * 37 % 9001).map(|at| (at + nth) as u8));
        let (mut put, mut taken) = (0, 0);
        while taken < 1000 {
            while page.chute.put(&mut putter, &message(put)) {
                put += 1;
            }
            assert_eq!(page.chute.first(&mut buffer), Some(&message(taken)[..]));
            page.chute.remove();
            taken += 1;
        }
    }

    #[test]
    fn it_is_not_used_ahead_of_the_socket_or_behind_a_shut_door() {
        let (page, mut putter) = (open(), Putter { frames_sent: 1, put: 0 });
        assert!(!page.chute.put(&mut putter, b"early"));
        page.chute.frames_heard.store(1, SeqCst);
        assert!(page.chute.put(&mut putter, b"in turn"));
        page.chute.set_door(Door::Shut);
        assert!(!page.chute.put(&mut putter, b"unwatched"));
    }

    #[test]
    fn a_worker_that_claims_to_have_taken_more_than_there_was_gets_nothing() {
        let page = open();
        page.chute.taken.store(1, SeqCst);
        assert!(!page.chute.put(&mut Putter::default(), b"mail"));
    }
}
