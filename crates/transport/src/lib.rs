//! How nodes and controllers talk: one port, mutual TLS 1.3, four kinds of traffic.
//!
//! | traffic | call | promise |
//! |---|---|---|
//! | notices | [`Endpoint::send`] | at most once, in order while the connection lasts |
//! | calls | [`Endpoint::call`] | at most once, in order, ahead of queued notices |
//! | bulk | [`Endpoint::open`] | a byte stream each way, on a connection of its own |
//! | direct | [`Endpoint::invite`] | a bare connection, for two workers to use |
//!
//! Nothing is ever resent here. A call that fails may still have been carried out.
//!
//! Notices and calls run on the runtime that bound the endpoint, so they cross no thread. Bulk bytes
//! are encrypted by the tasks that write them. Handshakes and the supervision of bulk streams
//! have one background thread, so that neither strangers nor a storm can delay the owner's runtime.

mod bulk;
mod congestion;
mod credentials;
mod direct;
mod endpoint;
mod error;
mod inbox;
mod listener;
mod message;
mod pace;
mod tls;

pub use bulk::{Abort, BulkReader, BulkStream, BulkWriter, Class, Flow, Hurry, Urge};
pub use credentials::{Authority, Credentials, Identity, Role};
pub use direct::{DirectLink, Invitation};
pub use endpoint::{Endpoint, Options};
pub use error::Error;
pub use inbox::{Inbound, Incoming};
pub use listener::host_of;
pub use message::Responder;
pub use pace::measure_link;

/// Storm control's decisions, which are pure, for a model to run without sockets.
pub mod bargain {
    pub use crate::pace::{Appetite, FILL, FlowId, Ledger, Settlement, Signal};
}

/// Raised whenever anything that the parts say to one another changes shape.
pub const WIRE_VERSION: u32 = 30;

/// The most that one notice, call or reply may hold.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// Reads the bytes of a notice or a call.
pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    Ok(postcard::from_bytes(bytes)?)
}
