//! Reads what this node's machine has left unused, from which the node's capacity is worked out.

use rustix::thread::{CpuSet, sched_getaffinity};
use std::{
    fs::read_to_string,
    time::{Duration, Instant},
};
use tidewater_scheduler::Headroom;

/// `/proc/stat` counts in hundredths of a second on every x86-64 kernel.
const TICK_MS: u64 = 10;

pub fn read() -> Option<Headroom> {
    let idle_time = parse(&read_to_string("/proc/stat").ok()?, &sched_getaffinity(None).ok()?);
    Some(Headroom { idle_time, throttlings: throttlings().unwrap_or(0) })
}

/// Tells background work whether it would take CPU from anybody.
pub struct Idleness {
    read_at: Instant,
    last: Option<Headroom>,
    has_spare_core: bool,
}

impl Idleness {
    pub fn new() -> Self {
        Self { read_at: Instant::now(), last: read(), has_spare_core: false }
    }

    pub fn has_spare_core(&mut self) -> bool {
        let elapsed = self.read_at.elapsed();
        if elapsed >= Duration::from_millis(10 * TICK_MS) {
            let now = read();
            self.has_spare_core = self.last.zip(now).is_some_and(|(last, now)| {
                now.throttlings == last.throttlings && now.idle_time >= last.idle_time + elapsed
            });
            (self.read_at, self.last) = (Instant::now(), now);
        }
        self.has_spare_core
    }
}

/// How often the node's cgroup has run out of its quota of CPU, under either version of cgroups.
fn throttlings() -> Option<u64> {
    read_to_string("/proc/self/cgroup").ok()?.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let is_cpus = controllers.is_empty() || controllers.split(',').any(|name| name == "cpu");
        let file = is_cpus.then(|| format!("/sys/fs/cgroup/{controllers}{path}/cpu.stat"))?;
        let stat = read_to_string(file).ok()?;
        stat.lines().find_map(|line| line.strip_prefix("nr_throttled ")?.parse().ok())
    })
}

/// A processor that waits for a disk is idle too.
fn parse(stat: &str, allowed: &CpuSet) -> Duration {
    let idle_ticks = |line: &str| {
        let mut fields = line.split(' ');
        let cpu: usize = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
        let ticks = fields.skip(3).take(2).filter_map(|field| field.parse::<u64>().ok());
        (cpu < CpuSet::MAX_CPU && allowed.is_set(cpu)).then(|| ticks.sum::<u64>())
    };
    Duration::from_millis(TICK_MS * stat.lines().filter_map(idle_ticks).sum::<u64>())
}

#[test]
fn only_the_allowed_processors_count() {
    let mut allowed = CpuSet::new();
    allowed.set(1);
    let stat = "cpu  9 9 9 900 90 9\ncpu0 1 1 1 500 50 1\ncpu1 1 1 1 400 40 1\nintr 5 1 1 1 1";
    assert_eq!(parse(stat, &allowed), Duration::from_millis(4400));
}
