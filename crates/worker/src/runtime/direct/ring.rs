//! Two byte queues, one each way, in memory that two workers on one machine share.
//!
//! A worker that is not polling asks for a *bell*, and its peer then writes a frame on the link's socket.
//! Each side changes a count and then looks for a request, or makes a request and then looks at the
//! count, so no wake-up is lost.
//!
//! The peer may scribble on all of it. That garbles their own job's mail, but no access leaves the mapping.

use rustix::mm::{MapFlags, ProtFlags};
use std::cell::UnsafeCell;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::{io, ptr};

const RING_BYTES: usize = 256 << 10;
pub const SHARED_BYTES: usize = size_of::<[Ring; 2]>();

#[repr(C)]
struct Ring {
    /// The node reads the first word, to tell whether the link is idle.
    writer: End,
    reader: End,
    bytes: UnsafeCell<[u8; RING_BYTES]>,
}

#[repr(C, align(128))]
struct End {
    /// How many bytes it has ever written or read.
    count: AtomicU64,
    /// Not 0: it wants a bell when the other end's count changes.
    wants_bell: AtomicU64,
    /// Not 0: its worker has mapped the memory.
    is_present: AtomicU64,
}

impl End {
    fn take_request(&self) -> bool {
        self.wants_bell.load(SeqCst) != 0 && self.wants_bell.swap(0, SeqCst) != 0
    }
}

/// One worker's view. Its writers must take turns, and so must its readers.
pub struct Rings {
    memory: ptr::NonNull<[Ring; 2]>,
    outgoing: usize,
    owes_bell: AtomicBool,
}

// SAFETY: the counts are atomics, the bytes are only ever copied, and all is mapped while this lives.
unsafe impl Send for Rings {}
// SAFETY: as above.
unsafe impl Sync for Rings {}

impl Rings {
    /// The file must have [`SHARED_BYTES`].
    pub fn map(file: impl AsFd, is_dialler: bool) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let memory = unsafe {
            rustix::mm::mmap(ptr::null_mut(), SHARED_BYTES, access, MapFlags::SHARED, file, 0)
        }?;
        let memory = ptr::NonNull::new(memory.cast()).expect("mmap does not return null");
        let rings = Self { memory, outgoing: usize::from(!is_dialler), owes_bell: false.into() };
        rings.incoming().reader.is_present.store(1, SeqCst);
        Ok(rings)
    }

    pub fn has_peer(&self) -> bool {
        self.outgoing().reader.is_present.load(SeqCst) != 0
    }

    pub fn has_bytes(&self) -> bool {
        self.incoming().used_bytes() > 0
    }

    /// Asks for a bell when bytes next come, and returns whether some are here already.
    pub fn watch(&self) -> bool {
        self.incoming().reader.wants_bell.store(1, SeqCst);
        self.has_bytes()
    }

    /// Whether the peer has asked for a bell that is now due.
    pub fn take_owed_bell(&self) -> bool {
        self.owes_bell.load(SeqCst) && self.owes_bell.swap(false, SeqCst)
    }

    /// Returns how many bytes fitted. If none did, a bell will come when there is room.
    pub fn write(&self, bytes: &[u8]) -> usize {
        let ring = self.outgoing();
        if ring.used_bytes() == RING_BYTES {
            ring.writer.wants_bell.store(1, SeqCst);
        }
        let mut rest = &bytes[..bytes.len().min(RING_BYTES - ring.used_bytes())];
        let len = rest.len();
        for (place, len) in ring.stretches(&ring.writer, len) {
            // SAFETY: the stretch lies in the ring, which `rest` does not, and `rest` has `len` bytes.
            unsafe { ptr::copy_nonoverlapping(rest.as_ptr(), place, len) };
            rest = &rest[len..];
        }
        self.advance(&ring.writer, &ring.reader, len)
    }

    /// Appends as much as there is, and as `into` has the capacity for.
    pub fn read(&self, into: &mut Vec<u8>) {
        let ring = self.incoming();
        let len = ring.used_bytes().min(into.capacity() - into.len());
        for (place, len) in ring.stretches(&ring.reader, len) {
            // SAFETY: the stretch lies in the ring, and `into` has room for it. Any bits are bytes.
            unsafe {
                ptr::copy_nonoverlapping(place, into.as_mut_ptr().add(into.len()), len);
                into.set_len(into.len() + len);
            }
        }
        self.advance(&ring.reader, &ring.writer, len);
    }

    fn advance(&self, own: &End, other: &End, len: usize) -> usize {
        if len > 0 {
            own.count.fetch_add(len as u64, SeqCst);
            if other.take_request() {
                self.owes_bell.store(true, SeqCst);
            }
        }
        len
    }

    fn outgoing(&self) -> &Ring {
        &self.both()[self.outgoing]
    }

    fn incoming(&self) -> &Ring {
        &self.both()[1 - self.outgoing]
    }

    fn both(&self) -> &[Ring; 2] {
        // SAFETY: mapped until `drop`, and valid whatever its bits.
        unsafe { self.memory.as_ref() }
    }
}

impl Ring {
    fn used_bytes(&self) -> usize {
        let used = self.writer.count.load(SeqCst).wrapping_sub(self.reader.count.load(SeqCst));
        RING_BYTES.min(used as usize)
    }

    /// Where the next `len` bytes of that end lie, before and after the ring wraps.
    fn stretches(&self, end: &End, len: usize) -> [(*mut u8, usize); 2] {
        assert!(len <= RING_BYTES);
        let (bytes, at) =
            (self.bytes.get().cast::<u8>(), end.count.load(SeqCst) as usize % RING_BYTES);
        let first = len.min(RING_BYTES - at);
        [(bytes.wrapping_add(at), first), (bytes, len - first)]
    }
}

impl Drop for Rings {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.memory.as_ptr().cast(), SHARED_BYTES) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::LinkMemory;

    fn pair() -> (Rings, Rings) {
        let memory = LinkMemory::create(1).unwrap();
        let dialler = Rings::map(&memory, true).unwrap();
        assert!(!dialler.has_peer());
        (dialler, Rings::map(&memory, false).unwrap())
    }

    #[test]
    fn bytes_come_out_in_order_around_the_ring() {
        let ((sender, receiver), mut received) = (pair(), Vec::new());
        let sent = Vec::from_iter((0..10 * RING_BYTES).map(|at| (at % 251) as u8));
        let mut rest = &sent[..];
        while received.len() < sent.len() {
            rest = &rest[sender.write(&rest[..rest.len().min(100_003)])..];
            let mut part = Vec::with_capacity(70_001);
            receiver.read(&mut part);
            received.extend(part);
        }
        assert!(received == sent && !sender.has_bytes());
    }

    #[test]
    fn a_bell_is_owed_once_to_whoever_waits_for_bytes_or_room() {
        let (sender, receiver) = pair();
        assert!(!receiver.watch());
        assert_eq!(
            (sender.write(&[0; 2 * RING_BYTES]), sender.take_owed_bell()),
            (RING_BYTES, true)
        );
        assert_eq!((sender.write(&[0]), sender.take_owed_bell()), (0, false));
        for is_owed in [true, false] {
            receiver.read(&mut Vec::with_capacity(8));
            assert_eq!(receiver.take_owed_bell(), is_owed);
        }
    }

    #[test]
    fn counts_that_the_peer_has_forged_lead_to_no_access_outside_the_ring() {
        let (sender, receiver) = pair();
        for count in [u64::MAX, 1 << 40, RING_BYTES as u64 + 1] {
            sender.outgoing().writer.count.store(count, SeqCst);
            let mut received = Vec::with_capacity(4 * RING_BYTES);
            receiver.read(&mut received);
            assert!(received.len().max(sender.write(&[0; 2 * RING_BYTES])) <= RING_BYTES);
        }
    }
}
