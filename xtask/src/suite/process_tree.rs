//! Follows a step's descendants, to measure them and to end those that it leaves behind.
//!
//! A cluster's members have sessions of their own and are often killed, so neither a process group
//! nor `getrusage` covers them. This samples `/proc`, and so misses a little.

use procfs::{WithCurrentSystemInfo, process::Process, process::Stat};
use rustix::process::{Pid, Signal, kill_process};
use std::{collections::BTreeMap, fmt};

const GIB: f64 = (1u64 << 30) as f64;

pub struct ProcessTree {
    root: i32,
    /// The CPU ticks of every process seen, by its id and its start time, since ids are reused.
    seen: BTreeMap<(i32, u64), u64>,
    pub usage: Usage,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub seconds: f64,
    pub cpu_s: f64,
    pub peak_gib: f64,
    pub written_gib: f64,
}

/// Every process on the machine.
pub fn snapshot() -> Vec<Stat> {
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    processes.flat_map(|process| process.stat()).collect()
}

impl ProcessTree {
    pub fn new(root: u32) -> Self {
        Self { root: root as i32, seen: BTreeMap::new(), usage: Usage::default() }
    }

    pub fn sample(&mut self, all: &[Stat]) {
        let mut unvisited = Vec::from_iter(all.iter().filter(|it| it.pid == self.root));
        let (mut ticks, mut resident, mut written) = (0, 0, 0);
        while let Some(stat) = unvisited.pop() {
            unvisited.extend(all.iter().filter(|it| it.ppid == stat.pid));
            self.seen.insert((stat.pid, stat.starttime), stat.utime + stat.stime);
            ticks += stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64;
            resident += stat.rss_bytes().get();
            // One counter includes sockets, and the other all of each large page that a write touched.
            let io = Process::new(stat.pid).and_then(|it| it.io());
            written += io.map_or(0, |it| it.wchar.min(it.write_bytes));
        }
        // The first sum misses orphans, and the second whatever lived between two samples.
        let ticks = ticks.max(self.seen.values().sum());
        let usage = &mut self.usage;
        usage.cpu_s = usage.cpu_s.max(ticks as f64 / procfs::ticks_per_second() as f64);
        usage.peak_gib = usage.peak_gib.max(resident as f64 / GIB);
        usage.written_gib = usage.written_gib.max(written as f64 / GIB);
    }

    pub fn kill(&self) {
        for &(pid, started) in self.seen.keys() {
            if Process::new(pid).and_then(|it| it.stat()).is_ok_and(|it| it.starttime == started)
                && let Some(pid) = Pid::from_raw(pid)
            {
                _ = kill_process(pid, Signal::KILL);
            }
        }
    }
}

/// What a step left running would crowd the next on its cores.
impl Drop for ProcessTree {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Usage {
    /// The mean.
    pub fn cores(&self) -> f64 {
        self.cpu_s / self.seconds.max(1.0)
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self { seconds, peak_gib, written_gib, .. }, cores) = (self, self.cores());
        write!(f, "{seconds:.0} s, {cores:.1} cores, {peak_gib:.1} GiB, wrote {written_gib:.1} GiB")
    }
}
