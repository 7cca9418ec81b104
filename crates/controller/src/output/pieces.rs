//! Reads a delivered file, whose records hold its bytes or name its chunks.

use super::Reader;
use crate::error::Result;
use crate::leader::Leader;
use crate::store::{Segment, Store};
use bytes::{Buf, Bytes, BytesMut};
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::JobId;
use tidewater_protocol::chunks::{ChunkId, Span};
use tidewater_protocol::wire::control::Stream;

pub struct Pieces {
    reader: Reader,
    records: std::vec::IntoIter<u64>,
    spans: SpanDecoder,
    /// What is left of the span in hand.
    span: Option<Span>,
}

/// At most a chunk's worth of a file.
pub enum Piece {
    Bytes(Bytes),
    Zeros(usize),
    /// The range may go on past the chunk's end, where it is zeros.
    Chunk(ChunkId, Range<usize>),
}

/// A record may end anywhere in a span.
#[derive(Clone, Default)]
pub(super) struct SpanDecoder(BytesMut);

impl SpanDecoder {
    pub fn push(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }
}

impl Iterator for SpanDecoder {
    type Item = Span;

    fn next(&mut self) -> Option<Span> {
        let span = self.0.first_chunk().map(Span::decode);
        match span {
            Some(_) => self.0.advance(Span::BYTES),
            None => self.0 = self.0[..].into(),
        }
        span
    }
}

impl Pieces {
    /// `records` are the offsets of the file's.
    pub fn new(store: Arc<Store>, segments: Vec<Segment>, records: Vec<u64>) -> Self {
        let (reader, records) = (Reader::new(store, segments, 0), records.into_iter());
        Self { reader, records, spans: SpanDecoder::default(), span: None }
    }

    pub async fn next(&mut self) -> Result<Option<Piece>> {
        loop {
            match self.span.as_mut().and_then(Span::take_piece) {
                Some((Some(chunk), range)) => return Ok(Some(Piece::Chunk(chunk, range))),
                Some((None, range)) => return Ok(Some(Piece::Zeros(range.len()))),
                None => self.span = self.spans.next(),
            }
            if self.span.is_none() {
                match self.read_record().await? {
                    Some(bytes) if bytes.is_empty() => {}
                    bytes => return Ok(bytes.map(Piece::Bytes)),
                }
            }
        }
    }

    /// Passes over the bytes that are in the records themselves.
    pub async fn next_span(&mut self) -> Result<Option<Span>> {
        loop {
            let span = self.spans.next();
            if span.is_some() || self.read_record().await?.is_none() {
                return Ok(span);
            }
        }
    }

    /// The file's bytes that are in the next record.
    async fn read_record(&mut self) -> Result<Option<Bytes>> {
        let Some(offset) = self.records.next() else { return Ok(None) };
        self.reader.offset = offset;
        let record = self.reader.next(0).await?.and_then(|mut records| records.pop());
        Ok(record.map(|(_, record)| match record.chunk.stream {
            Stream::Spans(_) => {
                self.spans.push(&record.chunk.bytes);
                Bytes::new()
            }
            _ => record.chunk.bytes,
        }))
    }

    /// Fails unless every chunk that is named can be read.
    pub async fn check_chunks(mut self, leader: &Leader, job: JobId) -> Result<()> {
        while let Some(span) = self.next_span().await? {
            leader.decide_at_once(|state| state.check_chunks(job, span.chunks()))?;
            tokio::task::consume_budget().await;
        }
        Ok(())
    }
}

impl Piece {
    /// What is left of it after so many bytes, from which it takes those that it had.
    pub fn skip(self, unwanted_bytes: &mut u64) -> Option<Self> {
        let len = match &self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Zeros(len) => *len,
            Self::Chunk(_, range) => range.len(),
        };
        let skipped = len.min(*unwanted_bytes as usize);
        *unwanted_bytes -= skipped as u64;
        (skipped < len).then(|| match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.slice(skipped..)),
            Self::Zeros(len) => Self::Zeros(len - skipped),
            Self::Chunk(id, range) => Self::Chunk(id, range.start + skipped..range.end),
        })
    }

    pub async fn read(self, leader: &Leader, job: JobId) -> Result<Bytes> {
        let (bytes, range) = match self {
            Self::Bytes(bytes) => return Ok(bytes),
            Self::Zeros(len) => (Bytes::new(), 0..len),
            Self::Chunk(id, range) => (crate::volumes::read_chunk(leader, job, id).await?, range),
        };
        if range.end <= bytes.len() {
            return Ok(bytes.slice(range));
        }
        let mut padded = bytes.get(range.start..).unwrap_or_default().to_vec();
        padded.resize(range.len(), 0);
        Ok(padded.into())
    }
}
