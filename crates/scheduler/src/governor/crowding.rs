//! Notices workers that the kernel keeps from their rates, because the host has too few cores free.
//!
//! A paced worker makes up for time spent queueing, but one that needs a whole core cannot, and on
//! a crowded host the kernel, not the weights, would decide who gets what. So the others are trimmed
//! until all fall short by the same part. The worst served is never trimmed, so this cannot spiral.
//! Only the kernel's word counts: a worker cannot slow its neighbours by pretending to want CPU.

use std::time::Duration;

/// Shortfalls are averaged over this time.
const MEMORY_S: f64 = 2.0;
/// One of this part is lived with.
const BEARABLE: f64 = 0.02;
/// So is this much, a few ticks in `MEMORY_S`. A worker with a tiny rate runs for one tick at a time.
const NOISE_CPUS: f64 = 0.008;
const LEAST_TRIM: f64 = 0.5;
/// The kernel is asked about a worker that falls short this often, which costs a file for each runner.
const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Crowding {
    /// What it has lately lacked, and been due, while it had threads to run.
    lacked_cpus: f64,
    due_cpus: f64,
    /// How many of its kernel threads were waiting for a core, on average, between two readings.
    queued_cpus: f64,
    reading: Option<(Duration, Duration)>,
}

impl Crowding {
    /// `due_cpus` is `None` unless the worker was hungry throughout.
    pub fn observe(&mut self, elapsed_s: f64, due_cpus: Option<f64>, used_cpus: f64) {
        let blend = 1.0 - (-elapsed_s / MEMORY_S).exp();
        let lacked_cpus = due_cpus.map_or(0.0, |due| due - used_cpus);
        self.lacked_cpus += blend * (lacked_cpus - self.lacked_cpus);
        self.due_cpus += blend * (due_cpus.unwrap_or(self.due_cpus) - self.due_cpus);
    }

    pub fn wants_reading(&self, now: Duration) -> bool {
        self.lacked_cpus > NOISE_CPUS + BEARABLE * self.due_cpus
            && self.reading.is_none_or(|(at, _)| now >= at + ASK_EVERY)
    }

    pub fn read(&mut self, now: Duration, queued_time: Duration) {
        if let Some((at, was)) = self.reading.replace((now, queued_time)).filter(|it| it.0 < now) {
            self.queued_cpus = queued_time.saturating_sub(was).div_duration_f64(now - at);
        }
    }

    /// The part of its rate that the kernel lets it have.
    pub fn served(&self) -> f64 {
        let lost_cpus = self.lacked_cpus.min(self.queued_cpus) - NOISE_CPUS;
        1.0 - (lost_cpus / self.due_cpus.max(1e-9)).clamp(0.0, 1.0)
    }

    /// The factor on its rate that brings it level with a worker that is served this part.
    pub fn trim(&self, worst: f64) -> f64 {
        ((worst + BEARABLE) / self.served().max(1e-9)).clamp(LEAST_TRIM, 1.0)
    }
}
