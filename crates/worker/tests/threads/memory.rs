//! What a thread is charged, and what its node sees of its pages.

use crate::support::programs::c;
use crate::support::{FIRST, PATIENCE, Pages, Plan};
use std::time::Instant;
use tidewater_model::{EXTENT_SPACE, PAGE_BYTES, ThreadId};

const MIB: u64 = 1 << 20;

#[tokio::test]
async fn waits_for_memory_are_not_counted_as_waits_for_other_threads() {
    let mut rig = Plan::new(c("behave"), &["breathe", "400"]).start();
    rig.until(|rig| rig.first().text().contains("grown")).await;
    assert!(rig.first().needs > 0);
    assert_eq!(rig.worker(0).load().waits, 0);
}

#[tokio::test]
async fn a_heap_outgrows_its_home_and_asks_rarely() {
    let mut rig = Plan::new(c("behave"), &["breathe", "400"]).start();
    rig.until(|rig| rig.first().text().contains("grown")).await;
    assert!(rig.first().extents.len() > 2 && rig.first().needs < 20, "{}", rig.first().needs);
    rig.move_thread(FIRST, 1).await;
    rig.until(|rig| rig.first().text().contains("shrunk")).await;
}

#[tokio::test]
async fn a_heap_that_is_freed_is_no_longer_charged_or_resident() {
    let mut plan = Plan::new(c("behave"), &["breathe", "256"]);
    plan.job.home_bytes = 1 << 30;
    let mut rig = plan.start();
    rig.until(|rig| rig.first().text().contains("grown")).await;
    assert!((256 * MIB..300 * MIB).contains(&rig.first().charge_bytes));
    assert!(rig.worker(0).resident_bytes() >= 250 * MIB);
    rig.until(|rig| rig.first().text().contains("shrunk")).await;
    assert!(rig.first().charge_bytes < 10 * MIB, "{}", rig.first().charge_bytes);
}

async fn assert_hog_stops_near_32_mib(plan: Plan, reason: &str) {
    let rig = plan.start().finish().await;
    let (got_mib, complaints) =
        (rig.first().text().trim().parse().unwrap(), rig.first().complaints());
    assert!((30..32).contains::<u64>(&got_mib), "{got_mib}");
    assert!(complaints.lines().count() == 1 && complaints.contains(reason), "{complaints}");
}

#[tokio::test]
async fn past_its_cap_a_thread_gets_enomem_and_one_line() {
    let mut plan = Plan::new(c("behave"), &["hog"]);
    plan.job.spec.memory_cap_bytes = Some(32 * MIB);
    assert_hog_stops_near_32_mib(plan, "--memory").await;
}

#[tokio::test]
async fn a_thread_can_use_its_quota_to_the_end() {
    let plan = Plan { quota_bytes: 32 * MIB, ..Plan::new(c("behave"), &["hog"]) };
    assert_hog_stops_near_32_mib(plan, "the quota is used up").await;
}

#[tokio::test]
async fn a_stack_is_charged_as_it_grows() {
    let rig = Plan::new(c("edges"), &["deep", "9"]).start().finish().await;
    assert!((9 * MIB..11 * MIB).contains(&rig.first().charge_bytes));
    rig.succeed().await;
    let rig = Plan { quota_bytes: 4 * MIB, ..Plan::new(c("edges"), &["deep", "9"]) }
        .start()
        .finish()
        .await;
    assert!(
        rig.first().exit.clone().unwrap().reason.unwrap().contains("out of memory for its stack")
    );
}

#[tokio::test]
async fn only_what_a_thread_wrote_is_copied_again() {
    if !tidewater_worker::probe().dirty_tracking {
        return eprintln!("skipped: this kernel cannot track writes");
    }
    let mut rig = Plan::new(c("behave"), &["hold", "16"]).start();
    rig.until(|rig| !rig.first().stdout.is_empty()).await;
    let mut pages = Pages::default();
    assert!((16 * MIB..19 * MIB).contains(&rig.update(FIRST, &mut pages).bytes()));
    for ahead in [false, true, false] {
        let said = rig.first().stdout.len();
        rig.until(|rig| rig.first().stdout.len() > said).await;
        assert!(rig.update(FIRST, &mut pages).bytes() <= 8 * PAGE_BYTES);
        if ahead {
            rig.move_ahead_of_pages(FIRST).await;
        } else {
            rig.move_thread(FIRST, 2).await;
        }
    }
}

#[tokio::test]
async fn a_dead_workers_memory_is_an_error_and_never_empty() {
    let mut rig = Plan::new(c("behave"), &["spin"]).start();
    rig.until(|rig| !rig.first().stdout.is_empty()).await;
    let (memory, extents) = (rig.worker(0).memory(None), rig.first().extents.clone());
    let present = memory.scan(&extents).unwrap().present;
    drop(rig);
    let deadline = Instant::now() + PATIENCE;
    while let Ok(scan) = memory.scan(&extents) {
        assert!(scan.present == present && Instant::now() < deadline);
    }
    assert!(memory.read(&present, &mut vec![0; present.bytes() as usize]).is_err());
}

#[tokio::test]
async fn one_worker_holds_fifteen_thousand_threads() {
    const THREADS: u64 = 15_000;
    let mut rig = Plan::new(c("behave"), &["fail", "15000", "0"]).ranks(THREADS + 1).start();
    rig.until(|rig| rig.threads[&ThreadId(THREADS)].exit.is_some()).await;
    assert!(rig.threads.values().all(|seen| seen.charge_bytes > 0));
    assert!(rig.worker(0).resident_bytes() / THREADS <= 128 << 10);
}

#[tokio::test]
async fn a_worker_counts_its_threads_mappings_as_the_kernel_does() {
    let mut rig = Plan::new(c("guards"), &[]).ranks(5).start();
    rig.until(|rig| rig.threads.values().all(|seen| seen.text().contains("ready"))).await;
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", rig.worker(0).pid())).unwrap();
    let start = |line: &str| u64::from_str_radix(line.split('-').next().unwrap(), 16).unwrap();
    let mappings = maps.lines().filter(|line| EXTENT_SPACE.contains(&start(line))).count() as u64;
    // Each has one fence, above its break, which would make way and so is not counted.
    let mappings = mappings - 5 * 2;
    let deadline = Instant::now() + PATIENCE;
    while rig.worker(0).load().mappings != mappings {
        assert!(Instant::now() < deadline, "{:?} against {maps}", rig.worker(0).load());
    }
    assert_eq!(rig.worker(0).load().mapped_threads, 5);
}
