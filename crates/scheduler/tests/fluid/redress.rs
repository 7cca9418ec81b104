//! Steady loads whose threads lie where no weights could give every tenant its share.

use crate::fairness::{assert_at_rest, assert_fair};
use tidewater_fluid::{Exchange, Habit, MB, Node, World};
use tidewater_model::{NodeId, ThreadId, ThreadKey};

fn cluster(cpus: &[f64], weights: &[f64]) -> World {
    World::new((0..).zip(cpus).map(|(id, &cpus)| Node::new(id, cpus, 4000 * MB)), weights)
}

fn assert_settles(story: &str, world: &mut World, seconds: f64) {
    world.run(seconds);
    world.ledger.restart();
    assert_at_rest(world, 65.0);
    assert_fair(story, world);
}

/// The shares are drawn as pieces of nodes, with one thread for each piece. So some placement keeps P4.
#[test]
fn threads_that_all_start_on_one_node_find_places_that_give_each_tenant_its_share() {
    for draw in 0..200 {
        let mut dice = World::uniform(1, 1.0, &[1.0]).redrawn(draw);
        let mut roll = |sides: usize| (dice.random() * sides as f64) as usize;
        let cpus =
            Vec::from_iter((0..2 + roll(5)).map(|_| [0.25, 0.5, 0.75, 1.0, 1.25, 2.0][roll(6)]));
        let mut tenants = vec![(0.0, 0); 2 + roll(3)];
        for mut left in cpus.iter().copied() {
            while left > 0.0 {
                let (piece, at) =
                    (f64::min(left, 0.25 * (1 + roll(3)) as f64), roll(tenants.len()));
                tenants[at] = (tenants[at].0 + piece, tenants[at].1 + 1);
                left -= piece;
            }
        }
        tenants.retain(|it| it.1 > 0);
        let mut world = cluster(&cpus, &Vec::from_iter(tenants.iter().map(|it| it.0)));
        (1..cpus.len()).for_each(|node| world.set_draining(node, true));
        for (tenant, &(_, threads)) in tenants.iter().enumerate() {
            world.submit(tenant, threads, MB, Habit::Busy);
        }
        world.run(5.0);
        (1..cpus.len()).for_each(|node| world.set_draining(node, false));
        assert_settles(&format!("{tenants:?} on {cpus:?}"), &mut world, 30.0);
    }
}

#[test]
fn large_coupled_ranks_return_to_a_node_however_long_that_takes_to_pay() {
    let mut world = cluster(&[1.0; 3], &[9.0, 1.0]);
    world.set_draining(2, true);
    world.submit_together(0..1, 6, 1000 * MB, Habit::Lockstep);
    world.submit(1, 6, MB, Habit::Busy);
    world.run(10.0);
    world.set_draining(2, false);
    assert_settles("ranks of 1 GB", &mut world, 60.0);
}

#[test]
fn a_coupled_job_leaves_the_node_that_a_lone_thread_takes() {
    let mut world = cluster(&[1.0; 4], &[1.0, 1.0]);
    world.submit_together(0..1, 12, 500 * MB, Habit::Lockstep);
    world.run(10.0);
    world.submit(1, 1, MB, Habit::Busy);
    assert_settles("a lone thread beside large ranks", &mut world, 30.0);
}

#[test]
fn a_borrower_stays_packed_under_a_new_leader() {
    let mut world = cluster(&[1.0; 8], &[1.0, 3.0]);
    let borrower = world.submit(0, 80, MB, Habit::Busy);
    world.run(10.0);
    world.submit(1, 40, MB, Habit::Busy);
    world.run(10.0);
    let packed = world.nodes_of(borrower);
    assert!(packed.len() <= 3, "\n{}", world.picture());
    world.fail_over();
    assert_settles("a borrower and a new leader", &mut world, 20.0);
    assert_eq!(world.nodes_of(borrower), packed);
}

#[test]
fn a_borrower_that_was_once_made_good_still_grows_back_evenly() {
    let mut world = cluster(&[1.0; 8], &[1.0, 3.0]);
    let borrower = world.submit(0, 400, MB, Habit::Busy);
    world.run(10.0);
    // All but one of its nodes now have only threads that sleep, until some of that one's join them.
    let resting = Vec::from_iter(world.nodes_of(borrower).into_iter().skip(1));
    let set_work = |world: &mut World, node: usize, work: f64| {
        let threads = world.nodes[node].workers.get_mut(&borrower).map(|it| &mut it.threads);
        threads.into_iter().flatten().for_each(|thread| thread.work = work);
    };
    resting.iter().for_each(|node| set_work(&mut world, node.0 as usize, 0.0));
    let before = world.threads_moved[0];
    world.run(15.0);
    assert!(world.threads_moved[0] > before);
    (0..8).for_each(|node| set_work(&mut world, node, 1.0));
    world.run(5.0);

    let owner = world.submit(1, 100, MB, Habit::Busy);
    world.run(10.0);
    world.cancel(owner);
    world.run(10.0);
    // Some threads have gone to a quicker node than they were sent to, as real ones may.
    for thread in world.nodes[7].workers.get_mut(&borrower).unwrap().threads.split_off(25) {
        world.admit_to(0, borrower, thread);
    }
    world.run(20.0);
    assert!(world.counts(borrower).iter().all(|&it| it >= 40), "\n{}", world.picture());
}

#[test]
fn a_coupled_job_that_waits_for_links_is_brought_together() {
    let mut world = cluster(&[4.0; 3], &[1.0, 1.0]);
    world.submit(0, 60, MB, Habit::Busy);
    let job = world.submit(1, 3, MB, Habit::Lockstep);
    let exchange = Exchange { step_s: 0.01, bytes: 250e3, to_all: false };
    world.jobs.get_mut(&job).unwrap().exchange = Some(exchange);
    world.run(5.0);
    let at = world.nodes_of(job)[0].0 as usize;
    for other in [1, 2] {
        let rank = world.nodes[at].workers.get_mut(&job).unwrap().threads.pop().unwrap();
        world.admit_to((at + other) % 3, job, rank);
    }
    assert_settles("ranks that have been parted", &mut world, 30.0);
}

#[test]
fn a_short_child_starts_where_the_last_one_has_finished() {
    let mut world = cluster(&[1.0; 4], &[1.0]);
    let job = world.submit(0, 1, MB, Habit::Spawning { children: 4, cpu_s: 0.05 });
    world.run(10.0);
    let child = |id| ThreadKey { job, thread: ThreadId(id) };
    let workers = world.nodes.iter().filter_map(|node| node.workers.get(&job));
    for thread in workers.flat_map(|it| &it.threads).filter(|it| it.id.rank().is_none()) {
        world.planner.end(child(thread.id.0));
    }
    // They finish out of order, and no plan is made meanwhile.
    let mut running = Vec::new();
    for nth in 0..40 {
        if running.len() == 4 {
            let (key, node) = running.remove(nth as usize * 7 % 4);
            world.planner.finish(key, node);
        }
        let node = world.planner.place_spawn(world.now, job, NodeId(0)).unwrap();
        assert!(running.iter().all(|it| it.1 != node), "child {nth} joins {running:?}");
        world.planner.locate(child((1 << 63) + nth), Some(node));
        running.push((child((1 << 63) + nth), node));
    }
}

#[test]
fn a_coupled_borrower_is_not_packed_on_machines_that_its_ranks_cannot_divide() {
    let mut world = cluster(&[1.0; 16], &[7.0, 9.0]);
    let job = world.submit(0, 11, MB, Habit::Lockstep);
    world.run(10.0);
    world.submit(1, 100, MB, Habit::Busy);
    for _ in 0..30 {
        world.run(1.0);
        assert_eq!(world.nodes_of(job).len(), 11, "\n{}", world.picture());
    }
    assert_settles("eleven ranks that are due seven nodes", &mut world, 0.0);
}

#[test]
fn a_coupled_rank_is_not_moved_into_room_that_a_new_job_is_about_to_take() {
    let mut world = World::new((0..2).map(|id| Node::new(id, 1.0, 1024 * MB)), &[1.0, 1.0]);
    world.submit_together(0..1, 4, 305 * MB, Habit::Lockstep);
    world.run(6.0);
    let new = world.submit(1, 4, MB, Habit::Busy);
    assert_eq!(world.counts(new), [2, 2]);
    for node in 0..2 {
        let threads = &mut world.nodes[node].workers.get_mut(&new).unwrap().threads;
        threads.iter_mut().for_each(|thread| thread.wanted_bytes = 215 * MB);
        world.run(0.6);
    }
    world.run(10.0);
    assert_eq!(world.threads_moved[0], 0, "\n{}", world.picture());
}
