//! Reads what this node's machine has left unused, from which the node's capacity is worked out.

use rustix::thread::{CpuSet, sched_getaffinity};
use std::{
    fs::read_to_string,
    ops::Range,
    time::{Duration, Instant},
};
use tidewater_model::api::CoreTimes;
use tidewater_scheduler::Headroom;
use tidewater_worker::allowed_cores;

/// `/proc/stat` counts in hundredths of a second on every x86-64 kernel.
const TICK_MS: u64 = 10;
/// Its columns. A processor that waits for a disk is idle too.
const IDLE: Range<usize> = 3..5;
const STOLEN: Range<usize> = 7..8;
/// Idle, interrupts and stolen.
const NO_PROGRAMS: Range<usize> = 3..8;

pub fn read() -> Option<Headroom> {
    let (stat, allowed) = (read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    let [idle_time, stolen_time] = [IDLE, STOLEN].map(|columns| parse(&stat, &allowed, columns));
    let (own_queued, own_turns) = own_waits().unwrap_or_default();
    let throttlings = super::cgroup::throttlings().unwrap_or(0);
    let own_time = crate::cpu::spending::cpu_time();
    Some(Headroom {
        idle_time,
        stolen_time,
        throttlings,
        own_time,
        own_turns,
        own_queued,
        ..Headroom::default()
    })
}

/// `None` if the node offers fewer CPUs than it may run on, since their idle time is then not its own.
pub fn core_times(cpus: f64, control_time: Duration) -> Option<CoreTimes> {
    let allowed = sched_getaffinity(None).ok().filter(|it| f64::from(it.count()) <= cpus)?;
    let idle_s = parse(&read_to_string("/proc/stat").ok()?, &allowed, IDLE).as_secs_f64();
    let node_s = crate::cpu::spending::cpu_time().as_secs_f64();
    Some(CoreTimes { idle_s, node_s, control_s: Some(control_time.as_secs_f64()) })
}

/// The time of the node's cores that has gone to the node itself, or to no program at all.
pub fn own_or_unused_time() -> Option<Duration> {
    let (stat, allowed) = (read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    Some(parse(&stat, &allowed, NO_PROGRAMS) + crate::cpu::spending::cpu_time())
}

/// How long the calling thread has waited for a processor, and how often it has been given one.
fn own_waits() -> Option<(Duration, u64)> {
    let counters = read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut counters = counters.split_whitespace().skip(1).map(|it| it.parse::<u64>().ok());
    Some((Duration::from_nanos(counters.next()??), counters.next()??))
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
            // A busy kernel stops looking for idle cores, so a fifth can stand idle while threads queue.
            let (now, spare) = (read(), elapsed * (allowed_cores().len() as u32 / 4).max(1));
            self.has_spare_core = self.last.zip(now).is_some_and(|(last, now)| {
                now.throttlings == last.throttlings && now.idle_time >= last.idle_time + spare
            });
            (self.read_at, self.last) = (Instant::now(), now);
        }
        self.has_spare_core
    }
}

/// Adds up some columns of `/proc/stat` over the allowed processors.
fn parse(stat: &str, allowed: &CpuSet, columns: Range<usize>) -> Duration {
    let ticks_of = |line: &str| {
        let mut fields = line.split(' ');
        let cpu: usize = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
        let ticks = fields
            .skip(columns.start)
            .take(columns.len())
            .filter_map(|field| field.parse::<u64>().ok());
        (cpu < CpuSet::MAX_CPU && allowed.is_set(cpu)).then(|| ticks.sum::<u64>())
    };
    Duration::from_millis(TICK_MS * stat.lines().filter_map(ticks_of).sum::<u64>())
}

#[test]
fn only_the_allowed_processors_count() {
    let mut allowed = CpuSet::new();
    allowed.set(1);
    let stat = "cpu  9 9 9 900 90 9\ncpu0 1 1 1 500 50 1\ncpu1 1 1 1 400 40 1\nintr 5 1 1 1 1";
    assert_eq!(parse(stat, &allowed, IDLE), Duration::from_millis(4400));
}
