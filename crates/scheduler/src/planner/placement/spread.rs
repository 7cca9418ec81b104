//! Chooses the jobs whose threads are to lie evenly over the cluster.

use crate::parameters::{TOLERANCE, WIDTH, ratio};
use crate::planner::survey::{Standing, Survey, Work};
use std::collections::BTreeSet;

/// A contender's free threads are spread if there is one for every node, and they want twice their share.
/// Weights can then give it its share whatever others do, and whichever nodes are lost. Beside a packed
/// borrower the nodes are not alike, and threads go where they are due instead.
pub fn choose_spread_jobs(survey: &mut Survey, is_any_packed: bool) {
    // A job is only presumed to be coupled until it has run and waited. A new leader may wait seconds to see that.
    let has_run = |job: &Work| job.has_waited && job.used >= TOLERANCE / 10.0 * job.demand;
    let is_presumed = |job: &Work| job.young || (job.is_unmeasured && !has_run(job));
    let is_free = |job: &Work| !((job.coupled && !is_presumed(job)) || job.fleeting || job.pinned);
    let mut free = vec![(0, 0.0); survey.tenants.len()];
    for job in survey.jobs.iter().filter(|job| is_free(job)) {
        free[job.tenant].0 += job.threads + job.lost_ranks;
        free[job.tenant].1 += job.awake_thread_demand() * (job.threads + job.lost_ranks) as f64;
    }
    let nodes = survey.sites.iter().filter(|site| !site.draining).count();
    let is_sliver = |it: &&Standing| it.contends() && it.potential <= TOLERANCE * survey.cpus;
    let slivers_cpus: f64 = survey.tenants.iter().filter(is_sliver).map(|it| it.entitled).sum();
    let is_spread = |job: &Work| {
        let (tenant, (threads, demand)) = (&survey.tenants[job.tenant], free[job.tenant]);
        // Each node that it is on costs a worker, so a sliver of a large cluster is not spread over it all.
        let least_part = if survey.is_sparse(job) { 0.5 } else { TOLERANCE };
        // Nor is one that slivers outweigh. It would share every node, and nearly all its threads would move when it shrank.
        let is_wide =
            nodes <= WIDTH || tenant.potential > (least_part * survey.cpus).max(slivers_cpus);
        let is_busy = job.awake_thread_demand() > TOLERANCE * ratio(demand, threads as f64);
        // Demand dips while threads start or are restored, which is just when they must stay spread.
        let least_cpus = if job.is_spread { survey.cpus / 2.0 } else { survey.cpus };
        let least_shares = if job.is_spread { 2.0 * (1.0 - TOLERANCE) } else { 2.0 };
        let is_hungry = demand >= (least_shares * tenant.potential).max(least_cpus);
        !job.has_own_nodes
            && is_free(job)
            && is_busy
            && is_hungry
            && is_wide
            && threads >= nodes as u64
            && !is_any_packed
    };
    let chosen = Vec::from_iter(survey.jobs.iter().map(is_spread));
    survey.jobs.iter_mut().zip(chosen).for_each(|(job, is_spread)| job.is_spread = is_spread);
    // A large job whose demand is not yet believed may be about to push another back, and stay where it is.
    let is_small = |job: &Work| survey.is_sparse(job) || job.threads <= WIDTH as u64;
    let is_settled = |job: &Work| is_small(job) || survey.tenants[job.tenant].will_contend();
    let spread =
        survey.jobs.iter().filter(|job| job.is_spread && is_settled(job)).map(|job| job.tenant);
    let rivals = BTreeSet::from_iter(spread.filter(|&tenant| survey.tenants[tenant].contends()));
    survey.spread_rivals = if rivals.len() > 1 { rivals.into_iter().collect() } else { Vec::new() };
}
