//! A program's memory, as an address, a count and a datatype describe it.
//!
//! Invariant: a [`Buffer`] is valid for as long as it is used. The standard makes the program
//! promise that, so making one is unsafe and using one is not.

use crate::constants::MPI_BYTE;
use crate::datatype::Datatype;
use crate::process::fatal;
use alloc::{borrow::Cow, rc::Rc, vec, vec::Vec};
use core::{ffi::c_void, ops::Range, ptr, slice};

#[derive(Clone)]
pub struct Buffer {
    pub address: *mut u8,
    pub count: usize,
    pub datatype: Rc<Datatype>,
    /// The memory, if it is the library's own.
    _owned: Option<Rc<Vec<u128>>>,
}

/// Checks a count that a program gave.
pub fn length(count: i32) -> usize {
    usize::try_from(count).unwrap_or_else(|_| fatal!("the count {count} is negative"))
}

impl Buffer {
    /// # Safety
    /// The elements must stay valid, and be left alone, until the operation on them is complete.
    pub unsafe fn new(address: *const c_void, count: i32, datatype: i32) -> Self {
        let (count, datatype) = (length(count), Datatype::get(datatype));
        Self { address: address.cast_mut().cast(), count, datatype, _owned: None }
    }

    /// Zeroed memory of the library's own.
    pub fn scratch(count: usize, datatype: Rc<Datatype>) -> Self {
        let (low, high) = datatype.span(count);
        // Whole words on both sides, so that a struct is aligned and its padding is there.
        let low = low.div_euclid(16);
        let mut words = vec![0u128; (high.div_euclid(16) + 1 - low) as usize];
        let address = words.as_mut_ptr().wrapping_offset(-low).cast();
        Self { address, count, datatype, _owned: Some(Rc::new(words)) }
    }

    /// A copy, with the same layout.
    pub fn duplicate(&self) -> Self {
        let copy = Self::scratch(self.count, self.datatype.clone());
        copy.unpack(&self.packed());
        copy
    }

    /// `count` elements, from element `first` on.
    ///
    /// # Safety
    /// They must be valid as this buffer's are.
    pub unsafe fn part(&self, first: isize, count: usize) -> Self {
        let address = self.address.wrapping_offset(first * self.datatype.extent);
        Self { address, count, ..self.clone() }
    }

    /// Some of its own elements.
    pub fn slice(&self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.count);
        // SAFETY: they are this buffer's.
        unsafe { self.part(range.start as isize, range.len()) }
    }

    /// The same memory as plain bytes, if it is one run.
    pub fn as_bytes(&self) -> Option<Self> {
        (self.len() > 0 && self.datatype.is_dense(self.count)).then(|| Self {
            address: self.address.wrapping_offset(self.datatype.runs[0].0),
            count: self.len(),
            datatype: Datatype::get(MPI_BYTE),
            ..self.clone()
        })
    }

    /// The length of its message.
    pub fn len(&self) -> usize {
        self.count * self.datatype.size
    }

    pub fn packed(&self) -> Cow<'_, [u8]> {
        // SAFETY: the runs are the buffer's.
        let run = |at, len| unsafe { slice::from_raw_parts(self.address.wrapping_offset(at), len) };
        if self.len() == 0 {
            return Cow::Borrowed(&[]);
        }
        if self.datatype.is_dense(self.count) {
            return Cow::Borrowed(run(self.datatype.runs[0].0, self.len()));
        }
        let mut bytes = Vec::with_capacity(self.len());
        self.datatype.each_run(self.count, |at, len| bytes.extend_from_slice(run(at, len)));
        Cow::Owned(bytes)
    }

    /// Stores a message, which may be shorter than the buffer.
    pub fn unpack(&self, mut bytes: &[u8]) {
        self.check_fits(bytes.len());
        if bytes.is_empty() {
            return;
        }
        self.datatype.each_run(
            self.count.min(bytes.len().div_ceil(self.datatype.size)),
            |at, len| {
                let run;
                (run, bytes) = bytes.split_at(len.min(bytes.len()));
                // SAFETY: the run is the buffer's, and `copy` lets the two overlap.
                unsafe { ptr::copy(run.as_ptr(), self.address.wrapping_offset(at), run.len()) };
            },
        );
    }

    /// Stores a message of `len` bytes that `read` supplies, with no copy if the buffer is one run.
    pub fn fill(&self, len: usize, read: impl FnOnce(&mut [u8])) {
        self.check_fits(len);
        if len > 0 && self.datatype.is_dense(self.count) {
            let start = self.address.wrapping_offset(self.datatype.runs[0].0);
            // SAFETY: the message fits in the one run, which nothing else uses meanwhile.
            return read(unsafe { slice::from_raw_parts_mut(start, len) });
        }
        let mut bytes = vec![0; len];
        read(&mut bytes);
        self.unpack(&bytes);
    }

    fn check_fits(&self, len: usize) {
        if len > self.len() {
            fatal!("a message of {len} bytes does not fit the {} that receive it", self.len());
        }
    }
}
