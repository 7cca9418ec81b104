//! The kernel's mappings behind one thread's extents.
//!
//! Invariants: an extent is one anonymous, writable, tracked mapping, but for shared code,
//! the room below the stack, what the thread itself protects, and [fences](super::fences).
//! So a thread needs three or four of the process's mappings. No such mapping is moved,
//! which would hide a change from the node's scans. Every change is checked to lie in extents that
//! this value mapped, so none can touch another thread or the worker.

mod huge;

pub use huge::Density;

use super::{fences, regions::Regions};
use crate::kernel::huge_pages;
use crate::kernel::tracker::{Tracker, touched_parts};
use huge::HugePages;
use rustix::mm::{self, Advice, MapFlags, MprotectFlags, ProtFlags};
use std::{fs::File, io, ops::Range, ptr};
use tidewater_model::{EXTENT_SPACE, Extent, FIXED_EXTENT, INLINE_SPACE, PAGE_BYTES};

pub struct Backing {
    tracker: Option<&'static Tracker>,
    extents: Vec<Extent>,
    huge: HugePages,
    /// What has become free since [`Self::fence_freed`].
    freed: Regions,
}

impl Backing {
    pub fn new(tracker: Option<&'static Tracker>) -> Self {
        Self { tracker, extents: Vec::new(), huge: HugePages::default(), freed: Regions::default() }
    }

    /// Maps `extent`, unless it is mapped. It is all zeros.
    pub fn add(&mut self, extent: Extent) -> io::Result<()> {
        if self.extents.contains(&extent) {
            return Ok(());
        }
        let holds =
            |it: &Range<u64>| it.contains(&extent.base) && extent.len <= it.end - extent.base;
        if extent != FIXED_EXTENT && ![EXTENT_SPACE, INLINE_SPACE].iter().any(holds) {
            return Err(io::Error::other(format!("{extent:x?} is not among threads' addresses")));
        }
        self.map_zeros(extent.range(), ProtFlags::empty())?;
        self.extents.push(extent);
        Ok(())
    }

    /// Unmaps every extent but those in `kept`. The fixed extent stays while any other does.
    pub fn keep_only(&mut self, kept: &[Extent]) {
        let stays = |it: &Extent| kept.contains(it) || *it == FIXED_EXTENT && !kept.is_empty();
        for extent in self.extents.extract_if(.., |extent| !stays(extent)) {
            self.huge.forget(extent.range());
            self.freed.remove(extent.range());
            fences::forget(extent.range());
            // SAFETY: `add` mapped it, and `Space` lends no bytes while this is borrowed mutably.
            let unmapped = unsafe { mm::munmap(extent.base as _, extent.len as usize) };
            unmapped.expect("the worker is at its limit of mappings; raise vm.max_map_count");
        }
    }

    /// Leaves just `used` of the fixed extent mapped. Either all of that extent is mapped now, or none of it.
    pub fn trim_fixed(&mut self, used: Range<u64>) -> io::Result<()> {
        let whole = FIXED_EXTENT.range();
        if !used.is_empty() {
            self.add(FIXED_EXTENT)?;
            let unused = [whole.start..used.start, used.end..whole.end];
            unused.into_iter().filter(|it| !it.is_empty()).try_for_each(|it| self.punch(it))?;
        } else if self.extents.contains(&FIXED_EXTENT) {
            self.punch(whole)?;
            self.extents.retain(|&extent| extent != FIXED_EXTENT);
        }
        Ok(())
    }

    /// Nothing will use the plain `range` before [`Self::occupy`].
    pub fn note_free(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.own(&range);
            self.freed.remove(range.clone());
            self.freed.insert(range, fences::UNUSED);
        }
    }

    /// What has just become free in `range` is a [hole](fences).
    pub fn note_hole(&mut self, range: Range<u64>) {
        for (part, _) in self.freed.remove(range) {
            self.freed.insert(part, fences::HOLE);
        }
    }

    /// Must come before free addresses are used.
    pub fn occupy(&mut self, range: Range<u64>) -> io::Result<()> {
        self.own(&range);
        self.freed.remove(range.clone());
        fences::remove(range)
    }

    #[inline]
    pub fn fence_freed(&mut self, is_exact: bool) -> io::Result<()> {
        if self.freed.is_empty() {
            return Ok(());
        }
        let freed = std::mem::take(&mut self.freed);
        // SAFETY: `note_free` checked each range, and `occupy` and `keep_only` see to its fence.
        freed
            .within(0..u64::MAX)
            .try_for_each(|(it, kind)| unsafe { fences::add(it, kind, is_exact) })
    }

    /// Leaves `range` unmapped, so that touching it faults.
    pub fn punch(&mut self, range: Range<u64>) -> io::Result<()> {
        let (start, len) = self.own(&range);
        self.huge.forget(range);
        // SAFETY: `own` checked the range.
        Ok(unsafe { mm::munmap(start, len) }?)
    }

    /// Fills part of what was punched.
    pub fn mend(&mut self, range: Range<u64>, executable: bool) -> io::Result<()> {
        self.own(&range);
        self.map_zeros(range, if executable { ProtFlags::EXEC } else { ProtFlags::empty() })
    }

    pub fn map_code(&mut self, range: Range<u64>, file: &File, offset: u64) -> io::Result<()> {
        let (start, len) = self.own(&range);
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::EXEC, MapFlags::PRIVATE | MapFlags::FIXED);
        // SAFETY: `own` checked the range.
        unsafe { mm::mmap(start, len, access, flags, file, offset) }?;
        Ok(())
    }

    /// Moves the mapping at `from` to `range`, all at once.
    ///
    /// # Safety
    /// It must be as long as `range`, and nothing may point into it.
    pub unsafe fn adopt(&mut self, from: u64, range: Range<u64>) -> io::Result<()> {
        let (start, len) = self.own(&range);
        // SAFETY: `own` checked the range, and the caller the mapping.
        unsafe { mm::mremap_fixed(from as _, len, len, mm::MremapFlags::MAYMOVE, start) }?;
        Ok(())
    }

    pub fn protect(&mut self, range: Range<u64>, protection: i32) -> io::Result<()> {
        let (start, len) = self.own(&range);
        // SAFETY: `own` checked the range.
        Ok(unsafe { mm::mprotect(start, len, MprotectFlags::from_bits_retain(protection as u32)) }?)
    }

    /// Frees the pages in `range`, which then read as zeros.
    pub fn discard(&mut self, range: Range<u64>) -> io::Result<()> {
        let (start, len) = self.own(&range);
        // SAFETY: `own` checked the range.
        unsafe { mm::madvise(start, len, Advice::LinuxDontNeed) }?;
        self.huge.on_discard(&range);
        Ok(())
    }

    /// As [`Backing::discard`], but it frees the page tables too.
    pub fn map_afresh(&mut self, range: Range<u64>, protection: i32) -> io::Result<()> {
        let (start, len) = self.own(&range);
        let access = ProtFlags::from_bits_retain(protection as u32);
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED;
        // SAFETY: `own` checked the range.
        unsafe { mm::mmap_anonymous(start, len, access, flags) }?;
        self.track(range)
    }

    /// Must follow every anonymous mapping.
    fn track(&self, range: Range<u64>) -> io::Result<()> {
        let Some(tracker) = self.tracker else { return Ok(()) };
        huge_pages::set_wanted(range.clone(), false)?;
        tracker.faults.track(range, false)
    }

    /// Makes touching an absent page in `range` raise SIGBUS.
    pub fn fault_on_absent(&mut self, range: Range<u64>) -> io::Result<()> {
        self.own(&range);
        self.tracker.ok_or(io::ErrorKind::Unsupported)?.faults.track(range, true)
    }

    /// Puts the kernel's page of zeros wherever `range` has no page.
    pub fn create_zeros(&self, range: Range<u64>) -> io::Result<()> {
        self.own(&range);
        self.tracker.ok_or(io::ErrorKind::Unsupported)?.faults.create_zeros(range)
    }

    pub fn stop_faulting(&mut self, range: Range<u64>) -> io::Result<()> {
        self.own(&range);
        self.tracker.ok_or(io::ErrorKind::Unsupported)?.stop_faulting(range)
    }

    /// Moves the contents of `from` to zeroed pages at `to`. Both must be writable, or `to` free.
    pub fn transfer(&mut self, from: Range<u64>, to: u64) -> io::Result<()> {
        const STRIDE_BYTES: u64 = 2 << 20;
        let len = from.end - from.start;
        self.own(&from);
        self.occupy(to..to + len)?;
        self.split_huge_pages(&from);
        let mut done = 0;
        while done < len {
            if let Some(tracker) = self.tracker {
                done += tracker.faults.move_pages(from.start + done..from.end, to + done);
            }
            // The kernel could not move what comes next. Copy some, and let it try again.
            let stride = done..len.min(done + STRIDE_BYTES);
            self.copy(from.start + stride.start..from.start + stride.end, to + stride.start);
            if !stride.is_empty() {
                self.discard(from.start + stride.start..from.start + stride.end)?;
            }
            done = stride.end;
        }
        // A page that was moved while swapped out would keep its old mark.
        self.tracker.map_or(Ok(()), |tracker| tracker.faults.mark(to..to + len, true))
    }

    /// Copies the readable `from` to zeroed, writable pages at `to`.
    pub fn copy(&mut self, from: Range<u64>, to: u64) {
        type Page = [u64; PAGE_BYTES as usize / 8];
        self.own(&from);
        self.own(&(to..to + (from.end - from.start)));
        for page in
            touched_parts(from.clone()).into_iter().flat_map(|it| it.step_by(PAGE_BYTES as usize))
        {
            let (source, target) = (page as *const Page, (to + (page - from.start)) as *mut Page);
            // SAFETY: `own` checked both ranges, and the caller their protection.
            unsafe {
                if (*source).iter().any(|&word| word != 0) {
                    ptr::copy_nonoverlapping(source, target, 1);
                }
            }
        }
    }

    fn map_zeros(&self, range: Range<u64>, also: ProtFlags) -> io::Result<()> {
        let (start, len) = (range.start as _, (range.end - range.start) as usize);
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED_NOREPLACE;
        // SAFETY: replaces nothing.
        unsafe {
            mm::mmap_anonymous(start, len, ProtFlags::READ | ProtFlags::WRITE | also, flags)
        }?;
        // A scan would pass over an untracked mapping, so none may be left.
        self.track(range).inspect_err(|_| {
            // SAFETY: it was mapped just now.
            let _ = unsafe { mm::munmap(start, len) };
        })
    }

    /// Checks that `range` lies in this thread's extents, of which some may be neighbours.
    fn own(&self, range: &Range<u64>) -> (*mut std::ffi::c_void, usize) {
        let mut at = range.start;
        while at < range.end {
            let extent = self.extents.iter().find(|extent| extent.range().contains(&at));
            at = extent.expect("a thread changes only its own extents").range().end;
        }
        (range.start as _, (range.end - range.start) as usize)
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        self.keep_only(&[]);
    }
}
