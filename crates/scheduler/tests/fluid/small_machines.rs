//! What went wrong on many machines of two cores, which deliver less than they offer.

use tidewater_fluid::{Habit, MB, Node, World};

fn cluster(machines: u32, weights: &[f64]) -> World {
    let node = |id| {
        let mut node = Node::new(id, 2.0, 6500 * MB);
        node.delivers = 0.8;
        node
    };
    World::new((0..machines).map(node), weights)
}

#[test]
fn a_short_job_with_a_rank_for_each_core_stays_on_one_machine() {
    let mut world = cluster(8, &[2.0, 3.0]);
    world.submit(0, 400, MB, Habit::Busy);
    world.run(20.0);
    let shot = world.submit(1, 2, 8 * MB, Habit::Lockstep);
    for _ in 0..15 {
        assert_eq!(world.nodes_of(shot).len(), 1, "\n{}", world.picture());
        world.run(1.0);
    }
}

#[test]
fn crowds_that_only_load_their_data_are_not_moved_and_pack_nobody() {
    let weights = Vec::from_iter([30.0, 30.0].into_iter().chain([1.0; 12]));
    let mut world = cluster(40, &weights);
    world.submit(0, 1600, MB, Habit::Busy);
    world.submit(1, 8, MB, Habit::Busy);
    world.run(10.0);
    let mut loading = std::collections::VecDeque::new();
    for tenant in 2..weights.len() {
        loading.push_back(world.submit(tenant, 200, 8 * MB, Habit::Busy));
        world.run(2.0);
        if loading.len() > 4 {
            world.set_habit(loading.pop_front().unwrap(), Habit::Asleep);
        }
    }
    let moved: u64 = world.threads_moved[2..].iter().sum();
    assert!(moved < 24, "{moved} of their 2,400 threads moved");
    assert!(!world.issued.iter().any(|it| it.reason.contains("fewer machines")));
}

#[test]
fn a_wave_of_small_coupled_jobs_starts_on_the_machines_that_the_borrower_will_leave() {
    let mut world = cluster(60, &[2.0, 3.0]);
    let shot = |world: &mut World| world.submit(1, 2, 8 * MB, Habit::Lockstep);
    let mut shots = Vec::from_iter((0..12).map(|_| shot(&mut world)));
    let borrower = world.submit(0, 4000, MB, Habit::Busy);
    world.run(10.0);
    for _ in 0..60 {
        shots.push(shot(&mut world));
        world.run(0.01);
    }
    world.run(5.0);
    let home = world.nodes_of(borrower);
    shots.retain(|&shot| world.nodes_of(shot).iter().any(|node| home.contains(node)));
    assert!(shots.len() <= 8, "{} shots are beside the borrower", shots.len());
}

#[test]
fn a_job_that_is_read_before_its_first_step_is_not_parted_for_that() {
    let mut world = cluster(8, &[2.0, 3.0]);
    world.submit(0, 400, MB, Habit::Busy);
    world.run(20.0);
    let shot = world.submit(1, 2, 8 * MB, Habit::Busy);
    world.run(1.0);
    world.set_habit(shot, Habit::Lockstep);
    for _ in 0..14 {
        assert_eq!(world.nodes_of(shot).len(), 1, "\n{}", world.picture());
        world.run(1.0);
    }
}
