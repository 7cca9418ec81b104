//! The streams that have yet to bring what a [manifest](super::manifest) has promised.

use super::post::Key;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::ThreadId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Promises {
    streams: BTreeMap<Key, Promise>,
    /// The same, by port and then by arrival.
    in_order: BTreeSet<(u64, u64, ThreadId)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Promise {
    /// How many fragments the stream has.
    pub end: u64,
    /// When they count as having arrived, which is when the manifest was taken.
    pub arrival: u64,
}

impl Promises {
    pub fn get(&self, key: Key) -> Option<Promise> {
        self.streams.get(&key).copied()
    }

    /// The arrival and the sender of the port's oldest promise.
    pub fn first(&self, port: u64) -> Option<(u64, ThreadId)> {
        let &(found, arrival, peer) = self.in_order.range((port, 0, ThreadId(0))..).next()?;
        (found == port).then_some((arrival, peer))
    }

    pub fn insert(&mut self, key: Key, promise: Promise) {
        self.remove(key);
        self.streams.insert(key, promise);
        self.in_order.insert((key.port, promise.arrival, key.peer));
    }

    pub fn remove(&mut self, key: Key) {
        if let Some(promise) = self.streams.remove(&key) {
            self.in_order.remove(&(key.port, promise.arrival, key.peer));
        }
    }
}
