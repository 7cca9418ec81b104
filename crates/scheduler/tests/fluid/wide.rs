//! Ranks that each use several CPUs of one node.

use crate::fairness::assert_fair;
use std::collections::BTreeSet;
use tidewater_fluid::{Habit, MB, Node, Thread, World};
use tidewater_model::{CpuNeed, JobId, NodeId};

fn submit(world: &mut World, tenant: usize, cpus: u32) -> JobId {
    let job = world.admit_wide(tenant, (1, cpus), Habit::Busy, CpuNeed::Level(1));
    world.place_ranks(job, |_, _| Thread { work: cpus.into(), ..Thread::newborn(MB) }).unwrap();
    job
}

#[test]
fn wide_ranks_start_where_all_their_cpus_are_free() {
    let sizes = [2.0, 4.0, 2.0, 8.0, 2.0];
    let mut world =
        World::new((0..).zip(sizes).map(|(id, it)| Node::new(id, it, 1000 * MB)), &[1.0]);
    world.run(2.0);
    let jobs = [4, 4, 4].map(|cpus| submit(&mut world, 0, cpus));
    let nodes = BTreeSet::from_iter(jobs.iter().flat_map(|&job| world.nodes_of(job)));
    assert_eq!(nodes, [1, 3].map(NodeId).into(), "\n{}", world.picture());
    world.run(10.0);
    assert!(world.ledger.used(0, 5.0) > 11.5, "\n{}", world.picture());
}

#[test]
fn a_wide_rank_runs_on_fewer_cpus_while_its_share_is_wanted_and_then_grows_back() {
    let mut world = World::uniform(4, 4.0, &[1.0, 3.0]);
    (0..4).for_each(|_| _ = submit(&mut world, 0, 4));
    world.run(20.0);
    let owner = world.submit(1, 64, MB, Habit::Busy);
    world.run(90.0);
    assert_fair("wide borrowers", &world);
    world.cancel(owner);
    world.run(20.0);
    assert!(world.ledger.used(0, 5.0) > 15.0, "\n{}", world.picture());
}
