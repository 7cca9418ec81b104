//! A userfaultfd in asynchronous write-protect mode, or one that only makes absent pages raise SIGBUS.
//!
//! No fault is ever delivered to it: the kernel lifts the protection itself, and remembers that it
//! did, which is what [`super::pagemap`] reads. The descriptor acts on the process that made it,
//! whoever holds it.

use super::check;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use tidewater_model::PAGE_BYTES;

const API: u64 = 0xc018_aa3f;
const COPY: u64 = 0xc028_aa03;
const REGISTER: u64 = 0xc020_aa00;
const UNREGISTER: u64 = 0x8010_aa01;
const ZERO_PAGE: u64 = 0xc020_aa04;
const MOVE: u64 = 0xc028_aa05;
const WRITE_PROTECT: u64 = 0xc018_aa06;

/// The requests that a worker makes of its own descriptor.
pub const WORKER_REQUESTS: [u64; 6] = [COPY, REGISTER, UNREGISTER, ZERO_PAGE, MOVE, WRITE_PROTECT];

#[derive(Debug)]
pub struct Userfault(pub OwnedFd);

impl Userfault {
    /// Needs Linux 6.7, but no privilege.
    pub fn new() -> io::Result<Self> {
        const WP_UNPOPULATED: u64 = 1 << 13;
        const WP_ASYNC: u64 = 1 << 15;
        Self::open(WP_ASYNC | WP_UNPOPULATED)
    }

    /// For files in memory. It tracks no writes, so scans pass over its ranges, and Linux 5.11 has it.
    ///
    /// A mapping stays registered when it is moved, but the move waits for [`Self::acknowledge_move`].
    pub fn for_absent_pages() -> io::Result<Self> {
        const EVENT_REMAP: u64 = 1 << 2;
        const MISSING_SHMEM: u64 = 1 << 5;
        Self::open(MISSING_SHMEM | EVENT_REMAP)
    }

    /// Waits until a registered mapping has been moved, and lets the kernel thread that did so go on.
    pub fn acknowledge_move(&self) -> io::Result<()> {
        const MESSAGE_BYTES: usize = 32;
        let ready = poll(&mut [PollFd::new(&self.0, PollFlags::IN)], None);
        match ready.and_then(|_| rustix::io::read(&self.0, &mut [0; MESSAGE_BYTES])) {
            Ok(_) | Err(Errno::INTR | Errno::AGAIN) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn open(features: u64) -> io::Result<Self> {
        const USER_MODE_ONLY: i32 = 1;
        const SIGBUS: u64 = 1 << 7;
        let flags = libc::O_CLOEXEC | libc::O_NONBLOCK | USER_MODE_ONLY;
        // SAFETY: takes no pointer.
        let descriptor = check(unsafe { libc::syscall(libc::SYS_userfaultfd, flags) })?;
        // SAFETY: the descriptor is new, so nothing else owns it.
        let this = Self(unsafe { OwnedFd::from_raw_fd(descriptor as i32) });
        this.request(API, &mut [0xaa, features | SIGBUS, 0])?;
        Ok(this)
    }

    /// With `fault_on_absent`, touching a page that does not exist raises SIGBUS.
    pub fn track(&self, range: Range<u64>, fault_on_absent: bool) -> io::Result<()> {
        const MODE_WRITE_PROTECT: u64 = 2;
        let mode = MODE_WRITE_PROTECT | u64::from(fault_on_absent);
        self.request(REGISTER, &mut [range.start, range.end - range.start, mode, 0])
    }

    /// The same with no tracking.
    pub fn fault_on_absent(&self, range: Range<u64>) -> io::Result<()> {
        const MODE_MISSING: u64 = 1;
        self.request(REGISTER, &mut [range.start, range.end - range.start, MODE_MISSING, 0])
    }

    /// Puts `bytes` at `to`, which lies in one mapping, wherever that has no page. Each page appears all at once.
    pub fn create_absent_pages(&self, mut to: u64, mut bytes: &[u8]) -> io::Result<()> {
        const DONT_WAKE: u64 = 1;
        while !bytes.is_empty() {
            let mut copy = [to, bytes.as_ptr() as u64, bytes.len() as u64, DONT_WAKE, 0];
            let done = match self.request(COPY, &mut copy) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => PAGE_BYTES,
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => (copy[4] as i64).max(0) as u64,
            };
            (to, bytes) = (to + done, &bytes[done as usize..]);
        }
        Ok(())
    }

    pub fn untrack(&self, range: Range<u64>) -> io::Result<()> {
        self.request(UNREGISTER, &mut [range.start, range.end - range.start])
    }

    /// Puts the kernel's shared page of zeros wherever `range` has no page.
    pub fn create_zeros(&self, mut range: Range<u64>) -> io::Result<()> {
        const DONT_WAKE: u64 = 1;
        while !range.is_empty() {
            let mut fields = [range.start, range.end - range.start, DONT_WAKE, 0];
            range.start += match self.request(ZERO_PAGE, &mut fields) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => PAGE_BYTES,
                // The range spans two mappings.
                Err(error) if error.kind() == io::ErrorKind::NotFound && fields[1] > PAGE_BYTES => {
                    let half = (fields[1] / 2).next_multiple_of(PAGE_BYTES);
                    self.create_zeros(range.start..range.start + half).map(|()| half)?
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => (fields[3] as i64).max(0) as u64,
            };
        }
        Ok(())
    }

    /// Hands the pages in `from` over to `to` without copying them, on Linux 6.8 and later. May
    /// stop early, and returns how many bytes it did.
    pub fn move_pages(&self, from: Range<u64>, to: u64) -> u64 {
        const DONT_WAKE_AND_ALLOW_HOLES: u64 = 3;
        let mut fields = [to, from.start, from.end - from.start, DONT_WAKE_AND_ALLOW_HOLES, 0];
        // The last field says all that the error would.
        let _ = self.request(MOVE, &mut fields);
        (fields[4] as i64).max(0) as u64
    }

    /// Creates pages at `to` that hold `bytes` and count as unwritten. Stops early at a page that
    /// exists or at the end of a mapping, and returns how many bytes it did.
    pub fn create_pages(&self, to: u64, bytes: &[u8]) -> usize {
        const DONT_WAKE_AND_PROTECT: u64 = 3;
        let mut len = bytes.len() as u64;
        loop {
            let mut copy = [to, bytes.as_ptr() as u64, len, DONT_WAKE_AND_PROTECT, 0];
            match self.request(COPY, &mut copy) {
                // The range spans two mappings.
                Err(error) if error.kind() == io::ErrorKind::NotFound && len > PAGE_BYTES => {
                    len = (len / 2).next_multiple_of(PAGE_BYTES);
                }
                // Its page table was freed just then.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && copy[4] as i64 <= 0 => {}
                _ => return (copy[4] as i64).max(0) as usize,
            }
        }
    }

    /// Makes the pages in `range` count as written, or as unwritten.
    pub fn mark(&self, range: Range<u64>, written: bool) -> io::Result<()> {
        self.request(WRITE_PROTECT, &mut [range.start, range.end - range.start, (!written).into()])
    }

    fn request<const N: usize>(&self, request: u64, fields: &mut [u64; N]) -> io::Result<()> {
        assert_eq!(request >> 16 & 0x3fff, size_of_val(fields) as u64);
        // SAFETY: `fields` has the size that the request encodes. Beyond it these requests change
        // only registered ranges, which hold no Rust object: threads' extents, and absent pages of their files.
        check(unsafe { libc::ioctl(self.0.as_raw_fd(), request, fields.as_mut_ptr()) }).map(drop)
    }
}
