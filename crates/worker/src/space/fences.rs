//! A *fence* is a run of free addresses that has no access, so that touching it faults as on Linux.
//!
//! Each takes up to two of the process's mappings, and no right program needs one. So they are counted apart from
//! what threads need, and are all removed before those could run short.
//!
//! Invariant: only free addresses are fenced, so any kernel thread may remove any fence at any moment.

use super::{Access, regions::Regions};
use crate::max_map_count;
use parking_lot::Mutex;
use rustix::mm::{self, MprotectFlags};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, ops::Range};

const MOST_FENCES: u64 = 8000;

/// Those of all the process's threads.
static FENCES: LazyLock<Mutex<Regions>> = LazyLock::new(Mutex::default);
static ARE_MAPPINGS_SHORT: AtomicBool = AtomicBool::new(false);

/// Fences `free`, if there are mappings to spare.
///
/// # Safety
/// It must be free addresses of a thread, which are not used or unmapped before [`remove`] or [`forget`].
pub unsafe fn add(free: Range<u64>) -> io::Result<()> {
    let mut fences = FENCES.lock();
    if ARE_MAPPINGS_SHORT.load(Relaxed) || fences.count() >= MOST_FENCES.min(max_map_count() / 8) {
        return Ok(());
    }
    fences.remove(free.clone());
    fences.insert(free.clone(), Access::PLAIN);
    protect(free, MprotectFlags::empty())
}

pub fn remove(range: Range<u64>) -> io::Result<()> {
    let mut fences = FENCES.lock();
    let plain = MprotectFlags::READ | MprotectFlags::WRITE;
    fences.remove(range).into_iter().try_for_each(|(part, _)| protect(part, plain))
}

/// `range` is about to be unmapped.
pub fn forget(range: Range<u64>) {
    FENCES.lock().remove(range);
}

/// The process's threads need so many mappings, or are about to.
pub fn make_way_for(mappings: u64) {
    let are_short = mappings > max_map_count() / 3;
    if ARE_MAPPINGS_SHORT.load(Relaxed) != are_short {
        ARE_MAPPINGS_SHORT.store(are_short, Relaxed);
        if are_short {
            remove(0..u64::MAX).expect("removing all fences only joins mappings");
        }
    }
}

fn protect(fence: Range<u64>, access: MprotectFlags) -> io::Result<()> {
    // SAFETY: by `add`'s contract nothing lies there, and the lock is held, so that cannot change meanwhile.
    Ok(unsafe { mm::mprotect(fence.start as _, (fence.end - fence.start) as usize, access) }?)
}
