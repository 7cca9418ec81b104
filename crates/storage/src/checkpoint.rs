//! Reads a checkpoint.
//!
//! Invariant: no byte reaches the caller before its checksum has passed.

use crate::{
    PAGE,
    free_list::BLOCK_SLOTS,
    heap::Block,
    image::{Image, Place},
    store::Store,
};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_model::{PAGE_BYTES, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Stamp};
use xxhash_rust::xxh3::xxh3_64;

/// Reading through this many unwanted slots costs about as much as another request.
const BRIDGE_SLOTS: u64 = 16;

/// A checkpoint as it was when it was opened. Its space is not reused until this is dropped.
pub struct Checkpoint {
    stack: Stack,
    stamp: Stamp,
    log_from: u64,
    record: Bytes,
    present: PageSet,
    /// One for each page of `present`, by address.
    places: Vec<Place>,
}

impl Checkpoint {
    pub(crate) fn open(store: &Arc<Store>, key: ThreadKey) -> Result<Option<Self>, Refusal> {
        let Some((stamp, log_from, image)) = store.image(key)? else { return Ok(None) };
        let stack = Stack { store: store.clone(), key, image };
        let (present, record) = stack.head()?;
        let places = stack.live_places(&present, 0)?;
        if places.len() as u64 != stack.image.present_pages {
            return Err(store.blame(key, &stack.image.head, Refusal::Corrupt));
        }
        Ok(Some(Self { stack, stamp, log_from, record, present, places }))
    }

    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// The length of the thread's log at the capture.
    pub fn log_from(&self) -> u64 {
        self.log_from
    }

    pub fn record(&self) -> &Bytes {
        &self.record
    }

    pub fn present(&self) -> &PageSet {
        &self.present
    }

    /// Fills `into` with `pages`, in order. A page that is not present is a [`Refusal::Gap`].
    /// Calls of a megabyte or more reach the disk's full speed.
    ///
    /// # Panics
    /// If `into` is not exactly the size of `pages`.
    pub fn read(&self, pages: &PageSet, into: &mut [u8]) -> Result<(), Refusal> {
        assert_eq!(pages.bytes(), into.len() as u64, "the buffer must be the size of the pages");
        let mut places = Vec::with_capacity(into.len() / PAGE);
        for run in pages.runs() {
            places.extend_from_slice(&self.places[self.rank(run.start)..self.rank(run.end)]);
        }
        if places.len() != into.len() / PAGE {
            return Err(Refusal::Gap);
        }
        self.stack.store.reading();
        self.stack.read(&places, into)
    }

    /// Checks pages from `address` on until `budget_bytes` is spent, and says where it stopped.
    pub(crate) fn verify(
        &self,
        address: u64,
        budget_bytes: &mut u64,
    ) -> Result<Option<u64>, Refusal> {
        let rest = &self.places[self.rank(address)..];
        let (now, later) =
            rest.split_at(rest.len().min(budget_bytes.div_ceil(PAGE_BYTES) as usize));
        let cost = (now.len() * PAGE + self.record.len() + PAGE) as u64;
        *budget_bytes = budget_bytes.saturating_sub(cost);
        self.stack.visit(now, |_, _| {})?;
        Ok(later.first().map(|place| place.address))
    }

    /// How many present pages lie below `address`.
    fn rank(&self, address: u64) -> usize {
        self.places.partition_point(|place| place.address < address)
    }
}

/// One thread's image, read in such a way that the store learns of any damage.
pub(crate) struct Stack {
    pub store: Arc<Store>,
    pub key: ThreadKey,
    pub image: Image,
}

impl Stack {
    pub fn head(&self) -> Result<(PageSet, Bytes), Refusal> {
        let head = self.image.read_head(&self.store.heap);
        head.map_err(|why| self.store.blame(self.key, &self.image.head, why))
    }

    pub fn present(&self) -> Result<PageSet, Refusal> {
        let present = self.image.read_present(&self.store.heap);
        present.map_err(|why| self.store.blame(self.key, &self.image.head, why))
    }

    /// The last copy of each page of `present` that is in the layers from `first`, by address.
    pub fn live_places(&self, present: &PageSet, first: usize) -> Result<Vec<Place>, Refusal> {
        let mut places = Vec::new();
        for (layer, piece) in self.image.layers.iter().enumerate().skip(first) {
            let more = piece.places(&self.store.heap, layer);
            places.extend(more.map_err(|why| self.blame(layer, why))?);
        }
        // The sort is stable, so the last copy of a page stays the last.
        places.sort_by_key(|place| place.address);
        places.dedup_by(|later, kept| {
            let is_same_page = later.address == kept.address;
            if is_same_page {
                *kept = *later;
            }
            is_same_page
        });
        let mut runs = present.runs().iter().peekable();
        places.retain(|place| {
            while runs.next_if(|run| run.end <= place.address).is_some() {}
            runs.peek().is_some_and(|run| run.contains(&place.address))
        });
        Ok(places)
    }

    pub fn read(&self, places: &[Place], into: &mut [u8]) -> Result<(), Refusal> {
        self.visit(places, |at, page| into[at * PAGE..][..PAGE].copy_from_slice(page))
    }

    /// Shows each page with its position in `places`, in the order that suits the disk.
    fn visit(&self, places: &[Place], mut show: impl FnMut(usize, &[u8])) -> Result<(), Refusal> {
        let mut order: Vec<(usize, &Place)> = places.iter().enumerate().collect();
        order.sort_by_key(|(_, place)| place.slot);
        let mut block = Block::new(BLOCK_SLOTS);
        let is_near = |a: &Place, b: &Place| a.layer == b.layer && b.slot - a.slot <= BRIDGE_SLOTS;
        for mut rest in order.chunk_by(|(_, a), (_, b)| is_near(a, b)) {
            while let Some(&(_, &Place { slot: first, layer, .. })) = rest.first() {
                let request;
                (request, rest) =
                    rest.split_at(rest.partition_point(|(_, at)| at.slot < first + BLOCK_SLOTS));
                let offset = |place: &Place| (place.slot - first) as usize * PAGE;
                let bytes = &mut block[..offset(request[request.len() - 1].1) + PAGE];
                self.store.heap.read(first, bytes).map_err(|why| self.blame(layer, why))?;
                for (at, place) in request {
                    let page = &bytes[offset(place)..][..PAGE];
                    if xxh3_64(page) != place.checksum {
                        return Err(self.blame(layer, Refusal::Corrupt));
                    }
                    show(*at, page);
                }
            }
        }
        Ok(())
    }

    fn blame(&self, layer: usize, why: Refusal) -> Refusal {
        self.store.blame(self.key, &self.image.layers[layer], why)
    }
}
