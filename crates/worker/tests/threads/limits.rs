//! The lease, the rate, the sharing of runners, and the sandbox.

use crate::support::programs::c;
use crate::support::{FIRST, PATIENCE, Plan, Rig};
use std::time::{Duration, Instant};
use tidewater_model::{PAGE_BYTES, PageSet, ThreadId};
use tidewater_worker::lease_clock;

const MOMENT: Duration = Duration::from_millis(10);

async fn start_tallies(ranks: u64) -> Rig {
    let mut rig = Plan::new(c("edges"), &["tally"]).ranks(ranks).start();
    rig.until(|rig| rig.threads.values().all(|seen| !seen.stdout.is_empty())).await;
    rig
}

/// How far a `tally` thread has counted.
fn turns(rig: &Rig, id: ThreadId) -> u64 {
    let seen = &rig.threads[&id];
    let address: u64 = seen.text().trim().parse().unwrap();
    let mut page = [0; PAGE_BYTES as usize];
    let pages: PageSet = std::iter::once(address..address + PAGE_BYTES).collect();
    rig.worker(seen.place).memory(None).read(&pages, &mut page).unwrap();
    u64::from_le_bytes(*page.first_chunk().unwrap())
}

async fn eventually(rig: &mut Rig, holds: impl Fn(&Rig) -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds(rig) {
        assert!(Instant::now() < deadline, "gave up waiting");
        rig.pass(Duration::from_millis(1)).await;
    }
}

/// The value of `field` for each of the worker's kernel threads.
fn statuses(rig: &Rig, field: &str) -> Vec<String> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", rig.worker(0).pid())).unwrap();
    let texts =
        tasks.map(|task| std::fs::read_to_string(task.unwrap().path().join("status")).unwrap());
    texts
        .map(|text| text.lines().find_map(|line| line.strip_prefix(field)).unwrap().trim().into())
        .collect()
}

#[tokio::test]
async fn a_worker_that_was_stopped_past_its_lease_runs_no_further() {
    let mut rig = start_tallies(1).await;
    for _ in 0..40 {
        let before = turns(&rig, FIRST);
        rig.worker(0).set_lease(Duration::MAX);
        eventually(&mut rig, |rig| turns(rig, FIRST) > before).await;
        rig.worker(0).stop();
        eventually(&mut rig, |rig| {
            statuses(rig, "State:").iter().all(|state| state.starts_with('T'))
        })
        .await;
        rig.worker(0).set_lease(lease_clock() + MOMENT);
        rig.pass(MOMENT).await;
        let stopped_at = turns(&rig, FIRST);
        rig.worker(0).resume();
        rig.pass(2 * MOMENT).await;
        assert_eq!(turns(&rig, FIRST), stopped_at);
    }
}

#[tokio::test]
async fn no_thread_runs_past_the_lease_but_it_can_still_be_moved() {
    let mut rig = start_tallies(1).await;
    rig.worker(0).set_lease(lease_clock() + 10 * MOMENT);
    rig.pass(10 * MOMENT).await;
    let ended_at = turns(&rig, FIRST);
    rig.pass(10 * MOMENT).await;
    assert_eq!(turns(&rig, FIRST), ended_at);
    rig.move_thread(FIRST, 0).await;
    eventually(&mut rig, |rig| turns(rig, FIRST) > ended_at).await;
    assert_eq!(rig.worker(0).load().runnable_now, 0);
}

#[tokio::test]
async fn a_throttled_worker_keeps_to_its_rate_and_reports_its_demand() {
    let mut rig = start_tallies(5).await;
    rig.worker(0).set_rate(0.1);
    rig.pass(MOMENT).await;
    let (started, cpu_time, load) =
        (Instant::now(), rig.worker(0).cpu_time(), rig.worker(0).load());
    eventually(&mut rig, |rig| rig.worker(0).cpu_time() > cpu_time + 20 * MOMENT).await;
    let wanted = rig.worker(0).load().runnable_time - load.runnable_time;
    let elapsed = started.elapsed();
    assert!(elapsed > Duration::from_millis(1800), "{elapsed:?}");
    assert!((4.5..=5.0).contains(&wanted.div_duration_f64(elapsed)), "{wanted:?} in {elapsed:?}");
}

#[tokio::test]
async fn threads_that_never_yield_all_get_turns() {
    let mut rig = start_tallies(12).await;
    let before: Vec<_> = rig.threads.keys().map(|&id| (id, turns(&rig, id))).collect();
    eventually(&mut rig, |rig| before.iter().all(|&(id, before)| turns(rig, id) > before)).await;
}

#[tokio::test]
async fn an_idle_worker_is_never_woken() {
    let mut rig = Plan::new(c("behave"), &["fail", "3", "0"]).ranks(4).start();
    rig.until(|rig| rig.threads[&ThreadId(3)].exit.is_some()).await;
    let quiet = |rig: &Rig| {
        let before = statuses(rig, "voluntary_ctxt_switches:");
        std::thread::sleep(20 * MOMENT);
        before == statuses(rig, "voluntary_ctxt_switches:")
    };
    eventually(&mut rig, quiet).await;
}

#[tokio::test]
async fn a_thread_that_takes_over_its_worker_can_still_do_nothing() {
    let rig = Plan::new(c("edges"), &["breakout"]).start().finish().await;
    let pid = rig.worker(0).pid();
    // Its channel, the socket on which links are passed, its standard error, and its own means.
    let (program, pagemap) = (c("edges"), format!("/proc/{pid}/pagemap"));
    let mut allowed = vec!["socket:", "socket:", "pipe:", &pagemap, program.to_str().unwrap()];
    allowed.extend(["anon_inode:[eventfd]", "anon_inode:[eventpoll]", "anon_inode:[userfaultfd]"]);
    // The rest of its poller.
    allowed.extend(["anon_inode:[eventpoll]"; 2]);
    allowed.extend(["anon_inode:[eventfd]", "anon_inode:[timerfd]"]);
    allowed.extend(["/memfd:tidewater-files", "anon_inode:[userfaultfd]"]);
    for descriptor in std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap() {
        let target = std::fs::read_link(descriptor.unwrap().path()).unwrap().display().to_string();
        let found = allowed.iter().position(|kind| target.starts_with(kind));
        allowed.remove(found.unwrap_or_else(|| panic!("it holds {target}")));
    }
    assert!(std::fs::read(format!("/proc/{pid}/environ")).unwrap().is_empty());
    let answers = rig.first().text();
    let (seen_pid, answers) = answers.split_once(' ').unwrap();
    assert_eq!(seen_pid, pid.to_string(), "its calls did not reach the kernel");
    assert!(answers.split(' ').all(|answer| answer == (-libc::EPERM).to_string()), "{answers}");
}
