//! Watches a cluster and writes a [`Trace`].

pub mod costs;
mod files;
pub mod host;
pub mod kernel;
pub mod moves;
pub mod orders;
pub mod process;
pub mod reports;
pub mod thread_times;

pub use files::{disk_bytes, drop_from_page_cache};

use crate::{interrupt, trace::Trace};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant, SystemTime},
};
use tidewater_model::JobId;

/// The trace as it grows, and the clock that dates it. Shared by every thread of a run.
pub struct Recorder {
    began: Instant,
    /// The same instant, in seconds since the Unix epoch.
    pub began_at: f64,
    trace: Mutex<Trace>,
    /// Each job's position in the trace, and its tenant's.
    jobs: Mutex<HashMap<JobId, (usize, usize)>>,
    stopped: AtomicBool,
}

impl Recorder {
    /// Starts the clock.
    pub fn new(trace: Trace) -> Self {
        Self {
            began: Instant::now(),
            began_at: unix_now(),
            trace: Mutex::new(trace),
            jobs: Mutex::default(),
            stopped: AtomicBool::new(false),
        }
    }

    pub fn now(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    pub fn trace(&self) -> MutexGuard<'_, Trace> {
        self.trace.lock()
    }

    pub fn name_job(&self, id: JobId, job: usize, tenant: usize) {
        self.jobs.lock().insert(id, (job, tenant));
    }

    pub fn job_of(&self, id: JobId) -> Option<usize> {
        self.jobs.lock().get(&id).map(|&(job, _)| job)
    }

    pub fn tenant_of(&self, id: JobId) -> Option<usize> {
        self.jobs.lock().get(&id).map(|&(_, tenant)| tenant)
    }

    pub fn is_light(&self, id: JobId) -> Option<bool> {
        self.job_of(id).map(|job| self.trace().jobs[job].is_light)
    }

    /// Says something now, and again beside the figures.
    pub fn note(&self, note: String) {
        let notes = &mut self.trace().conditions.notes;
        if !notes.contains(&note) {
            eprintln!("{:6.1}s  {note}", self.now());
            notes.push(note);
        }
    }

    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed) || interrupt::check().is_err()
    }

    /// False if the run was stopped first.
    pub fn sleep_until(&self, at: f64) -> bool {
        while !self.is_stopped() {
            match at - self.now() {
                ..=0.0 => return true,
                left_s => thread::sleep(Duration::from_secs_f64(left_s.min(0.05))),
            }
        }
        false
    }

    /// Calls `look` at once, then each period, and one last time when the run has been stopped.
    pub fn every(&self, period_s: f64, mut look: impl FnMut()) {
        look();
        while self.sleep_until(((self.now() / period_s).floor() + 1.0) * period_s) {
            look();
        }
        look();
    }
}

pub fn unix_now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_secs_f64()
}
