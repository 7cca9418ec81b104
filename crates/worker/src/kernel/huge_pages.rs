//! Asks the kernel for transparent huge pages, only where and when they are wanted.
//!
//! A huge page that nobody asked for brings memory that no thread is charged for, and fills free addresses.
//! So a worker has them turned off except while it holds a [`Permit`], and threads' mappings opt out except
//! for the *spans*, of one huge page each, that are being given one. Those that exist stay as they are.

use super::check;
use parking_lot::Mutex;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use std::{io, ops::Range, sync::LazyLock};
use tidewater_model::HUGE_PAGE_BYTES;

static ARE_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    setting.is_ok_and(|it| !it.contains("[never]"))
        && transparent_huge_pages_are_disabled() == Ok(false)
});
static PERMITS: Mutex<usize> = Mutex::new(0);

/// A worker must call this once, before it enters its sandbox.
pub fn turn_off() -> io::Result<()> {
    LazyLock::force(&ARE_ALLOWED);
    Ok(disable_transparent_huge_pages(true)?)
}

/// Whether the machine, and whoever started the node, let it have any.
pub fn are_allowed() -> bool {
    *ARE_ALLOWED
}

/// While one exists, the process may be given huge pages.
pub struct Permit(());

impl Permit {
    pub fn take() -> Option<Self> {
        let mut permits = are_allowed().then(|| PERMITS.lock())?;
        disable_transparent_huge_pages(false).ok()?;
        *permits += 1;
        Some(Self(()))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut permits = PERMITS.lock();
        *permits -= 1;
        disable_transparent_huge_pages(*permits == 0).expect("it was allowed before");
    }
}

pub fn span(start: u64) -> Range<u64> {
    start..start + HUGE_PAGE_BYTES
}

/// Says whether the mappings in `range` may be given huge pages from now on.
pub fn set_wanted(range: Range<u64>, are_wanted: bool) -> io::Result<()> {
    let advice = if are_wanted { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE };
    if are_allowed() { advise(range, advice) } else { Ok(()) }
}

/// Gives all of `range` pages of its own that count as written, with the bytes that it had.
pub fn populate(range: Range<u64>) -> io::Result<()> {
    advise(range, libc::MADV_POPULATE_WRITE)
}

/// Copies a span into a huge page, unseen by whoever reads it meanwhile. Under a userfaultfd,
/// Linux 6.4 and later refuse if any page is absent or counts as unwritten.
pub fn collapse(start: u64) -> io::Result<()> {
    let _permit = Permit::take().ok_or(io::ErrorKind::Unsupported)?;
    advise(span(start), libc::MADV_COLLAPSE)
}

/// Breaks a span's huge page into small ones. Until then the kernel frees no part of it.
pub fn split(start: u64) {
    let middle = start + HUGE_PAGE_BYTES / 2;
    // This advice splits a page of which it covers a part. If it fails, the kernel does so once it is short.
    let _ = [start..middle, middle..span(start).end].map(|half| advise(half, libc::MADV_COLD));
}

fn advise(range: Range<u64>, advice: i32) -> io::Result<()> {
    // SAFETY: no advice that this module gives changes what any address holds.
    check(unsafe { libc::madvise(range.start as _, (range.end - range.start) as usize, advice) })
        .map(drop)
}
