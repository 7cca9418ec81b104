//! What one mailbox says to another, in the head of a [`Packet`](super::worker::Packet).
//!
//! A stream is a sender, a receiver and a port. Its messages are cut into fragments, which are
//! numbered from 0. Every head describes a state rather than a change, so any may be lost.

use crate::recovery::Watermark;
use serde::{Deserialize, Serialize};
use tidewater_model::ThreadId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// About a stream that runs the same way as the packet.
    pub offer: Option<Offer>,
    /// About a stream that runs the other way.
    pub ack: Option<Ack>,
    /// A confirmed checkpoint shows that the packet's sender has exited, so it never runs again.
    pub departed: bool,
    /// Set once the sender has been told of its job's [`Progress`](crate::job_recovery::Progress).
    pub position: Option<Position>,
    pub chase: Option<Chase>,
    pub finding: Option<Finding>,
    /// What is saved of the packet's sender, if it recovers alone.
    pub saved: Watermark,
}

/// Passes from each blocked thread to the one that it waits for, to find a cycle with a sender in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chase {
    pub origin: ThreadId,
    /// A thread that it has passed. If it comes back to that one, there is a cycle.
    pub marker: ThreadId,
    pub hops: u32,
    /// Set if the thread that passed it on waits for a message on this port.
    pub awaited_port: Option<u64>,
}

/// What a [`Chase`] found at the packet's sender, which tells its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// It has read some of the origin's mail since the last chase, so it is only slow.
    Reading,
    /// It polls, or waits for anyone, and finds nothing. What it waits for may have to come from the origin.
    Listening,
}

/// Where a packet's sender stood in [its job's recovery](crate::job_recovery).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub mode: crate::job_recovery::Mode,
    pub incarnation: u64,
    pub round: u64,
    /// The newest cut for which it has been captured.
    pub captured_cut: u64,
}

/// A fragment, or without one a probe, which is answered at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub port: u64,
    /// Of the fragment, or of the next that the sender would transmit.
    pub number: u64,
    pub fragment: Option<FragmentHead>,
    /// How many fragments the sender could transmit by now.
    pub end: u64,
    /// There will never be more than `end`.
    pub last: bool,
    /// The job's count of recoveries, as the sender knows it.
    pub round: u64,
    pub ask: Option<Ask>,
    /// How many fragments the sender's safe log has a hash of. A probe counts only those that have
    /// been compared with the receiver's hash.
    pub logged: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentHead {
    /// The bytes of the message that follow this fragment.
    pub rest: u32,
    /// The stream's running hash without this fragment, and with it.
    pub hash_before: u32,
    pub hash_after: u32,
}

/// Asks the receiver for a checkpoint that covers this many fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub upto: u64,
    pub haste: Haste,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    /// The sender has exited, and lingers only to keep these fragments.
    Eventually,
    Soon,
    /// The sender is blocked, or has had to move with all that it keeps.
    Now,
}

/// The receiver's side of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub port: u64,
    /// With the packet's epoch, orders acks. The newest wins, even if it has received less.
    pub serial: u64,
    pub received: u64,
    /// The running hash of what was received. It is forgotten once the sender cannot replay.
    pub hash: Option<u32>,
    /// How many fragments a confirmed checkpoint covers.
    pub saved: u64,
    /// That checkpoint knows where the stream ends, so its sender may retire.
    pub is_end_saved: bool,
    /// The bytes that may be in flight beyond `received`.
    pub room: u32,
    /// The highest that an offer has shown. It proves that the ack is younger than that recovery.
    pub round: u64,
    /// Something after `received` was lost.
    pub resend: bool,
    /// The thread waits on this stream, and would like to know if it has ended.
    pub waiting: bool,
    /// The thread has exited, and stays until [`Offer::logged`] comes to this.
    pub wants_logged: u64,
    /// The thread waits for something else, so time alone may not make it read on.
    pub is_held_up: bool,
    /// The thread has been restored, so it may be reading later than it would have.
    pub was_restored: bool,
}
