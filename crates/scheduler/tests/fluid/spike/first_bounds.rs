//! Bounds that the first planner kept, and that are stricter than those in the parent module.

use super::*;

#[test]
fn a_cold_borrower_grows_back_in_little_more_than_the_wires_time() {
    let (floor_s, _, regrow_s) = Story::new(false).cycle("cold spike");
    assert!(regrow_s <= 1.2 * floor_s + 3.5);
}

#[test]
fn a_warm_borrower_grows_back_faster_than_the_wire() {
    let (floor_s, _, regrow_s) = Story::new(true).cycle("warm spike");
    assert!(regrow_s <= 0.35 * floor_s + 3.5);
}

#[test]
fn a_spikes_threads_all_start_where_they_can_stay() {
    for warm in [false, true] {
        let mut story = Story::new(warm);
        story.spike();
        story.run_until(|story| story.machines() <= 7);
        assert_eq!(story.world.threads_moved[SPIKER], 0);
    }
}

#[test]
fn a_second_spike_is_met_as_promptly_as_the_first() {
    let mut story = Story::new(false);
    let [first_s, second_s] = ["first spike", "second spike"].map(|name| story.cycle(name).1);
    assert!(second_s <= 1.1 * first_s);
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_every_owner_always_has_nine_tenths_of_its_share_and_the_borrower_seven_machines() {
    for (jobs, threads, habit, cpu_s, again) in [
        (1, 96, Habit::Lockstep, f64::MAX, false),
        (3, 32, Habit::Lockstep, f64::MAX, false),
        (24, 4, Habit::Lockstep, 17.0, true),
        (24, 4, Habit::Lockstep, 3.0, true),
        (24, 4, Habit::Lockstep, 25.0, false),
        (60, 1, Habit::Busy, 2.0, true),
        (1, 200, Habit::Busy, f64::MAX, false),
        (1, 24, Habit::Busy, f64::MAX, false),
    ] {
        let (story, start_s, widest) = run_owner(jobs, threads, habit, cpu_s, again);
        // Until it ends, the lone shot is one thread too many on four nodes of a large job in lockstep.
        let from_s = if threads > 8 && habit == Habit::Lockstep { 5.25 } else { 0.25 };
        let (worst, _) = story.world.ledger.worst_moment(SPIKER, start_s + from_s);
        assert!(worst >= 0.9 && widest <= 7, "{jobs} jobs of {threads}: {worst:.3}, {widest}");
    }
}

#[test]
fn a_crowded_borrower_stays_on_seven_machines() {
    crowd_a_shrunk_borrower(7);
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_a_spike_that_ends_halfway_has_no_moves_left_a_second_later() {
    let mut story = Story::new(false);
    let spike = story.spike();
    story.run(4.0);
    story.end(spike);
    story.run(1.0);
    assert!(story.world.nodes.iter().all(|node| node.transfers.is_empty()));
}

#[test]
fn bursts_too_short_to_pay_for_a_move_stop_causing_one() {
    burst_ten_times(0);
}

#[test]
fn a_tenant_that_wakes_everywhere_ends_up_on_machines_of_its_own() {
    let mut world = World::uniform(12, 1.0, &[1.0, 1.0]);
    let owner = world.submit(0, 120, MB, Habit::Asleep);
    world.run(5.0);
    world.submit(1, 120, MB, Habit::Busy);
    world.run(5.0);
    world.set_habit(owner, Habit::Busy);
    world.run(3.0);
    assert!((6..=7).contains(&world.nodes_of(owner).len()));
    assert!(world.nodes.iter().filter(|node| node.workers.len() == 1).count() >= 10);
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_a_large_cluster_shrinks_in_one_wave_within_racks() {
    let (mut world, borrower, _) = spike_on_racks();
    let orders = world.issued.len();
    world.run_until(6.0, |world| world.nodes_of(borrower).len() <= 100);
    // One more order gives the owner a node in common with the borrower.
    let bridges = world.issued.extract_if(.., |issued| issued.order.job != borrower);
    assert!(bridges.map(|issued| issued.order.threads).sum::<u64>() <= 1);
    assert_eq!(world.issued.len(), orders);
    assert!(world.issued.iter().all(|issued| issued.from.0 / 40 == issued.order.to.0 / 40));
}

#[test]
fn a_borrower_that_gives_up_a_tenth_of_a_large_cluster_keeps_one_spare_node() {
    take_a_tenth_of_a_large_cluster(271);
}
