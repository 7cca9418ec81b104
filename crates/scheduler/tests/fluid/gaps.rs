//! Placement beside jobs whose threads wait for one another, or take long to move.

use crate::fairness::assert_fair;
use tidewater_fluid::{Habit, MB, World};

#[test]
fn a_packed_borrower_takes_the_cpu_that_ranks_cannot_use() {
    let mut world = World::uniform(12, 1.5, &[2.0, 3.0]);
    let borrower = world.submit(0, 600, MB, Habit::Busy);
    world.run(10.0);
    // Each rank is due nearly a whole CPU, and so leaves a third of its node.
    world.submit(1, 11, MB, Habit::Lockstep);
    world.run(90.0);
    assert_fair("ranks that leave gaps", &world);
    let nearly_empty = world.counts(borrower).into_iter().filter(|&count| count <= 2).count();
    assert!(nearly_empty >= 3, "\n{}", world.picture());
}

#[test]
fn large_threads_take_turns_on_a_link_to_idle_cpus() {
    let mut world = World::uniform(5, 1.0, &[1.0]);
    (1..5).for_each(|node| world.set_draining(node, true));
    let job = world.submit(0, 5, 250 * MB, Habit::Busy);
    world.run(10.0);
    (1..5).for_each(|node| world.set_draining(node, false));
    world.run_until(30.0, |world| {
        assert!(world.planner.orders(world.nodes[0].member.id).len() <= 2);
        world.nodes_of(job).len() == 5
    });
}
