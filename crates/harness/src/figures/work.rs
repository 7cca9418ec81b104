//! How much of the cluster's CPU time became work.
//!
//! Invariant: a job is never worth more than the native CPU time of its work, however much
//! progress it reports, so spinning and redone work count for nothing. Progress only says *when*
//! that work was done. Nor is a tenant's work worth more than the CPU time that it received.

use crate::trace::{Job, Outcome, Span, Trace};

/// Beyond this, a tenant's seeming to beat its native run is more than noise.
const SUSPECT_SPEEDUP: f64 = 1.1;

pub struct Work {
    /// Of all the CPU time that the nodes had.
    pub useful: f64,
    /// Groups of tenants whose native runs must have been disturbed, so that the figure is
    /// little more than the CPU time that they used.
    pub faster_than_native: Vec<String>,
}

/// `None` if some job's native cost is unknown.
pub fn work(trace: &Trace) -> Option<Work> {
    valued(trace, |_| 1.0)
}

/// The same at the mean of the native costs before and after the run, if those were measured.
pub fn paired_work(trace: &Trace) -> Option<Work> {
    let costs = trace.native_costs.as_ref()?;
    valued(trace, |job| costs.get(&job.kind).map_or(1.0, |[before, after]| before.midpoint(*after)))
}

fn valued(trace: &Trace, factor: impl Fn(&Job) -> f64) -> Option<Work> {
    let mut worth_cpu_s = vec![0.0; trace.tenants.len()];
    for job in trace.jobs.iter().filter(|job| job.lived.overlap_s(trace.cycle) > 0.0) {
        worth_cpu_s[job.tenant] += factor(job)
            * match job.outcome {
                Outcome::Right | Outcome::Unchecked => {
                    job.worth_cpu_s? * part_within(job, trace.cycle)
                }
                Outcome::Cancelled => cancelled_worth_cpu_s(trace, job),
                Outcome::Refused | Outcome::Wrong(_) | Outcome::Running => 0.0,
            };
    }
    let (first, last) = (trace.sample_at(trace.cycle.from), trace.sample_at(trace.cycle.until));
    let (mut useful_cpu_s, mut faster_than_native) = (0.0, Vec::new());
    for (tenant, worth_cpu_s) in worth_cpu_s.into_iter().enumerate() {
        let used_cpu_s = last.cpu_s[tenant] - first.cpu_s[tenant];
        useful_cpu_s += worth_cpu_s.min(used_cpu_s);
        if worth_cpu_s > SUSPECT_SPEEDUP * used_cpu_s {
            faster_than_native.push(trace.tenants[tenant].group.clone());
        }
    }
    faster_than_native.dedup();
    // A node that a fault took away still counts: its loss is part of the cost.
    let cpus: f64 = trace.nodes.iter().map(|node| node.cpus).sum();
    Some(Work { useful: useful_cpu_s / (cpus * trace.cycle.seconds()), faster_than_native })
}

fn part_within(job: &Job, span: Span) -> f64 {
    match job.progress_at(f64::INFINITY) {
        0.0 => job.lived.overlap_s(span) / job.lived.seconds(),
        total => (progress_within(job, span) / total).min(1.0),
    }
}

/// Values its progress at the lowest rate of any like job that finished, or else at nothing.
fn cancelled_worth_cpu_s(trace: &Trace, job: &Job) -> f64 {
    let finished = trace.jobs.iter().filter(|other| {
        other.kind == job.kind && matches!(other.outcome, Outcome::Right | Outcome::Unchecked)
    });
    let rates = finished.filter_map(|it| Some(it.worth_cpu_s? / it.progress_at(f64::INFINITY)));
    let rate = rates.filter(|rate| rate.is_finite()).reduce(f64::min);
    rate.unwrap_or(0.0) * progress_within(job, trace.cycle)
}

fn progress_within(job: &Job, span: Span) -> f64 {
    (job.progress_at(span.until) - job.progress_at(span.from)).max(0.0)
}
