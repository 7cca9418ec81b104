//! The planner that prices whole layouts: one story for each of its terms, and that it comes to rest.

use crate::fairness::{assert_at_rest, assert_fair};
use tidewater_fluid::{Exchange, Habit, MB, Node, Thread, World};
use tidewater_model::JobId;

fn cluster(cpus: &[f64], weights: &[f64]) -> World {
    let nodes = (0..).zip(cpus).map(|(id, &cpus)| Node::new(id, cpus, 4000 * MB));
    World::new(nodes, weights)
}

fn assert_settles(story: &str, world: &mut World, seconds: f64) {
    world.run(seconds);
    world.ledger.restart();
    assert_at_rest(world, 65.0);
    assert_fair(story, world);
}

fn submit_alike(world: &mut World, tenant: usize, threads: u64, bytes: u64, habit: Habit) -> JobId {
    world.submit_together(tenant..tenant + 1, threads, bytes, habit);
    *world.jobs.keys().last().unwrap()
}

#[test]
fn a_borrower_goes_to_its_checkpoints_and_back_with_one_move_each_way() {
    let mut world = cluster(&[1.0; 12], &[1.0, 2.0]);
    let borrower = world.submit(0, 1200, 8 * MB, Habit::Busy);
    world.run(20.0);
    world.checkpoint(borrower);
    world.run(2.0);
    let before = world.threads_moved[0];
    let owner = world.submit(1, 48, MB, Habit::Busy);
    // The wire would take 10 s over whole threads.
    world.run_until(3.0, |world| world.nodes_of(borrower).len() <= 5);
    assert_settles("a packed borrower", &mut world, 10.0);
    world.cancel(owner);
    world.run_until(3.0, |world| world.counts(borrower).iter().all(|it| (80..=120).contains(it)));
    assert_settles("a borrower that has grown back", &mut world, 20.0);
    let moved = world.threads_moved[0] - before;
    assert!(moved <= 1500, "{moved} threads moved, where 1,400 would do");
}

#[test]
fn heavy_threads_are_packed_for_ranks_in_lockstep_and_return_to_idle_cpus() {
    let mut world = cluster(&[2.0; 8], &[1.0, 2.0]);
    let borrower = submit_alike(&mut world, 0, 24, 100 * MB, Habit::Busy);
    world.run(10.0);
    let owner = submit_alike(&mut world, 1, 10, 100 * MB, Habit::Lockstep);
    world.run_until(5.0, |world| world.nodes_of(borrower).len() <= 4);
    assert_settles("heavy threads beside ranks", &mut world, 10.0);
    world.cancel(owner);
    world.run_until(8.0, |world| world.ledger.used(0, 0.5) > 15.5);
}

#[test]
fn a_borrower_keeps_the_machines_on_which_ranks_would_leave_much_idle() {
    let mut world = cluster(&[1.5; 12], &[2.0, 3.0]);
    let borrower = world.submit(0, 600, MB, Habit::Busy);
    world.run(10.0);
    world.submit(1, 11, MB, Habit::Lockstep);
    world.run(90.0);
    assert_fair("ranks that leave gaps", &world);
    let few = world.counts(borrower).into_iter().filter(|count| (1..=2).contains(count));
    assert!(few.count() >= 3, "\n{}", world.picture());
}

#[test]
fn threads_that_start_on_one_of_several_unlike_nodes_find_their_shares() {
    let mut world = cluster(&[0.25, 1.25, 0.5, 0.75, 0.5, 0.75], &[2.25, 0.5, 0.25, 1.0]);
    (1..6).for_each(|node| world.set_draining(node, true));
    for (tenant, threads) in [5, 2, 1, 3].into_iter().enumerate() {
        world.submit(tenant, threads, MB, Habit::Busy);
    }
    world.run(5.0);
    (1..6).for_each(|node| world.set_draining(node, false));
    assert_settles("unlike nodes", &mut world, 30.0);
}

#[test]
fn sleepers_make_room_for_threads_that_lack_cpu() {
    let mut world = cluster(&[1.0; 2], &[1.0, 1.0]);
    world.set_draining(1, true);
    submit_alike(&mut world, 0, 4, 850 * MB, Habit::Asleep);
    world.run(5.0);
    world.set_draining(1, false);
    let busy = submit_alike(&mut world, 1, 2, 450 * MB, Habit::Busy);
    world.run(40.0);
    assert_eq!(world.counts(busy), [1, 1], "\n{}", world.picture());
    assert_at_rest(&mut world, 60.0);
}

#[test]
fn ranks_that_wait_for_slow_links_move_to_fast_ones() {
    let node = |id| {
        let bits_per_s = if id < 2 { 100_000_000 } else { 2_500_000_000 };
        Node::new(id, 1.0, 1000 * MB).with(|it| it.link_bits_per_s = Some(bits_per_s))
    };
    let mut world = World::new((0..4).map(node), &[1.0]);
    (2..4).for_each(|node| world.set_draining(node, true));
    let job = world.submit(0, 2, MB, Habit::Lockstep);
    let exchange = Exchange { step_s: 0.04, bytes: 400e3, to_all: false };
    world.jobs.get_mut(&job).unwrap().exchange = Some(exchange);
    world.run(5.0);
    (2..4).for_each(|node| world.set_draining(node, false));
    world.run_until(20.0, |world| world.counts(job) == [0, 0, 1, 1]);
    assert_at_rest(&mut world, 60.0);
}

#[test]
fn a_large_cluster_is_shrunk_in_bulk() {
    let mut world = cluster(&[1.0; 200], &[1.0, 1.0]);
    let borrower = submit_alike(&mut world, 0, 8000, MB, Habit::Busy);
    world.run(4.0);
    world.submit(1, 800, MB, Habit::Busy);
    world.run_until(3.0, |world| world.nodes_of(borrower).len() <= 102);
    assert!(world.threads_moved[0] <= 4400, "{:?}", world.threads_moved);
}

/// Returns the borrower, whose threads take 6.4 s each to cross a link, and the owner that has just come.
fn push_back_large_threads(weights: [f64; 2], owners_threads: u64) -> (World, JobId, JobId) {
    let mut world = cluster(&[1.0; 20], &weights);
    let borrower = submit_alike(&mut world, 0, 40, 800 * MB, Habit::Busy);
    world.run(10.0);
    let owner = world.submit(1, owners_threads, MB, Habit::Busy);
    (world, borrower, owner)
}

#[test]
fn large_threads_are_packed_if_they_can_return_within_the_tolerance() {
    let (mut world, borrower, owner) = push_back_large_threads([4.0, 1.0], 8);
    world.run(60.0);
    assert!(world.nodes_of(borrower).len() <= 17, "\n{}", world.picture());
    assert!(world.issued.iter().any(|it| it.reason.contains("fewer machines")));
    world.cancel(owner);
    world.run(60.0);
    assert_eq!(world.nodes_of(borrower).len(), 20);
    assert_fair("a shallow shrink of large threads", &world);
}

#[test]
fn large_threads_are_not_packed_if_the_way_back_would_break_the_promise() {
    let (mut world, _, _) = push_back_large_threads([1.0, 1.5], 60);
    world.run(70.0);
    assert_eq!(world.threads_moved[0], 0);
    let said = world.issued.iter().filter(|it| it.reason.contains("is not packed"));
    assert_eq!(Vec::from_iter(said.map(|it| (it.tenant.0, it.order.threads))), [(0, 0)]);
    assert_fair("a deep shrink of large threads", &world);
}

#[test]
fn ranks_that_must_be_parted_start_on_the_fast_links() {
    let node = |id| {
        let (cpus, bits_per_s) = if id < 2 { (1.25, 100_000_000) } else { (1.0, 2_500_000_000) };
        Node::new(id, cpus, 1000 * MB).with(|it| it.link_bits_per_s = Some(bits_per_s))
    };
    let mut world = World::new((0..4).map(node), &[1.0]);
    let job = world.submit(0, 2, MB, Habit::Lockstep);
    assert_eq!(world.counts(job), [0, 0, 1, 1]);
}

#[test]
fn a_few_large_threads_grow_back_evenly() {
    let mut world = cluster(&[4.0; 6], &[1.0, 2.0]);
    let borrower = submit_alike(&mut world, 0, 30, 50 * MB, Habit::Busy);
    world.run(10.0);
    let owner = submit_alike(&mut world, 1, 16, 50 * MB, Habit::Lockstep);
    world.run_until(10.0, |world| world.nodes_of(borrower).len() <= 3);
    world.run(25.0);
    world.cancel(owner);
    world.run_until(8.0, |world| world.counts(borrower) == [5; 6]);
    assert_at_rest(&mut world, 60.0);
}

#[test]
fn brief_spikes_soon_cease_to_pack_a_borrower() {
    let mut world = cluster(&[1.0; 12], &[1.0, 2.0]);
    world.submit(0, 1200, MB / 2, Habit::Busy);
    world.run(10.0);
    for seconds in [0.5, 2.0, 1.0, 5.0, 1.0, 2.0, 4.0, 1.0, 3.0, 2.0] {
        let owner = world.submit(1, 48, MB, Habit::Busy);
        world.run(seconds);
        world.cancel(owner);
        world.run(6.0);
    }
    assert_fair("brief spikes", &world);
    assert!(world.threads_moved[0] <= 3000, "{} moves", world.threads_moved[0]);
}

#[test]
fn ranks_that_wait_for_a_lost_one_to_catch_up_are_not_gathered_as_if_they_were_idle() {
    let mut world = cluster(&[1.5; 12], &[1.0, 3.0]);
    world.submit(0, 96, MB, Habit::Busy);
    let job = submit_alike(&mut world, 1, 9, 20 * MB, Habit::Lockstep);
    let exchange = Exchange { step_s: 0.18, bytes: 72e3, to_all: true };
    world.jobs.get_mut(&job).unwrap().exchange = Some(exchange);
    fn ranks(world: &mut World, job: JobId) -> impl Iterator<Item = &mut Thread> {
        let workers = world.nodes.iter_mut().filter_map(move |node| node.workers.get_mut(&job));
        workers.flat_map(|worker| &mut worker.threads)
    }
    ranks(&mut world, job).for_each(|rank| rank.work = 0.83);
    world.run(20.0);
    let lost = world.nodes_of(job)[0].0 as usize;
    let rank = &mut world.nodes[lost].workers.get_mut(&job).unwrap().threads[0];
    rank.replays_until_cpu_s = rank.cpu_s + 30.0;
    world.lose(lost);
    world.run(35.0);
    assert!(world.nodes_of(job).len() >= 7, "\n{}", world.picture());
    world.run(5.0);
    assert!(world.ledger.used(1, 2.0) > 6.7, "\n{}", world.picture());
}

#[test]
fn small_coupled_jobs_of_a_batch_move_only_whole() {
    let mut world = cluster(&[2.0, 2.0, 2.0, 0.5, 0.5, 0.5, 0.5], &[1.0]);
    (1..7).for_each(|node| world.set_draining(node, true));
    let jobs = [(); 9].map(|()| submit_alike(&mut world, 0, 4, MB, Habit::Lockstep));
    world.run(25.0);
    (1..7).for_each(|node| world.set_draining(node, false));
    world.run(30.0);
    assert!(world.ledger.used(0, 5.0) > 7.8, "\n{}", world.picture());
    assert!(jobs.iter().all(|&job| world.nodes_of(job).len() == 1), "\n{}", world.picture());
}
