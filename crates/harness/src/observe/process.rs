//! What the kernel says about another process. Each answer is `None` once the process is gone.

use nix::{time, unistd::Pid};
use std::{fs, os::unix::fs::MetadataExt, time::Duration};
use tidewater_model::JobId;

/// Of the times in `/proc`, on every x86-64 Linux.
pub const TICKS_PER_S: f64 = 100.0;

/// A node starts its workers from its main thread.
pub fn children(pid: u32) -> Vec<u32> {
    let list = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    list.split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
}

/// The ids of its kernel threads.
pub fn tasks(pid: u32) -> Vec<u32> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.filter_map(|task| task.file_name().to_str()?.parse().ok()).collect()
}

/// Every process on this machine that was started as `tidewater SUBCOMMAND`.
pub fn running_as(subcommand: &str) -> Vec<u32> {
    let all = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = all.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let is_one = |pid: &u32| {
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let mut words = line.split('\0');
        words.next().is_some_and(|it| it.ends_with("tidewater")) && words.next() == Some(subcommand)
    };
    pids.filter(is_one).collect()
}

/// From the command line `tidewater worker JOB`.
pub fn job_of_worker(pid: u32) -> Option<JobId> {
    let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
    line.split('\0').skip_while(|&word| word != "worker").nth(1)?.parse().ok()
}

/// User and system time together, as in `/proc/PID/stat` but not rounded to 10 ms.
pub fn cpu_time(pid: u32) -> Option<Duration> {
    let clock = time::clock_getcpuclockid(Pid::from_raw(pid as i32)).ok()?;
    Some(clock.now().ok()?.into())
}

/// The CPU time of its first thread alone. In a worker, that is the control thread.
pub fn main_thread_cpu_time(pid: u32) -> Option<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    Some(Duration::from_nanos(stat.split(' ').next()?.parse().ok()?))
}

/// The CPU time of the children that it has waited for, to 10 ms.
pub fn reaped_cpu_s(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(13).take(2);
    Some(ticks.map(|it| it.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_S)
}

/// How long its kernel threads, together, have been ready to run with no core to run on.
pub fn queued_time(pid: u32) -> Duration {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let stats = tasks.filter_map(|task| fs::read_to_string(task.path().join("schedstat")).ok());
    Duration::from_nanos(stats.filter_map(|it| it.split(' ').nth(1)?.parse::<u64>().ok()).sum())
}

/// Private memory, resident or swapped. The kernel counts shared memory once for each mapping, and a worker
/// maps its checked copy of the program once for each thread, so the node's [`anonymous_file_bytes`] count that.
pub fn memory_bytes(pid: u32) -> Option<u64> {
    status_bytes(pid, &["RssAnon", "VmSwap"])
}

/// The sum of these lines of `/proc/PID/status`.
pub fn status_bytes(pid: u32, keys: &[&str]) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |key: &&str| {
        let line = status.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':'))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    Some(keys.iter().map(kib).sum::<Option<u64>>()? << 10)
}

pub fn sockets(pid: u32) -> usize {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let targets = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
    targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count()
}

/// Memory that it keeps alive through open descriptors, whether or not it has it mapped.
pub fn anonymous_file_bytes(pid: u32) -> u64 {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let in_memory = descriptors.map(|entry| entry.path()).filter(|path| {
        let target = fs::read_link(path).unwrap_or_default();
        target.starts_with("/dev/shm") || target.to_string_lossy().starts_with("/memfd:")
    });
    in_memory.filter_map(|path| Some(fs::metadata(path).ok()?.blocks() * 512)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::{MemfdFlags, memfd_create};
    use std::io::Write;

    #[test]
    fn memory_cannot_hide_in_a_descriptor() {
        let mut file = fs::File::from(memfd_create("hidden", MemfdFlags::CLOEXEC).unwrap());
        file.write_all(&vec![1; 3 << 20]).unwrap();
        assert!(anonymous_file_bytes(std::process::id()) >= 3 << 20);
    }

    #[test]
    fn the_main_threads_time_leaves_out_the_other_threads() {
        let (pid, spin) = (std::process::id(), Duration::from_millis(200));
        let own_time = || Duration::from(time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
        let before = main_thread_cpu_time(pid).unwrap();
        std::thread::spawn(move || while own_time() < spin {}).join().unwrap();
        let after = main_thread_cpu_time(pid).unwrap();
        assert!(after > Duration::ZERO && after - before < spin / 2, "{before:?}, {after:?}");
    }

    #[test]
    fn sees_the_memory_and_time_of_a_process() {
        let heap = std::hint::black_box(vec![1_u8; 64 << 20]);
        assert!(memory_bytes(std::process::id()).unwrap() >= heap.len() as u64);
        assert!(cpu_time(std::process::id()).unwrap() > Duration::ZERO);
    }
}
