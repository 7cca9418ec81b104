//! Plain messages: bytes, on the default port.

use crate::error::or_panic;
use crate::port::Port;
use crate::{Error, ThreadId};
use std::time::Duration;

/// Sends a copy of `bytes`, from none to a GiB of them.
///
/// It returns without waiting for `to`, unless megabytes that were sent to it before are still
/// unread. So two threads can each send the other a huge message, and then receive. A message to a
/// thread that has ended is dropped.
///
/// # Panics
/// If the message is larger. [`Port::send`] returns an error instead.
///
/// ```no_run
/// tidewater::send(tidewater::peer(0), b"done");
/// ```
#[track_caller]
pub fn send(to: ThreadId, bytes: &[u8]) {
    or_panic(Port::DEFAULT.send(to, bytes));
}

/// Waits for a message from anyone.
///
/// Which sender came next is logged, and the thread's next send leaves only when that is on disk.
/// [`recv_from`] has no such cost.
///
/// If every other thread has ended and no message is left, the job fails after half a minute.
///
/// ```no_run
/// for _ in 1..tidewater::size() {
///     let (from, report) = tidewater::recv();
///     println!("thread {from}: {}", String::from_utf8_lossy(&report));
/// }
/// ```
#[track_caller]
pub fn recv() -> (ThreadId, Vec<u8>) {
    or_panic(Port::DEFAULT.recv(None, None))
}

/// Waits for the next message of one sender, however much others have sent.
///
/// # Panics
/// If `from` ends without sending it. [`Port::recv`] returns an error instead.
///
/// ```no_run
/// let settings = tidewater::recv_from(tidewater::peer(0));
/// ```
#[track_caller]
pub fn recv_from(from: ThreadId) -> Vec<u8> {
    or_panic(Port::DEFAULT.recv(Some(from), None)).1
}

/// Like [`recv`], but gives up after `timeout`.
///
/// ```no_run
/// use std::time::Duration;
///
/// while let Some((from, request)) = tidewater::recv_timeout(Duration::from_secs(5)) {
///     tidewater::send(from, &request);
/// }
/// ```
#[track_caller]
pub fn recv_timeout(timeout: Duration) -> Option<(ThreadId, Vec<u8>)> {
    match Port::DEFAULT.recv(None, Some(timeout)) {
        Err(Error::TimedOut) => None,
        result => Some(or_panic(result)),
    }
}
