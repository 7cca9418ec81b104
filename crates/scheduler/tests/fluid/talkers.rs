//! Large jobs whose threads mostly wait for one another, and fall behind where CPU is short.

use crate::fairness::assert_fair;
use tidewater_fluid::{Habit, MB, World};
use tidewater_model::JobId;

/// The CPU that the job's slowest threads get, as a part of the mean.
fn slowest_pace(world: &World, job: JobId) -> f64 {
    let workers = || world.nodes.iter().filter_map(|node| node.workers.get(&job));
    let cpus: f64 = workers().map(|it| it.pace() * it.threads.len() as f64).sum();
    let mean = cpus / world.counts(job).iter().sum::<usize>() as f64;
    workers().map(|it| it.pace()).fold(1.0, f64::min) / mean
}

#[test]
fn no_threads_starve_on_the_nodes_that_tenants_share() {
    let mut world = World::uniform(10, 0.012, &[0.5, 1.0, 0.27]);
    let mut jobs = Vec::new();
    for (tenant, (threads, then_s)) in
        [(560, 0.5), (1200, 30.0), (240, 70.0)].into_iter().enumerate()
    {
        jobs.push(world.submit(tenant, threads, MB / 10, Habit::Talking(2e-5)));
        world.run(then_s);
    }
    for job in jobs {
        let pace = slowest_pace(&world, job);
        assert!(pace >= 0.5, "{pace:.2} of the mean\n{}", world.picture());
    }
    assert_fair("talkers", &world);
}

#[test]
fn a_job_that_has_fallen_behind_on_one_node_still_grows_back_evenly() {
    fall_behind_and_grow_back(460, 3600);
}

#[test]
fn a_job_that_has_fallen_behind_grows_back_with_no_thread_moved_twice() {
    fall_behind_and_grow_back(450, 2250);
}

fn fall_behind_and_grow_back(most_threads: usize, most_moves: u64) {
    let mut world = World::uniform(8, 0.5, &[1.0, 3.0]);
    let job = world.submit(0, 3000, MB / 10, Habit::Talking(2.5e-4));
    world.run(10.0);
    let spike = world.submit(1, 24, MB, Habit::Busy);
    world.run(40.0);
    assert!(world.nodes_of(job).len() <= 3, "\n{}", world.picture());
    let fullest = world.nodes.iter_mut().filter_map(|node| node.workers.get_mut(&job));
    fullest.max_by_key(|worker| worker.threads.len()).unwrap().behind = 1.0;
    world.run(0.5);
    let moved = world.threads_moved[0];
    world.cancel(spike);
    world.run_until(5.0, |world| {
        world.counts(job).iter().all(|count| (300..=most_threads).contains(count))
    });
    let moved = world.threads_moved[0] - moved;
    assert!(moved <= most_moves, "{moved} threads moved, where 2,250 would do");
}

/// Twelve tenants that each fill 14 tiny nodes, and another that has yet to come.
fn slivers() -> (World, Vec<JobId>) {
    let mut weights = [1.0; 13];
    weights[12] = 3.0;
    let mut world = World::uniform(168, 0.012, &weights);
    world.submit_together(0..12, 2500, MB / 10, Habit::Talking(2e-5));
    world.run(20.0);
    let jobs = world.jobs.keys().copied().collect();
    (world, jobs)
}

#[test]
fn a_leader_that_comes_in_the_middle_of_a_handover_packs_the_borrowers() {
    let (mut world, jobs) = slivers();
    world.submit(12, 4000, MB / 10, Habit::Talking(2e-5));
    world.run(0.1);
    world.fail_over();
    world.run(15.0);
    let is_packed = |&job: &JobId| world.nodes_of(job).len() <= 13;
    // The last began on what the others left, and has no nodes to itself.
    assert!(jobs[..11].iter().all(is_packed), "\n{}", world.picture());
}
