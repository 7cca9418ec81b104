//! Tenants of tiny threads on a large cluster, which have nodes of their own.

use crate::fairness::{assert_at_rest, assert_fair};
use tidewater_fluid::{Habit, MB, World};
use tidewater_model::{JobId, ThreadId, ThreadKey};

const TALKING: Habit = Habit::Talking(2e-5);
const OWNER: usize = 5;

/// Five tenants that are each due 13.8 of the nodes, and another that would take a fifth of them.
fn full_cluster() -> (World, Vec<JobId>) {
    let mut world = World::uniform(69, 0.012, &[1.0, 1.0, 1.0, 1.0, 1.0, 1.25]);
    world.submit_together(0..OWNER, 2500, MB / 10, TALKING);
    world.run(15.0);
    let jobs = world.jobs.keys().copied().collect();
    (world, jobs)
}

fn moved(world: &World) -> u64 {
    world.threads_moved.iter().sum()
}

/// Whether no node is shared, and every job lies evenly on about so many.
fn lie_evenly(world: &World, jobs: &[JobId], nodes: f64) -> bool {
    let is_even = |&job: &JobId| {
        let counts = Vec::from_iter(world.counts(job).into_iter().filter(|&it| it > 0));
        let mean = counts.iter().sum::<usize>() as f64 / counts.len() as f64;
        (counts.len() as f64 - nodes).abs() < 1.1
            && counts.iter().all(|&it| (it as f64 / mean - 1.0).abs() < 0.2)
    };
    let mut nodes = Vec::from_iter(world.jobs.keys().flat_map(|&job| world.nodes_of(job)));
    nodes.sort();
    jobs.iter().all(is_even) && nodes.windows(2).all(|pair| pair[0] != pair[1])
}

#[test]
fn a_spike_moves_only_the_threads_of_the_nodes_that_change_hands() {
    let (mut world, jobs) = full_cluster();
    assert!(lie_evenly(&world, &jobs, 13.8), "\n{}", world.picture());
    let (before, spike) = (moved(&world), world.submit(OWNER, 1700, MB / 10, TALKING));
    world.run_until(5.0, |world| lie_evenly(world, &jobs, 11.04));
    world.run(2.0);
    assert_at_rest(&mut world, 55.0);
    assert_fair("a spike of tiny threads", &world);
    world.cancel(spike);
    world.run_until(5.0, |world| lie_evenly(world, &jobs, 13.8));
    world.run(2.0);
    assert_at_rest(&mut world, 10.0);
    let moved = moved(&world) - before;
    assert!(moved <= 5500, "{moved} threads moved, where a fifth of them each way is 5,000");
}

#[test]
fn a_tenant_that_loses_all_its_nodes_comes_back_on_as_few_and_the_cluster_comes_to_rest() {
    let (mut world, jobs) = full_cluster();
    let lost = Vec::from_iter(world.nodes_of(jobs[0]).into_iter().map(|node| node.0 as usize));
    lost.iter().for_each(|&node| world.nodes[node].is_struck = true);
    world.run(3.0);
    lost.iter().for_each(|&node| world.lose(node));
    world.run(0.5);
    assert!(world.nodes_of(jobs[0]).len() <= 12, "\n{}", world.picture());
    world.run_until(8.0, |world| lie_evenly(world, &jobs, (69 - lost.len()) as f64 / 5.0));
    world.run(2.0);
    assert_at_rest(&mut world, 10.0);

    lost.iter().for_each(|&node| world.bring_back(node));
    world.run_until(8.0, |world| lie_evenly(world, &jobs, 13.8));
    world.run(2.0);
    world.fail_over();
    assert_at_rest(&mut world, 15.0);
}

#[test]
fn lost_threads_of_jobs_that_are_placed_together_come_back_on_their_own_nodes() {
    const LOST: u64 = 100;
    let (mut world, jobs) = full_cluster();
    for (&job, rank) in jobs.iter().flat_map(|job| (0..LOST).map(move |rank| (job, rank))) {
        world.planner.locate(ThreadKey { job, thread: ThreadId(rank) }, None);
    }
    world.planner.share_a_survey(world.now, jobs.iter().map(|&job| (job, LOST)).collect());
    // What these have lost has left room, which those that go first must not take.
    for &job in jobs.iter().rev() {
        let own = world.nodes_of(job);
        for _ in 0..LOST {
            let node = world.planner.place_recovered(world.now, job, &[]).unwrap();
            assert!(own.contains(&node), "a thread of {job} went to {node}, outside {own:?}");
        }
    }
}
