//! Coupled jobs on machines of several small nodes.

use crate::fairness::assert_fair;
use std::collections::BTreeSet;
use tidewater_fluid::{Exchange, Habit, MB, Node, World};
use tidewater_model::JobId;

/// Twenty machines of three nodes, which a borrower fills.
fn borrowed_cluster() -> (World, JobId) {
    let node =
        |id: u32| Node::new(id, 1.1, 4000 * MB).with(|it| it.machine = format!("m{}", id / 3));
    let mut world = World::new((0..60).map(node), &[1.0, 2.0]);
    let borrower = world.submit(0, 3000, MB / 4, Habit::Busy);
    world.run(10.0);
    (world, borrower)
}

/// Keeps so many of the owner's jobs going, each of four ranks and 20 CPU seconds.
fn keep_going(world: &mut World, jobs: usize, step_s: f64, seconds: f64) {
    let until_s = world.now.as_secs_f64() + seconds;
    while world.now.as_secs_f64() < until_s {
        let ended = world.jobs.iter().skip(1).find(|it| it.1.cpu_s > 20.0).map(|it| *it.0);
        ended.into_iter().for_each(|job| world.cancel(job));
        if world.jobs.len() <= jobs {
            let job = world.submit(1, 4, MB, Habit::Lockstep);
            let exchange = Exchange { step_s, bytes: 1e3, to_all: false };
            world.jobs.get_mut(&job).unwrap().exchange = Some(exchange);
        }
        world.tick();
    }
}

fn machines_of(world: &World, job: JobId) -> usize {
    BTreeSet::from_iter(world.nodes_of(job).iter().map(|node| node.0 / 3)).len()
}

#[test]
fn ranks_that_need_several_nodes_start_on_the_fewest_machines() {
    let (mut world, _) = borrowed_cluster();
    // Some machines have only two nodes left.
    (0..60).step_by(6).for_each(|node| world.set_draining(node, true));
    for (ranks, machines) in [(3, 1), (4, 2), (3, 1), (6, 2)] {
        let job = world.submit(1, ranks, MB, Habit::Lockstep);
        assert_eq!(machines_of(&world, job), machines, "\n{}", world.picture());
        world.run(1.0);
    }
}

#[test]
fn a_borrower_is_packed_when_many_jobs_join_a_few_that_wait_for_a_slow_network() {
    let (mut world, borrower) = borrowed_cluster();
    keep_going(&mut world, 4, 0.001, 30.0);
    keep_going(&mut world, 28, 0.001, 5.0);
    assert!(machines_of(&world, borrower) <= 8, "\n{}", world.picture());
}

#[test]
fn jobs_that_are_each_due_a_node_and_a_half_have_nodes_of_their_own_and_their_share() {
    let (mut world, _) = borrowed_cluster();
    keep_going(&mut world, 4, 0.01, 30.0);
    keep_going(&mut world, 28, 0.01, 5.0);
    let nodes = Vec::from_iter(world.jobs.keys().skip(1).map(|&job| world.nodes_of(job)));
    let is_shared = BTreeSet::from_iter(nodes.concat()).len() < nodes.concat().len();
    assert!(!is_shared && nodes.iter().all(|it| it.len() <= 2), "\n{}", world.picture());

    let before = world.threads_moved[1];
    keep_going(&mut world, 28, 0.01, 70.0);
    assert_fair("jobs of a node and a half", &world);
    let moved = world.threads_moved[1] - before;
    assert!(moved <= 150, "{moved} of about 600 ranks moved");
}
