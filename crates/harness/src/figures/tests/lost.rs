//! `contended_error`, `lost_cpu_s` and `paired_useful_work`.

use super::*;
use tidewater_model::thread_time::{ByState, State};

const MINUTE: Span = Span { from: 0.0, until: 60.0 };
const FIRST_HALF: Span = Span { from: 0.0, until: 30.0 };
const SECOND_HALF: Span = Span { from: 30.0, until: 60.0 };

/// For a minute, the owner has eight threads and 49 times the borrower's weight. Each gets its due: 7.84 and 0.16 CPUs.
fn lopsided() -> Trace {
    let mut trace = Trace { spike: None, cycle: MINUTE, ..run() };
    trace.tenants[OWNER].weight = 49.0;
    trace.demands[OWNER] = Demand { tenant: OWNER, during: CYCLE, cpus: 8.0, ..Demand::default() };
    trace.views.iter_mut().for_each(|view| view.threads[OWNER] = 8);
    for sample in &mut trace.samples {
        sample.cpu_s = vec![0.16 * sample.at, 7.84 * sample.at];
        trace.thread_times.push(ThreadTimes { at: sample.at, total_s: vec![ByState::new(); 2] });
    }
    put(&mut trace, BORROWER, State::BehindOwnThreads, 79.0, MINUTE);
    trace
}

fn put(trace: &mut Trace, tenant: usize, state: State, threads: f64, during: Span) {
    for sample in &mut trace.thread_times {
        *sample.total_s[tenant].entry(state).or_default() +=
            threads * during.overlap_s(Span { from: 0.0, until: sample.at });
    }
}

/// The borrower gets CPUs that were the owner's due.
fn hand_over(trace: &mut Trace, cpus: f64, during: Span) {
    starve(trace, OWNER, cpus, during);
    starve(trace, BORROWER, -cpus, during);
}

fn lost(trace: &Trace, tenant: &str) -> Vec<(String, f64)> {
    let mut all = Figures::of(trace).net.lost_cpu_s.unwrap();
    let causes = all.remove(tenant).unwrap().into_iter();
    causes.map(|(cause, cpu_s)| (cause, (cpu_s * 10.0).round() / 10.0)).collect()
}

#[test]
fn an_excess_counts_only_if_a_tenant_below_its_due_is_ready_moving_or_suspended() {
    for state in State::ALL {
        let mut trace = lopsided();
        hand_over(&mut trace, 0.48, MINUTE);
        put(&mut trace, OWNER, state, 1.0, MINUTE);
        let counts = ["cpu_free", "behind", "move", "suspended"];
        let counts = counts.iter().any(|it| state.to_string().starts_with(it));
        let net = Figures::of(&trace).net;
        assert_near(net.net_error, 3.0);
        assert_near(net.contended_error, if counts { 3.0 } else { 0.48 / 7.84 });
    }
}

#[test]
fn an_excess_counts_for_as_long_as_the_wait_lasts() {
    for (threads, during, error) in [(5.0, FIRST_HALF, 1.5), (0.25, MINUTE, 0.75)] {
        let mut trace = lopsided();
        hand_over(&mut trace, 0.48, MINUTE);
        put(&mut trace, OWNER, State::BehindOtherTenant, threads, during);
        assert_near(Figures::of(&trace).net.contended_error, error);
    }
}

#[test]
fn an_excess_counts_while_the_cluster_says_nothing_of_its_threads() {
    let mut trace = lopsided();
    hand_over(&mut trace, 0.48, SECOND_HALF);
    trace.thread_times.retain(|it| it.at <= FIRST_HALF.until);
    assert_near(Figures::of(&trace).net.contended_error, 1.5);
}

#[test]
fn the_queue_of_a_tenant_that_has_its_due_makes_no_excess_count() {
    let mut trace = lopsided();
    hand_over(&mut trace, 0.48, FIRST_HALF);
    put(&mut trace, OWNER, State::BehindOtherTenant, 1.0, SECOND_HALF);
    assert_near(Figures::of(&trace).net.contended_error, 0.24 / 7.84);
}

#[test]
fn a_shortfall_counts_in_full_whatever_the_threads_waited_for() {
    let mut trace = lopsided();
    hand_over(&mut trace, 3.92, MINUTE);
    put(&mut trace, OWNER, State::Checkpoint, 4.0, MINUTE);
    let net = Figures::of(&trace).net;
    assert_near(net.contended_error, 0.5);
    assert_eq!(net.contended_error_tenant.as_deref(), Some("owner"));
}

#[test]
fn a_debt_that_is_repaid_while_nobody_waits_is_no_error_and_is_still_listed_as_lost() {
    let mut trace = lopsided();
    hand_over(&mut trace, -0.1, FIRST_HALF);
    hand_over(&mut trace, 0.1, SECOND_HALF);
    assert_near(Figures::of(&trace).net.contended_error, 0.0);
    assert_eq!(lost(&trace, "borrower"), [("behind_own_threads".into(), 3.0)]);
}

#[test]
fn a_tenant_that_is_not_watched_is_taken_to_wait() {
    let mut trace = Trace { witness_weight: 1e-9, ..lopsided() };
    hand_over(&mut trace, 0.48, MINUTE);
    assert_near(Figures::of(&trace).net.contended_error, 3.0);
}

#[test]
fn a_cluster_that_tells_no_states_has_neither_figure() {
    let net = Figures::of(&run()).net;
    assert_eq!((net.contended_error, net.lost_cpu_s), (None, None));
}

#[test]
fn the_causes_add_up_to_the_kernels_shortfall_whatever_the_cluster_claims() {
    let mut trace = lopsided();
    hand_over(&mut trace, 2.0, MINUTE);
    put(&mut trace, OWNER, State::Log, 300.0, FIRST_HALF);
    put(&mut trace, OWNER, State::Store, 100.0, FIRST_HALF);
    let expected = [("log", 45.0), ("store", 15.0), ("unknown", 60.0)];
    assert_eq!(lost(&trace, "owner"), expected.map(|(cause, cpu_s)| (cause.into(), cpu_s)));
    assert_eq!(lost(&trace, "borrower"), []);
}

#[test]
fn waits_that_a_full_share_would_not_end_are_no_cause() {
    let mut trace = lopsided();
    hand_over(&mut trace, 2.0, MINUTE);
    for (state, threads) in [
        (State::Running, 5.84),
        (State::Move, 2.0),
        (State::BehindOtherTenant, 0.16),
        (State::Sleep, 50.0),
    ] {
        put(&mut trace, OWNER, state, threads, MINUTE);
    }
    assert_eq!(lost(&trace, "owner"), [("move".into(), 120.0)]);
}

#[test]
fn demand_that_has_no_thread_is_lost_to_starting() {
    let mut trace = lopsided();
    hand_over(&mut trace, 1.84, MINUTE);
    trace.views.iter_mut().for_each(|view| view.threads[OWNER] = 6);
    put(&mut trace, OWNER, State::Running, 6.0, MINUTE);
    assert_eq!(lost(&trace, "owner"), [("start".into(), 110.4)]);
}

#[test]
fn paired_work_is_valued_at_the_mean_of_the_long_native_runs_and_at_no_more_than_the_cpu_used() {
    let job = Job {
        kind: "align".into(),
        lived: CYCLE,
        outcome: Outcome::Right,
        worth_cpu_s: Some(480.0),
        ..Job::default()
    };
    let mut trace = Trace { jobs: vec![job], ..run() };
    assert_eq!(Figures::of(&trace).paired_useful_work, None);
    for (ratios, worth_cpu_s) in [([0.7, 0.9], 384.0), ([2.0, 2.0], 600.0)] {
        trace.native_costs = Some([("align".into(), ratios)].into());
        let figures = Figures::of(&trace);
        assert_near(figures.useful_work, 0.5);
        assert_near(figures.paired_useful_work, worth_cpu_s / 960.0);
    }
}
