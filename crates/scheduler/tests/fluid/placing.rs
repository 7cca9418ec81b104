//! Where threads start, and the moves that memory, drains and users call for.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use tidewater_fluid::{BIRTH_BYTES, Habit, MB, Node, Thread, World};
use tidewater_model::{CpuNeed, NodeId, ThreadId, ThreadKey};
use tidewater_scheduler::Wait;

#[test]
fn a_small_job_stays_on_one_node_and_a_large_one_fills_the_cluster() {
    let mut world = World::uniform(4, 4.0, &[1.0]);
    let small: Vec<_> = (0..4).map(|_| world.submit(0, 3, MB, Habit::Lockstep)).collect();
    let mut nodes: Vec<_> = small.iter().flat_map(|&job| world.nodes_of(job)).collect();
    nodes.sort();
    assert_eq!(nodes, [0, 1, 2, 3].map(NodeId));
    small.into_iter().for_each(|job| world.cancel(job));
    let large = world.submit(0, 100, MB, Habit::Busy);
    assert_eq!(world.counts(large), [25; 4]);
}

#[test]
fn spawns_stay_with_their_parent_until_its_node_is_busy() {
    spawn_four_hundred(85..=115);
}

#[test]
fn spawns_are_spread_within_a_tenth_of_even() {
    spawn_four_hundred(90..=109);
}

fn spawn_four_hundred(each_node: RangeInclusive<usize>) {
    let mut world = World::uniform(4, 2.0, &[1.0]);
    let job = world.submit(0, 1, MB, Habit::Busy);
    let home = world.nodes_of(job)[0];
    for nth in 1..400 {
        let node = world.planner.place_spawn(world.now, job, home).unwrap();
        assert!(nth > 2 || (node == home) == (nth == 1), "child {nth} went to {node}");
        world.admit_to(node.0 as usize, job, Thread { id: ThreadId(nth), ..Thread::newborn(MB) });
        world.run(if nth % 50 == 0 { 0.1 } else { 0.0 });
    }
    assert!(world.counts(job).iter().all(|n| each_node.contains(n)), "{}", world.picture());
}

#[test]
fn a_job_never_leaves_the_processors_that_it_needs() {
    let node = |id| Node::new(id, 1.0, 4000 * MB).with(|spec| spec.cpu.kind = u64::from(id % 2));
    let mut world = World::new((0..8).map(node), &[1.0, 1.0]);
    let choosy = world.try_submit(0, 80, MB, Habit::Busy, CpuNeed::Kind(1)).unwrap();
    world.submit(1, 80, MB, Habit::Busy);
    world.run(5.0);
    world.set_draining(1, true);
    world.run(20.0);
    assert_eq!(world.nodes_of(choosy), [3, 5, 7].map(NodeId));
    let refused = world.try_submit(0, 1, MB, Habit::Busy, CpuNeed::Kind(2));
    assert_eq!(refused, Err(Wait::NoNode { up: 8 }));
}

#[test]
fn a_job_waits_until_there_is_memory_to_be_born_in() {
    let mut world = World::new((0..2).map(|id| Node::new(id, 1.0, 10 * BIRTH_BYTES)), &[1.0]);
    let first = world.submit(0, 15, 0, Habit::Busy);
    let wait = world.try_submit(0, 6, 0, Habit::Busy, CpuNeed::Level(1)).unwrap_err();
    assert!(matches!(wait, Wait::NoMemory { threads: 6, fit: 5, .. }), "{wait}");
    world.run(1.0);
    world.cancel(first);
    world.run(1.0);
    world.submit(0, 20, 0, Habit::Busy);
    world.run(1.0);
}

#[test]
fn no_node_is_given_more_of_a_job_than_one_worker_holds() {
    push_back_a_huge_job(2);
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_a_huge_job_retreats_to_three_nodes_or_more() {
    push_back_a_huge_job(3);
}

fn push_back_a_huge_job(fewest_destinations: usize) {
    let mut world = World::uniform(8, 1.0, &[1.0, 15.0]);
    let wait = world.try_submit(0, 120_001, 0, Habit::Asleep, CpuNeed::Level(1)).unwrap_err();
    assert!(matches!(wait, Wait::NoMemory { fit: 120_000, .. }), "{wait}");
    let job = world.submit(0, 40_000, 0, Habit::Busy);
    world.run(3.0);
    world.submit(1, 100, 0, Habit::Busy);
    world.run_until(2.0, |world| !world.issued.is_empty());
    let mut threads: BTreeMap<NodeId, u64> = BTreeMap::new();
    for issued in world.issued.iter().filter(|issued| issued.order.job == job) {
        *threads.entry(issued.order.to).or_default() += issued.order.threads;
    }
    assert!((fewest_destinations..=4).contains(&threads.len()), "{threads:?}");
    assert!(threads.values().all(|&more| 5000 + more <= 15_000), "{threads:?}");
}

#[test]
fn threads_that_are_only_ordered_to_leave_still_take_their_places_in_a_worker() {
    let mut world = World::uniform(8, 1.0, &[1.0, 15.0]);
    let job = world.submit(0, 40_000, 0, Habit::Busy);
    world.run(3.0);
    world.submit(1, 100, 0, Habit::Busy);
    world.run_until(2.0, |world| !world.issued.is_empty());
    let mut counts = Vec::from_iter(world.counts(job).into_iter().map(|count| count as u64));
    for nth in 40_000.. {
        let Ok(node) = world.planner.place_recovered(world.now, job, &[]) else { break };
        world.planner.locate(ThreadKey { job, thread: ThreadId(nth) }, Some(node));
        counts[node.0 as usize] += 1;
    }
    assert!(counts.iter().all(|&count| count <= 15_000), "{counts:?}");
}

#[test]
fn a_lost_thread_that_fits_nowhere_is_offered_to_every_node_in_turn() {
    let mut world = World::new((0..4).map(|id| Node::new(id, 1.0, 1000 * MB)), &[1.0]);
    let job = world.submit(0, 4, 600 * MB, Habit::Busy);
    world.run(5.0);
    let mut offers = [Vec::new(), Vec::new()];
    for nth in 0..8 {
        let key = ThreadKey { job, thread: ThreadId(4 + nth % 2) };
        let node = world.planner.place_unhoused(world.now, key, 700 * MB).unwrap();
        offers[nth as usize % 2].push(node);
    }
    offers.iter_mut().for_each(|nodes| nodes.sort());
    assert_eq!(offers, [[0, 1, 2, 3].map(NodeId); 2]);
}

#[test]
fn threads_move_off_a_full_node_until_every_allocation_is_met() {
    let mut world = World::uniform(4, 64.0, &[1.0]);
    world.tail = 6.0;
    let job = world.submit(0, 60, 200 * MB, Habit::Busy);
    assert_eq!(world.nodes_of(job).len(), 1);
    world.run(0.1);
    world.run_until(120.0, |world| world.nodes.iter().all(|node| node.wanted_bytes() == 0));
    world.run(20.0);
    let orders = world.issued.len();
    world.run(30.0);
    assert_eq!(world.issued.len(), orders);
}

#[test]
fn a_thread_that_outgrows_its_node_goes_to_one_that_holds_it() {
    let sizes = [(0, 1000), (1, 1000), (2, 8000)];
    let mut world = World::new(sizes.map(|(id, mb)| Node::new(id, 1.0, mb * MB)), &[1.0]);
    let job = world.submit(0, 1, MB, Habit::Busy);
    world.run(1.0);
    world.nodes[0].workers.get_mut(&job).unwrap().threads[0].wanted_bytes = 3000 * MB;
    world.run(3.0);
    assert_eq!(world.nodes_of(job), [NodeId(2)]);
    assert_eq!(world.threads_moved, [1]);
}

#[test]
fn a_waiting_thread_stays_put_while_room_is_being_made() {
    let mut world = World::new((0..4).map(|id| Node::new(id, 1.0, 1900 * MB)), &[1.0, 1.0]);
    for (tenant, threads, mb) in [(0, 16, 330), (1, 2, 800)] {
        world.submit_sized(tenant, threads, |_| mb * MB, Habit::Busy, CpuNeed::Level(1)).unwrap();
        world.run(3.0);
    }
    world.run_until(30.0, |world| world.nodes.iter().all(|node| node.wanted_bytes() == 0));
    assert!(world.threads_moved[1] <= 2, "{:?}", world.threads_moved);
}

#[test]
fn a_drain_takes_even_sleepers_and_jobs_placed_by_hand_and_an_undrain_refills() {
    let mut world = World::uniform(4, 1.0, &[1.0, 1.0]);
    let sleepers = world.submit(0, 40, MB, Habit::Asleep);
    world.planner.pin(world.now, sleepers);
    world.run(2.0);
    let busy = world.submit(1, 40, MB, Habit::Busy);
    world.run(2.0);
    world.set_draining(0, true);
    world.run_until(2.0, |world| world.nodes[0].workers.is_empty());
    world.run(5.0);
    world.set_draining(0, false);
    world.run(5.0);
    assert_eq!(world.counts(busy), [10; 4]);
    assert_eq!(world.counts(sleepers)[0], 0);
}

#[test]
fn a_job_placed_by_hand_is_left_alone_for_a_time() {
    let mut world = World::uniform(4, 1.0, &[1.0]);
    let job = world.submit(0, 8, MB, Habit::Busy);
    world.run(1.0);
    world.planner.pin(world.now, job);
    for from in 1..4 {
        let threads = world.nodes[from].workers.remove(&job).unwrap().threads;
        threads.into_iter().for_each(|thread| world.admit_to(0, job, thread));
    }
    world.run(120.0);
    assert_eq!(world.counts(job), [8, 0, 0, 0]);
    world.run_until(240.0, |world| world.counts(job) == [2; 4]);
}

#[test]
fn lost_threads_are_restored_where_their_checkpoints_are() {
    let mut world = World::uniform(8, 1.0, &[1.0]);
    let job = world.submit(0, 160, MB, Habit::Busy);
    world.run(2.0);
    world.checkpoint(job);
    world.lose(7);
    for node in &world.nodes {
        assert!(
            node.threads().all(|t| t.holders.is_empty() || t.holders.contains(&node.member.id))
        );
    }
    world.run(3.0);
    assert!((world.ledger.used(0, 1.0) - 7.0).abs() < 0.2);
}

#[test]
fn a_small_job_in_lockstep_spreads_out_again_after_rolling_drains() {
    let mut world = World::uniform(4, 2.0, &[1.0]);
    let job = world.submit(0, 4, MB, Habit::Lockstep);
    world.run(5.0);
    for nodes in [0..1, 1..2, 2..3, 3..4, 0..3] {
        nodes.clone().for_each(|node| world.set_draining(node, true));
        world.run(2.0);
        nodes.for_each(|node| world.set_draining(node, false));
    }
    world.run_until(10.0, |world| world.counts(job).iter().all(|&threads| threads <= 2));
}

#[test]
fn jobs_that_share_a_survey_see_one_another() {
    let mut world = World::uniform(40, 1.0, &[1.0; 5]);
    let admit = |nth: usize| world.admit(nth % 5, 1, Habit::Busy, CpuNeed::Level(1));
    let jobs = Vec::from_iter((0..40).map(admit));
    // The one in the middle is left out, and has a survey of its own.
    let sharers = jobs.iter().filter(|&&job| job != jobs[20]).map(|&job| (job, 1));
    world.planner.share_a_survey(world.now, sharers.collect());
    jobs.iter().for_each(|&job| world.place_ranks(job, |_, _| Thread::newborn(MB)).unwrap());
    let nodes = BTreeMap::from_iter(jobs.iter().map(|&job| (world.nodes_of(job), job)));
    assert_eq!(nodes.len(), 40, "{}", world.picture());
}

#[test]
fn large_jobs_that_arrive_together_mostly_start_where_they_can_stay() {
    arrive_together(|moved| moved.iter().sum::<u64>() < 400);
}

#[test]
fn of_large_jobs_that_arrive_together_only_the_first_is_placed_too_widely() {
    arrive_together(|moved| moved.iter().all(|&threads| threads < 50));
}

fn arrive_together(are_few: fn(&[u64]) -> bool) {
    let mut world = World::uniform(60, 1.0, &[1.0; 6]);
    world.submit(0, 1000, MB, Habit::Busy);
    world.run(5.0);
    let start = world.now;
    world.submit_together(1..6, 1000, MB, Habit::Busy);
    assert!((world.now - start).as_secs_f64() < 0.2);
    world.run(10.0);
    let moved = &world.threads_moved[2..];
    assert!(are_few(moved), "{moved:?}\n{}", world.picture());
}

#[test]
fn a_job_that_would_be_slow_to_move_starts_on_its_share_beside_slivers_that_come_just_after() {
    let mut world = World::uniform(120, 0.012, &[&[6.0][..], &[1.0; 12]].concat());
    let first = world.admit(0, 7000, Habit::Busy, CpuNeed::Level(1));
    let place = |world: &mut World| world.place_ranks(first, |_, _| Thread::newborn(MB));
    assert_eq!(place(&mut world), Err(Wait::Crowd));
    world.run(0.5);
    world.submit_together(1..13, 1000, MB, Habit::Busy);
    world.run(0.4);
    place(&mut world).unwrap();
    world.run(5.0);
    assert!(world.nodes_of(first).len() < 80, "{}", world.picture());
}

#[test]
fn jobs_of_a_crowd_that_are_placed_one_by_one_stay_where_they_start() {
    let mut world = World::uniform(250, 0.012, &[&[6.0][..], &[1.0; 12]].concat());
    let ranks = |tenant| if tenant == 0 { 14_000 } else { 2500 };
    let admit = |tenant| world.admit(tenant, ranks(tenant), Habit::Busy, CpuNeed::Level(1));
    let mut jobs = Vec::from_iter((0..13).map(admit));
    let place = |world: &mut World, job| world.place_ranks(job, |_, _| Thread::newborn(MB));
    jobs.iter().for_each(|&job| assert_eq!(place(&mut world, job), Err(Wait::Crowd)));
    world.run(0.2);
    while let Some(job) = jobs.pop() {
        place(&mut world, job).unwrap();
        assert!(world.nodes_of(job).len() < 100, "{:?}", world.counts(job));
        world.run(0.1);
    }
    world.run(10.0);
    assert!(world.threads_moved.iter().sum::<u64>() < 1000, "{:?}", world.threads_moved);
}

#[test]
fn threads_that_have_gone_to_sleep_are_not_moved_to_relieve_a_node() {
    let mut world = World::uniform(8, 1.0, &[1.0, 1.0]);
    let sleepers = world.submit(0, 200, 8 * MB, Habit::Busy);
    world.run(5.0);
    world.set_habit(sleepers, Habit::Asleep);
    world.run(60.0);
    let (moved, busy) = (world.threads_moved[0], world.submit(1, 1, MB, Habit::Busy));
    world.planner.pin(world.now, busy);
    let node = world.nodes_of(busy)[0].0 as usize;
    world.admit_to(node, busy, Thread { id: ThreadId(1), ..Thread::newborn(MB) });
    world.run(10.0);
    assert_eq!(world.threads_moved[0], moved, "{}", world.picture());
}

#[test]
fn the_next_children_get_the_cpus_of_those_that_have_just_finished() {
    let nodes = (0..).zip([2.25, 0.5, 0.25]).map(|(id, cpus)| Node::new(id, cpus, 1000 * MB));
    let mut world = World::new(nodes, &[1.0, 4.0]);
    world.submit(0, 24, MB, Habit::Busy);
    let job = world.submit(1, 1, MB, Habit::Spawning { children: 2, cpu_s: 0.4 });
    world.run(20.0);
    // The directory has yet to hear of the exits of the last rounds.
    for child in (0..6).map(|nth| ThreadKey { job, thread: ThreadId(u64::MAX - nth) }) {
        world.planner.locate(child, Some(NodeId(0)));
        world.planner.finish(child, NodeId(0));
    }
    for node in &world.nodes {
        for thread in node.workers.get(&job).into_iter().flat_map(|worker| &worker.threads) {
            world.planner.finish(ThreadKey { job, thread: thread.id }, node.member.id);
        }
    }
    world.planner.plan(world.now);
    for child in [1 << 63, (1 << 63) + 1] {
        let node = world.planner.place_spawn(world.now, job, NodeId(0)).unwrap();
        world.planner.locate(ThreadKey { job, thread: ThreadId(child) }, Some(node));
        assert_eq!(node, NodeId(0));
    }
}

#[test]
fn a_coupled_job_is_split_only_if_one_node_falls_well_short_of_it() {
    for (delivers, is_split) in [(0.92, false), (0.6, true)] {
        let mut world = World::uniform(4, 4.0, &[1.0, 3.0]);
        world.nodes.iter_mut().for_each(|node| node.delivers = delivers);
        world.submit(0, 200, MB, Habit::Busy);
        world.run(20.0);
        let job = world.submit(1, 4, MB, Habit::Lockstep);
        world.run(30.0);
        assert_eq!(world.nodes_of(job).len() > 1, is_split, "at {delivers}\n{}", world.picture());
    }
}

#[test]
fn a_pinned_thread_that_would_free_next_to_nothing_stays_on_a_cramped_node() {
    let mut world = World::new((0..2).map(|id| Node::new(id, 1.0, 600 * MB)), &[1.0]);
    world.set_draining(1, true);
    let mut submit = |bytes| world.submit_sized(0, 1, |_| bytes, Habit::Asleep, CpuNeed::Level(1));
    let (small, _) = (submit(MB).unwrap(), submit(700 * MB));
    world.planner.pin(world.now, small);
    world.set_draining(1, false);
    world.run(5.0);
    assert!(world.issued.iter().all(|it| it.order.job != small), "{:?}", world.issued);
}

#[test]
fn a_node_that_is_short_of_memory_keeps_the_thread_that_is_due_most_of_its_cpu() {
    let nodes =
        [(0, 2.0, 1000), (1, 0.25, 4000)].map(|(id, cpus, mb)| Node::new(id, cpus, mb * MB));
    let mut world = World::new(nodes, &[1.0, 9.0]);
    world.set_draining(1, true);
    world.submit_together(0..1, 3, 280 * MB, Habit::Busy);
    world.run(3.0);
    let owner = world.submit_sized(1, 1, |_| 250 * MB, Habit::Busy, CpuNeed::Level(1)).unwrap();
    world.set_draining(1, false);
    world.run_until(10.0, |world| !world.issued.is_empty());
    world.run(5.0);
    assert!(world.issued.iter().all(|it| it.order.job != owner), "{:?}", world.issued);
    assert_eq!(world.nodes[0].wanted_bytes(), 0);
}
