//! A thread can be moved or rolled back at any instant, and cannot tell.

use crate::support::programs::{c, compile, native, rust};
use crate::support::{FIRST, Pages, Plan};
use rand::Rng;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tidewater_model::CpuNeed;

/// Runs the program again and again until it has been moved `least` times.
async fn moves_unnoticed(program: PathBuf, args: &[&str], least: u64, adjust: impl Fn(&mut Plan)) {
    // Linux would refuse to `mremap` across the pieces that this one makes.
    let run = |rank| {
        if args[0] == "remap" {
            "intact\n".into()
        } else {
            native(&program, args, rank, Path::new("."))
        }
    };
    let expected = [0, 1].map(run);
    let mut moves = 0;
    while moves < least {
        let mut plan = Plan::new(program.clone(), args).ranks(2);
        adjust(&mut plan);
        let mut rig = plan.start();
        moves += rig.shuffle().await;
        for (seen, expected) in rig.threads.values().zip(&expected) {
            assert!(seen.text() == *expected, "{:?} {}", seen.exit, seen.complaints());
        }
        rig.succeed().await;
    }
}

#[tokio::test]
async fn rust_crates_with_global_state_survive_moves() {
    moves_unnoticed(rust("globals"), &["300"], 1000, |_| ()).await;
}

#[tokio::test]
async fn c_survives_moves() {
    moves_unnoticed(c("state"), &["100"], 1000, |_| ()).await;
}

#[tokio::test]
async fn cpp_survives_moves_while_unwinding() {
    let Some(program) = compile("g++", "unwind.cpp") else { return };
    moves_unnoticed(program, &["100"], 1000, |_| ()).await;
}

#[tokio::test]
async fn fortran_survives_moves() {
    let Some(program) = compile("gfortran", "heat.f90") else { return };
    moves_unnoticed(program, &["100"], 1000, |_| ()).await;
}

#[tokio::test]
async fn every_vector_register_survives_moves() {
    moves_unnoticed(c("edges"), &["vectors", "500"], 1000, |_| ()).await;
}

#[tokio::test]
async fn scans_miss_no_change_however_memory_is_remapped() {
    moves_unnoticed(c("edges"), &["remap", "50000"], 2000, |_| ()).await;
}

#[tokio::test]
async fn threads_move_without_dirty_tracking() {
    moves_unnoticed(c("edges"), &["remap", "20000"], 300, |plan| plan.tracked = false).await;
}

#[tokio::test]
async fn threads_move_with_cpuid_masked() {
    if !tidewater_worker::probe().cpu.can_mask {
        return eprintln!("skipped: this processor cannot fault on CPUID");
    }
    moves_unnoticed(rust("globals"), &["100"], 100, |plan| plan.job.cpu = CpuNeed::Level(2)).await;
}

#[tokio::test]
async fn mail_arrives_while_both_ends_move() {
    let mut rig = Plan::new(rust("storm"), &["60"]).ranks(3).start();
    rig.shuffle().await;
    assert_eq!(rig.succeed().await, "rank 0 received 180\n");
}

#[tokio::test]
async fn mail_arrives_between_workers_whose_timers_have_slack() {
    let plan = Plan::new(rust("storm"), &["60"]).ranks(3);
    let mut rig = Plan { timer_slack: Duration::from_millis(20), ..plan }.start();
    rig.shuffle().await;
    assert_eq!(rig.succeed().await, "rank 0 received 180\n");
}

#[tokio::test]
async fn a_thread_that_runs_ahead_of_its_pages_waits_for_just_those_it_needs() {
    if !tidewater_worker::probe().post_copy {
        return eprintln!("skipped: this kernel cannot land a thread with pages missing");
    }
    let mut rig = Plan::new(c("edges"), &["chain", "3000"]).start();
    while !rig.has_finished() {
        rig.move_ahead_of_pages(FIRST).await;
        rig.roll_back_after(FIRST, Duration::from_millis(2), &mut Pages::default()).await;
    }
    assert!(rig.first().faults > 0);
    assert_unbroken(&rig.succeed().await, 3000);
}

fn assert_unbroken(chain: &str, steps: usize) {
    let links: Vec<_> = chain.lines().map(|line| line.split_once(' ').unwrap()).collect();
    assert_eq!(links.len(), steps);
    assert!(links.windows(2).all(|pair| pair[0].1 == pair[1].0), "{chain}");
}

#[tokio::test]
async fn a_restored_thread_repeats_its_clocks_addresses_and_randomness() {
    let mut rng = tidewater_seed::rng();
    let mut rig = Plan::new(c("edges"), &["chain", "2000"]).start();
    let mut pages = Pages::default();
    while !rig.has_finished() {
        rig.roll_back_after(FIRST, Duration::from_millis(rng.random_range(0..20)), &mut pages)
            .await;
        rig.pass(Duration::from_millis(rng.random_range(0..4))).await;
    }
    assert_unbroken(&rig.succeed().await, 2000);
}

#[tokio::test]
async fn a_replay_from_birth_asks_for_nothing_that_it_was_granted() {
    let mut rig = Plan::new(c("behave"), &["hold", "100"]).start();
    rig.until(|rig| !rig.first().stdout.is_empty()).await;
    let (needs, charge_bytes, said) =
        (rig.first().needs, rig.first().charge_bytes, rig.first().stdout.len());
    rig.restore_from_birth(FIRST).await;
    assert_eq!(rig.first().charge_bytes, charge_bytes);
    rig.until(|rig| rig.first().stdout.len() > said).await;
    assert_eq!((rig.first().needs, rig.first().extents.len()), (needs, 2));
}

#[tokio::test]
async fn a_sleep_is_never_cut_short_by_a_move() {
    let mut rig = Plan::new(c("behave"), &["nap", "20"]).start();
    while rig.first().text().lines().count() < 10 {
        rig.move_thread(FIRST, 0).await;
        rig.pass(Duration::from_millis(3)).await;
        assert_eq!(rig.first().exit, None, "{}", rig.first().complaints());
    }
}
