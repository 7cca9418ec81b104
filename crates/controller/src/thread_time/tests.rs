use super::*;
use State::*;
use tidewater_protocol::wire::control::{JobLoad, Spent};

const JOB: JobId = JobId(1);
const TENANT: TenantId = TenantId(1);
const NODE: SessionId = SessionId(1);

fn s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn times(seconds: &[(State, u64)]) -> Times {
    Vec::from_iter(seconds.iter().map(|&(state, time_s)| (state, time_s * 1_000_000))).into()
}

/// The job has two ranks.
fn count(all: &mut ThreadTimes, at_s: u64, tally: Tally) {
    all.count(s(at_s), (JOB, TENANT), Tally { living: 2, living_ranks: 2, ..tally }, false);
}

fn report_of(seconds: &[(State, u64)]) -> Report {
    let spent = Spent { times: times(seconds), ..Spent::default() };
    let load = JobLoad { job: JOB, threads: 2, spent, ..JobLoad::default() };
    Report { jobs: vec![load], ..Report::default() }
}

fn report(all: &mut ThreadTimes, at_s: u64, seconds: &[(State, u64)]) {
    all.report(s(at_s), NODE, &report_of(seconds), s(1), true);
}

#[test]
fn a_jobs_states_add_up_to_its_threads_lives_through_a_crash_and_a_suspension() {
    let mut all = ThreadTimes::default();
    count(&mut all, 0, Tally { unplaced: 2, ..Tally::default() });
    count(&mut all, 1, Tally::default());
    // The node hears of them a second later, and its report comes twice.
    (0..2).for_each(|_| report(&mut all, 12, &[(Running, 15), (Peer, 5)]));
    all.tick(s(14));
    all.end_session(s(15), NODE);
    count(&mut all, 15, Tally { unplaced: 2, restoring: 2, ..Tally::default() });
    count(&mut all, 16, Tally { suspended: 2, ..Tally::default() });
    let expected = times(&[(Running, 15), (Peer, 5), (Recovery, 8), (Start, 4), (Suspended, 8)]);
    assert_eq!((all.end_job(s(20), JOB), expected.total_us()), (Some(expected), 40_000_000));
    assert_eq!(all.of_tenant(s(500), TENANT).total_s, expected.seconds());
}

#[test]
fn a_silent_node_that_comes_back_is_not_counted_twice() {
    let mut all = ThreadTimes::default();
    count(&mut all, 0, Tally::default());
    report(&mut all, 1, &[(Running, 2)]);
    all.tick(s(4));
    report(&mut all, 5, &[(Running, 10)]);
    assert_eq!(all.total(s(5), JOB), Some(times(&[(Running, 4), (Recovery, 6)])));
}

#[test]
fn a_new_leader_goes_on_from_what_was_saved() {
    let mut all = ThreadTimes::default();
    all.inherit(s(0), JOB, TENANT, times(&[(Running, 100)]));
    count(&mut all, 0, Tally::default());
    report(&mut all, 0, &[(Running, 104)]);
    report(&mut all, 1, &[(Running, 106)]);
    assert_eq!(all.total(s(1), JOB), Some(times(&[(Running, 102)])));
}

#[test]
fn queueing_is_blamed_on_placement_as_far_as_a_node_that_takes_threads_is_idle() {
    for (takes_threads, elsewhere) in [(true, 1), (false, 0)] {
        let mut all = ThreadTimes::default();
        count(&mut all, 0, Tally::default());
        let (mut idle, mut full) = (Report::default(), report_of(&[(BehindOwnThreads, 2)]));
        (idle.cpu.spare.idle_millicpus, full.cpu.spare.queued_millithreads) = (1000, 2000);
        all.report(s(1), SessionId(2), &idle, s(1), takes_threads);
        all.report(s(1), NODE, &full, s(1), true);
        let expected = [(CpuFreeElsewhere, elsewhere), (BehindOwnThreads, 2 - elsewhere)];
        assert_eq!(all.total(s(1), JOB), Some(times(&expected)));
    }
}

#[test]
fn the_recent_figures_forget_what_is_over_a_minute_old() {
    let mut all = ThreadTimes::default();
    count(&mut all, 0, Tally::default());
    report(&mut all, 100, &[(Running, 200)]);
    count(&mut all, 100, Tally { suspended: 2, ..Tally::default() });
    assert_eq!(all.of_job(s(175), JOB).unwrap().recent_threads, [(Suspended, 2.0)].into());
}
