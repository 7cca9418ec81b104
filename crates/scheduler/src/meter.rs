//! Measures what one worker's threads do, for the planner's estimate of their job's demand.

use crate::Sample;
use crate::parameters::{READING_S, ratio, smooth};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::ThreadId;
use tidewater_protocol::wire::control::Activity;

#[derive(Debug, Default)]
pub struct Meter {
    last: Option<(Duration, Sample)>,
    age_s: f64,
    activity: Activity,
    /// How long each thread had run at the last reading, and the part of the time that it runs.
    threads: BTreeMap<ThreadId, (Duration, f64)>,
}

impl Meter {
    /// `thread_times` says how long each thread has run, for as many as the worker keeps count of.
    pub fn read(
        &mut self,
        now: Duration,
        sample: Sample,
        thread_times: impl Iterator<Item = (ThreadId, Duration)>,
    ) {
        if self.last.is_some_and(|(at, _)| now <= at) {
            return;
        }
        let Some((at, last)) = self.last.replace((now, sample)) else {
            return self.threads =
                thread_times.map(|(thread, time)| (thread, (time, 0.0))).collect();
        };
        // A young average is the plain mean of what there has been.
        let elapsed_s = (now - at).as_secs_f64();
        let memory_s = self.age_s.clamp(1e-9, READING_S / 2.0);
        self.age_s += elapsed_s;
        let follow = |mean: &mut f64, new: Duration, old: Duration| {
            smooth(mean, new.saturating_sub(old).as_secs_f64() / elapsed_s, elapsed_s, memory_s)
        };
        let activity = &mut self.activity;
        follow(&mut activity.cpus, sample.cpu_time, last.cpu_time);
        follow(&mut activity.runnable, sample.runnable_time, last.runnable_time);
        follow(&mut activity.busy, sample.busy_time, last.busy_time);
        let waits_per_s = sample.waits.saturating_sub(last.waits) as f64 / elapsed_s;
        smooth(&mut activity.waits_per_s, waits_per_s, elapsed_s, memory_s);

        let before = std::mem::take(&mut self.threads);
        for (thread, time) in thread_times {
            let (was, mut mean) = before.get(&thread).copied().unwrap_or_default();
            follow(&mut mean, time, was);
            self.threads.insert(thread, (time, mean));
        }
    }

    pub fn activity(&self) -> Activity {
        self.activity
    }

    /// Whether a worker's threads wait for others at all, so that what each uses shows its work.
    pub(crate) fn sees_waits(activity: Activity) -> bool {
        activity.waits_per_s > activity.cpus / 10.0
    }

    /// The CPUs that each counted thread uses. The worker's word only divides up the kernel's.
    /// Threads that do not wait for one another all want as much, so then none is listed, unless some always sleep.
    pub fn thread_cpus(&self, threads: u64) -> BTreeMap<ThreadId, f64> {
        let awake = self.threads.values().filter(|it| it.1 > 1e-4).count() as f64;
        let has_sleepers = awake < threads as f64
            && (self.activity.runnable - awake).abs() < 0.5
            && !Self::sees_waits(self.activity);
        let counted = if has_sleepers {
            1.0
        } else {
            ratio(self.threads.len() as f64, threads as f64).min(1.0)
        };
        let scale = ratio(counted * self.activity.cpus, self.threads.values().map(|it| it.1).sum());
        let listed =
            self.threads.iter().filter(|_| has_sleepers || Self::sees_waits(self.activity));
        listed.map(|(&thread, &(_, mean))| (thread, scale * mean)).collect()
    }
}
