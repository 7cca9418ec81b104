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
    free_list::BLOCK_SLOTS,
    heap::{Block, Heap, Span},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::PageSet;
use tidewater_protocol::chain::Refusal;
use xxhash_rust::xxh3::xxh3_64;

const INDEX_ENTRY_BYTES: usize = 16;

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
        let (present, checksum, rest) = self.read_head_trailer(heap)?;
        let mut record = Vec::with_capacity(self.head.pages as usize * PAGE + rest.len());
        read_slots(heap, self.head.span.slots().take(self.head.pages as usize), &mut record)?;
        if xxh3_64(&record) != checksum {
            return Err(Refusal::Corrupt);
        }
        record.extend_from_slice(&rest);
        Ok((present, record.into()))
    }

    fn read_head_trailer(&self, heap: &Heap) -> Result<(PageSet, u64, Bytes), Refusal> {
        postcard::from_bytes(&self.head.read_trailer(heap)?).map_err(|_| Refusal::Corrupt)
    }
}

/// A layer or a head: so many pages, then a checksummed trailer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub span: Span,
    pub pages: u64,
    trailer_bytes: u64,
    trailer_checksum: u64,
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
    pub fn write_head(
        heap: &Arc<Heap>,
        present: &PageSet,
        record: &Bytes,
    ) -> Result<Arc<Self>, Refusal> {
        let (pages, rest) = record.as_chunks::<PAGE>();
        let trailer = encode(&(present, xxh3_64(pages.as_flattened()), record.slice_ref(rest)));
        let slots = pages.len() + trailer.len().div_ceil(PAGE);
        let mut writer = LayerWriter::new(heap, slots as u64);
        pages.iter().try_for_each(|page| writer.put(page))?;
        (writer.pages, writer.trailer) = (pages.len() as u64, trailer);
        writer.close()
    }

    /// Where this layer's pages are, in the order that they were written.
    pub fn places(&self, heap: &Heap, layer: usize) -> Result<Vec<Place>, Refusal> {
        let index = self.read_trailer(heap)?;
        let entries = index.as_chunks::<INDEX_ENTRY_BYTES>().0.iter();
        let place = |(entry, slot): (&[u8; INDEX_ENTRY_BYTES], u64)| {
            let entry = u128::from_le_bytes(*entry);
            Place { address: entry as u64, checksum: (entry >> 64) as u64, slot, layer }
        };
        Ok(entries.zip(self.span.slots()).map(place).collect())
    }

    fn read_trailer(&self, heap: &Heap) -> Result<Vec<u8>, Refusal> {
        let mut trailer = Vec::new();
        read_slots(heap, self.span.slots().skip(self.pages as usize), &mut trailer)?;
        trailer.truncate(self.trailer_bytes as usize);
        (xxh3_64(&trailer) == self.trailer_checksum).then_some(trailer).ok_or(Refusal::Corrupt)
    }
}

/// Appends the slots' bytes, unchecked.
fn read_slots(
    heap: &Heap,
    slots: impl Iterator<Item = u64>,
    into: &mut Vec<u8>,
) -> Result<(), Refusal> {
    let slots = Vec::from_iter(slots);
    let mut block = Block::new(slots.len() as u64);
    into.reserve(slots.len() * PAGE);
    let extents = slots.chunk_by(|slot, next| slot + 1 == *next);
    for request in extents.flat_map(|extent| extent.chunks(BLOCK_SLOTS as usize)) {
        let pages = &mut block[..request.len() * PAGE];
        heap.read(request[0], pages)?;
        into.extend_from_slice(pages);
    }
    Ok(())
}

/// Writes a layer, a block at a time. After an error it can only be dropped.
pub struct LayerWriter {
    heap: Arc<Heap>,
    span: Span,
    block: Block,
    filled: usize,
    pages: u64,
    trailer: Vec<u8>,
}

impl LayerWriter {
    pub fn new(heap: &Arc<Heap>, buffer_slots: u64) -> Self {
        let (span, block) = (Span::default(), Block::new(buffer_slots));
        Self { heap: heap.clone(), span, block, filled: 0, pages: 0, trailer: Vec::new() }
    }

    pub fn push(&mut self, address: u64, page: &[u8]) -> Result<(), Refusal> {
        self.trailer.extend_from_slice(&address.to_le_bytes());
        self.trailer.extend_from_slice(&xxh3_64(page).to_le_bytes());
        self.pages += 1;
        self.put(page)
    }

    /// The layer, written but not synced, unless it has no pages.
    pub fn finish(self) -> Result<Option<Arc<Piece>>, Refusal> {
        (self.pages > 0).then(|| self.close()).transpose()
    }

    fn close(mut self) -> Result<Arc<Piece>, Refusal> {
        let trailer = std::mem::take(&mut self.trailer);
        trailer.chunks(PAGE).try_for_each(|page| self.put(page))?;
        if self.filled > 0 {
            self.flush()?;
        }
        Ok(Arc::new(Piece {
            span: self.span,
            pages: self.pages,
            trailer_bytes: trailer.len() as u64,
            trailer_checksum: xxh3_64(&trailer),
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
        let filled = std::mem::take(&mut self.filled);
        self.heap.extend(&mut self.span, &self.block[..filled])
    }
}
