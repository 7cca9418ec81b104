//! The library's statics, and the tables that turn a program's handles into objects.
//!
//! Every handle is an `int`, and 0 is the null one, so C and Fortran share all of them.

use crate::process::fatal;
use alloc::vec::Vec;
use core::cell::RefCell;

/// A static of one rank.
pub struct Global<T>(RefCell<T>);

// SAFETY: the library offers no more than MPI_THREAD_SERIALIZED, so calls never overlap.
unsafe impl<T> Sync for Global<T> {}

impl<T> Global<T> {
    pub const fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    pub fn with<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        change(&mut self.0.borrow_mut())
    }

    /// True in a signal's handler, or another OS thread, while a call is under way.
    pub fn is_in_use(&self) -> bool {
        self.0.try_borrow_mut().is_err()
    }
}

pub struct Table<T> {
    /// What errors call an entry.
    kind: &'static str,
    /// The handle of the first slot. Those below it are predefined.
    first: i32,
    slots: Vec<Option<T>>,
    vacant: Vec<i32>,
}

impl<T> Table<T> {
    pub const fn new(kind: &'static str, first: i32) -> Self {
        Self { kind, first, slots: Vec::new(), vacant: Vec::new() }
    }

    pub fn insert(&mut self, value: T) -> i32 {
        let handle = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.first + self.slots.len() as i32 - 1
        });
        self.slots[(handle - self.first) as usize] = Some(value);
        handle
    }

    pub fn get(&mut self, handle: i32) -> &mut T {
        let slot = self.slots.get_mut(handle.wrapping_sub(self.first) as usize);
        slot.and_then(Option::as_mut).unwrap_or_else(|| {
            fatal!("{handle} is not a {}: it is null, was freed, or was never made", self.kind)
        })
    }

    pub fn remove(&mut self, handle: i32) {
        self.get(handle);
        self.slots[(handle - self.first) as usize] = None;
        self.vacant.push(handle);
    }
}
