//! Payloads at the receiver's holders: each admitted fragment goes into its receiver's log.
//!
//! Invariant: a sender is told that a fragment is saved once that log is safe. A restored thread
//! takes its mail from its own log, and a sender keeps only what is on its way to the disks.

use super::log::Entry;
use super::post::Key;
use super::{Effects, ThreadIo};
use crate::wire::mail::FragmentHead;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// The log is sent once this much waits, or when a sender asks.
const BATCH_BYTES: u64 = if cfg!(test) { 4 << 10 } else { 1 << 20 };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    pub key: Key,
    pub number: u64,
    pub head: FragmentHead,
    pub body: Bytes,
}

/// For each fragment that is logged but not safe: where it ends, its stream, and its count there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unsafe(VecDeque<(u64, Key, u64)>);

impl ThreadIo {
    pub(super) fn log_fragment(&mut self, fragment: Logged, fx: &mut Effects) {
        let (key, count) = (fragment.key, fragment.number + 1);
        self.log.append_aside(&Entry::Fragment(Box::new(fragment)));
        self.unsafe_mail.0.push_back((self.log.end(), key, count));
        if self.log.unsafe_bytes() >= BATCH_BYTES {
            self.log.need_all();
        }
        if self.log.bytes_since_checkpoint() >= self.log_bound() && !self.saves.is_under_way() {
            self.saves.ask(false, &mut fx.events);
        }
    }

    pub(super) fn release_senders(&mut self, fx: &mut Effects) {
        let mut safe = BTreeMap::new();
        while let Some((_, key, count)) =
            self.unsafe_mail.0.pop_front_if(|(end, ..)| self.log.is_safe(*end))
        {
            safe.insert(key, count);
        }
        for (key, count) in safe {
            self.inbox.mark_saved(key, count, &mut fx.post(self.identity));
        }
    }
}
