//! Makes `rdtsc` and `rdtscp` fault on a runner, so that their answers can go through the log.

use super::check;
use std::cell::Cell;

thread_local! {
    static FAULTS: Cell<bool> = const { Cell::new(false) };
}

/// Whether reading the counter faults on this kernel thread.
#[inline]
pub fn faults() -> bool {
    FAULTS.get()
}

#[inline]
pub fn set_faulting(faults: bool) {
    if FAULTS.replace(faults) != faults {
        let mode = if faults { libc::PR_TSC_SIGSEGV } else { libc::PR_TSC_ENABLE };
        // SAFETY: takes no pointer, and affects only this kernel thread.
        check(unsafe { libc::prctl(libc::PR_SET_TSC, mode as u64) })
            .expect("every x86-64 kernel has PR_SET_TSC");
    }
}
