//! Whole stories of a small fleet, with the audits on.

use super::*;

/// Four nodes, which run a job of 40 ranks that never ends.
fn running() -> (Fleet, Load) {
    let mut fleet = Fleet::new(4, false);
    let load = fleet.add_tenant("lab", 1.0);
    fleet.run_for(SECOND);
    fleet.unsubmitted.push_back(Load { ranks: 40, ..load });
    assert!(fleet.run_until(10 * SECOND, |it| it.threads == 40 && it.is_saved_and_synced()));
    (fleet, load)
}

#[test]
fn a_new_leader_restores_a_silent_nodes_threads_once_and_only_after_its_lease() {
    let (mut fleet, _) = running();
    let fullest = (0..4).max_by_key(|&at| fleet.nodes[at].threads.values().flatten().count());
    let lost = fleet.silence(fullest.unwrap());
    fleet.fail_over();
    assert!(!fleet.run_until(LEASE, |it| it.is_saved_and_synced() && it.threads > 40 - lost));
    assert!(fleet.run_until(2 * LEASE, |it| it.is_saved_and_synced() && it.threads == 40));
    let threads =
        fleet.nodes.iter().flat_map(|node| node.threads.values().flat_map(|it| it.keys()));
    assert_eq!(BTreeSet::from_iter(threads).len(), 40);
}

#[test]
fn short_jobs_end_and_stay_ended_under_a_new_leader() {
    let (mut fleet, load) = running();
    fleet.unsubmitted.extend([Load { lasts: Some(SECOND), ..load }; 20]);
    fleet.run_for(5 * SECOND);
    assert!(fleet.run_until(SECOND, Fleet::is_saved_and_synced));
    fleet.fail_over();
    let ended = fleet.loads.keys().filter(|&&job| fleet.state.job(job).ended_at.is_some());
    assert_eq!((ended.count(), fleet.threads), (20, 40));
}
