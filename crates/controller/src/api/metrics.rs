//! The cluster's figures in Prometheus's text format: by tenant or by node, and never by thread.

use super::Caller;
use crate::controller::Controller;
use crate::error::Result;
use crate::state::{Scope, State};
use axum::extract;
use axum::http::header;
use axum::response::IntoResponse;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use tidewater_model::api::{Health, JobInfo, JobState, NodeState, ShareInfo};
use tidewater_protocol::wire::control::{Counters, PAUSE_BOUNDS};

/// Below this, a tenant's relative error is only noise.
const LEAST_ENTITLED_CPUS: f64 = 0.01;

pub async fn metrics(
    caller: Caller,
    extract::State(controller): extract::State<Arc<Controller>>,
) -> Result<impl IntoResponse> {
    let mut page = caller.decide(|state| render(state, caller.scope)).await?;
    if caller.scope == Scope::Admin {
        page += &render_health(&crate::health::check(&caller.leader, &controller.catalog).await?);
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], page))
}

fn render_health(health: &Health) -> String {
    let mut page = Page::default();
    let help = "Whether a machine may be lost now, as `tidewater health` says";
    page.single("safe_to_lose_machine", "gauge", help, health.safe.into());
    let rows = health.parts().map(|(name, part)| (name, part.at_risk));
    page.gauges("at_risk", "Things that are short of a copy", "part", rows);
    let rows = health.parts().map(|(name, part)| (name, part.lost));
    page.gauges("lost", "Things that were confirmed, and have no copy left", "part", rows);
    page.0
}

fn render(state: &State, scope: Scope) -> String {
    let (mut page, view) = (Page::default(), state.overview(scope, f64::INFINITY));
    let (shares, tenants, counted) = (state.shares(scope), state.tenants(scope), state.counted());

    let rows = shares.iter().map(|it| (&it.tenant, it.entitled_cpus));
    page.gauges("entitled_cpus", "CPUs due over the last 60 s", "tenant", rows);
    let rows = shares.iter().map(|it| (&it.tenant, it.used_cpus));
    page.gauges("used_cpus", "CPUs received over the last 60 s", "tenant", rows);
    let rows = shares.iter().filter(|it| it.entitled_cpus >= LEAST_ENTITLED_CPUS);
    let rows = rows.map(|it| (&it.tenant, it.used_cpus / it.entitled_cpus - 1.0));
    page.gauges("share_error_ratio", "Received over due, less 1", "tenant", rows);
    page.thread_times(&shares);
    let rows = tenants.iter().map(|it| (&it.name, it.threads));
    page.gauges("tenant_threads", "Threads that count against quota", "tenant", rows);
    let rows = tenants.iter().map(|it| (&it.name, it.memory_bytes));
    page.gauges("tenant_memory_bytes", "Memory that counts against quota", "tenant", rows);
    let rows =
        state.checkpoint_ages(scope).into_iter().map(|(name, age)| (name, age.as_secs_f64()));
    page.gauges("checkpoint_age_seconds", "The oldest checkpoint of any thread", "tenant", rows);

    let rows = view.nodes.iter().map(|it| (&it.name, u8::from(it.state != NodeState::Down)));
    page.gauges("node_up", "Whether the node holds a lease", "node", rows);
    let rows = view.nodes.iter().map(|it| (&it.name, it.threads));
    page.gauges("node_threads", "Living threads", "node", rows);
    let rows = view.nodes.iter().map(|it| (&it.name, it.memory_bytes));
    page.gauges("node_memory_bytes", "Memory charged to threads", "node", rows);

    let jobs = |state| view.jobs.iter().filter(|job| job.state == state).count();
    let rows = [
        ("waiting", jobs(JobState::Waiting)),
        ("running", jobs(JobState::Running)),
        ("suspended", jobs(JobState::Suspended)),
    ];
    page.gauges("jobs", "Jobs that have not ended", "state", rows);
    let queued = |job: &JobInfo| job.tasks.map_or(job.started_at.is_none().into(), |it| it.queued);
    let unended = view.jobs.iter().filter(|job| !job.state.has_ended());
    let mut rows = BTreeMap::from_iter(tenants.iter().map(|it| (&it.name, 0)));
    unended.for_each(|job| *rows.entry(&job.tenant).or_default() += queued(job));
    page.gauges("queued_jobs", "Jobs and tasks that have yet to start", "tenant", rows);
    let usage = state.saved_usage(scope);
    let rows = usage.iter().map(|it| (&it.tenant, it.cpu_seconds));
    page.family("cpu_seconds_total", "counter", "CPU time that jobs have used", "tenant", rows);
    let rows = usage.iter().map(|it| (&it.tenant, it.memory_gib_seconds * f64::from(1 << 30)));
    page.family(
        "memory_byte_seconds_total",
        "counter",
        "Memory charged, over time",
        "tenant",
        rows,
    );
    let rows = usage.iter().map(|it| (&it.tenant, it.jobs));
    page.family("jobs_started_total", "counter", "Jobs and tasks started", "tenant", rows);
    let backlog = view.moving.iter().map(|it| it.threads).sum();
    page.single("move_backlog_threads", "gauge", "Threads in orders not yet finished", backlog);
    for (name, help, count) in [
        ("moves_total", "Threads moved", counted.threads_moved),
        ("moved_bytes_total", "Bytes sent for moves", counted.bytes_moved),
        ("checkpoints_total", "Checkpoints confirmed", counted.checkpoints),
        ("replicated_bytes_total", "Bytes sent for checkpoints", counted.bytes_replicated),
        ("recoveries_total", "Threads restored after a failure", counted.threads_restored),
    ] {
        page.single(name, "counter", help, count);
    }
    page.pauses(&counted);
    page.0
}

fn escaped(label: impl Display) -> String {
    label.to_string().replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn head(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP tidewater_{name} {help}.\n# TYPE tidewater_{name} {kind}\n");
    }

    fn row(&mut self, name: &str, label: &str, key: impl Display, value: impl Display) {
        let key = escaped(key);
        self.0 += &format!("tidewater_{name}{{{label}=\"{key}\"}} {value}\n");
    }

    fn single(&mut self, name: &str, kind: &str, help: &str, value: u64) {
        self.head(name, kind, help);
        self.0 += &format!("tidewater_{name} {value}\n");
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        rows: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.family(name, "gauge", help, label, rows);
    }

    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        label: &str,
        rows: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.head(name, kind, help);
        rows.into_iter().for_each(|(key, value)| self.row(name, label, key, value));
    }

    fn thread_times(&mut self, shares: &[ShareInfo]) {
        self.head("thread_seconds_total", "counter", "Time that threads have spent in each state");
        for share in shares {
            for (state, seconds) in &share.thread_time.total_s {
                let labels = format!("tenant=\"{}\",state=\"{state}\"", escaped(&share.tenant));
                self.0 += &format!("tidewater_thread_seconds_total{{{labels}}} {seconds}\n");
            }
        }
    }

    fn pauses(&mut self, counted: &Counters) {
        self.head("move_pause_seconds", "histogram", "How long a move kept a thread from running");
        let bounds = PAUSE_BOUNDS.iter().map(|bound| bound.as_secs_f64().to_string());
        let mut count = 0;
        for (bound, more) in bounds.chain(["+Inf".into()]).zip(counted.pauses) {
            count += more;
            self.row("move_pause_seconds_bucket", "le", bound, count);
        }
        let sum = counted.paused_us as f64 / 1e6;
        self.0 += &format!("tidewater_move_pause_seconds_sum {sum}\n");
        self.0 += &format!("tidewater_move_pause_seconds_count {count}\n");
    }
}
