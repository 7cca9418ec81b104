//! Asks the kernel which private pages a process has, and which of them it has written.

use super::check;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::{fd::AsRawFd, unix::fs::FileExt};
use std::sync::OnceLock;
use tidewater_model::PAGE_BYTES;

pub const PAGEMAP_SCAN: u64 = 0xc060_6610;
const PROTECT_MATCHING: u64 = 1;

const TRACKED: u64 = 1;
const WRITTEN: u64 = 1 << 1;
const FILE: u64 = 1 << 2;
const PRESENT: u64 = 1 << 3;
const SWAPPED: u64 = 1 << 4;
const ZERO_PAGE: u64 = 1 << 5;
const HUGE: u64 = 1 << 6;
/// No page, but a marker that makes any touch fault.
const MARKER: u64 = 1 << 8;

/// In one of the file's own entries.
const PRESENT_OR_SWAPPED: u64 = 3 << 62;
const MARKER_ENTRY: u64 = 1 << 58;

/// The kernel's `pm_scan_arg`.
#[repr(C)]
#[derive(Default)]
struct Request {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    walk_end: u64,
    regions: u64,
    regions_len: u64,
    max_pages: u64,
    inverted: u64,
    all_of: u64,
    any_of: u64,
    returned: u64,
}

/// What a scan does about writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writes {
    /// They are not tracked, so every page counts as written.
    Assume,
    /// The same, and pages that have only been read count too.
    AssumeOfAll,
    /// Reports those since the last `Take`.
    Peek,
    /// The same, in anonymous memory, leaving out what huge pages map.
    PeekAtSmall,
    /// Reports them too, and protects the pages, so that the next write to each costs a fault.
    Take,
}

/// A process's `/proc/<pid>/pagemap`.
#[derive(Debug)]
pub struct Pagemap(pub File);

impl Pagemap {
    /// Whether the kernel has `MADV_GUARD_INSTALL`, and tells its markers from pages, as Linux 6.15 does.
    pub fn knows_markers(&self) -> bool {
        static KNOWS: OnceLock<bool> = OnceLock::new();
        *KNOWS.get_or_init(|| {
            let mut request =
                Request { size: size_of::<Request>() as u64, all_of: MARKER, ..Request::default() };
            // SAFETY: the kernel writes only `request`.
            let answer =
                check(unsafe { libc::ioctl(self.0.as_raw_fd(), PAGEMAP_SCAN, &mut request) });
            !answer.is_err_and(|it| matches!(it.raw_os_error(), Some(libc::EINVAL | libc::ENOTTY)))
        })
    }

    /// Reports each run of private pages in `range`, and whether it was written. Needs Linux 6.7.
    pub fn scan(
        &self,
        range: Range<u64>,
        writes: Writes,
        mut found: impl FnMut(Range<u64>, bool),
    ) -> io::Result<()> {
        // Tracking skips unregistered mappings, and so files, without looking at each page.
        let (required, excluded) = match writes {
            Writes::Take | Writes::Peek => (TRACKED, ZERO_PAGE),
            Writes::PeekAtSmall => (0, ZERO_PAGE | HUGE),
            Writes::Assume => (0, ZERO_PAGE | FILE),
            Writes::AssumeOfAll => (0, 0),
        };
        let excluded = excluded | if self.knows_markers() { MARKER } else { 0 };
        let mut regions = [[0u64; 3]; 512];
        let mut start = range.start;
        while start < range.end {
            let mut request = Request {
                size: size_of::<Request>() as u64,
                flags: if writes == Writes::Take { PROTECT_MATCHING } else { 0 },
                start,
                end: range.end,
                regions: regions.as_mut_ptr() as u64,
                regions_len: regions.len() as u64,
                inverted: excluded,
                all_of: required | excluded,
                any_of: PRESENT | SWAPPED,
                returned: WRITTEN,
                ..Request::default()
            };
            // SAFETY: the kernel writes only `request`, and `regions` up to the length given.
            let count =
                check(unsafe { libc::ioctl(self.0.as_raw_fd(), PAGEMAP_SCAN, &mut request) })?;
            for &[start, end, categories] in &regions[..count as usize] {
                found(start..end, writes == Writes::Assume || categories & WRITTEN != 0);
            }
            start = request.walk_end;
        }
        Ok(())
    }

    /// Reports each private page in `range`, slowly, on any kernel.
    pub fn walk(&self, range: Range<u64>, mut found: impl FnMut(Range<u64>)) -> io::Result<()> {
        const BATCH_PAGES: u64 = 8192;
        const FILE_BACKED: u64 = 1 << 61;
        let mut entries = vec![0; BATCH_PAGES as usize * 8];
        for start in range.clone().step_by((BATCH_PAGES * PAGE_BYTES) as usize) {
            let pages = BATCH_PAGES.min((range.end - start) / PAGE_BYTES);
            let entries = &mut entries[..pages as usize * 8];
            self.0.read_exact_at(entries, start / PAGE_BYTES * 8)?;
            for (entry, nth) in entries.as_chunks().0.iter().zip(0..) {
                let (entry, page) = (u64::from_ne_bytes(*entry), start + nth * PAGE_BYTES);
                if entry & PRESENT_OR_SWAPPED != 0 && entry & FILE_BACKED == 0 {
                    found(page..page + PAGE_BYTES);
                }
            }
        }
        Ok(())
    }

    /// Whether there is a page at `address`. One that a memory or swap error has destroyed counts.
    pub fn has_page(&self, address: u64) -> io::Result<bool> {
        let mut entry = [0; 8];
        self.0.read_exact_at(&mut entry, address / PAGE_BYTES * 8)?;
        let entry = u64::from_ne_bytes(entry);
        Ok(entry & PRESENT_OR_SWAPPED != 0 && entry & MARKER_ENTRY == 0)
    }

    /// Fails once the process has left its address space. A scan would just find nothing.
    pub fn check_alive(&self) -> io::Result<()> {
        match self.0.read_at(&mut [0; 8], 0)? {
            0 => Err(io::Error::other("the worker has died")),
            _ => Ok(()),
        }
    }
}
