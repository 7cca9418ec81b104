//! A *fence* is a run of free addresses that has no access, so that touching it faults as on Linux.
//!
//! Each takes up to two of the process's mappings, and no right program needs one. So they are counted apart from
//! what threads need, and are all removed before those could run short. Once half of them are used, a short run gets
//! the kernel's *markers* instead. Those take no mapping, but a word of page table for each page.
//!
//! A long *hole*, which a program has unmapped, keeps its fence whatever the count. If it can have none, the job fails.
//!
//! Invariant: only free addresses are fenced or marked, so any kernel thread may undo either at any moment.

use super::{Access, regions::Regions};
use crate::kernel::{MADV_GUARD_INSTALL, MADV_GUARD_REMOVE, check, tracker::has_markers};
use crate::max_map_count;
use parking_lot::Mutex;
use rustix::mm::{self, MprotectFlags};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, ops::Range};

const MOST_FENCES: u64 = 8000;
/// Such a run needs no page table but its neighbours'.
const MOST_MARKED_BYTES: u64 = 2 << 20;
/// That is for a hole that can have no fence. Its tables are at most 128 KiB.
const MOST_MARKED_HOLE_BYTES: u64 = 64 << 20;

/// What stands for each kind of free run in a list of [`Regions`].
pub const UNUSED: Access = Access::PLAIN;
pub const HOLE: Access = Access { lasting: true, ..Access::PLAIN };

/// Those of all the process's threads.
static ALL: LazyLock<Mutex<Barriers>> = LazyLock::new(Mutex::default);
/// By the process's threads.
static NEEDED_MAPPINGS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Barriers {
    fenced: Regions,
    marked: Regions,
    /// The process's job allows markers, and demands that long holes fault.
    is_exact: bool,
}

impl Barriers {
    fn can_mark(&self, free: &Range<u64>, most_bytes: u64) -> bool {
        self.is_exact && free.end - free.start <= most_bytes && has_markers()
    }

    fn must_fault(&self, free: &Range<u64>, kind: Access) -> bool {
        self.is_exact && kind == HOLE && free.end - free.start > MOST_MARKED_BYTES
    }

    /// Holes get at most half of the mappings, and none that threads or the worker need.
    fn has_room_for_hole(&self) -> bool {
        let most = max_map_count();
        let spare = (most - most / 32).saturating_sub(NEEDED_MAPPINGS.load(Relaxed));
        2 * self.fenced.count() < spare.min(most / 2)
    }

    fn mark(&mut self, free: Range<u64>) -> io::Result<()> {
        self.marked.remove(free.clone());
        self.marked.insert(free.clone(), Access::PLAIN);
        advise(free, MADV_GUARD_INSTALL)
    }

    fn unfence(&mut self, range: Range<u64>) -> io::Result<()> {
        let plain = MprotectFlags::READ | MprotectFlags::WRITE;
        self.fenced.remove(range).into_iter().try_for_each(|(it, _)| protect(it, plain))
    }
}

/// Fences `free` if there are mappings to spare, or else marks it if it may and can. `kind` is [`HOLE`] or [`UNUSED`].
///
/// # Safety
/// It must be free addresses of a thread, which are not used or unmapped before [`remove`] or [`forget`].
pub unsafe fn add(free: Range<u64>, kind: Access, is_exact: bool) -> io::Result<()> {
    let mut all = ALL.lock();
    all.is_exact = is_exact;
    let most = if are_short(NEEDED_MAPPINGS.load(Relaxed)) {
        0
    } else {
        MOST_FENCES.min(max_map_count() / 8)
    };
    if all.fenced.count() >= most / 2 && all.can_mark(&free, MOST_MARKED_BYTES) {
        return all.mark(free);
    } else if all.fenced.count() >= most && !all.must_fault(&free, kind) {
        return Ok(());
    } else if all.fenced.count() >= most && !all.has_room_for_hole() {
        let reason = "too few mappings are left to make what it has unmapped fault; \
                      raise vm.max_map_count, or spread the job over more nodes";
        return match all.can_mark(&free, MOST_MARKED_HOLE_BYTES) {
            true => all.mark(free),
            false => Err(io::Error::other(reason)),
        };
    }
    all.fenced.remove(free.clone());
    all.fenced.insert(free.clone(), kind);
    protect(free, MprotectFlags::empty())
}

pub fn remove(range: Range<u64>) -> io::Result<()> {
    let mut all = ALL.lock();
    all.unfence(range.clone())?;
    all.marked.remove(range).into_iter().try_for_each(|(part, _)| advise(part, MADV_GUARD_REMOVE))
}

/// `range` is about to be unmapped.
pub fn forget(range: Range<u64>) {
    let mut all = ALL.lock();
    all.fenced.remove(range.clone());
    all.marked.remove(range);
}

/// The process's threads need so many mappings, or are about to.
pub fn make_way_for(mappings: u64) {
    if NEEDED_MAPPINGS.load(Relaxed) == mappings
        || are_short(NEEDED_MAPPINGS.swap(mappings, Relaxed))
        || !are_short(mappings)
    {
        return;
    }
    let mut all = ALL.lock();
    let optional = all.fenced.within(0..u64::MAX).filter(|(it, kind)| !all.must_fault(it, *kind));
    for (free, _) in Vec::from_iter(optional) {
        all.unfence(free.clone())
            .expect("the worker is at its limit of mappings; raise vm.max_map_count");
        if all.can_mark(&free, MOST_MARKED_BYTES) {
            all.mark(free).expect("the worker is out of memory for page tables");
        }
    }
}

fn are_short(needed_mappings: u64) -> bool {
    needed_mappings > max_map_count() / 3
}

fn protect(fence: Range<u64>, access: MprotectFlags) -> io::Result<()> {
    // SAFETY: by `add`'s contract nothing lies there, and the lock is held, so that cannot change meanwhile.
    Ok(unsafe { mm::mprotect(fence.start as _, (fence.end - fence.start) as usize, access) }?)
}

fn advise(free: Range<u64>, advice: i32) -> io::Result<()> {
    // SAFETY: as in `protect`.
    check(unsafe { libc::madvise(free.start as _, (free.end - free.start) as usize, advice) })
        .map(drop)
}
