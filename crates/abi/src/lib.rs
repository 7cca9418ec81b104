//! The gate: how a thread calls the worker process that runs it, to send, receive or spawn.
//!
//! Every worker has a [`Gate`] function at [`GATE_ADDRESS`], so a call that began on one machine
//! can return on another. Programs are compiled against these numbers: add, but never renumber.

#![no_std]

/// Where the gate's code starts, in every worker.
pub const GATE_ADDRESS: usize = 1 << 36;

/// Takes a [`call`] and its arguments. Returns a result, or a negative [`error`].
pub type Gate = unsafe extern "sysv64" fn(call: u64, a: u64, b: u64, c: u64, d: u64) -> i64;

/// A system call that Linux lacks and a worker answers with [`VERSION`]. It tells a program
/// whether there is a gate to call.
pub const PROBE_SYSCALL: i64 = 0x7469;

/// A replay repeats it, so it stays. A worker answers `INVALID` to a call that it lacks.
pub const VERSION: i64 = 2;

/// The largest message.
pub const MAX_MESSAGE_BYTES: u64 = 1 << 30;

/// What can be asked at the gate.
pub mod call {
    /// `()`: the caller's id. A rank's id is its rank.
    pub const ME: u64 = 1;
    /// `()`: how many ranks the job has.
    pub const SIZE: u64 = 2;
    /// `()`: the id of the thread that spawned the caller, or `NO_SUCH_THREAD` for a rank.
    pub const PARENT: u64 = 3;
    /// `(to, port, address, len)`: 0 once the message is copied. Blocks while `to` is far behind.
    pub const SEND: u64 = 4;
    /// `(&mut Receive)`: 1 if the next message was copied and consumed. 0 if it was only
    /// described, because it does not fit or `peek` was set; it stays its sender's next.
    pub const RECEIVE: u64 = 5;
    /// `()`: the id of a new thread, which starts at the entry point of the caller's program.
    pub const SPAWN: u64 = 6;
    /// `()`: 0 once the caller's state is safe on two machines.
    pub const CHECKPOINT: u64 = 7;
    /// `(units)`: counts work done.
    pub const PROGRESS: u64 = 8;
    /// `(address, capacity)`: copies why the last `SPAWN` was refused, and returns the bytes copied.
    pub const REFUSAL: u64 = 9;
    /// `()`: a number that the job's threads share while they are on one machine. It is logged.
    pub const MACHINE: u64 = 10;
    /// `()`: 0 in the program that the thread was born as. Each that it has executed since has a number of its own.
    pub const PROGRAM: u64 = 11;
    /// `()`: how many runs the thread has begun before, or `REFUSED` if one is under way and the job has other
    /// ranks. Either way, the end of the calling process is from now on the end of its thread.
    pub const BEGIN_RUN: u64 = 12;
    /// `()`: the calling process's run is over.
    pub const END_RUN: u64 = 13;
}

/// Why a call failed.
pub mod error {
    /// An unknown call, or an address that is not the caller's.
    pub const INVALID: i64 = -1;
    /// The id is of a rank that the job does not have.
    pub const NO_SUCH_THREAD: i64 = -2;
    /// Over [`MAX_MESSAGE_BYTES`](super::MAX_MESSAGE_BYTES), or that much sent to oneself unread.
    pub const TOO_LARGE: i64 = -3;
    pub const TIMED_OUT: i64 = -4;
    /// The named sender has ended, and all that it sent to this port has been received.
    pub const SENDER_ENDED: i64 = -5;
    /// See [`REFUSAL`](super::call::REFUSAL).
    pub const REFUSED: i64 = -6;
}

/// Messages are in order for each sender and port, and a full port does not hold up another.
pub mod port {
    /// Plain `send` and `recv`.
    pub const DEFAULT: u64 = 0;
    /// A parent tells its child what to run.
    pub const START: u64 = 1;
    /// A child tells its parent how it ended: see [`join`](super::join).
    pub const JOIN: u64 = 2;
    /// MPI's. A send here waits for a receiver that is slow, but not for one that has stopped
    /// reading, so two threads may each send up to a gigabyte before either receives.
    pub const ELASTIC: u64 = 3;
    /// The same, for every other run of an MPI program in one thread.
    pub const SECOND_ELASTIC: u64 = 4;
    /// Programs and libraries may use the ports from here up to [`FIRST_CHANNEL`].
    pub const FIRST_FREE: u64 = 16;
    /// Typed channels take their ports from here up.
    pub const FIRST_CHANNEL: u64 = 1 << 48;
}

/// ELF notes that libraries leave in a program, by which the cluster knows what it can do. Linkers
/// put notes just after the headers.
pub mod note {
    pub const MPI: [u8; 24] = *b"\x0a\0\0\0\0\0\0\0\x01\0\0\0Tidewater\0\0\0";
    /// From `tw_spawn` in `tidewater.h`.
    pub const SPAWN: [u8; 24] = *b"\x0a\0\0\0\0\0\0\0\x02\0\0\0Tidewater\0\0\0";
}

/// The first byte of a message to [`port::JOIN`]. Workers keep 255 for a message that no program sees.
pub mod join {
    /// Always the last, sent by the worker: then the exit status, then any reason in UTF-8.
    pub const EXITED: u8 = 0;
    /// Then the value that the child returned.
    pub const RETURNED: u8 = 1;
    /// Then the panic's message in UTF-8.
    pub const PANICKED: u8 = 2;
}

/// The argument of [`call::RECEIVE`].
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Receive {
    /// A thread's id, or [`Receive::ANYONE`].
    pub from: u64,
    pub port: u64,
    /// Or [`Receive::FOREVER`], or [`Receive::UNTIL_STALLED`].
    pub timeout_ns: u64,
    /// Not 0: describe the message, but leave it.
    pub peek: u64,
    pub address: u64,
    pub capacity: u64,
    /// Set by a call that succeeds.
    pub sender: u64,
    /// Set by a call that succeeds.
    pub len: u64,
}

impl Receive {
    pub const ANYONE: u64 = u64::MAX;
    pub const FOREVER: u64 = u64::MAX;
    /// Times out once every thread of the job waits for another, or else after [`Self::PATIENCE_NS`].
    pub const UNTIL_STALLED: u64 = u64::MAX - 1;
    pub const PATIENCE_NS: u64 = 60_000_000_000;
}
