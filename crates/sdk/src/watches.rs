//! The [borrowers](crate::loans) whose ends this thread's receivers must hear of.
//!
//! Invariant: each entry has one [leftover](crate::leftovers), which alone removes it.

use crate::port::Port;
use crate::{Error, ThreadId, leftovers};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

/// By port and borrower, whether that end still matters.
static WATCHES: Mutex<BTreeMap<(u64, ThreadId), bool>> = Mutex::new(BTreeMap::new());

/// Has `on_end` called once the borrower has ended, and all that it sent to the port has been taken.
pub fn begin(port: Port, borrower: ThreadId, on_end: fn(Port, ThreadId)) {
    if WATCHES.lock().unwrap().insert((port.0, borrower), true).is_none() {
        leftovers::clear_some();
        leftovers::add(move || look(port, borrower, on_end));
    }
}

pub fn cancel(port: Port, borrower: ThreadId) {
    WATCHES.lock().unwrap().entry((port.0, borrower)).and_modify(|matters| *matters = false);
}

/// Returns whether the watch is over.
fn look(port: Port, borrower: ThreadId, on_end: fn(Port, ThreadId)) -> bool {
    let (key, mut watches) = ((port.0, borrower), WATCHES.lock().unwrap());
    if !watches[&key] {
        return watches.remove(&key).is_some();
    }
    drop(watches);
    let next = port.peek(Some(borrower), Some(Duration::ZERO));
    let has_ended = matches!(next, Err(Error::SenderEnded(_)));
    if has_ended {
        WATCHES.lock().unwrap().remove(&key);
        on_end(port, borrower);
    }
    has_ended
}
