//! How a checkpoint lies in the heap: a head, and a stack of immutable layers.
//!
//! ```text
//! head    the record's whole pages │ postcard(present, their checksum, the rest of the record)
//! layer   page │ page │ … │ index: (address: u64, checksum: u64) for each page, little-endian
//! ```
//!
//! Invariant: every page of `present` is in some layer, and its last copy is the true one.
//! The journal holds the checksums of heads and indexes, and they hold the rest, so a write that
//! was lost or misplaced is caught just as a flipped bit is.

use crate::{
    PAGE, encode,
    free_list::{BLOCK_SLOTS, MOST_SLOTS},
    heap::{Block, Heap, Span},
    reclaim,
    store::Store,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::{Arc, atomic::AtomicU64};
use tidewater_model::PageSet;
use tidewater_protocol::chain::Refusal;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const INDEX_ENTRY_BYTES: usize = 16;

/// XXH3, by the library that picks the processor's widest vectors at run time.
pub fn page_checksum(page: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(page)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    pub head: Arc<Piece>,
    /// The oldest first.
    pub layers: Vec<Arc<Piece>>,
    pub present_pages: u64,
}

impl Image {
    pub fn pieces(&self) -> impl Iterator<Item = &Arc<Piece>> {
        self.layers.iter().chain([&self.head])
    }

    /// Reads no more than a page of the record, which can hold far more mail than there are pages.
    pub fn read_present(&self, heap: &Heap) -> Result<PageSet, Refusal> {
        self.read_head_trailer(heap).map(|(present, ..)| present)
    }

    pub fn read_head(&self, heap: &Heap) -> Result<(PageSet, Bytes), Refusal> {
        let mut record = Vec::with_capacity((self.head.pages as usize + 1) * PAGE);
        let present = self.scan_head(heap, |part| record.extend_from_slice(part))?;
        Ok((present, record.into()))
    }

    /// Shows `sink` the record in parts, which may be believed only if this then succeeds.
    pub fn scan_head(&self, heap: &Heap, mut sink: impl FnMut(&[u8])) -> Result<PageSet, Refusal> {
        let (present, checksum, rest) = self.read_head_trailer(heap)?;
        let mut found = Xxh3::new();
        read_slots(heap, self.head.span.slots().take(self.head.pages as usize), |part| {
            found.update(part);
            sink(part);
        })?;
        sink(&rest);
        if found.digest() == checksum { Ok(present) } else { Err(Refusal::Corrupt) }
    }

    fn read_head_trailer(&self, heap: &Heap) -> Result<HeadTrailer, Refusal> {
        postcard::from_bytes(&self.head.read_trailer(heap)?).map_err(|_| Refusal::Corrupt)
    }
}

/// The pages that are present, the checksum of the record's whole pages, and the rest of the record.
pub type HeadTrailer = (PageSet, u64, Bytes);

/// A layer or a head: so many pages, then a checksummed trailer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub span: Span,
    pub pages: u64,
    trailer_bytes: u64,
    trailer_checksum: u64,
    /// How many of its pages have been [discarded](Heap::discard) since the store was opened.
    #[serde(skip)]
    pub discarded_pages: AtomicU64,
}

/// Where one copy of a page is.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub address: u64,
    pub slot: u64,
    pub checksum: u64,
    pub layer: usize,
}

impl Piece {
    /// Where this layer's pages are, in the order that they were written.
    pub fn places(&self, heap: &Heap, layer: usize) -> Result<Vec<Place>, Refusal> {
        Ok(places_in(&self.read_trailer(heap)?, &self.span, layer).collect())
    }

    fn read_trailer(&self, heap: &Heap) -> Result<Vec<u8>, Refusal> {
        let mut trailer = Vec::new();
        let slots = self.span.slots().skip(self.pages as usize);
        read_slots(heap, slots, |part| trailer.extend_from_slice(part))?;
        trailer.truncate(self.trailer_bytes as usize);
        (xxh3_64(&trailer) == self.trailer_checksum).then_some(trailer).ok_or(Refusal::Corrupt)
    }
}

/// Shows `sink` the slots' bytes, unchecked.
fn read_slots(
    heap: &Heap,
    slots: impl Iterator<Item = u64>,
    mut sink: impl FnMut(&[u8]),
) -> Result<(), Refusal> {
    let slots = Vec::from_iter(slots);
    let mut block = Block::new(slots.len() as u64);
    let extents = slots.chunk_by(|slot, next| slot + 1 == *next);
    for request in extents.flat_map(|extent| extent.chunks(BLOCK_SLOTS as usize)) {
        let pages = &mut block[..request.len() * PAGE];
        heap.read(request[0], pages)?;
        sink(pages);
    }
    Ok(())
}

/// Writes a head. The record may come in parts, so that nobody need hold all of a large one.
pub struct HeadWriter {
    writer: LayerWriter,
    checksum: Xxh3,
    /// Less than a page, which ends the record so far.
    rest: Vec<u8>,
}

impl HeadWriter {
    /// `record_bytes` only sizes the buffer.
    pub fn new(store: &Arc<Store>, record_bytes: usize) -> Self {
        let writer = LayerWriter::new(store, record_bytes.div_ceil(PAGE) as u64 + 1);
        Self { writer, checksum: Xxh3::new(), rest: Vec::new() }
    }

    pub fn push(&mut self, mut part: &[u8]) -> Result<(), Refusal> {
        while self.rest.len() + part.len() >= PAGE {
            let (end_of_page, later) = part.split_at(PAGE - self.rest.len());
            self.rest.extend_from_slice(end_of_page);
            self.checksum.update(&self.rest);
            self.writer.put(&self.rest)?;
            self.writer.pages += 1;
            self.rest.clear();
            part = later;
        }
        self.rest.extend_from_slice(part);
        Ok(())
    }

    pub fn finish(mut self, present: &PageSet) -> Result<Arc<Piece>, Refusal> {
        self.writer.trailer = encode(&(present, self.checksum.digest(), Bytes::from(self.rest)));
        self.writer.close()
    }
}

/// Writes a layer, a block at a time. After an error it can only be dropped.
pub struct LayerWriter {
    store: Arc<Store>,
    may_reclaim: bool,
    span: Span,
    block: Block,
    filled: usize,
    pages: u64,
    trailer: Vec<u8>,
}

impl LayerWriter {
    pub fn new(store: &Arc<Store>, buffer_slots: u64) -> Self {
        let (store, span, block) = (store.clone(), Span::default(), Block::new(buffer_slots));
        Self { store, may_reclaim: true, span, block, filled: 0, pages: 0, trailer: Vec::new() }
    }

    /// It takes only room that is free already, since [`reclaim`] waits for merges to end.
    pub fn for_merge(store: &Arc<Store>, buffer_slots: u64) -> Self {
        Self { may_reclaim: false, ..Self::new(store, buffer_slots) }
    }

    /// Adds the `pages` that lie at `addresses`. If they are many, and aligned, they are not copied first.
    pub fn push(
        &mut self,
        addresses: impl Iterator<Item = u64>,
        pages: &[u8],
    ) -> Result<(), Refusal> {
        for (address, page) in addresses.zip(pages.chunks(PAGE)) {
            self.trailer.extend_from_slice(&address.to_le_bytes());
            self.trailer.extend_from_slice(&page_checksum(page).to_le_bytes());
            self.pages += 1;
        }
        for piece in pages.chunks(MOST_SLOTS as usize * PAGE) {
            let is_aligned = piece.as_ptr().addr().is_multiple_of(PAGE);
            if is_aligned && piece.len() >= BLOCK_SLOTS as usize * PAGE {
                self.flush()?;
                self.write(Some(piece))?;
            } else {
                piece.chunks(PAGE).try_for_each(|page| self.put(page))?;
            }
        }
        Ok(())
    }

    /// The layer, written but not synced, unless it has no pages.
    pub fn finish(self) -> Result<Option<Arc<Piece>>, Refusal> {
        (self.pages > 0).then(|| self.close()).transpose()
    }

    fn close(mut self) -> Result<Arc<Piece>, Refusal> {
        let trailer = std::mem::take(&mut self.trailer);
        trailer.chunks(PAGE).try_for_each(|page| self.put(page))?;
        self.flush()?;
        Ok(Arc::new(Piece {
            span: self.span,
            pages: self.pages,
            trailer_bytes: trailer.len() as u64,
            trailer_checksum: xxh3_64(&trailer),
            discarded_pages: AtomicU64::new(0),
        }))
    }

    /// Fills the next slot, with zeros after `bytes`.
    fn put(&mut self, bytes: &[u8]) -> Result<(), Refusal> {
        let (used, padding) = self.block[self.filled..][..PAGE].split_at_mut(bytes.len());
        used.copy_from_slice(bytes);
        padding.fill(0);
        self.filled += PAGE;
        if self.filled == self.block.len() { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<(), Refusal> {
        if self.filled == 0 { Ok(()) } else { self.write(None) }
    }

    /// Writes `pages`, or else what the block holds.
    fn write(&mut self, pages: Option<&[u8]>) -> Result<(), Refusal> {
        let pages = pages.unwrap_or_else(|| &self.block[..std::mem::take(&mut self.filled)]);
        self.store.heap.extend(&mut self.span, pages, |span| {
            self.may_reclaim.then(|| {
                self.store.heap.discard(rewritten_slots(&self.trailer, span));
                reclaim::run(&self.store)
            })
        })
    }
}

/// The slots of an unfinished layer whose pages it has been given again since.
fn rewritten_slots(index: &[u8], span: &Span) -> Vec<u64> {
    let mut last = HashMap::new();
    let places = places_in(index, span, 0);
    places.filter_map(|place| last.insert(place.address, place.slot)).collect()
}

fn places_in(index: &[u8], span: &Span, layer: usize) -> impl Iterator<Item = Place> {
    let entries = index.as_chunks::<INDEX_ENTRY_BYTES>().0.iter();
    entries.zip(span.slots()).map(move |(entry, slot)| {
        let entry = u128::from_le_bytes(*entry);
        Place { address: entry as u64, checksum: (entry >> 64) as u64, slot, layer }
    })
}

#[test]
fn pages_have_the_checksums_that_earlier_releases_gave_them() {
    let page: Vec<u8> = std::iter::repeat_with(rand::random).take(PAGE).collect();
    assert_eq!(page_checksum(&page), xxh3_64(&page));
}
