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

    /// # Safety
    /// The bytes must outlive the buffer's use, and it may be written only if they may.
    pub unsafe fn of_bytes(bytes: *const [u8]) -> Self {
        let (address, datatype) = (bytes.cast_mut().cast(), Datatype::get(MPI_BYTE));
        Self { address, count: bytes.len(), datatype, _owned: None }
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
        copy.copy_from(self);
        copy
    }

    /// A copy of its message.
    pub fn packed_copy(&self) -> Self {
        let copy = Self::scratch(self.len(), Datatype::get(MPI_BYTE));
        copy.copy_from(self);
        copy
    }

    /// Stores another buffer's message.
    pub fn copy_from(&self, other: &Self) {
        self.check_fits(other.len());
        Cursor::new(self.clone()).copy_from(&mut Cursor::new(other.clone()), other.len());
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
            address: self.address.wrapping_offset(self.datatype.runs[0].offset),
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
            return Cow::Borrowed(run(self.datatype.runs[0].offset, self.len()));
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

    pub fn check_fits(&self, len: usize) {
        if len > self.len() {
            fatal!("a message of {len} bytes does not fit the {} that receive it", self.len());
        }
    }
}

/// Reads or writes a buffer's message, part after part.
pub struct Cursor {
    buffer: Buffer,
    done_bytes: usize,
    /// Unless the buffer is one run: the element and the run that come next, and how far into that.
    element: isize,
    run: usize,
    repeat: u32,
    within_bytes: usize,
}

impl Cursor {
    pub fn new(buffer: Buffer) -> Self {
        Self { buffer, done_bytes: 0, element: 0, run: 0, repeat: 0, within_bytes: 0 }
    }

    /// The next `len` bytes, with no copy if the buffer is one run.
    pub fn read(&mut self, len: usize) -> Cow<'_, [u8]> {
        // SAFETY: the runs are the buffer's.
        let run = |(start, len): (*mut u8, _)| unsafe { slice::from_raw_parts(start, len) };
        if self.is_one_run(len) {
            return Cow::Borrowed(run(self.next_run(len)));
        }
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            bytes.extend_from_slice(run(self.next_run(len - bytes.len())));
        }
        Cow::Owned(bytes)
    }

    /// Stores the next `len` bytes, which `supply` gives, with no copy if the buffer is one run.
    pub fn write(&mut self, len: usize, supply: impl FnOnce(&mut [u8])) {
        // SAFETY: the runs are the buffer's, and nothing else uses them meanwhile.
        let run = |(start, len)| unsafe { slice::from_raw_parts_mut(start, len) };
        if self.is_one_run(len) {
            return supply(run(self.next_run(len)));
        }
        let mut bytes = vec![0; len];
        supply(&mut bytes);
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let into = run(self.next_run(rest.len()));
            into.copy_from_slice(rest.split_off(..into.len()).expect("the run is no longer"));
        }
    }

    /// Goes on in a copy of what is left, so that the program may have its buffer back.
    pub fn detach(&mut self) {
        let len = self.left_bytes();
        let copy = Buffer::scratch(len, Datatype::get(MPI_BYTE));
        Self::new(copy.clone()).copy_from(self, len);
        *self = Self::new(copy);
    }

    /// Stores the next `len` bytes of another, with no copy in between.
    pub fn copy_from(&mut self, other: &mut Self, mut len: usize) {
        assert!(len <= self.left_bytes().min(other.left_bytes()));
        while len > 0 {
            let (mut from, mut run_bytes) = other.next_run(len);
            len -= run_bytes;
            while run_bytes > 0 {
                let (into, bytes) = self.next_run(run_bytes);
                // SAFETY: the runs are the two buffers', and `copy` lets them overlap.
                unsafe { ptr::copy(from, into, bytes) };
                (from, run_bytes) = (from.wrapping_add(bytes), run_bytes - bytes);
            }
        }
    }

    fn left_bytes(&self) -> usize {
        self.buffer.len() - self.done_bytes
    }

    fn is_one_run(&self, len: usize) -> bool {
        assert!(len <= self.left_bytes());
        len > 0 && self.buffer.datatype.is_dense(self.buffer.count)
    }

    fn next_run(&mut self, most_bytes: usize) -> (*mut u8, usize) {
        let Buffer { address, count, ref datatype, .. } = self.buffer;
        let runs = datatype.runs[self.run];
        let (offset, run_bytes) = (runs.offset_of(self.repeat), runs.len);
        let (at, len) = if datatype.is_dense(count) {
            (offset + self.done_bytes as isize, most_bytes)
        } else {
            let at = self.element * datatype.extent + offset + self.within_bytes as isize;
            let len = most_bytes.min(run_bytes - self.within_bytes);
            self.within_bytes += len;
            if self.within_bytes == run_bytes {
                (self.repeat, self.within_bytes) = (self.repeat + 1, 0);
            }
            if self.repeat == runs.count {
                (self.run, self.repeat) = (self.run + 1, 0);
            }
            if self.run == datatype.runs.len() {
                (self.element, self.run) = (self.element + 1, 0);
            }
            (at, len)
        };
        self.done_bytes += len;
        (address.wrapping_offset(at), len)
    }
}
