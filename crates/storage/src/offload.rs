//! Moves the older part of a long log out of memory, into the heap.
//!
//! ```text
//! log   │ segment │ segment │ … │ tail, in the table │
//!          ▲ its checkpoint's offset may lie within the first
//! ```
//!
//! A segment is written like a checkpoint's record, with no pages, and is checked in the same way.
//!
//! Invariant: a segment replaces only the very bytes that were written to it, and only once it is synced.

use crate::{
    image::{HeadWriter, Image},
    store::Store,
    table::Change,
};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, ops::Range, sync::Arc};
use tidewater_model::{PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Summary};

/// A shorter tail takes little more memory than a segment's name.
const LEAST_BYTES: u64 = 16 << 10;

/// The part of a log that is in the heap. It ends where the tail begins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Offloaded {
    /// Where the log begins, if there is a segment.
    from: u64,
    pub segments: Vec<Segment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub range: Range<u64>,
    pub image: Image,
}

impl Offloaded {
    /// What it covers, unless that is nothing.
    pub fn range(&self) -> Option<Range<u64>> {
        self.segments.last().map(|last| self.from..last.range.end)
    }

    pub fn push(&mut self, segment: Segment) {
        self.from = self.range().map_or(segment.range.start, |range| range.start);
        self.segments.push(segment);
    }

    /// `offset` must be one that it covers.
    pub fn drop_before(&mut self, offset: u64) {
        self.from = offset;
        self.segments.retain(|segment| segment.range.end > offset);
    }
}

/// If the tails together are past `most_bytes`, offloads the longest until half of that is left.
pub fn run(store: &Arc<Store>, most_bytes: u64) -> Result<(), Refusal> {
    let mut tails = Vec::from_iter(store.ledger.lock().table.tail_lengths());
    let mut total_bytes: u64 = tails.iter().map(|(_, bytes)| bytes).sum();
    if total_bytes <= most_bytes {
        return Ok(());
    }
    tails.sort_by_key(|(_, bytes)| Reverse(*bytes));
    let (mark, mut changes, mut written) = (store.heap.mark(), Vec::new(), Vec::new());
    for (key, bytes) in tails {
        if total_bytes <= most_bytes / 2 || bytes < LEAST_BYTES {
            break;
        }
        total_bytes -= bytes;
        let tail = store.ledger.lock().table.tail(key).map(|(from, tail)| (from, tail.to_vec()));
        let Some((from, tail)) = tail.filter(|(_, tail)| !tail.is_empty()) else { continue };
        let mut writer = HeadWriter::new(store, tail.len());
        writer.push(&tail)?;
        let head = writer.finish(&PageSet::default())?;
        let image = Image { head, layers: Vec::new(), present_pages: 0 };
        changes
            .push(Change::Offload(key, Segment { range: from..from + tail.len() as u64, image }));
        written.push((key, tail));
    }
    if changes.is_empty() || store.heap.sync()? != mark {
        return Ok(());
    }
    let results = store.record(changes, |state, entry| {
        let Change::Offload(key, segment) = &entry.change else {
            unreachable!("these are offloads")
        };
        let (_, bytes) = written.iter().find(|(it, _)| it == key).expect("each was written");
        let is_unchanged =
            |(from, tail): (u64, &[u8])| from == segment.range.start && tail.starts_with(bytes);
        if state.table.tail(*key).is_some_and(is_unchanged) { state.apply(entry) } else { Ok(()) }
    });
    results.into_iter().collect()
}

/// That part of the log, if this is still the chain that was summarised and has all of it.
pub fn read_log(store: &Arc<Store>, key: ThreadKey, part: &Summary) -> Option<Vec<u8>> {
    let (segments, tail) = {
        let table = &store.ledger.lock().table;
        let (whole, (tail_from, tail)) =
            (table.summary(key).ok()?, table.tail(key).unwrap_or_default());
        if whole.stamp != part.stamp || part.log.start < whole.log.start {
            return None;
        }
        let at = |offset: u64| offset.saturating_sub(tail_from) as usize;
        let tail = tail.get(at(part.log.start)..at(part.log.end))?.to_vec();
        (Vec::from_iter(table.segments_of(key).cloned()), tail)
    };
    let mut log = Vec::new();
    for segment in &segments {
        let Range { start, end } = segment.range;
        let at = |offset: u64| (offset.clamp(start, end) - start) as usize;
        if at(part.log.start) < at(part.log.end) {
            log.extend_from_slice(
                read(store, key, segment)?.get(at(part.log.start)..at(part.log.end))?,
            );
        }
    }
    log.extend_from_slice(&tail);
    Some(log)
}

/// Checks about `budget_bytes` of segments, chosen at random.
pub fn scrub(store: &Arc<Store>, mut budget_bytes: u64) {
    let owned = |(key, segment): (ThreadKey, &Segment)| (key, segment.clone());
    let mut all = Vec::from_iter(store.ledger.lock().table.segments().map(owned));
    all.shuffle(&mut rand::rng());
    while let Some((key, segment)) = all.pop().filter(|_| budget_bytes > 0) {
        budget_bytes = budget_bytes.saturating_sub(segment.range.end - segment.range.start);
        read(store, key, &segment);
    }
}

/// Whether all that has been offloaded of the thread's log can be read.
pub fn verify(store: &Arc<Store>, key: ThreadKey) -> bool {
    let segments = Vec::from_iter(store.ledger.lock().table.segments_of(key).cloned());
    segments.iter().all(|segment| read(store, key, segment).is_some())
}

/// The store learns of any damage.
fn read(store: &Arc<Store>, key: ThreadKey, segment: &Segment) -> Option<bytes::Bytes> {
    let head = segment.image.read_head(&store.heap);
    head.map(|(_, bytes)| bytes).map_err(|why| store.blame(key, &segment.image.head, why)).ok()
}
