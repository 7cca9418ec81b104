//! Thin wrappers over the kernel interfaces that the standard library lacks.

pub mod counter;
pub mod descriptors;
pub mod dying;
pub mod huge_pages;
pub mod pagemap;
pub mod slice;
pub mod tracker;
pub mod userfault;

use std::{io, sync::atomic::AtomicU32, time::Duration};

/// Makes any touch of a range fault, with no mapping of its own.
pub const MADV_GUARD_INSTALL: i32 = 102;
pub const MADV_GUARD_REMOVE: i32 = 103;

/// The clock that leases are measured on. It counts time spent stopped or suspended.
pub fn lease_clock() -> Duration {
    read_clock(libc::CLOCK_BOOTTIME).expect("every supported kernel has CLOCK_BOOTTIME")
}

/// Has large blocks go back to the kernel when they are freed. Left to itself, glibc raises these
/// thresholds to 32 and 64 MiB once it has seen such a block, and then each arena keeps that much.
/// It would also make an arena for each kernel thread of a burst, which keeps a megabyte for good.
pub fn keep_heap_lean() {
    // SAFETY: it sets three of the allocator's parameters, under its own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_ARENA_MAX, 4);
    }
}

/// Gives the kernel back what this process has freed. That is, the gaps within its arenas.
pub fn trim_heap() {
    // SAFETY: it touches only free memory, under the allocator's own locks.
    unsafe { libc::malloc_trim(0) };
}

pub fn read_clock(clock: libc::clockid_t) -> io::Result<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes only `time`.
    check(unsafe {
        // The C library's call goes to the vDSO, which reads the counter.
        match counter::faults() {
            true => libc::syscall(libc::SYS_clock_gettime, clock, &mut time),
            false => libc::clock_gettime(clock, &mut time).into(),
        }
    })?;
    Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Zero if there is no such process.
pub fn process_cpu_time(pid: i32) -> Duration {
    // The kernel's encoding of "the scheduler's clock of that process".
    read_clock(!pid << 3 | 2).unwrap_or_default()
}

pub fn own_cpu_time() -> Duration {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID).expect("a kernel thread can read its own clock")
}

/// Turns the C convention of a negative result and `errno` into a `Result`.
pub fn check(result: impl Into<i64>) -> io::Result<u64> {
    u64::try_from(result.into()).map_err(|_| io::Error::last_os_error())
}

/// Sleeps while `word` holds `expected`. A signal ends the sleep too.
pub fn futex_wait(word: &AtomicU32, expected: u32, timeout: Option<Duration>) {
    let timeout = timeout.map(timespec);
    let timeout = timeout.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: the kernel only reads the word and the timeout.
    unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAIT, expected, timeout) };
}

pub fn timespec(time: Duration) -> libc::timespec {
    let tv_sec = time.as_secs().try_into().unwrap_or(i64::MAX);
    libc::timespec { tv_sec, tv_nsec: time.subsec_nanos().into() }
}

/// Wakes all that wait on `word`, in any process.
pub fn futex_wake(word: &AtomicU32) {
    // SAFETY: the kernel uses the address only as a key.
    unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAKE, i32::MAX) };
}

/// How many mappings a process may have. A worker must ask once before it enters its sandbox.
pub fn max_map_count() -> u64 {
    const DEFAULT: u64 = 65_530;
    static LIMIT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
        let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count");
        limit.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(DEFAULT)
    });
    *LIMIT
}
