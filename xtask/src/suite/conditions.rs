//! What the machine gave a step: how much of its cores went to others, and how slow the disk was meanwhile.

use anyhow::Result;
use procfs::{CurrentSI, KernelStats};
use std::{
    env, fmt,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

const SYNC_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// By the host of a virtual machine, as a part of the time for which the cores wanted to run.
    stolen: f64,
    /// By programs outside the step, as a part of all the cores' time.
    others: f64,
    /// `None` if the step had a disk of its own.
    slowest_sync: Option<Duration>,
}

/// Begins when a step does.
pub struct Meter {
    cores: Vec<usize>,
    began: Instant,
    before: CoreTimes,
}

/// In seconds, summed over some cores.
#[derive(Clone, Copy, Default)]
struct CoreTimes {
    in_programs: f64,
    in_interrupts: f64,
    stolen: f64,
}

/// Keeps syncing a small file on the disk that steps share, until it is dropped.
pub struct SyncProbe(Arc<Mutex<Vec<TimedSync>>>);

struct TimedSync {
    began: Instant,
    ended: Option<Instant>,
}

impl Meter {
    pub fn start(cores: &[usize]) -> Result<Self> {
        Ok(Self { cores: cores.into(), began: Instant::now(), before: CoreTimes::read(cores)? })
    }

    pub fn finish(&self, own_cpu_s: f64, shared_disk: Option<&SyncProbe>) -> Result<Conditions> {
        let all_s = self.began.elapsed().as_secs_f64() * self.cores.len() as f64;
        let (stolen, others) = CoreTimes::read(&self.cores)?.taken(self.before, own_cpu_s, all_s);
        let slowest_sync = shared_disk.map(|probe| probe.slowest_since(self.began));
        Ok(Conditions { stolen, others, slowest_sync })
    }
}

impl CoreTimes {
    fn read(cores: &[usize]) -> Result<Self> {
        let (all, mut sum) = (KernelStats::current()?.cpu_time, Self::default());
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        for core in cores.iter().filter_map(|&core| all.get(core)) {
            sum.in_programs += seconds(core.user + core.nice + core.system);
            sum.in_interrupts += seconds(core.irq.unwrap_or(0) + core.softirq.unwrap_or(0));
            sum.stolen += seconds(core.steal.unwrap_or(0));
        }
        Ok(sum)
    }

    fn taken(self, before: Self, own_cpu_s: f64, all_s: f64) -> (f64, f64) {
        let (used, stolen) = (self.in_programs - before.in_programs, self.stolen - before.stolen);
        let wanted = used + stolen + self.in_interrupts - before.in_interrupts;
        (stolen / wanted.max(f64::EPSILON), (used - own_cpu_s).max(0.0) / all_s)
    }
}

impl SyncProbe {
    pub fn start() -> Result<Self> {
        let (file, syncs) =
            (tempfile::tempfile_in(env::temp_dir())?, Arc::new(Mutex::new(Vec::new())));
        let record = Arc::downgrade(&syncs);
        thread::spawn(move || {
            while let Some(syncs) = record.upgrade() {
                syncs.lock().unwrap().push(TimedSync { began: Instant::now(), ended: None });
                // On a full disk the steps say more than this could.
                _ = file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_all());
                if let Some(sync) = syncs.lock().unwrap().last_mut() {
                    sync.ended = Some(Instant::now());
                }
                thread::sleep(SYNC_EVERY);
            }
        });
        Ok(Self(syncs))
    }

    /// One that has not ended counts for as long as it has lasted.
    fn slowest_since(&self, start: Instant) -> Duration {
        let (syncs, now) = (self.0.lock().unwrap(), Instant::now());
        let spans = syncs.iter().rev().map(|it| (it.began, it.ended.unwrap_or(now)));
        let during = spans.take_while(|&(_, ended)| ended >= start);
        during.map(|(began, ended)| ended - began).max().unwrap_or_default()
    }
}

impl fmt::Display for Conditions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (stolen, others) = (100.0 * self.stolen, 100.0 * self.others);
        write!(
            f,
            "The host took {stolen:.0}% of its CPU, other programs used {others:.0}% of its cores, and "
        )?;
        match self.slowest_sync {
            Some(time) => write!(f, "the slowest sync took {} ms.", time.as_millis()),
            None => write!(f, "it had a disk of its own."),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steps_own_cpu_is_not_taken_from_it() {
        let before = CoreTimes { in_programs: 100.0, in_interrupts: 10.0, stolen: 50.0 };
        let after = CoreTimes { in_programs: 114.0, in_interrupts: 11.0, stolen: 55.0 };
        assert_eq!(after.taken(before, 10.0, 40.0), (0.25, 0.1));
    }

    #[test]
    fn only_the_syncs_that_a_step_met_count_and_so_does_one_that_hangs() {
        let start = Instant::now();
        let sync = |began, ended| TimedSync { began: start - Duration::from_secs(began), ended };
        let probe = SyncProbe(Arc::new(Mutex::new(vec![
            sync(20, Some(start - Duration::from_secs(10))),
            sync(2, Some(start)),
        ])));
        assert_eq!(probe.slowest_since(start), Duration::from_secs(2));
        probe.0.lock().unwrap().push(sync(3, None));
        assert!(probe.slowest_since(start) >= Duration::from_secs(3));
    }
}
