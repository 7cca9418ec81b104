//! `tidewater jobs` and `tidewater usage`.

use crate::connect;
use crate::show::{self, Format, or_dash};
use anyhow::Result;
use std::time::Duration;
use tidewater_model::api::{JobFilter, JobInfo, JobState};
use tidewater_model::units::{Size, parse_duration};

/// List jobs, or an array's tasks, and say why any of them waits
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidewater jobs --state waiting,running
  tidewater jobs 3f2a --state failed --json | jq 'map(.task) | join(\",\")'")]
pub struct Jobs {
    /// Only these jobs; an array is listed task by task
    #[arg(value_name = "JOB")]
    jobs: Vec<String>,
    /// Only those that are waiting, running, suspended, succeeded, failed or cancelled
    #[arg(long, value_name = "STATE,...", value_delimiter = ',', value_parser = parse_state)]
    state: Vec<JobState>,
    /// Only this tenant's
    #[arg(long)]
    tenant: Option<String>,
    /// Only those with this name
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    #[command(flatten)]
    format: Format,
}

impl Jobs {
    pub fn run(self) -> Result<()> {
        let client = connect()?;
        let state = self.state.first().copied().filter(|_| self.state.len() == 1);
        let filter = JobFilter { state, tenant: self.tenant, name: self.name };
        let mut jobs =
            if self.jobs.is_empty() { client.jobs_matching(&filter)? } else { Vec::new() };
        for job in &self.jobs {
            match client.job(job)? {
                JobInfo { id, tasks: Some(_), .. } => jobs.extend(client.tasks(id, &filter)?),
                job => jobs.extend(filter.matches(&job).then_some(job)),
            }
        }
        jobs.retain(|job| self.state.is_empty() || self.state.contains(&job.state));
        let now_at = client.cluster()?.now_at;
        let headings = [
            "ID", "TENANT", "NAME", "STATE", "THREADS", "NODES", "MEMORY", "PROGRESS", "TIME",
            "CPU", "PEAK", "TASKS", "CPUS", "WAITS", "WHY",
        ];
        self.format.list(&jobs, headings, |job| {
            [
                job.reference().to_string(),
                job.tenant.clone(),
                job.name.clone(),
                show::word(job.state),
                job.threads.to_string(),
                job.nodes.to_string(),
                Size(job.memory_bytes).to_string(),
                job.progress.to_string(),
                or_dash(
                    job.started_at.map(|at| show::seconds(job.ended_at.unwrap_or(now_at) - at)),
                ),
                show::seconds(job.cpu_seconds).to_string(),
                Size(job.peak_memory_bytes).to_string(),
                or_dash(
                    job.tasks
                        .map(|it| format!("{}/{}", it.total - it.queued - it.running, it.total)),
                ),
                job.cpus.to_string(),
                show::waits(match &job.thread_time.recent_threads {
                    none if none.is_empty() => &job.thread_time.total_s,
                    recent => recent,
                }),
                job.waiting.clone().or(job.reason.clone()).unwrap_or_default(),
            ]
        })
    }
}

fn parse_state(text: &str) -> Result<JobState, serde_json::Error> {
    serde_json::from_value(if text == "queued" { "waiting" } else { text }.into())
}

/// Show the CPU time and memory that each tenant's jobs have used
#[derive(clap::Args)]
#[command(after_help = "Example: tidewater usage --since 24h")]
pub struct Usage {
    /// Only the last so long [default: since the tenant was added]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    since: Option<Duration>,
    #[command(flatten)]
    format: Format,
}

impl Usage {
    pub fn run(self) -> Result<()> {
        let headings = ["TENANT", "CPU-SECONDS", "GIB-SECONDS", "JOBS"];
        self.format.list(&connect()?.usage(self.since)?, headings, |it| {
            [
                it.tenant.clone(),
                format!("{:.1}", it.cpu_seconds),
                format!("{:.1}", it.memory_gib_seconds),
                it.jobs.to_string(),
            ]
        })
    }
}
