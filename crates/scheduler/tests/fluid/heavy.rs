//! A borrower with few, large threads, beside ranks in lockstep, as in `spike-heavy`.

use crate::fairness::assert_at_rest;
use tidewater_fluid::{Habit, MB, Node, Thread, World};
use tidewater_model::{CpuNeed, JobId};

/// Each rank but the first computes for `busy_part` of a step.
fn submit_ranks(world: &mut World, ranks: u64, busy_part: f64) -> JobId {
    let job = world.admit(1, ranks, Habit::Lockstep, CpuNeed::Level(1));
    let rank = |_: &mut World, rank| Thread {
        work: if rank == 0 { 1.0 } else { busy_part },
        ..Thread::newborn(500 * MB)
    };
    world.place_ranks(job, rank).unwrap();
    job
}

#[test]
fn large_threads_keep_a_spare_machine_and_grow_back_without_moving_a_rank() {
    for busy_part in [0.95, 0.94, 0.93] {
        let link = Some(4_000_000_000);
        let node = |id| Node::new(id, 4.0, 8000 * MB).with(|it| it.link_bits_per_s = link);
        let mut world = World::new((0..6).map(node), &[1.0, 2.0]);
        submit_ranks(&mut world, 5, busy_part);
        world.run(1.0);
        world.submit_together(0..1, 24, 500 * MB, Habit::Busy);
        let borrower = *world.jobs.keys().last().unwrap();
        world.run(39.0);

        let spike = submit_ranks(&mut world, 11, busy_part);
        world.run_until(4.0, |world| world.nodes_of(borrower).len() == 4);
        world.run(56.0);
        assert_eq!(world.nodes_of(borrower).len(), 4, "\n{}", world.picture());

        world.cancel(spike);
        world.run_until(5.0, |world| world.counts(borrower).iter().all(|&it| it <= 5));
        world.run(30.0);
        assert!(world.ledger.used(0, 20.0) > 18.9, "\n{}", world.picture());
        assert!(world.threads_moved[0] <= 14, "{:?}", world.threads_moved);
        assert_eq!(world.threads_moved[1], 0);
        assert_at_rest(&mut world, 60.0);
    }
}
