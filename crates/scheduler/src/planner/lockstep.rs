//! What a job could use, when its threads wait for one another.
//!
//! Such threads sleep on every node but the slowest, so a count of runnable threads says more about
//! the last plan than about the job. Planning from it swings wildly: whichever node is slowest looks
//! the only hungry one. So the slowest node's appetite is taken for the whole job's, and is kept for
//! some seconds. Then demand depends only on where the threads are.

use super::balance::SMALL_JOB;
use super::books::{Books, JobBook, Load};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::TenantId;

/// A node holds a job back if this many times more of it is runnable than runs.
const BACKLOG: f64 = 1.2;
/// An appetite fades over this time while the job is held back somewhere, and over this otherwise.
const LASTING_S: f64 = 10.0;
const PASSING_S: f64 = 0.5;
/// Threads that run at less than this part of the slowest node's pace are idle, not waiting.
const IN_STEP: f64 = 0.4;

/// A job runs free if this part of its threads is runnable, averaged over this time.
const FREE: f64 = 0.9;
const FREE_S: f64 = 5.0;

/// A small job that is held back with this part of its threads runnable is taken to want them all run.
const HALF_AWAKE: f64 = 0.45;

#[derive(Debug, Default)]
pub struct Appetite {
    /// The part of its threads that has lately been runnable on a node that holds it back.
    busy: f64,
    /// The CPU that each thread got there.
    pace: f64,
    /// The part of all its threads that has lately not been runnable, while none was moving.
    waiting: f64,
}

impl Appetite {
    /// Whether its threads seem never to wait for one another.
    pub fn runs_free(&self) -> bool {
        self.waiting < 1.0 - FREE
    }
}

/// A dozing tenant only queues now and then. CPU set aside for its appetite would go to whoever
/// happened to be beside it.
pub fn learn(books: &mut Books, elapsed: Duration, moving: &BTreeSet<TenantId>) {
    let (mut held, mut awake) = (BTreeMap::new(), BTreeMap::<_, f64>::new());
    for node in books.nodes.values() {
        let mut of_tenant = BTreeMap::<_, f64>::new();
        for (job, load) in &node.loads {
            *of_tenant.entry(books.jobs[job].tenant).or_default() += load.runnable;
            *awake.entry(*job).or_default() += load.reported.runnable;
        }
        for (job, load) in &node.loads {
            let tenant = books.jobs[job].tenant;
            let Some(meter) = node.meters.get(&tenant) else { continue };
            let runnable = of_tenant[&tenant];
            if runnable > (BACKLOG * meter.cpus).max(0.5) && !books.is_dozing(tenant) {
                let seen = (load.busy(), load.busy() * meter.cpus / runnable);
                let known = held.entry(*job).or_insert(seen);
                if seen.0 > known.0 {
                    *known = seen;
                }
            }
        }
    }
    for (id, job) in &mut books.jobs {
        let fade = |over_s: f64| (-elapsed.as_secs_f64() / over_s).exp();
        let waiting = 1.0 - (awake.get(id).unwrap_or(&0.0) / job.threads.max(1) as f64).min(1.0);
        if !moving.contains(&job.tenant) {
            job.appetite.waiting = waiting + fade(FREE_S) * (job.appetite.waiting - waiting);
        }
        let over_s = if held.contains_key(id) { LASTING_S } else { PASSING_S };
        job.appetite.busy *= fade(over_s);
        if let Some(&(busy, pace)) = held.get(id) {
            (job.appetite.busy, job.appetite.pace) = (job.appetite.busy.max(busy), pace);
        }
    }
}

/// The part of the load's threads that would be runnable if no other node held them back.
pub fn appetite(job: &JobBook, load: &Load, is_coupled: bool) -> f64 {
    // A few threads that share a node wait for one another there too.
    if job.threads <= SMALL_JOB && job.appetite.busy > HALF_AWAKE && load.busy() > 0.0 {
        return 1.0;
    }
    let is_split = load.reported.threads < job.threads;
    let waits = !load.reported.saturated && load.busy() >= IN_STEP * job.appetite.pace;
    if is_split && load.busy() > 0.0 && (is_coupled || waits) {
        load.busy().max(job.appetite.busy)
    } else {
        load.busy()
    }
}
