//! What jobs, tasks and tenants have used.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::SessionId;
use tidewater_protocol::directory::{Outcome, Undelivered};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meter {
    /// For how long it has been able to run, or has computed.
    pub running: Duration,
    pub cpu: Duration,
    pub peak_bytes: u64,
}

/// One job's. An array's is that of its ended tasks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub meter: Meter,
    /// Each session's part of the CPU time, in order, so that no report counts twice. Emptied at the end.
    pub sessions: Vec<(SessionId, Duration)>,
    /// How much of its running time went to work that faults have undone.
    #[serde(default)]
    pub undone: Duration,
    #[serde(default)]
    pub times: tidewater_model::thread_time::Times,
}

/// All that is kept of a task that has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskEnd {
    pub outcome: Outcome,
    pub started_at: Option<f64>,
    pub ended_at: f64,
    pub meter: Meter,
    pub undelivered: Undelivered,
    /// Its records lie between these offsets of its array's output.
    pub output: (u64, u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: f64,
    pub memory_gib_s: f64,
    pub ended_jobs: u64,
}

impl std::ops::AddAssign for Meter {
    fn add_assign(&mut self, task: Self) {
        self.running = self.running.saturating_add(task.running);
        self.cpu = self.cpu.saturating_add(task.cpu);
        self.peak_bytes = self.peak_bytes.max(task.peak_bytes);
    }
}

impl std::ops::AddAssign for Usage {
    fn add_assign(&mut self, more: Self) {
        self.cpu_s += more.cpu_s;
        self.memory_gib_s += more.memory_gib_s;
        self.ended_jobs += more.ended_jobs;
    }
}
