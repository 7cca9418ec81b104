//! How large a thread's first extent is.
//!
//! glibc keeps small allocations in one heap that grows by `brk`, which cannot leave the home. Past
//! that it uses `mmap`, and never gives that memory back. So a heap can shrink only as far as the
//! home held it, and a job that has addresses to spare spends some on roomy homes.
//!
//! Invariant: at most `SPARE_BYTES / c` living threads have a roomy home of class `c` or more.

/// Where the kernel cannot track pages, a scan takes time in proportion to this.
const ROOMIEST_BYTES: u64 = 8 << 30;
const SPARE_BYTES: u64 = 2 << 40;

/// The class for a thread that needs `least_bytes`, and is born as one of `threads` living ones.
pub fn home_class(least_bytes: u64, threads: u64) -> u64 {
    let share = (SPARE_BYTES / threads.max(1)).clamp(1, ROOMIEST_BYTES);
    least_bytes.max(1 << share.ilog2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roomy_homes_cost_a_crowded_job_little() {
        const LEAST: u64 = 64 << 20;
        assert_eq!([1, 2000, 200_000].map(|n| home_class(LEAST, n)), [8 << 30, 1 << 30, LEAST]);
        let extra: u64 = (1..=200_000).map(|nth| home_class(LEAST, nth) - LEAST).sum();
        assert!(extra <= 7 << 40, "{extra}");
    }
}
