//! The catalog on etcd.
//!
//! ```text
//! tidewater/leader                who leads; the revision that wrote it is the term's number
//! tidewater/beat                  rewritten by the leader to show that it is alive
//! tidewater/base/AT               which snapshot is current, and where the log goes on from it
//! tidewater/snapshot/TERM/AT/N    the contents as of one place in the log, in chunks
//! tidewater/log/N                 the commits since, in chunks
//! tidewater/damaged/N             member N has found its own data damaged, and will be replaced
//! tidewater/misjudged             in one member's database alone: it has wrongly refused a write
//! ```
//!
//! Every write is conditional on the revision of `leader`, and can be repeated or arrive late
//! without harm. So a request that is slow is simply sent to another member too.

pub(crate) mod api;
mod client;
mod election;
mod fence;
mod log;
mod seal;

pub(crate) use client::Client;
pub(crate) use election::Election;
pub(crate) use log::verify;

pub(crate) const DAMAGED: &str = "tidewater/damaged/";
