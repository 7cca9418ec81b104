//! What no honest worker would say, whatever the state of its threads.
//!
//! A node passes parts of these messages on, in requests that it shares among tenants. So each part
//! has a bound, and offsets stay far from where sums would overflow.

use super::chunks::{ChunkEvent, Store};
use super::control::Stream;
use super::worker::{Event, FromWorker, MOST_WATERMARKS, Need, PART_BYTES};
use crate::chunks::{CHUNK_BYTES, MOST_FLUSHES, MOST_LOADS, Needed};
use crate::entry::MOST_EXTENTS;
use tidewater_model::{EXTENT_SPACE, PAGE_BYTES};

const PACKET_BYTES: usize = 64 << 10;
const OUTPUT_CHUNK_BYTES: usize = 1 << 20;
const REASON_BYTES: usize = 2048;
const LARGEST_NUMBER: u64 = 1 << 62;

impl FromWorker {
    /// Cuts long reasons short, and says what else is wrong with the message.
    pub fn vet(&mut self) -> Result<(), &'static str> {
        let event = match self {
            Self::Thread(_, event) => event,
            Self::Mail(packets) if packets.iter().any(|it| it.body.len() > PACKET_BYTES) => {
                return Err("sent too large a packet");
            }
            Self::Mail(_) | Self::MailWant(_) | Self::MailWish { .. } | Self::LinkClosed(_) => {
                return Ok(());
            }
        };
        let fits = match event {
            Event::Broken(reason) => shorten(Some(reason)),
            Event::Exited { exit, .. } => shorten(exit.reason.as_mut()),
            Event::Frozen(capture) => {
                capture.log_end < LARGEST_NUMBER
                    && capture.record.len() as u64 <= PART_BYTES
                    && capture.unused.len() <= MOST_EXTENTS
                    && capture.chunks.known.len() <= Needed::MOST_RUNS
            }
            Event::Chunks(ChunkEvent::Store { new, wanted, .. }) => {
                let is_pages = |it: &Store| {
                    (1..=CHUNK_BYTES).contains(&it.len.into())
                        && (it.address | u64::from(it.len)).is_multiple_of(PAGE_BYTES)
                        && EXTENT_SPACE.contains(&it.address)
                };
                new.len().max(wanted.len()) <= MOST_FLUSHES && new.iter().all(is_pages)
            }
            Event::Chunks(ChunkEvent::Load { new, wanted }) => {
                new.len().max(wanted.len()) <= MOST_LOADS
            }
            Event::Output(chunk) => {
                chunk.offset < LARGEST_NUMBER
                    && chunk.bytes.len() <= OUTPUT_CHUNK_BYTES
                    && chunk.stream.name_bytes() <= Stream::LONGEST_NAME_BYTES
            }
            Event::Log { from: number, .. }
            | Event::Need(
                Need::Memory { charge_bytes: number, .. } | Need::Regain { charge_bytes: number },
            ) => *number < LARGEST_NUMBER,
            Event::Need(Need::Loan(size)) => size.is_allowed(),
            Event::Fault { wanted, .. } => !wanted.is_empty() && wanted.end <= EXTENT_SPACE.end,
            Event::Watermarks(peers) => peers.len() <= MOST_WATERMARKS,
            _ => true,
        };
        if fits { Ok(()) } else { Err("sent an event that is out of bounds") }
    }
}

fn shorten(reason: Option<&mut String>) -> bool {
    if let Some(reason) = reason.filter(|reason| reason.len() > REASON_BYTES) {
        *reason = reason[..reason.floor_char_boundary(REASON_BYTES)].to_owned();
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::control::OutputChunk;
    use tidewater_model::ThreadId;

    #[test]
    fn no_kind_of_file_can_smuggle_a_long_name_into_a_request_that_tenants_share() {
        for kind in [Stream::File, Stream::EmptyFile] {
            let passes = |name_bytes| {
                let stream = kind("x".repeat(name_bytes));
                let chunk = OutputChunk { offset: 0, stream, bytes: vec![0].into() };
                FromWorker::Thread(ThreadId(0), Event::Output(chunk)).vet().is_ok()
            };
            assert!(passes(Stream::LONGEST_NAME_BYTES) && !passes(Stream::LONGEST_NAME_BYTES + 1));
        }
    }
}
