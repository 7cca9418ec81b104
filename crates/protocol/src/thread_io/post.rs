//! What both halves of a mailbox share: the names of streams, and the way out for packets.

use super::limits::FRAGMENT_OVERHEAD_BYTES;
use crate::wire::mail::{Ack, Chase, Finding, Head, Offer};
use crate::wire::worker::Packet;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewater_abi::port;
use tidewater_model::{Epoch, ThreadId};

/// Names a stream at one of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub peer: ThreadId,
    pub port: u64,
}

impl Key {
    pub fn all_with(peer: ThreadId) -> RangeInclusive<Self> {
        Self { peer, port: 0 }..=Self { peer, port: u64::MAX }
    }

    /// Whether it carries a child's result. That is the child's last word, which every replay sends.
    pub fn is_join(self) -> bool {
        self.port == port::JOIN
    }
}

/// A restored sender did not send what it had sent before.
#[derive(Debug)]
pub struct Diverged;

/// What a fragment counts for against every bound.
pub fn cost(fragment: &[u8]) -> u64 {
    fragment.len() as u64 + FRAGMENT_OVERHEAD_BYTES
}

/// What a thread stamps on each of its packets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub me: ThreadId,
    pub epoch: Epoch,
    pub departed: bool,
}

pub struct Post<'a> {
    pub from: Identity,
    pub now: Duration,
    pub timer_slack: Duration,
    pub packets: &'a mut Vec<Packet>,
}

impl Post<'_> {
    pub fn offer(&mut self, to: ThreadId, offer: Offer, body: Bytes) {
        self.push(to, Head { offer: Some(offer), ..Head::default() }, body);
    }

    pub fn ack(&mut self, to: ThreadId, ack: Ack) {
        self.push(to, Head { ack: Some(ack), ..Head::default() }, Bytes::new());
    }

    pub fn chase(&mut self, to: ThreadId, chase: Chase) {
        self.push(to, Head { chase: Some(chase), ..Head::default() }, Bytes::new());
    }

    pub fn finding(&mut self, to: ThreadId, finding: Finding) {
        self.push(to, Head { finding: Some(finding), ..Head::default() }, Bytes::new());
    }

    fn push(&mut self, to: ThreadId, head: Head, body: Bytes) {
        let Identity { me, epoch, departed } = self.from;
        self.packets.push(Packet { from: me, epoch, to, head: Head { departed, ..head }, body });
    }
}
