//! A thread of several cores gives Linux's answers to racy programs, and loses no write as it moves.

use crate::support::programs::c;
use crate::support::{FIRST, Pages, Plan, Rig};
use rand::Rng;
use std::time::Duration;

const ENDLESS: &str = "1000000000";

fn plan(args: &[&str]) -> Plan {
    let mut plan = Plan::new(c("parallel"), args);
    (plan.job.spec.cpus, plan.runners) = (4, 4);
    plan
}

/// Waits until the program has checked itself twice more, of which once wholly after now.
async fn await_checks(rig: &mut Rig) {
    let rounds = |rig: &Rig| rig.first().text().matches("ok").count();
    let before = rounds(rig);
    rig.until(|rig| rounds(rig) >= before + 2 || rig.has_finished()).await;
    assert_eq!(rig.first().exit, None, "{}", rig.first().complaints());
}

/// Runs so many rounds in peace, and then a tenth as many while it is moved.
async fn holds(mode: &str, rounds: u32) {
    plan(&[mode, &rounds.to_string()]).start().succeed().await;
    let mut rig = plan(&[mode, &rounds.div_ceil(10).to_string()]).start();
    let mut rng = tidewater_seed::rng();
    while !rig.has_finished() {
        if tidewater_worker::probe().post_copy && rng.random_ratio(1, 4) {
            rig.move_ahead_of_pages(FIRST).await;
        } else {
            rig.move_thread(FIRST, rng.random_range(0..3)).await;
        }
        rig.pass(Duration::from_millis(rng.random_range(0..10))).await;
    }
    rig.succeed().await;
}

#[tokio::test]
async fn os_threads_and_programs_run_at_the_same_time() {
    if std::thread::available_parallelism().unwrap().get() < 2 {
        return eprintln!("skipped: this takes two cores");
    }
    plan(&["overlap", "1"]).start().succeed().await;
    plan(&["programs", "1"]).start().succeed().await;
}

#[tokio::test]
async fn mutexes_of_every_kind_exclude_and_survive_their_owners() {
    holds("mutexes", 30).await;
}

#[tokio::test]
async fn a_fault_whose_cause_another_has_removed_is_no_crash() {
    holds("first_stores", 20).await;
}

#[tokio::test]
async fn no_store_is_lost_while_a_view_is_read_again() {
    holds("changing_view", 20).await;
}

#[tokio::test]
async fn all_mappings_of_a_page_agree() {
    holds("three_mappings", 20).await;
}

#[tokio::test]
async fn each_process_keeps_its_guards_while_another_makes_calls() {
    holds("guards", 3).await;
}

#[tokio::test]
async fn a_fork_copies_the_memory_of_one_instant() {
    holds("forks", 10).await;
}

#[tokio::test]
async fn bytes_may_change_while_a_call_uses_them() {
    holds("changing_bytes", 20).await;
}

#[tokio::test]
async fn no_signal_is_lost() {
    holds("signals", 5).await;
}

#[tokio::test]
async fn no_clock_goes_back_between_os_threads() {
    holds("clocks", 20).await;
}

#[tokio::test]
async fn one_that_waits_for_memory_holds_up_no_other_even_through_a_move() {
    let mut plan = plan(&["growth", "1"]);
    plan.unanswered_bytes = 1 << 30;
    let mut rig = plan.start();
    rig.until(|rig| rig.first().is_unanswered).await;
    for _ in 0..3 {
        let lines = rig.first().text().lines().count();
        rig.until(|rig| rig.first().text().lines().count() > lines + 50).await;
        rig.move_thread(FIRST, 0).await;
    }
    rig.plan.unanswered_bytes = u64::MAX;
    rig.move_thread(FIRST, 0).await;
    rig.succeed().await;
}

#[tokio::test]
async fn no_write_is_lost_as_the_last_page_arrives() {
    if !tidewater_worker::probe().post_copy {
        return eprintln!("skipped: this kernel cannot land a thread with pages missing");
    }
    let mut rig = plan(&["frequent_writes", ENDLESS, "4"]).start();
    await_checks(&mut rig).await;
    for _ in 0..40 {
        let mut pages = rig.move_ahead_of_pages(FIRST).await;
        rig.move_by_changes(FIRST, &mut pages).await;
    }
    await_checks(&mut rig).await;
}

#[tokio::test]
async fn no_write_is_lost_as_a_clean_span_gets_a_huge_page() {
    let (mut rig, mut pages) = (plan(&["rare_writes", ENDLESS, "64"]).start(), Pages::default());
    await_checks(&mut rig).await;
    for _ in 0..12 {
        rig.move_by_changes(FIRST, &mut pages).await;
        rig.pass(Duration::from_millis(400)).await;
    }
    await_checks(&mut rig).await;
}
