//! What no honest worker would say, whatever the state of its threads.
//!
//! A node passes parts of these messages on, in requests that it shares among tenants. So each part
//! has a bound, and offsets stay far from where sums would overflow.

use super::control::Stream;
use super::worker::{Event, FromWorker, Need};
use crate::entry::MOST_EXTENTS;

const PACKET_BYTES: usize = 64 << 10;
const OUTPUT_CHUNK_BYTES: usize = 1 << 20;
const NAME_BYTES: usize = 4096;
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
            Self::Mail(_) | Self::MailWant(_) => return Ok(()),
        };
        let fits = match event {
            Event::Broken(reason) => shorten(Some(reason)),
            Event::Exited { exit, .. } => shorten(exit.reason.as_mut()),
            Event::Frozen(capture) => {
                capture.log_end < LARGEST_NUMBER && capture.unused.len() <= MOST_EXTENTS
            }
            Event::Output(chunk) => {
                chunk.offset < LARGEST_NUMBER
                    && chunk.bytes.len() <= OUTPUT_CHUNK_BYTES
                    && !matches!(&chunk.stream, Stream::File(name) if name.len() > NAME_BYTES)
            }
            Event::Log { from: number, .. }
            | Event::Need(Need::Memory { charge_bytes: number }) => *number < LARGEST_NUMBER,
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
