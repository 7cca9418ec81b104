//! Messages between ranks: one stream for each pair, on [`port::ELASTIC`].
//!
//! ```text
//! short:  [ header | payload ]
//! long:   [ header ] [ part ] [ part ] …      parts go straight to and from the program's buffers
//! ```
//!
//! Every send is eager: the gate takes a copy, and never holds it back for good because its
//! receiver is busy. So no rank waits for another's progress, and a rank that needs a message of
//! one sender can wait for that sender alone, which is not logged.

use crate::process::fatal;
use alloc::vec::Vec;
use tidewater_abi::{GATE_ADDRESS, Gate, PROBE_SYSCALL, Receive, call, error, port};

const HEADER_BYTES: usize = 32;
const SHORT_BYTES: usize = 60 << 10;
/// Short enough that one part is on its way while the next is being copied.
const PART_BYTES: usize = 256 << 10;

/// What a receive matches on.
#[derive(Clone, Copy, Default)]
pub struct Envelope {
    pub context: u64,
    /// The sender's rank in the communicator.
    pub source: i32,
    pub tag: i32,
}

#[derive(Clone, Copy, Default)]
pub struct Header {
    pub envelope: Envelope,
    pub len: usize,
    /// Above 0: the sender waits to hear that this request was matched. Below: that news.
    pub receipt: i32,
}

impl Header {
    fn encode(self) -> [u64; 4] {
        let Envelope { context, source, tag } = self.envelope;
        let both = u64::from(source as u32) << 32 | u64::from(tag as u32);
        [context, both, self.len as u64, self.receipt as u64]
    }

    fn decode([context, both, len, receipt]: [u64; 4]) -> Self {
        let envelope = Envelope { context, source: (both >> 32) as i32, tag: both as i32 };
        Self { envelope, len: len as usize, receipt: receipt as i32 }
    }
}

/// A message whose payload is still to be read.
pub struct Arrival {
    pub sender: u32,
    pub header: Header,
}

pub struct Wire {
    outgoing: Vec<u8>,
    /// The last frame received.
    incoming: Vec<u8>,
}

impl Wire {
    pub const fn new() -> Self {
        Self { outgoing: Vec::new(), incoming: Vec::new() }
    }

    pub fn send(&mut self, to: u32, header: Header, payload: &[u8]) {
        let (short, long) = payload.split_at(if header.len > SHORT_BYTES { 0 } else { header.len });
        self.outgoing.clear();
        self.outgoing.extend_from_slice(header.encode().map(u64::to_le_bytes).as_flattened());
        self.outgoing.extend_from_slice(short);
        for frame in [&self.outgoing[..]].into_iter().chain(long.chunks(PART_BYTES)) {
            let arguments = [to.into(), port::ELASTIC, frame.as_ptr() as u64, frame.len() as u64];
            // SAFETY: the worker only reads the frame, and only during the call.
            if unsafe { gate(call::SEND, arguments) } != Some(0) {
                fatal!("the buffer at {:p} is not this rank's memory", payload.as_ptr());
            }
        }
    }

    /// The next message of one rank, or of any. Only the former, waited for, is not logged.
    pub fn next(&mut self, from: Option<u32>, wait: bool) -> Option<Arrival> {
        self.incoming.resize(HEADER_BYTES + SHORT_BYTES, 0);
        let sender = receive(from, wait, &mut self.incoming)?;
        let words = self.incoming.as_chunks().0;
        let header = Header::decode(core::array::from_fn(|at| u64::from_le_bytes(words[at])));
        Some(Arrival { sender, header })
    }

    /// Must follow [`Self::next`], with room for exactly the payload.
    pub fn read(&self, sender: u32, payload: &mut [u8]) {
        if payload.len() <= SHORT_BYTES {
            return payload.copy_from_slice(&self.incoming[HEADER_BYTES..][..payload.len()]);
        }
        for part in payload.chunks_mut(PART_BYTES) {
            receive(Some(sender), true, part);
        }
    }
}

/// This rank in `MPI_COMM_WORLD`. A program that is started directly is rank 0 of 1.
pub fn me() -> u32 {
    // SAFETY: the call takes no address.
    unsafe { gate(call::ME, [0; 4]) }.unwrap_or(0) as u32
}

pub fn size() -> u32 {
    #[repr(C, align(4))]
    struct Note([u8; 24]);
    #[cfg_attr(feature = "linked", unsafe(link_section = ".note.tidewater"))]
    static NOTE: Note = Note(tidewater_abi::note::MPI);
    // Every MPI program calls this, so the linker keeps the note.
    core::hint::black_box(&NOTE);
    // SAFETY: the call takes no address.
    unsafe { gate(call::SIZE, [0; 4]) }.unwrap_or(1) as u32
}

/// A number that ranks on one machine share. It is logged, and a move may outdate it at once.
pub fn machine() -> i64 {
    // SAFETY: the call takes no address.
    unsafe { gate(call::MACHINE, [0; 4]) }.unwrap_or(0)
}

fn receive(from: Option<u32>, wait: bool, into: &mut [u8]) -> Option<u32> {
    let mut request = Receive {
        from: from.map_or(Receive::ANYONE, u64::from),
        port: port::ELASTIC,
        timeout_ns: if wait { Receive::FOREVER } else { 0 },
        peek: 0,
        address: into.as_mut_ptr() as u64,
        capacity: into.len() as u64,
        sender: 0,
        len: 0,
    };
    // SAFETY: the worker writes only to the request and the buffer, both borrowed mutably.
    match unsafe { gate(call::RECEIVE, [&raw mut request as u64, 0, 0, 0]) } {
        Some(1) => Some(request.sender as u32),
        Some(error::TIMED_OUT) | None if !wait => None,
        Some(error::SENDER_ENDED) if request.from != me().into() => {
            fatal!("rank {} has ended without sending what this call waits for", request.from)
        }
        Some(error::SENDER_ENDED) | None => {
            fatal!("it waits for a message that only it could send")
        }
        Some(_) => fatal!("the buffer at {:p} is not this rank's memory", into.as_ptr()),
    }
}

/// `None` if the program does not run in a worker.
///
/// # Safety
/// The addresses among the arguments must be valid for what the call does with them.
unsafe fn gate(call: u64, [a, b, c, d]: [u64; 4]) -> Option<i64> {
    unsafe extern "C" {
        fn syscall(number: i64, ...) -> i64;
    }
    static PRESENT: crate::table::Global<Option<bool>> = crate::table::Global::new(None);
    // SAFETY: the probe takes no arguments, and Linux itself answers it with ENOSYS.
    let probe = || unsafe { syscall(PROBE_SYSCALL) } > 0;
    let present = PRESENT.with(|present| *present.get_or_insert_with(probe));
    // SAFETY: the probe was answered, and every worker has a gate here.
    present.then(|| unsafe { core::mem::transmute::<usize, Gate>(GATE_ADDRESS)(call, a, b, c, d) })
}
