//! Notices, calls and replies: many small frames on one connection to each peer.

mod frame;
mod outbox;
mod pool;
mod pump;
mod serve;

pub(crate) use frame::{Frame, Kind};
pub(crate) use outbox::Outbox;
pub(crate) use pool::Pool;
pub(crate) use pump::{Watch, pump};
pub use serve::Responder;
pub(crate) use serve::serve;
