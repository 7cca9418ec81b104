//! What one controller asks of another.

use crate::store;
use serde::{Deserialize, Serialize};
use tidewater_protocol::lineage::Position;
use tidewater_protocol::wire::cell::{Question, Round, Sender};
use tidewater_protocol::wire::control::Reply;

/// The last two are a steward's, and are answered with `None` by any but the leader.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`store::Reply`]. It is refused unless the asker's cluster is the store's.
    Store(store::Asker, store::Request),
    /// Answered with the [nodes](crate::reach::Names) that are asking, if this one could lead them.
    Callers,
    /// Answered with a [`RoundAnswer`](tidewater_protocol::wire::cell::RoundAnswer).
    Round(Round),
    /// Answered with [`Passed`].
    Pass(Vec<(Sender, Position, Question)>),
}

/// A reply for each question.
pub type Passed = Vec<Reply>;

#[test]
fn released_format_on_the_wire() {
    use tidewater_protocol::wire::{cell, control};
    tidewater_schema::Format::default()
        .root::<Request>("Request")
        .root::<crate::store::Reply>("crate::store::Reply")
        .root::<control::Request>("control::Request")
        .root::<control::Reply>("control::Reply")
        .root::<cell::Question>("cell::Question")
        .root::<cell::Notice>("cell::Notice")
        .root::<cell::Round>("cell::Round")
        .root::<cell::RoundAnswer>("cell::RoundAnswer")
        .assert_speaks_released("wire-controllers", tidewater_transport::WIRE_VERSION);
}
