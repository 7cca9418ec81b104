//! Writes and reads a thread's record a part at a time, so that its mail is never in memory twice.
//!
//! ```text
//! │ charge, version, count │ length, payload │ length, payload │ … │ trailer │
//! ```
//!
//! The payloads are those of the thread's messages, and the trailer is everything else. The charge
//! comes first, where a node can read it: see `recovery::captured_charge`. Parts may be cut anywhere.

use crate::thread::RECORD_VERSION;
use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::Serialize;
use std::{io, vec};
use tidewater_model::stored;
use tidewater_protocol::wire::worker::PART_BYTES;

/// A record that is being handed out. It shares its payloads with the thread, which may run on.
pub struct Writer {
    /// Encoded, and not yet handed out.
    ready: Vec<u8>,
    /// What is left of the payload in hand, or at last of the trailer.
    rest: Bytes,
    payloads: vec::IntoIter<Bytes>,
    trailer: Bytes,
    left_bytes: u64,
}

impl Writer {
    pub fn new(charge_bytes: u64, payloads: Vec<Bytes>, trailer: &impl Serialize) -> Self {
        let (mut ready, mut encoded) = (Vec::new(), Vec::new());
        encode(&(charge_bytes, RECORD_VERSION, payloads.len()), &mut ready);
        encode(trailer, &mut encoded);
        let size =
            |it| postcard::serialize_with_flavor(it, Size::default()).expect("it only counts");
        let left_bytes = ready.len() + payloads.iter().map(size).sum::<usize>() + encoded.len();
        let (payloads, trailer) = (payloads.into_iter(), encoded.into());
        Self { ready, rest: Bytes::new(), payloads, trailer, left_bytes: left_bytes as u64 }
    }

    pub fn left_bytes(&self) -> u64 {
        self.left_bytes
    }

    /// Every part but the last has [`PART_BYTES`].
    pub fn next_part(&mut self) -> Bytes {
        let len = self.left_bytes.min(PART_BYTES) as usize;
        self.left_bytes -= len as u64;
        self.ready.reserve(len);
        while self.ready.len() < len {
            if !self.rest.is_empty() {
                let piece = self.rest.split_to(self.rest.len().min(len - self.ready.len()));
                self.ready.extend_from_slice(&piece);
            } else if let Some(payload) = self.payloads.next() {
                encode(&payload.len(), &mut self.ready);
                self.rest = payload;
            } else {
                self.rest = std::mem::take(&mut self.trailer);
            }
        }
        let later = self.ready.split_off(len);
        std::mem::replace(&mut self.ready, later).into()
    }
}

fn encode(value: &impl Serialize, onto: &mut Vec<u8>) {
    postcard::to_io(value, onto).expect("a vector takes every write");
}

/// A record that is arriving. Its bytes may be garbage until the node has said that it is whole.
#[derive(Default)]
pub struct Reader {
    undecoded: Vec<u8>,
    /// The version, and the count of payloads.
    head: Option<(u32, usize)>,
    payloads: Vec<Bytes>,
}

impl Reader {
    pub fn push(&mut self, part: &[u8]) {
        self.undecoded.extend_from_slice(part);
        let mut rest = &self.undecoded[..];
        if self.head.is_none()
            && let Ok(((_charge_bytes, version, count), after)) =
                postcard::take_from_bytes::<(u64, _, _)>(rest)
        {
            (self.head, rest) = (Some((version, count)), after);
        }
        while let Some((RECORD_VERSION, count)) = self.head
            && self.payloads.len() < count
            && let Ok((payload, after)) = postcard::take_from_bytes(rest)
        {
            self.payloads.push(Bytes::copy_from_slice(payload));
            rest = after;
        }
        self.undecoded.drain(..self.undecoded.len() - rest.len());
    }

    /// The payloads and the trailer.
    pub fn finish<T: serde::de::DeserializeOwned>(self) -> io::Result<(Vec<Bytes>, T)> {
        match self.head {
            Some((RECORD_VERSION, count)) if count == self.payloads.len() => {
                let trailer = stored::decode(&self.undecoded).map_err(io::Error::other)?;
                Ok((self.payloads, trailer))
            }
            Some((RECORD_VERSION, _)) | None => Err(io::Error::other("its record is cut short")),
            Some((version, _)) => Err(io::Error::other(format!(
                "its record has version {version}, and this release of Tidewater reads \
                 {RECORD_VERSION}; submit the job again"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Vec<Bytes>, Vec<u8>) {
        let lengths = [0, 1, 127, 128, 65_536, 3 * PART_BYTES as usize, 9];
        (lengths.map(|len| vec![len as u8; len].into()).into(), vec![7; 2 * PART_BYTES as usize])
    }

    fn written() -> Vec<u8> {
        let (payloads, trailer) = sample();
        let (mut writer, mut record) = (Writer::new(1 << 40, payloads, &trailer), Vec::new());
        while writer.left_bytes() > 0 {
            assert!((record.len() as u64).is_multiple_of(PART_BYTES));
            record.extend(writer.next_part());
        }
        record
    }

    fn read(record: &[u8], part_bytes: usize) -> io::Result<(Vec<Bytes>, Vec<u8>)> {
        let mut reader = Reader::default();
        record.chunks(part_bytes).for_each(|part| reader.push(part));
        reader.finish()
    }

    #[test]
    fn a_record_is_read_back_wherever_it_is_cut() {
        let record = written();
        assert_eq!(tidewater_protocol::recovery::captured_charge(&record[..16]), 1 << 40);
        for part_bytes in [1, 4096, 70_001, record.len()] {
            assert!(read(&record, part_bytes).unwrap() == sample());
        }
    }

    #[test]
    fn a_record_that_is_short_or_of_another_version_is_refused() {
        let record = written();
        for len in [0, 3, 100_000, record.len() - 1] {
            assert!(read(&record[..len], 4096).is_err());
        }
        let old = postcard::to_stdvec(&(0u64, RECORD_VERSION - 1, "state")).unwrap();
        assert!(read(&old, 4096).unwrap_err().to_string().contains("submit the job again"));
    }
}
