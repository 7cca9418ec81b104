//! Seconds since the Unix epoch, which every rank and the harness agree on.

use rustix::{
    thread::{ClockId, clock_nanosleep_absolute},
    time::{Timespec, clock_gettime},
};
use std::time::SystemTime;

/// On a cluster the answer is logged, so this thread's next send waits for a disk.
pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0.0, |since| since.as_secs_f64())
}

/// Does not read the clock, so it logs nothing.
pub fn sleep_until(at: f64) {
    let at = Timespec { tv_sec: at as i64, tv_nsec: (at.fract() * 1e9) as i64 };
    while clock_nanosleep_absolute(ClockId::Realtime, &at) == Err(rustix::io::Errno::INTR) {}
}

pub fn thread_cpu_s() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
