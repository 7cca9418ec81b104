//! Each test spoils one thing in a run whose figures are known by hand.

mod lost;
mod net;

use super::*;
use crate::{scenario::Fault, trace::*};

const BORROWER: usize = 0;
const OWNER: usize = 1;
const MB: u64 = 1_000_000;
const SPIKE: Span = Span { from: 30.0, until: 90.0 };
const CYCLE: Span = Span { from: 0.0, until: 120.0 };

/// Eight one-CPU nodes on 100 MB/s links. The borrower has ten 50 MB threads on each, and the
/// owner is due three quarters of the CPUs during the spike. It gets them at once; the borrower
/// is on two nodes from 40 s until 95 s.
fn run() -> Trace {
    let node = |nth| Node {
        machine: format!("m{nth}"),
        cpus: 1.0,
        memory_bytes: 4000 * MB,
        link_bits_per_s: Some(800 * MB),
        ..Node::default()
    };
    let tenant = |name: &str, weight| Tenant {
        name: name.into(),
        group: name.into(),
        weight,
        max_threads: None,
    };
    let threads =
        (0..80).map(|nth| PlacedThread { tenant: BORROWER, node: nth / 10, bytes: 50 * MB });
    let mut trace = Trace {
        nodes: (0..8).map(node).collect(),
        tenants: vec![tenant("borrower", 1.0), tenant("owner", 3.0)],
        spike: Some(SPIKE),
        cycle: CYCLE,
        share_window_s: 60.0,
        demands: vec![
            Demand { tenant: BORROWER, during: CYCLE, cpus: 80.0, ..Demand::default() },
            Demand { tenant: OWNER, during: SPIKE, cpus: 20.0, spike: true, ..Demand::default() },
        ],
        before: threads.collect(),
        ..Trace::default()
    };
    for at in (0..=2400).map(|tick| f64::from(tick) / 20.0) {
        let owner_s = 6.0 * SPIKE.overlap_s(Span { from: 0.0, until: at });
        trace.samples.push(Sample {
            at,
            cpu_s: vec![8.0 * at - owner_s, owner_s],
            ..Sample::default()
        });
        trace.views.push(View { at, threads: vec![80, 0], ..View::default() });
    }
    place(&mut trace, 0.0..121.0, [10; 8]);
    place(&mut trace, 40.0..95.0, [40, 40, 0, 0, 0, 0, 0, 0]);
    trace
}

fn place(trace: &mut Trace, during: std::ops::Range<f64>, threads: [u64; 8]) {
    for (view, sample) in trace.views.iter_mut().zip(&mut trace.samples) {
        if during.contains(&view.at) {
            let loads =
                threads.map(|threads| Load { threads, bytes: threads * 50 * MB, cpus: 0.0 });
            view.nodes = Vec::from(loads.map(|load| NodeView {
                up: true,
                loads: [(BORROWER, load)].into(),
                unloaded_bytes: Some(0),
                sent: Sent::default(),
            }));
            sample.memory = Vec::from(loads.map(|load| Memory {
                workers_bytes: [(BORROWER, load.bytes)].into(),
                node_bytes: 10 * MB,
                files_bytes: Some(0),
            }));
        }
    }
}

fn starve(trace: &mut Trace, tenant: usize, cpus: f64, during: Span) {
    for sample in &mut trace.samples {
        sample.cpu_s[tenant] -= cpus * during.overlap_s(Span { from: 0.0, until: sample.at });
    }
}

#[track_caller]
fn assert_near(value: Option<f64>, expected: f64) {
    assert!(value.is_some_and(|value| (value - expected).abs() < 1e-3), "{value:?} != {expected}");
}

#[test]
fn a_flawless_run_has_the_figures_worked_out_by_hand() {
    let figures = Figures::of(&run());
    assert_near(figures.spike.handover_s, 10.0);
    assert_near(figures.spike.share_s, 0.25);
    assert_near(figures.spike.regrow_s, 5.0);
    assert_near(figures.share_error, 0.0);
    // Six nodes' 500 MB each, into two links.
    assert_near(figures.spike.floor_s, 15.0);
}

#[test]
fn sleepers_and_a_short_job_before_the_spike_make_no_borrower() {
    let mut trace = run();
    trace.tenants.push(Tenant { name: "small".into(), ..trace.tenants[BORROWER].clone() });
    trace.samples.iter_mut().for_each(|sample| sample.cpu_s.push(0.0));
    trace.views.iter_mut().for_each(|view| view.threads.push(8));
    for (during, cpus) in [(CYCLE, 0.0), (Span { from: 10.0, until: 11.0 }, 1.0)] {
        trace.demands.push(Demand { tenant: 2, during, cpus, ..Demand::default() });
    }
    assert_near(Figures::of(&trace).spike.handover_s, 10.0);
}

#[test]
fn one_spare_machine_is_allowed_and_a_second_is_not() {
    let mut trace = run();
    place(&mut trace, 35.0..40.0, [30, 30, 20, 0, 0, 0, 0, 0]);
    assert_near(Figures::of(&trace).spike.handover_s, 5.0);
    place(&mut trace, 80.0..91.0, [30, 30, 19, 1, 0, 0, 0, 0]);
    assert_eq!(Figures::of(&trace).spike.handover_s, None);
}

#[test]
fn the_handover_waits_for_threads_that_are_nowhere() {
    let mut trace = run();
    place(&mut trace, 40.0..42.0, [40, 39, 0, 0, 0, 0, 0, 0]);
    assert_near(Figures::of(&trace).spike.handover_s, 12.0);
}

#[test]
fn the_handover_waits_for_pages_that_are_parked_on_a_source() {
    let (mut trace, size_bytes, sent_bytes) = (run(), 50 * MB, 50 * MB);
    let landed = |landed_at| Move {
        landed_at,
        tenant: BORROWER,
        from: 7,
        to: 0,
        size_bytes,
        sent_bytes,
        pause_ms: 3.0,
    };
    // The second leaves after the borrower has grown back.
    trace.moves = vec![landed(44.0), landed(100.0)];
    assert_near(Figures::of(&trace).spike.handover_s, 14.0);
}

#[test]
fn the_handover_waits_for_memory_wherever_it_lingers() {
    let lingerings: [fn(&mut Memory); 4] = [
        |memory| memory.workers_bytes = [(BORROWER, 100 * MB)].into(),
        |memory| memory.node_bytes += 100 * MB,
        |memory| memory.files_bytes = Some(100 * MB),
        |memory| memory.files_bytes = None,
    ];
    for linger in lingerings {
        let mut trace = run();
        let samples = trace.samples.iter_mut().filter(|sample| (40.0..47.0).contains(&sample.at));
        samples.for_each(|sample| linger(&mut sample.memory[5]));
        assert_near(Figures::of(&trace).spike.handover_s, 17.0);
    }
}

#[test]
fn growth_on_a_node_that_was_seen_clear_is_not_the_borrowers() {
    let mut trace = run();
    place(&mut trace, 35.0..40.0, [30, 20, 20, 10, 0, 0, 0, 0]);
    let samples = trace.samples.iter_mut().filter(|sample| sample.at > 36.0);
    samples.for_each(|sample| sample.memory[5].node_bytes += 300 * MB);
    assert_near(Figures::of(&trace).spike.handover_s, 10.0);
}

#[test]
fn a_slow_native_run_cannot_make_work_worth_more_than_the_cpu_that_it_got() {
    let mut trace = run();
    let (outcome, worth_cpu_s) = (Outcome::Right, Some(2000.0));
    trace.jobs.push(Job { tenant: OWNER, lived: SPIKE, outcome, worth_cpu_s, ..Job::default() });
    let figures = Figures::of(&trace);
    assert_near(figures.useful_work, 360.0 / 960.0);
    assert_eq!(figures.faster_than_native, ["owner"]);
}

#[test]
fn a_share_that_is_lost_again_was_not_kept() {
    let mut trace = run();
    starve(&mut trace, OWNER, 6.0, Span { from: 60.0, until: 60.1 });
    let spike = Figures::of(&trace).spike;
    assert_near(spike.share_first_s, 0.25);
    assert_near(spike.share_s, 30.35);
    assert_near(spike.handover_s, 30.35);
}

#[test]
fn memory_can_need_more_machines_than_the_share_does() {
    let mut trace = run();
    trace.nodes.iter_mut().for_each(|node| node.memory_bytes = 1000 * MB);
    let spike = Figures::of(&trace).spike;
    assert_eq!(spike.borrowers[0].fewest_machines, 4);
    assert_near(spike.floor_s, 5.0);
}

#[test]
fn the_floor_counts_a_large_thread_only_if_it_must_move() {
    let mut trace = run();
    trace.samples.iter_mut().for_each(|sample| sample.memory.clear());
    trace.before.iter_mut().for_each(|thread| thread.bytes = MB);
    trace.before[70].bytes = 900 * MB;
    trace.before[60].bytes = 800 * MB;
    assert_near(Figures::of(&trace).spike.floor_s, 0.3);
    trace.before[50].bytes = 700 * MB;
    assert_near(Figures::of(&trace).spike.floor_s, 7.0);
}

#[test]
fn untouched_memory_does_not_raise_the_floor() {
    let mut trace = run();
    trace.before.iter_mut().for_each(|thread| thread.bytes += 20 * MB);
    assert_near(Figures::of(&trace).spike.floor_s, 15.0);
}

#[test]
fn an_uneven_spread_has_not_regrown() {
    let mut trace = run();
    place(&mut trace, 95.0..99.0, [13, 10, 10, 10, 10, 9, 9, 9]);
    assert_near(Figures::of(&trace).spike.regrow_s, 9.0);
}

/// `run`, with one more thread of this size on the first node.
fn regrowth_beside(bytes: u64, threads: [u64; 8]) -> Option<f64> {
    let mut trace = run();
    place(&mut trace, 95.0..121.0, threads);
    trace.before.push(PlacedThread { tenant: BORROWER, node: 0, bytes });
    for view in &mut trace.views {
        let load = view.nodes[0].loads.get_mut(&BORROWER).unwrap();
        (load.threads, load.bytes) = (load.threads + 1, load.bytes + bytes);
        view.threads[BORROWER] += 1;
    }
    Figures::of(&trace).spike.regrow_s
}

#[test]
fn a_thread_too_large_for_any_even_part_is_left_out_and_no_other_is() {
    assert_near(regrowth_beside(2000 * MB, [10; 8]), 5.0);
    // Its machine must still have its part of the rest, no more and no less.
    assert_eq!(regrowth_beside(2000 * MB, [13, 10, 10, 10, 10, 9, 9, 9]), None);
    assert_eq!(regrowth_beside(2000 * MB, [7, 11, 11, 11, 10, 10, 10, 10]), None);
    assert_eq!(regrowth_beside(2000 * MB, [0, 12, 12, 12, 11, 11, 11, 11]), None);
    assert_eq!(regrowth_beside(2000 * MB, [10, 13, 10, 10, 10, 9, 9, 9]), None);
    // An even part is 575 MB here, so this one counts.
    assert_eq!(regrowth_beside(600 * MB, [10; 8]), None);
}

#[test]
fn the_share_error_is_that_of_the_worst_window() {
    let mut trace = run();
    starve(&mut trace, BORROWER, 1.0, Span { from: 50.0, until: 80.0 });
    let figures = Figures::of(&trace);
    assert_near(figures.share_error, 30.0 / 120.0);
    assert_eq!(figures.share_error_tenant.as_deref(), Some("borrower"));
}

#[test]
fn a_fault_is_left_out_only_until_its_threads_are_back() {
    let mut trace = run();
    let during = Span { from: 100.0, until: 121.0 };
    trace.outages.push(Outage { node: 7, fault: Fault::Crash, during });
    place(&mut trace, 104.0..121.0, [20, 10, 10, 10, 10, 10, 10, 0]);
    starve(&mut trace, BORROWER, 1.0, during);
    starve(&mut trace, BORROWER, 7.0, Span { from: 100.0, until: 104.0 });
    let figures = Figures::of(&trace);
    assert_eq!(figures.recovery_s, [4.0]);
    assert_near(figures.share_error, 0.0);
}

#[test]
fn redone_work_and_wrong_answers_are_not_useful() {
    let job = |outcome, progress: &[(f64, u64)]| Job {
        lived: Span { from: 0.0, until: 200.0 },
        outcome,
        progress: progress.into(),
        worth_cpu_s: Some(240.0),
        ..Job::default()
    };
    let mut trace = run();
    trace.jobs = vec![
        job(Outcome::Right, &[(100.0, 50), (200.0, 100)]),
        // The same work, of which it reported every unit twice.
        job(Outcome::Right, &[(100.0, 200)]),
        job(Outcome::Cancelled, &[(100.0, 20)]),
        job(Outcome::Wrong("no".into()), &[(100.0, 100)]),
    ];
    let figures = Figures::of(&trace);
    assert_near(figures.useful_work, (120.0 + 240.0 + 24.0) / 960.0);
    assert_eq!(figures.wrong_answers, 1);
}

#[test]
fn only_trips_across_busy_links_during_the_handover_count() {
    let mut trace = run();
    let (size_bytes, sent_bytes) = (MB, MB);
    let moved =
        Move { landed_at: 35.0, tenant: 0, from: 7, to: 0, size_bytes, sent_bytes, pause_ms: 3.0 };
    trace.moves.push(moved);
    let trip =
        |due_at, from, via, took_ms| Trip { kind: Bystander::Named, due_at, took_ms, from, via };
    for easy in [trip(35.0, 7, 7, 0.1), trip(35.0, 3, 4, 0.1), trip(50.0, 7, 3, 0.1)] {
        trace.trips.extend([easy; 200]);
    }
    trace.trips.extend([trip(35.0, 7, 3, 9.0), trip(10.0, 7, 3, 0.5)]);
    let spike = Figures::of(&trace).spike;
    assert_eq!((spike.bystander_p99_ms, spike.bystander_quiet_p99_ms), (Some(9.0), Some(0.5)));
}

#[test]
fn what_a_machine_does_not_deliver_is_nobodys_loss_but_idle_time_is() {
    let short_by_a_fifth = |idle_cpus: f64| {
        let mut trace = run();
        for sample in &mut trace.samples {
            sample.cpu_s.iter_mut().for_each(|cpu_s| *cpu_s *= 0.8);
            let (workers_cpu_s, idle_s) = (sample.cpu_s.iter().sum(), idle_cpus * sample.at);
            sample.host = Some(Host { workers_cpu_s, idle_s, ..Host::default() });
        }
        let figures = Figures::of(&trace);
        assert_near(figures.share_error, 0.2);
        figures
    };
    assert_near(short_by_a_fifth(0.0).fair_error, 0.0);
    assert_near(short_by_a_fifth(0.0).idle, 0.0);
    assert_near(short_by_a_fifth(9.0).fair_error, 0.2);
    assert_near(short_by_a_fifth(9.0).idle, 0.2);
}

#[test]
fn spinning_is_idle_time_and_fails_the_run() {
    let mut trace = run();
    assert_eq!(Figures::of(&trace).failures(&trace), [""; 0]);
    trace.samples.iter_mut().for_each(|it| it.spun_s = vec![0.0, 0.25 * it.cpu_s[OWNER]]);
    let figures = Figures::of(&trace);
    assert_near(figures.idle, 1.5 * 60.0 / (8.0 * 120.0));
    assert_eq!(figures.failures(&trace), ["P4 was broken: fair_error is 0.250"]);
}

#[test]
fn a_figure_that_is_missing_fails_the_run_unless_the_scenario_may_lack_it() {
    let mut trace = run();
    place(&mut trace, 40.0..95.0, [10; 8]);
    assert_eq!(Figures::of(&trace).failures(&trace), ["handover_s is missing"]);
    trace.may_lack = vec!["handover_s".into()];
    assert_eq!(Figures::of(&trace).failures(&trace), [""; 0]);
}

#[test]
fn a_coupled_job_is_due_what_it_uses_alone_but_a_slow_runtime_cannot_lower_that_far() {
    let coupled = |alone_cpus| Coupled { kind: "solver".into(), alone_cpus, native_cpus: 4.0 };
    assert_eq!([3.8, 1.0].map(|alone| coupled(alone).demand_cpus()), [3.8, 3.4]);
    let mut trace = run();
    trace.demands[OWNER].coupled_cpus = Some(3.0);
    starve(&mut trace, OWNER, 3.0, SPIKE);
    starve(&mut trace, BORROWER, -3.0, SPIKE);
    assert_near(Figures::of(&trace).fair_error, 0.0);
    trace.demands[OWNER].coupled_cpus = Some(4.0);
    assert_near(Figures::of(&trace).fair_error, 0.25);
}

#[test]
fn a_brief_tenant_is_judged_over_twenty_seconds_of_its_share() {
    let mut trace = run();
    let during = Span { from: 100.0, until: 105.0 };
    trace.tenants.push(Tenant { name: "brief".into(), weight: 1.0, ..Tenant::default() });
    trace.demands.push(Demand { tenant: 2, during, cpus: 1.0, ..Demand::default() });
    trace.samples.iter_mut().for_each(|sample| sample.cpu_s.push(0.0));
    trace.views.iter_mut().for_each(|view| view.threads.push(0));
    let (outcome, worth_cpu_s) = (Outcome::Right, Some(1.5));
    trace.jobs.push(Job {
        tenant: 2,
        threads: 1,
        lived: during,
        outcome,
        worth_cpu_s,
        ..Job::default()
    });
    let figures = Figures::of(&trace);
    assert_near(figures.fair_error, 5.0 / 20.0);
    assert_near(figures.short_job_delay_p99_s, 3.5);
}

#[test]
fn the_handover_waits_for_the_borrowers_work_and_residence_for_its_pages() {
    let mut trace = run();
    let mut job = Job { tenant: BORROWER, lived: CYCLE, ..Job::default() };
    let stalled = Span { from: 40.0, until: 43.0 };
    for sample in &mut trace.samples {
        let lost_s = 2.0 * stalled.overlap_s(Span { from: 0.0, until: sample.at });
        job.add_progress(sample.at, (1e3 * (sample.cpu_s[BORROWER] - lost_s)) as u64);
        if (40.0..50.0).contains(&sample.at) {
            sample.memory[0].workers_bytes = [(BORROWER, 1000 * MB)].into();
        }
    }
    trace.jobs.push(job);
    let spike = Figures::of(&trace).spike;
    assert!((12.85..=13.0).contains(&spike.handover_s.unwrap()), "{spike:?}");
    assert_near(spike.resident_s, 20.0);
    trace.views.iter_mut().for_each(|view| view.nodes[1].unloaded_bytes = Some(MB));
    assert_eq!(Figures::of(&trace).spike.resident_s, None);
}

#[test]
fn a_job_that_lives_between_two_samples_is_due_its_share_only_while_it_lives() {
    let (mut trace, during) = (run(), Span { from: 10.01, until: 10.03 });
    trace.demands.push(Demand { tenant: OWNER, during, cpus: 20.0, ..Demand::default() });
    let account =
        ledger::Ledger::measured(&trace, &[]).account(OWNER, Span { from: 5.0, until: 15.0 });
    assert!((account.entitled_cpu_s - 0.02 * 6.0).abs() < 1e-6, "{account:?}");
}
