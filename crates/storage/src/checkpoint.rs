//! Reads a checkpoint.
//!
//! Invariant: a read succeeds only if the checksum of each of its bytes has passed.

use crate::{
    PAGE,
    heap::Block,
    image::{Image, Place, page_checksum},
    store::Store,
};
use bytes::Bytes;
use std::{cell::RefCell, sync::Arc};
use tidewater_model::{PAGE_BYTES, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Stamp};

/// Reading through this many unwanted slots costs about as much as another request.
const BRIDGE_SLOTS: u64 = 16;
/// Many small requests in flight at once cost about as much as reading this many slots for each.
const SCATTERED_SLOTS: usize = 4;
/// The most that is read at once. A request costs much the same CPU whatever its size.
const READ_SLOTS: u64 = 128;

/// A checkpoint as it was when it was opened. Its space is not reused until this is dropped.
pub struct Checkpoint {
    stack: Stack,
    stamp: Stamp,
    log_from: u64,
    /// `None` if it is large. Only a restore needs it, and it has all the thread's mail.
    record: Option<Bytes>,
    present: PageSet,
    /// One for each page of `present`, by address.
    places: Vec<Place>,
}

impl Checkpoint {
    pub(crate) fn open(store: &Arc<Store>, key: ThreadKey) -> Result<Option<Self>, Refusal> {
        let Some((stamp, log_from, image)) = store.image(key)? else { return Ok(None) };
        let stack = Stack { store: store.clone(), key, image };
        let (present, record) = match stack.image.head.pages {
            0..=READ_SLOTS => stack.head().map(|(present, record)| (present, Some(record)))?,
            _ => (stack.present()?, None),
        };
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

    /// Shows `sink` the record in parts, which may be believed only if this then succeeds. A small
    /// record is one part.
    pub fn scan_record(&self, mut sink: impl FnMut(&[u8])) -> Result<(), Refusal> {
        if let Some(record) = &self.record {
            sink(record);
            return Ok(());
        }
        let Stack { store, key, image } = &self.stack;
        let scanned = image.scan_head(&store.heap, sink);
        scanned.map(drop).map_err(|why| store.blame(*key, &image.head, why))
    }

    /// Frees the record, which may be large, for one that is kept open only for its pages.
    pub fn drop_record(&mut self) {
        self.record = None;
    }

    pub fn present(&self) -> &PageSet {
        &self.present
    }

    /// Fills `into` with `pages`, in order. A page that is not present is a [`Refusal::Gap`].
    /// The disk fills a [`Block`] directly, and other memory by way of a copy.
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
        self.scan_record(|_| ())?;
        let cost = (now.len() as u64 + self.stack.image.head.pages + 1) * PAGE_BYTES;
        *budget_bytes = budget_bytes.saturating_sub(cost);
        let mut block = Block::zeroed(now.len().min(READ_SLOTS as usize) * PAGE);
        now.chunks(READ_SLOTS as usize).try_for_each(|now| self.stack.read(now, &mut block))?;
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

    /// Reads in the order that suits the disk.
    pub fn read(&self, places: &[Place], into: &mut [u8]) -> Result<(), Refusal> {
        if self.read_scattered(places, into) {
            return Ok(());
        }
        let mut order: Vec<(usize, &Place)> = places.iter().enumerate().collect();
        order.sort_by_key(|(_, place)| place.slot);
        let is_near = |a: &Place, b: &Place| a.layer == b.layer && b.slot - a.slot <= BRIDGE_SLOTS;
        for mut rest in order.chunk_by(|(_, a), (_, b)| is_near(a, b)) {
            while let Some((_, first)) = rest.first() {
                let request;
                (request, rest) = rest
                    .split_at(rest.partition_point(|(_, at)| at.slot < first.slot + READ_SLOTS));
                self.request(request, into).map_err(|why| self.blame(first.layer, why))?;
            }
        }
        Ok(())
    }

    /// Reads pages that lie far apart without what lies between them. If they do not, or if anything
    /// goes wrong, they are left to the ordinary way, which also finds whom to blame.
    fn read_scattered(&self, places: &[Place], into: &mut [u8]) -> bool {
        let extents = Vec::from_iter(places.chunk_by(|a, b| a.slot + 1 == b.slot));
        let mut slots = Vec::from_iter(places.iter().map(|place| place.slot));
        slots.sort_unstable();
        let gaps = slots.windows(2).map(|pair| (pair[1] - pair[0] - 1).min(BRIDGE_SLOTS) as usize);
        let is_worth_it = gaps.sum::<usize>() > SCATTERED_SLOTS * extents.len();
        if !is_worth_it || !into.as_ptr().addr().is_multiple_of(PAGE) {
            return false;
        }
        let mut rest = &mut *into;
        let mut pieces = Vec::from_iter(extents.into_iter().map(|extent| {
            let buffer = rest.split_off_mut(..extent.len() * PAGE).expect("it is their sum");
            (extent[0].slot * PAGE_BYTES, buffer)
        }));
        self.store.heap.read_scattered(&mut pieces)
            && into
                .chunks(PAGE)
                .zip(places)
                .all(|(page, place)| page_checksum(page) == place.checksum)
    }

    /// Reads pages of one layer, each to its position in `into`, with one request of the disk.
    fn request(&self, pages: &[(usize, &Place)], into: &mut [u8]) -> Result<(), Refusal> {
        let (first_at, first_slot) = (pages[0].0, pages[0].1.slot);
        let offset = |place: &Place| (place.slot - first_slot) as usize * PAGE;
        let span_bytes = offset(pages[pages.len() - 1].1) + PAGE;
        let lies_as_wanted = span_bytes == pages.len() * PAGE
            && pages.iter().zip(first_at..).all(|((at, _), next)| *at == next);
        if lies_as_wanted && into.as_ptr().addr().is_multiple_of(PAGE) {
            self.store.heap.read(first_slot, &mut into[first_at * PAGE..][..span_bytes])?;
        } else {
            // A new one each time would cost more in page faults than the read does.
            thread_local!(static BOUNCE: RefCell<Block> = Block::zeroed(READ_SLOTS as usize * PAGE).into());
            BOUNCE.with_borrow_mut(|block| {
                self.store.heap.read(first_slot, &mut block[..span_bytes])?;
                for (at, place) in pages {
                    into[at * PAGE..][..PAGE].copy_from_slice(&block[offset(place)..][..PAGE]);
                }
                Ok(())
            })?;
        }
        let is_sound = |(at, place): &(usize, &Place)| {
            page_checksum(&into[at * PAGE..][..PAGE]) == place.checksum
        };
        if pages.iter().all(is_sound) { Ok(()) } else { Err(Refusal::Corrupt) }
    }

    fn blame(&self, layer: usize, why: Refusal) -> Refusal {
        self.store.blame(self.key, &self.image.layers[layer], why)
    }
}
