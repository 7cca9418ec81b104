//! The promises hold for thousands of seeds, and the checker notices when they do not.

use rayon::prelude::*;
use tidewater_sim::{
    Bug, Coverage, Violation, run, run_changing, run_coupled, run_in_cells, run_suspending,
    run_wide, run_with_orders,
};

const SEEDS: u64 = 4_000;

#[test]
fn every_promise_holds_through_loss_delay_crashes_and_drift() {
    let run =
        |seed| run(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    let counts = [
        all.faults,
        all.moves,
        all.warm_moves,
        all.settled,
        all.checkpoints,
        all.restores,
        all.messages,
    ];
    assert!(counts.iter().all(|count| *count > SEEDS), "the runs exercise too little: {all:?}");
}

#[test]
fn every_promise_holds_while_stewards_renew_the_leases_and_fail_too() {
    let run = |seed| run_in_cells(seed, None).unwrap_or_else(|why| panic!("seed {seed}: {why:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    assert!(all.stewarded > 100 * SEEDS && all.restores > SEEDS, "too little happens: {all:?}");
}

#[test]
fn every_promise_holds_while_orders_are_withdrawn_and_threads_are_stolen() {
    let run =
        |seed| run_with_orders(seed, None).unwrap_or_else(|why| panic!("seed {seed}: {why:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    let counts = [all.faults, all.moves, all.stolen, all.settled, all.restores];
    println!("{all:?}");
    assert!(counts.iter().all(|count| *count > SEEDS), "the runs exercise too little: {all:?}");
}

#[test]
fn every_promise_holds_and_no_work_is_lost_while_threads_are_suspended_and_resumed() {
    let run = |seed| run_suspending(seed).unwrap_or_else(|why| panic!("seed {seed}: {why:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    let counts = [all.faults, all.moves, all.suspensions, all.restores];
    assert!(counts.iter().all(|count| *count > SEEDS), "the runs exercise too little: {all:?}");
}

#[test]
fn a_lease_that_outlasts_what_the_leader_waits_for_breaks_one_copy() {
    for bug in [Bug::OutlastWarrant, Bug::ForgetWarrants] {
        let caught = |seed| matches!(run_in_cells(seed, Some(bug)), Err(Violation::P1(_)));
        assert!((0..SEEDS).into_par_iter().any(caught), "{bug:?} goes unnoticed");
    }
}

#[test]
fn a_thread_born_before_a_second_node_had_joined_survives_the_loss_of_the_first() {
    for seed in [59_959, 189_871, 237_152, 310_545, 313_905, 542_704, 913_761] {
        assert_eq!(run(seed, None).err(), None, "seed {seed}");
    }
}

#[test]
fn a_seed_always_gives_the_same_run() {
    assert_eq!(format!("{:?}", run(7, None)), format!("{:?}", run(7, None)));
}

fn is_caught(bug: Bug, by: impl Fn(&Violation) -> bool + Sync) {
    // A planted bug may also trip an assertion in the shipped code, which is not the checker's doing.
    let caught = |seed| {
        std::panic::catch_unwind(|| run(seed, Some(bug)))
            .is_ok_and(|run| run.is_err_and(|violation| by(&violation)))
    };
    assert!((0..SEEDS).into_par_iter().any(caught), "{bug:?} goes unnoticed");
}

#[test]
fn skipping_the_fence_breaks_one_copy() {
    is_caught(Bug::SkipFence, |violation| matches!(violation, Violation::P1(_)));
}

#[test]
fn resuming_on_a_timeout_breaks_one_copy() {
    is_caught(Bug::TrustTimeout, |violation| matches!(violation, Violation::P1(_)));
}

#[test]
fn skipping_the_second_copy_loses_a_checkpoint() {
    is_caught(Bug::SkipSecondCopy, |violation| matches!(violation, Violation::P2(_)));
}

#[test]
fn believing_a_restarted_holder_loses_a_checkpoint() {
    is_caught(Bug::TrustOldDisk, |violation| matches!(violation, Violation::P2(_)));
}

#[test]
fn loading_pages_from_a_stale_replica_tears_a_thread() {
    is_caught(Bug::TrustStaleReplica, |violation| matches!(violation, Violation::P2(_)));
}

#[test]
fn skipping_the_log_contradicts_a_message() {
    is_caught(Bug::SkipLog, |violation| matches!(violation, Violation::P3(_)));
}

#[test]
fn every_promise_holds_for_a_job_that_recovers_as_a_whole() {
    let run = |seed| run_coupled(seed, None).unwrap_or_else(|why| panic!("seed {seed}: {why:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    let counts = [all.faults, all.moves, all.checkpoints, all.restores, all.rollbacks];
    assert!(counts.iter().all(|count| *count > SEEDS), "the runs exercise too little: {all:?}");
}

#[test]
fn every_promise_holds_while_a_job_changes_its_kind_of_recovery() {
    let run = |seed| run_changing(seed, None).unwrap_or_else(|why| panic!("seed {seed}: {why:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    let counts = [all.joined, all.left, all.rollbacks];
    assert!(counts.iter().all(|count| *count > SEEDS / 4), "too little happens: {all:?}");
    assert!(all.rebirths > SEEDS / 100, "too few ranks join by their births: {all:?}");
}

#[test]
fn ranks_that_relax_while_their_job_changes_its_kind_of_recovery_are_noticed() {
    for bug in [Bug::RelaxWhileJoining, Bug::RelaxWhileLeaving] {
        let is_caught = |seed| run_changing(seed, Some(bug)).is_err();
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{bug:?} goes unnoticed");
    }
}

#[test]
fn a_seal_that_comes_late_takes_back_no_newer_checkpoint() {
    for seed in [3065, 6210, 9678, 11_340, 12_771] {
        assert_eq!(run_coupled(seed, None).err(), None, "seed {seed}");
    }
}

#[test]
fn each_mistake_in_the_recovery_of_a_whole_job_is_noticed() {
    for bug in [
        Bug::DropCommittedCut,
        Bug::DropMailInFlight,
        Bug::MoveEscapesRollback,
        Bug::ReplayUnstableLog,
        Bug::ShowUnstableOutput,
        Bug::SkipSecondCopy,
        Bug::SkipLog,
    ] {
        let is_caught = |seed| {
            std::panic::catch_unwind(|| run_coupled(seed, Some(bug))).is_ok_and(|run| run.is_err())
        };
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{bug:?} goes unnoticed");
    }
}

#[test]
fn nothing_shown_is_contradicted_by_ranks_that_race_and_cannot_replay() {
    let run = |seed| run_wide(seed, None).unwrap_or_else(|why| panic!("seed {seed}: {why:?}"));
    let all = (0..SEEDS).into_par_iter().map(run).reduce(Coverage::default, |a, b| a + b);
    let counts = [all.faults, all.moves, all.suspensions, all.restores, all.voidings];
    assert!(counts.iter().all(|count| *count > SEEDS), "the runs exercise too little: {all:?}");
}

#[test]
fn a_lost_write_or_a_false_commit_of_a_rank_that_races_is_noticed() {
    for bug in
        [Bug::CommitUnsavedOutput, Bug::KeepVoidOutput, Bug::LoseTentativeWrite, Bug::LoseWrite]
    {
        let is_caught = |seed| {
            let violation = run_wide(seed, Some(bug)).err();
            match bug {
                Bug::LoseWrite => matches!(violation, Some(Violation::P2(_))),
                _ => matches!(violation, Some(Violation::P3(_))),
            }
        };
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{bug:?} goes unnoticed");
    }
}
