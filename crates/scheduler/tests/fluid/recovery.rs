//! The weights that nodes are sent during a recovery, which they keep if the leader is then lost.

use tidewater_fluid::{Habit, MB, World};
use tidewater_model::{JobId, NodeId, TenantId, ThreadId, ThreadKey};

const RANKS: u64 = 6;

/// Three hungry tenants are spread over the nodes, and a fourth has no job yet.
fn spinners(nodes: u32) -> (World, [JobId; 3]) {
    let mut world = World::uniform(nodes, 0.25, &[1.0, 2.0, 3.0, 6.0]);
    let jobs = [0, 1, 2].map(|tenant| world.submit(tenant, RANKS, MB, Habit::Busy));
    world.run(10.0);
    (world, jobs)
}

#[track_caller]
fn assert_divided_by_weight(world: &World, node: NodeId) {
    let weights = world.planner.weights(node);
    let weight = |id| weights.iter().find(|it| it.0 == TenantId(id)).map_or(0.0, |it| it.1);
    assert!((2.5..3.5).contains(&(weight(2) / weight(0))), "{node} has {weights:.4?}");
}

#[test]
fn a_tenant_that_is_missing_from_one_node_is_not_given_all_of_a_silent_one() {
    let (mut world, [light, ..]) = spinners(3);
    let firm = world.submit(3, 1, MB, Habit::Busy);
    world.run(3.0);
    let full = world.nodes_of(firm)[0].0 as usize;
    let [silent, left] = [1, 2].map(|after| (full + after) % 3);
    world.nodes[silent].is_struck = true;
    world.run(1.5);
    for thread in &world.nodes[left].workers[&light].threads {
        let key = ThreadKey { job: light, thread: thread.id };
        world.planner.locate(key, Some(NodeId(full as u32)));
    }
    world.planner.plan(world.now);
    assert_divided_by_weight(&world, NodeId(silent as u32));
}

#[test]
fn tenants_whose_ranks_are_all_lost_keep_their_parts() {
    let (mut world, jobs) = spinners(5);
    world.lose(4);
    for (&job, rank) in jobs[1..].iter().flat_map(|job| (0..RANKS).map(move |rank| (job, rank))) {
        world.planner.locate(ThreadKey { job, thread: ThreadId(rank) }, None);
    }
    world.planner.plan(world.now);
    assert_eq!(world.planner.expected(NodeId(0)).len(), 3);
    assert_divided_by_weight(&world, NodeId(0));
}

#[test]
fn a_node_has_weights_before_any_plan_includes_it() {
    let (mut world, _) = spinners(5);
    world.lose(4);
    world.run(1.0);
    world.bring_back(4);
    assert_divided_by_weight(&world, NodeId(4));
}

#[test]
fn living_children_do_not_hide_lost_ranks() {
    let (mut world, [job, ..]) = spinners(5);
    world.lose(4);
    for rank in 0..RANKS {
        world.planner.locate(ThreadKey { job, thread: ThreadId(rank) }, None);
        let child = ThreadKey { job, thread: ThreadId((1 << 62) + rank) };
        world.planner.locate(child, Some(NodeId(0)));
    }
    world.planner.plan(world.now);
    assert_eq!(world.planner.shares()[0].demand_now_cpus, 2.0 * RANKS as f64 * 0.25);
}

#[test]
fn a_new_leader_repays_inherited_lags_only_once_it_knows_what_nodes_have_repaid() {
    let (mut world, _) = spinners(5);
    world.fail_over();
    world.planner.inherit_lags(&[(TenantId(0), 0.5), (TenantId(2), -0.5)]);
    world.run(1.0);
    assert_divided_by_weight(&world, NodeId(0));
    world.run(2.5);
    assert!(world.ledger.used(0, 1.0) > world.ledger.used(2, 1.0) / 2.0);
}

#[test]
fn a_coupled_job_is_repaid_for_the_time_in_which_a_silent_node_stalled_it() {
    let mut world = World::uniform(4, 1.0, &[1.0, 1.0]);
    world.submit(0, 12, MB, Habit::Busy);
    world.submit(1, 4, MB, Habit::Lockstep);
    world.run(15.0);
    world.nodes[1].is_struck = true;
    world.run(3.0);
    world.nodes[1].is_struck = false;
    world.run(15.0);
    // Its share is 2 CPUs, and 1.5 for 3 s. The node is known to be silent after half of that time.
    let lack_cpu_s = 2.0 * 15.0 + 1.5 * 3.0 - 18.0 * world.ledger.used(1, 18.0);
    assert!(lack_cpu_s < 1.5, "it lacks {lack_cpu_s} of the 4.5 CPU seconds that it lost");
}
