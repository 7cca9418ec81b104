//! What can go wrong.

use crate::ThreadId;
use tidewater_abi::MAX_MESSAGE_BYTES;

/// Why a call failed. The failure of a machine is never the reason: it only delays a call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The program was started directly.
    #[error("this program needs a Tidewater cluster; start it with `tidewater run`")]
    NotOnTidewater,
    /// The id is of a rank that the job does not have.
    #[error("there is no rank {rank}: the job has {size}, numbered from 0")]
    NoSuchRank {
        /// The rank that was named.
        rank: u64,
        /// How many the job has.
        size: u64,
    },
    /// A message of this many bytes is too large, or too much is unread that a thread sent itself.
    #[error(
        "a message of {0} bytes passes the limit of {MAX_MESSAGE_BYTES}, which unread messages \
         from a thread to itself share; send it in parts"
    )]
    TooLarge(usize),
    /// No message came in time.
    #[error("no message came in time")]
    TimedOut,
    /// The thread has ended or is the caller, and all that it sent has been received.
    #[error("thread {0} can send no more, so waiting for its next message would never end")]
    SenderEnded(ThreadId),
    /// The program does not hand its `main` to [`main`](crate::main).
    #[error("a program that spawns must start with `fn main() {{ tidewater::main(real_main) }}`")]
    MainNotWrapped,
    /// A spawn was refused, as when it would pass the tenant's quota.
    #[error("the spawn was refused: {0}")]
    Refused(String),
    /// A value could not be serialised or deserialised.
    #[error("a value cannot pass between threads: {0}")]
    Encoding(String),
    /// A spawned thread panicked, with this message.
    #[error("the thread panicked: {0}")]
    Panicked(String),
    /// A spawned thread crashed or exited instead of returning.
    #[error(
        "the thread ended with status {status} before it returned{}",
        reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default()
    )]
    Exited {
        /// As a shell would report it: the exit code, or 128 plus the signal.
        status: u8,
        /// Why, if it did not choose to end: "stack overflow", say.
        reason: Option<String>,
    },
}

/// For the calls that have no way to return an error.
#[track_caller]
pub(crate) fn or_panic<T>(result: Result<T, Error>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("{error}"),
    }
}
