//! Promise P4, and that keeping it does not keep threads on the move.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_fluid::{Habit, MB, Node, World};
use tidewater_model::{NodeId, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::wire::control::{JobLoad, Report};

/// Stories that turn on chance are told this many times.
const DRAWS: u64 = 4;

#[track_caller]
pub fn assert_fair(story: &str, world: &World) {
    let (error, tenant) = world.ledger.share_error();
    let moved: u64 = world.threads_moved.iter().sum();
    println!("{story}: share error {error:.3} (tenant {tenant}), {moved} threads moved");
    assert!(error <= 0.10, "tenant {tenant} was out by {error:.3}\n{}", world.picture());
}

#[track_caller]
pub fn assert_at_rest(world: &mut World, seconds: f64) {
    let before = world.issued.len();
    world.run(seconds);
    assert_eq!(world.issued[before..].first(), None, "\n{}", world.picture());
}

fn with_draws<T: Copy, const N: usize>(cases: [T; N]) -> impl Iterator<Item = (u64, T)> {
    (0..DRAWS).flat_map(move |draw| cases.map(|case| (draw, case)))
}

#[test]
fn fifty_unequal_tenants_each_get_their_share() {
    for (nodes, cpus) in [(16, 1.5), (8, 1.0), (4, 8.0), (100, 0.25)] {
        let weights: Vec<f64> = (0..50).map(|at| f64::from(1 + at % 10)).collect();
        let mut world = World::uniform(nodes, cpus, &weights);
        for tenant in 0..50 {
            world.submit(tenant, 8, MB, Habit::Busy);
            let gap_s = 0.04 * world.random();
            world.run(gap_s);
        }
        world.run(5.0);
        world.ledger.restart();
        world.run(85.0);
        assert_at_rest(&mut world, 40.0);
        assert_fair(&format!("50 tenants on {nodes} x {cpus}"), &world);
    }
}

#[test]
fn tenants_that_all_arrive_at_once_are_served_fairly_from_the_first_minute() {
    (0..DRAWS).for_each(|draw| all_arrive("50 tenants at once", draw, 0.0, 0.0));
}

#[test]
fn what_newcomers_leave_idle_while_they_start_puts_no_light_tenant_out() {
    (0..DRAWS).for_each(|draw| all_arrive("50 tenants that start slowly", draw, 0.0, 0.2));
}

#[test]
fn light_tenants_that_had_the_cluster_to_themselves_keep_their_share_when_heavy_ones_come() {
    (0..DRAWS).for_each(|draw| all_arrive("40 tenants join 10", draw, 20.0, 0.2));
}

/// Five groups of ten tenants arrive, the lightest first and with a `lead_s` on the rest.
fn all_arrive(story: &str, draw: u64, lead_s: f64, starting_s: f64) {
    let weights: Vec<f64> = [1.0, 2.0, 3.0, 5.0, 10.0].iter().flat_map(|&w| [w; 10]).collect();
    let mut world = World::uniform(8, 0.5, &weights).redrawn(draw);
    for tenant in 0..50 {
        let habit = Habit::BusyFrom(world.now + Duration::from_secs_f64(starting_s));
        world.submit(tenant, 6, MB, habit);
        let gap_s = if tenant % 10 == 9 { 0.4 } else { 0.0 } * world.random();
        world.run(gap_s + if tenant == 9 { lead_s } else { 0.0 });
    }
    world.run(70.0);
    assert_fair(story, &world);
}

#[test]
fn a_hundred_times_the_threads_earn_no_more_cpu() {
    for (draw, threads) in with_draws([[6, 60, 600], [600, 60, 6]]) {
        let mut world = World::uniform(8, 1.5, &[1.0; 3]).redrawn(draw);
        for (tenant, threads) in threads.into_iter().enumerate() {
            world.submit(tenant, threads, MB, Habit::Busy);
            world.run(0.5);
        }
        world.run(45.0);
        assert_at_rest(&mut world, 45.0);
        assert_fair(&format!("threads {threads:?}"), &world);
    }
}

#[test]
fn tenants_that_sleep_and_wake_get_their_share_while_awake() {
    for (draw, scale) in with_draws([1, 4, 12]) {
        let mut world = World::uniform(8, 1.5, &[1.0, 2.0, 1.0, 1.0]).redrawn(draw);
        let submit = |tenant| {
            let gap_s = world.random();
            world.run(gap_s);
            world.submit(tenant, 48, MB, Habit::Busy)
        };
        let jobs: Vec<_> = (0..4).map(submit).collect();
        for half_seconds in 0..360 {
            for (job, period) in jobs[1..].iter().zip([2, 3, 5]) {
                let awake = half_seconds / (scale * period) % 2 == 0;
                world.set_habit(*job, if awake { Habit::Busy } else { Habit::Asleep });
            }
            world.run(0.5);
        }
        assert_fair(&format!("sleepers of {scale} s and up"), &world);
    }
}

#[test]
fn a_sleeper_has_the_weight_for_its_share_beside_others_that_go_first() {
    let mut world = World::uniform(1, 4.0, &[2.0, 4.0, 1.0]);
    for (tenant, threads, habit) in
        [(0, 1, Habit::Asleep), (1, 2, Habit::Busy), (2, 9, Habit::Busy)]
    {
        world.submit(tenant, threads, MB, habit);
    }
    world.run(5.0);
    let weights = BTreeMap::from_iter(world.planner.weights(NodeId(0)));
    let [sleeper, hungry] = [0, 2].map(|tenant| weights[&TenantId(tenant)]);
    assert!(2.0 * sleeper / (sleeper + hungry) > 1.2, "{weights:?}");
}

#[test]
fn jobs_in_lockstep_get_their_share_beside_a_hungry_tenant() {
    for threads in [4, 9, 64] {
        let mut world = World::uniform(8, 1.5, &[1.0, 1.0]);
        world.submit(0, 300, MB, Habit::Busy);
        world.run(5.0);
        world.submit(1, threads, MB, Habit::Lockstep);
        world.run(60.0);
        assert_at_rest(&mut world, 30.0);
        assert_fair(&format!("{threads} threads in lockstep"), &world);
    }
}

#[test]
fn unlike_nodes_are_shared_by_their_cpus() {
    let cpus = [0.5, 8.0, 1.5, 4.0, 0.25, 2.0];
    let nodes = (0..).zip(cpus).map(|(id, cpus)| Node::new(id, cpus, 4000 * MB));
    let mut world = World::new(nodes, &[1.0, 2.0, 5.0]);
    for tenant in 0..3 {
        world.submit(tenant, 100, MB, Habit::Busy);
        world.run(10.0);
    }
    world.run(30.0);
    world.run(40.0);
    assert_at_rest(&mut world, 40.0);
    assert_fair("unlike nodes", &world);
}

#[test]
fn shares_hold_when_a_node_is_lost_and_the_planner_is_replaced() {
    let mut world = World::uniform(8, 1.0, &[1.0, 3.0, 4.0]);
    let first = world.submit(0, 40, MB, Habit::Busy);
    (1..3).for_each(|tenant| _ = world.submit(tenant, 40, MB, Habit::Busy));
    world.run(30.0);
    world.lose(world.nodes_of(first)[0].0 as usize);
    world.run(40.0);
    world.fail_over();
    assert_at_rest(&mut world, 40.0);
    assert_fair("a node lost", &world);
}

#[test]
fn shares_hold_on_the_other_nodes_while_some_are_silent() {
    let mut world = World::uniform(5, 0.25, &[1.0, 2.0, 3.0]);
    (0..3).for_each(|tenant| _ = world.submit(tenant, 6, MB, Habit::Busy));
    world.run(30.0);
    for silent in 0..5 {
        world.nodes[silent].is_struck = true;
        world.run(5.0);
        let used = [0, 1, 2].map(|tenant| world.ledger.used(tenant, 5.0));
        let per_weight = used.iter().sum::<f64>() / 6.0;
        let is_fair =
            |tenant: usize| (used[tenant] / per_weight / (tenant + 1) as f64 - 1.0).abs() < 0.1;
        assert!((0..3).all(is_fair), "{used:.2?}\n{}", world.picture());
        world.nodes[silent].is_struck = false;
        world.run(10.0);
    }
}

#[test]
fn threads_that_were_lost_and_restored_are_not_taken_for_short_ones() {
    let mut world = World::uniform(2, 1.0, &[1.0]);
    world.set_draining(1, true);
    let job = world.submit(0, 8, MB, Habit::Busy);
    for _ in 0..3 {
        world.run(1.0);
        for key in (0..8).map(|rank| ThreadKey { job, thread: ThreadId(rank) }) {
            world.planner.locate(key, None);
            world.planner.locate(key, Some(NodeId(0)));
        }
    }
    world.set_draining(1, false);
    world.run_until(5.0, |world| world.nodes_of(job).len() == 2);
}

#[test]
fn threads_that_left_after_a_report_take_no_more_demand_than_their_node_had() {
    let mut world = World::uniform(2, 1.0, &[1.0]);
    let job = world.submit(0, 200, MB, Habit::Busy);
    world.run(3.0);
    for (node, runnable) in [(0, 10.0), (1, 90.0)] {
        let jobs = vec![JobLoad { job, threads: 100, runnable, ..JobLoad::default() }];
        world.planner.report(world.now, NodeId(node), &Report { jobs, ..Report::default() });
    }
    for thread in &world.nodes[0].workers[&job].threads[1..] {
        world.planner.locate(ThreadKey { job, thread: thread.id }, Some(NodeId(1)));
    }
    world.planner.plan(world.now);
    assert_eq!(world.planner.shares()[0].demand_now_cpus.round(), 189.0);
}

#[test]
fn shares_hold_while_nodes_keep_going_and_coming_back_empty() {
    let mut against_capacity = 0.0;
    for seed in 0..20 {
        let mut world = World::uniform(5, 0.25, &[1.0, 2.0, 3.0]);
        (0..seed).for_each(|_| _ = world.random());
        (0..3).for_each(|tenant| _ = world.submit(tenant, 6, MB, Habit::Busy));
        world.run(1.0);
        world.ledger.restart();
        for _ in 0..25 {
            let first = (5.0 * world.random()) as usize;
            let lost = (first..=first + (3.0 * world.random()) as usize).map(|node| node % 5);
            lost.clone().for_each(|node| world.lose(node));
            if world.random() < 0.4 {
                world.fail_over();
            }
            let (away_s, calm_s) = (3.0 * world.random(), 10.0 * world.random());
            world.run(away_s);
            lost.for_each(|node| world.bring_back(node));
            world.run(calm_s);
        }
        let error = world.ledger.relative_error();
        against_capacity += world.ledger.share_error().0 / 20.0;
        assert!(error <= 0.10, "with seed {seed} a tenant was out by {error:.3}");
    }
    // A node that returns is idle until threads reach it, which must not take long.
    assert!(
        against_capacity <= 0.10,
        "the worst minute was out by {against_capacity:.3} on average"
    );
}

#[test]
fn a_tenant_with_few_threads_is_spread_and_is_restored_spread() {
    let mut world = World::uniform(5, 0.25, &[1.0, 2.0, 3.0]);
    let jobs = [0, 1, 2].map(|tenant| world.submit(tenant, 6, MB, Habit::Busy));
    world.run(5.0);
    assert_at_rest(&mut world, 20.0);
    assert!(jobs.iter().all(|&job| world.nodes_of(job).len() >= 3), "{}", world.picture());
    world.lose(world.nodes_of(jobs[0])[0].0 as usize);
    assert!(jobs.iter().all(|&job| world.nodes_of(job).len() >= 3), "{}", world.picture());
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_a_light_tenant_that_nobody_can_move_in_with_is_held_to_its_share() {
    let mut world = World::uniform(8, 1.0, &[1.0, 19.0]);
    world.set_draining(0, true);
    let heavy = world.submit(1, 70, MB, Habit::Busy);
    world.planner.pin(world.now, heavy);
    world.set_draining(0, false);
    let light = world.submit(0, 2, MB, Habit::Busy);
    world.planner.pin(world.now, light);
    world.run(200.0);
    assert_eq!((world.counts(light)[0], world.counts(heavy)[0]), (2, 0));
    assert_fair("a light tenant with a node to itself", &world);
}

#[test]
fn shares_report_the_last_minute() {
    let mut world = World::uniform(4, 2.0, &[1.0, 3.0]);
    world.submit(0, 50, MB, Habit::Busy);
    world.run(70.0);
    world.submit(1, 50, MB, Habit::Busy);
    world.run(30.0);
    for (share, cpus) in world.planner.shares().iter().zip([5.0, 3.0]) {
        assert!((share.entitled_cpus - cpus).abs() < 0.1, "{share:?}");
        assert!((share.used_cpus - cpus).abs() < 0.2, "{share:?}");
    }
}

#[test]
fn neighbours_that_flicker_do_not_upset_the_shares_of_tenants_that_never_sleep() {
    for seed in 0..4 {
        let mut world = World::uniform(5, 0.25, &[1.0, 2.0, 3.0, 6.0, 6.0, 6.0]);
        (0..7 * seed).for_each(|_| _ = world.random());
        (0..3).for_each(|tenant| _ = world.submit(tenant, 6, MB, Habit::Busy));
        let neighbours = [3, 4, 5].map(|tenant| world.submit(tenant, 4, MB, Habit::Asleep));
        for _ in 0..1600 {
            for job in neighbours {
                let habit = if world.random() < 0.3 { Habit::Busy } else { Habit::Asleep };
                world.set_habit(job, habit);
            }
            world.run(0.05);
        }
        let used = [0, 1, 2].map(|tenant| world.ledger.used(tenant, 60.0));
        let per_weight = used.iter().sum::<f64>() / 6.0;
        for (used, weight) in used.into_iter().zip(&world.weights) {
            let part = used / (weight * per_weight);
            assert!((part - 1.0).abs() <= 0.10, "with seed {seed}, weight {weight} got {part:.2}");
        }
    }
}

#[test]
fn three_threads_that_are_due_three_cpus_get_three_nodes_of_one_and_a_half() {
    for first in 0..4 {
        let mut world = World::uniform(4, 1.5, &[1.0, 1.0, 3.0, 2.0]);
        for tenant in (0..4).map(|nth| (first + nth) % 4) {
            world.submit(tenant, [200, 2, 3, 1][tenant], MB, Habit::Busy);
            world.run(0.05);
        }
        world.run(100.0);
        assert_fair("whole threads on fractional nodes", &world);
    }
}

#[test]
fn a_lone_thread_is_owed_no_more_than_the_best_node_delivers() {
    let mut world = World::uniform(2, 1.0, &[9.0, 1.0]);
    world.nodes.iter_mut().for_each(|node| node.delivers = 0.75);
    world.submit(0, 1, MB, Habit::Busy);
    world.submit(1, 8, MB, Habit::Busy);
    world.run(30.0);
    let entitled = Vec::from_iter(world.planner.shares().iter().map(|it| it.entitled_now_cpus));
    assert!(entitled.iter().all(|cpus| (0.7..0.8).contains(cpus)), "{entitled:?}");
}

/// A node with no threads cannot tell how little its machine would give them.
#[test]
#[ignore = "expected to fail"]
fn known_issue_a_thread_stays_put_among_nodes_that_are_equally_crowded() {
    let mut world = World::uniform(4, 1.0, &[1.0]);
    world.nodes.iter_mut().for_each(|node| node.delivers = 0.5);
    world.submit(0, 1, MB, Habit::Busy);
    world.run(120.0);
    assert_at_rest(&mut world, 120.0);
}
