//! Loads in which memory, and not CPU, decides where threads can be.

use std::collections::VecDeque;
use tidewater_fluid::{Habit, MB, Node, World};
use tidewater_model::{JobId, ThreadId, ThreadKey};

fn submit(world: &mut World, tenant: usize, threads: u64, bytes: u64) -> JobId {
    world.submit_together(tenant..tenant + 1, threads, bytes, Habit::Busy);
    *world.jobs.keys().last().unwrap()
}

#[test]
fn no_borrower_is_moved_into_the_gaps_between_an_owners_jobs() {
    let nodes = [(0, 2.0, 640), (1, 2.0, 640), (2, 1.0, 3000)];
    let nodes = nodes.map(|(id, cpus, mb)| Node::new(id, cpus, mb * MB));
    let mut world = World::new(nodes, &[1.0, 6.0]);
    submit(&mut world, 0, 5, 270 * MB);
    world.run(3.0);
    let mut jobs = VecDeque::from_iter((0..4).map(|_| submit(&mut world, 1, 1, 230 * MB)));
    world.run(10.0);
    let mut replace_jobs = |world: &mut World, count| {
        for _ in 0..count {
            let job = jobs.pop_front().unwrap();
            world.planner.end(ThreadKey { job, thread: ThreadId(0) });
            world.cancel(job);
            world.run(0.1);
            jobs.push_back(submit(world, 1, 1, 230 * MB));
            world.run(1.0);
        }
    };
    replace_jobs(&mut world, 20);
    let before = world.issued.len();
    replace_jobs(&mut world, 60);
    assert_eq!(world.issued[before..], [], "{}", world.picture());
    assert!(world.ledger.used(1, 60.0) > 3.6, "{}", world.ledger.used(1, 60.0));
}
