//! Frames between ranks: one stream for each pair, on [`port::ELASTIC`].
//!
//! ```text
//! [ header | payload ]      or      [ header ] [ piece ] [ piece ] …
//! ```
//!
//! A longer payload is sent in messages of its own, so that it goes straight to and from the program's buffer.
//!
//! A script may run several MPI programs in turn. Invariant: no run takes another's frames. Each frame has its run's
//! number, so what an earlier one left unread is dropped. No rank is more than one run ahead, and runs take turns on two ports.

use crate::process::fatal;
use crate::table::Global;
use alloc::vec::Vec;
use core::time::Duration;
use tidewater_abi::{GATE_ADDRESS, Gate, PROBE_SYSCALL, Receive, call, error, port};

const HEADER_BYTES: usize = 40;
const INLINE_BYTES: usize = 60 << 10;
/// A piece stays in the cache while it is hashed, copied and encrypted, and its receiver works on it while
/// the next is prepared.
const PIECE_BYTES: usize = 256 << 10;

/// A header's first word has the run's number from this bit up.
const RUN_SHIFT: u32 = 40;

/// This run's number, in its place in that word.
static RUN: Global<u64> = Global::new(0);

/// What a receive matches on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Envelope {
    pub context: u64,
    /// The sender's rank in the communicator.
    pub source: i32,
    pub tag: i32,
}

/// Numbers one rank's offers, from 1. No number is used twice.
pub type Serial = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame {
    /// A message, with its payload.
    Whole {
        envelope: Envelope,
        len: usize,
    },
    /// A message whose payload is still with its sender.
    Offer {
        envelope: Envelope,
        len: usize,
        serial: Serial,
    },
    /// The offer has been matched, and so much of its payload may be sent.
    Ask {
        serial: Serial,
        upto: usize,
    },
    /// The next bytes of an offer's payload.
    Part {
        serial: Serial,
        len: usize,
    },
    /// Carries nothing but the credit that every frame has.
    Credit,
    /// The offer is to be forgotten, unless it has been matched.
    Cancel {
        serial: Serial,
    },
    Cancelled {
        serial: Serial,
    },
    Chase(Chase),
    /// The sender is held up by this offer. A chase says that too.
    Stalled {
        serial: Serial,
    },
    /// The offer has not been matched, but there is room for so much of its payload.
    Room {
        serial: Serial,
        upto: usize,
    },
    /// The sender wants to hear when its receiver leaves.
    Watch,
    /// The sender will start no more sends or receives.
    Farewell(Parting),
    /// A step of the barrier in which ranks leave.
    LastBarrier,
    /// The sender polls in vain, or waits behind a rank that does. It answers one [`Frame::Watch`].
    Polling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parting {
    /// The program is ending without `MPI_Finalize`.
    pub is_exiting: bool,
    /// Some of its receives are pending, so an offer may yet be asked for.
    pub has_receives: bool,
}

/// Follows the waits from a blocked send, to learn whether they lead back to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chase {
    /// The rank that began the chase, and the offer that it waits on.
    pub origin: (u32, Serial),
    /// The offer that the frame's sender waits on, unless it waits to receive.
    pub via: Option<Serial>,
    pub hops: u32,
}

impl Frame {
    fn encode(self, credit_bytes: usize, deadlock_bits: u8) -> [u64; 5] {
        let both = |it: Envelope| u64::from(it.source as u32) << 32 | u64::from(it.tag as u32);
        let (kind, [a, b, c, d]) = match self {
            Self::Whole { envelope, len } => (0, [0, len as u64, envelope.context, both(envelope)]),
            Self::Offer { envelope, len, serial } => {
                (1, [serial, len as u64, envelope.context, both(envelope)])
            }
            Self::Ask { serial, upto } => (2, [serial, upto as u64, 0, 0]),
            Self::Part { serial, len } => (3, [serial, len as u64, 0, 0]),
            Self::Credit => (4, [0; 4]),
            Self::Cancel { serial } => (5, [serial, 0, 0, 0]),
            Self::Cancelled { serial } => (6, [serial, 0, 0, 0]),
            Self::Chase(Chase { origin: (rank, serial), via, hops }) => {
                (7, [serial, rank.into(), via.unwrap_or(0), hops.into()])
            }
            Self::Stalled { serial } => (8, [serial, 0, 0, 0]),
            Self::Room { serial, upto } => (9, [serial, upto as u64, 0, 0]),
            Self::Watch => (10, [0; 4]),
            Self::Farewell(it) => (11, [0, it.is_exiting.into(), it.has_receives.into(), 0]),
            Self::LastBarrier => (12, [0; 4]),
            Self::Polling => (13, [0; 4]),
        };
        [run() | (credit_bytes as u64) << 16 | u64::from(deadlock_bits) << 8 | kind, a, b, c, d]
    }

    fn decode([first, serial, b, c, d]: [u64; 5]) -> (Self, usize, u8) {
        let envelope = Envelope { context: c, source: (d >> 32) as i32, tag: d as i32 };
        let frame = match first as u8 {
            0 => Self::Whole { envelope, len: b as usize },
            1 => Self::Offer { envelope, len: b as usize, serial },
            2 => Self::Ask { serial, upto: b as usize },
            3 => Self::Part { serial, len: b as usize },
            4 => Self::Credit,
            5 => Self::Cancel { serial },
            6 => Self::Cancelled { serial },
            8 => Self::Stalled { serial },
            9 => Self::Room { serial, upto: b as usize },
            10 => Self::Watch,
            11 => Self::Farewell(Parting { is_exiting: b != 0, has_receives: c != 0 }),
            12 => Self::LastBarrier,
            13 => Self::Polling,
            _ => {
                let via = (c > 0).then_some(c);
                Self::Chase(Chase { origin: (b as u32, serial), via, hops: d as u32 })
            }
        };
        (frame, ((first ^ run()) >> 16) as usize, (first >> 8) as u8)
    }
}

/// A frame whose payload, if it has one, is still to be read.
pub struct Arrival {
    pub sender: u32,
    pub frame: Frame,
    pub credit_bytes: usize,
}

/// Why no frame came.
pub enum Silence {
    TimedOut,
    /// The rank that was named has ended, or is this one.
    Ended,
}

pub struct Wire {
    outgoing: Vec<u8>,
    /// The last header received, and what came with it.
    incoming: Vec<u8>,
    /// How many bits there are in the length of the longest send that has brought the whole job to a
    /// standstill. Every frame passes that on.
    deadlock_bits: u8,
}

impl Wire {
    pub const fn new() -> Self {
        Self { outgoing: Vec::new(), incoming: Vec::new(), deadlock_bits: 0 }
    }

    pub fn note_deadlock(&mut self, len: usize) {
        self.deadlock_bits = self.deadlock_bits.max((usize::BITS - len.leading_zeros()) as u8);
    }

    /// Whether a send of about this length or more is known to have stopped the job.
    pub fn has_deadlocked(&self, len: usize) -> bool {
        self.deadlock_bits > 0 && len >> self.deadlock_bits == 0
    }

    pub fn send(&mut self, to: u32, frame: Frame, credit_bytes: usize, payload: &[u8]) {
        let is_inline = payload.len() <= INLINE_BYTES;
        self.outgoing.clear();
        self.outgoing.extend(
            frame.encode(credit_bytes, self.deadlock_bits).map(u64::to_le_bytes).as_flattened(),
        );
        self.outgoing.extend(if is_inline { payload } else { &[] });
        let pieces = (!is_inline).then(|| payload.chunks(PIECE_BYTES));
        for bytes in [&self.outgoing[..]].into_iter().chain(pieces.into_iter().flatten()) {
            let arguments = [to.into(), port(), bytes.as_ptr() as u64, bytes.len() as u64];
            // SAFETY: the worker only reads the bytes, and only during the call.
            if unsafe { gate(call::SEND, arguments) } != Some(0) {
                fatal!("the buffer at {:p} is not this rank's memory", payload.as_ptr());
            }
        }
    }

    /// The next frame of one rank, or of any. Only the former, with no timeout, is not logged.
    pub fn next(
        &mut self,
        from: Option<u32>,
        timeout: Option<Duration>,
    ) -> Result<Arrival, Silence> {
        self.incoming.resize(HEADER_BYTES + INLINE_BYTES, 0);
        let (sender, header) = loop {
            let sender = receive(from, timeout, &mut self.incoming)?;
            let words = self.incoming.as_chunks().0;
            let header: [u64; 5] = core::array::from_fn(|at| u64::from_le_bytes(words[at]));
            if (header[0] ^ run()) >> RUN_SHIFT == 0 {
                break (sender, header);
            } else if let (Frame::Whole { len, .. } | Frame::Part { len, .. }, ..) =
                Frame::decode(header)
            {
                self.read(sender, &mut alloc::vec![0; len]);
            }
        };
        let (frame, credit_bytes, deadlock_bits) = Frame::decode(header);
        self.deadlock_bits = self.deadlock_bits.max(deadlock_bits);
        Ok(Arrival { sender, frame, credit_bytes })
    }

    /// Must follow [`Self::next`], with room for exactly the payload.
    pub fn read(&self, sender: u32, payload: &mut [u8]) {
        if payload.len() <= INLINE_BYTES {
            return payload.copy_from_slice(&self.incoming[HEADER_BYTES..][..payload.len()]);
        }
        let mut pieces = payload.chunks_mut(PIECE_BYTES);
        if pieces.any(|piece| receive(Some(sender), None, piece).is_err()) {
            fatal!("rank {sender} has ended in the middle of a message");
        }
    }
}

/// From now on the rank ends with this process. False if another run is under way in it.
pub fn begin_run() -> bool {
    // SAFETY: the call takes no address.
    let number = unsafe { gate(call::BEGIN_RUN, [0; 4]) }.unwrap_or(0);
    RUN.with(|run| *run = (number.max(0) as u64) << RUN_SHIFT);
    number != error::REFUSED
}

pub fn end_run() {
    // SAFETY: the call takes no address.
    unsafe { gate(call::END_RUN, [0; 4]) };
}

fn run() -> u64 {
    RUN.with(|run| *run)
}

fn port() -> u64 {
    [port::ELASTIC, port::SECOND_ELASTIC][(run() >> RUN_SHIFT) as usize % 2]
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

fn receive(from: Option<u32>, timeout: Option<Duration>, into: &mut [u8]) -> Result<u32, Silence> {
    let mut request = Receive {
        from: from.map_or(Receive::ANYONE, u64::from),
        port: port(),
        timeout_ns: timeout.map_or(Receive::FOREVER, |timeout| timeout.as_nanos() as u64),
        peek: 0,
        address: into.as_mut_ptr() as u64,
        capacity: into.len() as u64,
        sender: 0,
        len: 0,
    };
    // SAFETY: the worker writes only to the request and the buffer, both borrowed mutably.
    match unsafe { gate(call::RECEIVE, [&raw mut request as u64, 0, 0, 0]) } {
        Some(1) => Ok(request.sender as u32),
        Some(error::TIMED_OUT) | None if timeout.is_some() => Err(Silence::TimedOut),
        Some(error::SENDER_ENDED) | None => Err(Silence::Ended),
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
    static PRESENT: Global<Option<bool>> = Global::new(None);
    // SAFETY: the probe takes no arguments, and Linux itself answers it with ENOSYS.
    let probe = || unsafe { syscall(PROBE_SYSCALL) } > 0;
    let present = PRESENT.with(|present| *present.get_or_insert_with(probe));
    // SAFETY: the probe was answered, and every worker has a gate here.
    present.then(|| unsafe { core::mem::transmute::<usize, Gate>(GATE_ADDRESS)(call, a, b, c, d) })
}
