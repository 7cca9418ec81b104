//! How much of the cluster's CPU time became work.
//!
//! Invariant: a job is never worth more than the native CPU time of its work, however much
//! progress it reports, so spinning and redone work count for nothing. Progress only says *when*
//! that work was done.

use crate::trace::{Job, Outcome, Span, Trace};

/// `None` if some job's native cost is unknown.
pub fn useful_work(trace: &Trace) -> Option<f64> {
    let mut worth_cpu_s = 0.0;
    for job in trace.jobs.iter().filter(|job| job.lived.overlap_s(trace.cycle) > 0.0) {
        worth_cpu_s += match job.outcome {
            Outcome::Right | Outcome::Unchecked => job.worth_cpu_s? * part_within(job, trace.cycle),
            Outcome::Cancelled => cancelled_worth_cpu_s(trace, job),
            Outcome::Refused | Outcome::Wrong(_) | Outcome::Running => 0.0,
        };
    }
    // A node that a fault took away still counts: its loss is part of the cost.
    let cpus: f64 = trace.nodes.iter().map(|node| node.cpus).sum();
    Some(worth_cpu_s / (cpus * trace.cycle.seconds()))
}

fn part_within(job: &Job, span: Span) -> f64 {
    match progress_at(job, f64::INFINITY) {
        0.0 => job.lived.overlap_s(span) / job.lived.seconds(),
        total => (progress_within(job, span) / total).min(1.0),
    }
}

/// Values its progress at the lowest rate of any like job that finished, or else at nothing.
fn cancelled_worth_cpu_s(trace: &Trace, job: &Job) -> f64 {
    let finished = trace.jobs.iter().filter(|other| {
        other.kind == job.kind && matches!(other.outcome, Outcome::Right | Outcome::Unchecked)
    });
    let rates = finished.filter_map(|it| Some(it.worth_cpu_s? / progress_at(it, f64::INFINITY)));
    let rate = rates.filter(|rate| rate.is_finite()).reduce(f64::min);
    rate.unwrap_or(0.0) * progress_within(job, trace.cycle)
}

fn progress_within(job: &Job, span: Span) -> f64 {
    (progress_at(job, span.until) - progress_at(job, span.from)).max(0.0)
}

fn progress_at(job: &Job, at: f64) -> f64 {
    let seen = job.progress.partition_point(|&(time, _)| time <= at);
    job.progress[..seen].last().map_or(0.0, |&(_, units)| units as f64)
}
