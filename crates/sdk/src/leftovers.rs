//! Mail that nobody will receive: values for a dropped receiver, and results of detached children.
//!
//! It would fill the inbox, and a sender inside it would keep its own channel connected. So it is
//! dropped a little at a time in later calls, and all of it while a channel or a child is waited for in vain.
//! The [watches](crate::watches) on other threads are looked at in the same way.

use crate::port::Port;
use crate::{Error, ThreadId};
use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;
use tidewater_abi::Receive;

/// A call adds at most one leftover, so looking at two keeps ahead of them.
const LOOKS_IN_A_CALL: usize = 2;
/// A wait looks at some after a short time, and at all whenever the job stands still.
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LOOKS_AFTER_A_WAIT: usize = 16;

static LEFTOVERS: Mutex<VecDeque<Leftover>> = Mutex::new(VecDeque::new());

/// Drops what has come from a port or a thread. Returns whether that was the last.
type Leftover = Box<dyn Fn() -> bool + Send>;

pub fn add(leftover: impl Fn() -> bool + Send + 'static) {
    LEFTOVERS.lock().unwrap().push_back(Box::new(leftover));
}

pub fn clear_some() {
    clear(LOOKS_IN_A_CALL);
}

pub fn clear_all() {
    clear(usize::MAX);
}

/// Receives a message that may come only once a leftover has been cleared.
pub fn recv(
    port: Port,
    from: Option<ThreadId>,
    timeout: Option<Duration>,
) -> Result<(ThreadId, Vec<u8>), Error> {
    let (mut patience, mut looks) = (timeout.unwrap_or(FIRST_WAIT), LOOKS_AFTER_A_WAIT);
    while count() > 0 {
        match port.recv(from, Some(patience)) {
            Err(Error::TimedOut) => clear(if patience.is_zero() { LOOKS_IN_A_CALL } else { looks }),
            result => return result,
        }
        if timeout.is_some() {
            return port.recv(from, Some(Duration::ZERO));
        }
        (patience, looks) = (Duration::from_nanos(Receive::UNTIL_STALLED), usize::MAX);
    }
    port.recv(from, timeout)
}

fn count() -> usize {
    LEFTOVERS.lock().unwrap().len()
}

/// Dropping a value runs the program's code, so no lock is held meanwhile.
fn clear(most: usize) {
    for _ in 0..most.min(count()) {
        let Some(leftover) = LEFTOVERS.lock().unwrap().pop_front() else { return };
        if !leftover() {
            LEFTOVERS.lock().unwrap().push_back(leftover);
        }
    }
}
