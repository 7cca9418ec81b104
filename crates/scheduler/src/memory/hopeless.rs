//! Finds the requests that fit the cluster's memory as a sum, but not as it is divided among nodes.
//!
//! Such a request is refused, but only if no other thread's leaving, no absent node and no move could help it.

use super::clocks::Clocks;
use super::{Job, Snapshot};
use crate::parameters::MEMORY_S;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId};

pub(super) fn find(snapshot: &Snapshot, clocks: &mut Clocks) -> BTreeSet<(JobId, NodeId)> {
    let in_memory = |job: &Job| usize::from(job.resident_bytes > 0 || job.is_suspending);
    let jobs_in_memory: usize = snapshot.jobs.values().map(in_memory).sum();
    let is_any_moving = snapshot.nodes.iter().any(|it| it.has_orders || it.suspending_bytes > 0);
    let mut threads_at = vec![0; snapshot.nodes.len()];
    snapshot.groups.iter().for_each(|group| threads_at[group.node] += group.threads);

    let mut hopeless = BTreeSet::new();
    for (&id, job) in snapshot.jobs.iter().filter(|(_, job)| !job.shortages.is_empty()) {
        let is_crowded = jobs_in_memory > in_memory(job) || is_any_moving;
        let others_may_leave = is_crowded && (!job.is_coupled || may_fit_alone(snapshot, id, job));
        for (at, shortage) in &job.shortages {
            let may_take_turns = !job.is_coupled && job.may_suspend && shortage.thread.is_some();
            let hope =
                snapshot.is_any_away || others_may_leave || may_take_turns && threads_at[*at] > 1;
            // A node's own overhead comes and goes, and the planner takes a while to try every move.
            if clocks.hopeless_s(snapshot, *at, shortage, hope) >= MEMORY_S {
                hopeless.insert((id, snapshot.nodes[*at].id));
            }
        }
    }
    hopeless
}

/// False only if, for some size, the job has more ranks that large than the empty nodes have places for.
fn may_fit_alone(snapshot: &Snapshot, id: JobId, job: &Job) -> bool {
    let wants = job.shortages.iter().filter_map(|(_, it)| Some((Some(it.thread?.0), it.bytes)));
    let wants = BTreeMap::from_iter(wants);
    let large = snapshot.groups.iter().filter(|group| group.job == id && group.thread.is_some());
    let mut sizes =
        Vec::from_iter(large.map(|it| it.each_bytes + wants.get(&it.thread).unwrap_or(&0)));
    sizes.sort_by(|a, b| b.cmp(a));
    sizes.iter().zip(1..).all(|(bytes, ranks)| {
        let nodes = (0..snapshot.nodes.len()).filter(|&at| snapshot.takes(job, at));
        nodes.map(|at| snapshot.nodes[at].memory_bytes / bytes.max(&1)).sum::<u64>() >= ranks
    })
}
