//! What a node asks of its steward, and what the steward and the leader say to each other.
//!
//! A large cluster is divided into cells. The leader serves the first itself, and gives each of the
//! others to another controller, its *steward*, which renews its nodes' leases under
//! [warrants](crate::warrants) and passes on what they say in batches.

use super::chunks::VolumeQuestion;
use super::control::{Advice, Heartbeat, OutputChunk, Sync};
use super::peer;
use crate::entry::Seat;
use crate::warrants::RoundId;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::{Epoch, Member, ThreadKey};

/// The name in the certificate of the node that said something. Whoever passes that on adds it, so
/// that the leader can refuse what one node says in another's name.
pub type Sender = String;

/// A request that only the leader can answer, and that a steward passes on with others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Sync(Sync),
    Locate(Vec<ThreadKey>),
    Output(Vec<(ThreadKey, Epoch, OutputChunk)>),
    /// A holder asks who may touch these threads' chains.
    Owners(Vec<ThreadKey>),
    Volumes(VolumeQuestion),
}

/// From the leader to a steward. It may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// Said again and again, for as long as there is more than one cell.
    Leading { term: u64, address: String },
    /// Each with the address of the node to pass it to.
    Pokes(Vec<(String, peer::Notice)>),
}

/// What a steward has heard since its last round. Each heartbeat also asks for a warrant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub id: RoundId,
    /// The steward's own.
    pub address: String,
    /// Of the steward's copy of the members, from which it tells its nodes of them.
    pub members_version: u64,
    pub heartbeats: Vec<(Sender, Heartbeat)>,
    pub returned: Vec<Seat>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundAnswer {
    /// The members that changed since the steward's version, each with the version that it made.
    pub members: Vec<(u64, Member)>,
    /// For each heartbeat, a warrant for leases of this length, and advice without the members.
    /// `None`: the session is over, or soon will be, which the node must hear from the leader.
    pub warrants: Vec<Option<(Duration, Advice)>>,
}
