//! Quota is never exceeded, and never refused while some lies unused.

use super::reclaim::PRESS_LIFE;
use super::requests::RECALL_LIFE;
use super::*;
use crate::reservation::Awaited;

const TENANT: TenantId = TenantId(1);
const OTHER: TenantId = TenantId(2);
const A: SessionId = SessionId(1);
const B: SessionId = SessionId(2);
const NOW: Duration = Duration::ZERO;
/// 1,500 bytes of it can be granted.
const CLUSTER: Capacity = Capacity {
    usable_bytes: 1_600,
    absent_bytes: 0,
    largest_node_bytes: 800,
    away_bytes: 0,
    largest_away_bytes: 0,
    nodes: 2,
};

fn ledger() -> Ledger {
    let mut ledger = Ledger::default();
    ledger.set_capacity(CLUSTER);
    ledger.set_tenant(TENANT, "marrow", Amount { threads: 10, bytes: 1_000 });
    ledger.set_tenant(OTHER, "quillfield", Amount { threads: 10, bytes: 1_000 });
    ledger
}

const JOB: JobId = JobId(1);
const RECALL: Grant = Grant::Later(Awaited::Reclaim(Class::Spare));
const RESTORES: Grant = Grant::Later(Awaited::Restores);
const NODES: Grant = Grant::Later(Awaited::Nodes);
const JOBS: Grant = Grant::Later(Awaited::Jobs);

fn want(need: Amount) -> Want {
    Want { tenant: TENANT, job: JOB, need, extra: Amount::ZERO, first_asked: 0, is_essential: true }
}

fn row(class: Class, bytes: u64) -> Reservation {
    Reservation { tenant: TENANT, job: Some(JOB), class, amount: Amount::bytes(bytes) }
}

fn pinned(bytes: u64) -> Vec<Reservation> {
    Vec::from_iter((bytes > 0).then(|| row(Class::Pinned, bytes)))
}

fn others(class: Class, bytes: u64) -> [Reservation; 1] {
    [Reservation { tenant: OTHER, job: Some(JobId(9)), ..row(class, bytes) }]
}

fn entries(born: Amount) -> Entries {
    Entries { born, ..Entries::default() }
}

/// A session that holds `held` bytes asks for `need` more.
fn ask(ledger: &mut Ledger, session: SessionId, held: u64, need: u64) -> Grant {
    ledger.sync(session, &pinned(held), &[want(Amount::bytes(need))], NOW).remove(0)
}

fn reclaimed(ledger: &mut Ledger, session: SessionId, now: Duration) -> Vec<Class> {
    let all = ledger.heartbeat(session, true, now).into_iter();
    all.filter_map(|(tenant, class)| (tenant == TENANT).then_some(class)).collect()
}

fn answer_recall(ledger: &mut Ledger, session: SessionId, kept: &[Reservation]) {
    assert_eq!(ledger.take_pokes(), [session].into());
    assert!(reclaimed(ledger, session, NOW).contains(&Class::Spare));
    reclaimed(ledger, session, NOW);
    assert!(ledger.awaits_report(session));
    ledger.sync(session, kept, &[], NOW);
}

fn refusal(grant: Grant) -> String {
    match grant {
        Grant::Refused(reason) => reason,
        other => panic!("{other:?} is not a refusal"),
    }
}

#[test]
fn a_job_past_quota_is_refused_with_the_numbers_and_fits_once_another_has_ended() {
    let mut ledger = ledger();
    assert!(matches!(ledger.admit(JobId(1), TENANT, 7, 1, NOW), Grant::Granted(_)));
    let reason = refusal(ledger.admit(JobId(2), TENANT, 4, 1, NOW));
    assert!(reason.contains("asked for 4 more threads but has quota left for 3 of 10"), "{reason}");
    ledger.remove_job(JobId(1));
    assert!(matches!(ledger.admit(JobId(2), TENANT, 4, 1, NOW), Grant::Granted(_)));
}

#[test]
fn nobody_is_refused_the_quota_of_a_child_that_has_been_joined() {
    let mut ledger = ledger();
    ledger.admit(JobId(1), TENANT, 2, 300, NOW);
    ask(&mut ledger, A, 0, 100);
    assert_eq!(ask(&mut ledger, B, 0, 500), RECALL);
    for _ in 0..5 {
        reclaimed(&mut ledger, A, NOW);
        ledger.sync(A, &[row(Class::InTransit, 0)], &[], NOW);
        assert_eq!(ask(&mut ledger, B, 0, 500), RECALL);
    }
    ledger.set_job(JobId(1), TENANT, entries(Amount { threads: 1, bytes: 300 }), 0);
    ledger.sync(A, &others(Class::InTransit, 0), &[], NOW);
    assert!(refusal(ask(&mut ledger, B, 0, 800)).contains("--max-memory"));
    assert!(matches!(ask(&mut ledger, B, 0, 500), Grant::Granted(_)));
}

#[test]
fn nobody_is_refused_the_quota_that_a_replay_holds_only_for_a_while() {
    let mut ledger = ledger();
    let held = [row(Class::Pinned, 300), row(Class::Peak, 400)];
    let checkpoints = Grant::Later(Awaited::Reclaim(Class::Peak));
    ledger.sync(A, &held, &[], NOW);
    assert_eq!(ask(&mut ledger, B, 0, 500), checkpoints);
    answer_recall(&mut ledger, A, &held);
    assert_eq!(ask(&mut ledger, B, 0, 500), checkpoints);
    // What was true at the last recall no longer counts.
    assert_eq!(ask(&mut ledger, B, 0, 701), RECALL);
    answer_recall(&mut ledger, A, &held);
    assert!(refusal(ask(&mut ledger, B, 0, 701)).contains("--max-memory"));
}

#[test]
fn checkpoints_are_asked_for_only_while_they_would_meet_a_request() {
    let mut ledger = ledger();
    ledger.sync(A, &[row(Class::Pinned, 300), row(Class::Peak, 400)], &[], NOW);
    ask(&mut ledger, B, 0, 701);
    assert!(!reclaimed(&mut ledger, A, NOW).contains(&Class::Peak));
    ask(&mut ledger, B, 0, 700);
    assert!(reclaimed(&mut ledger, A, NOW).contains(&Class::Peak));
    assert!(!reclaimed(&mut ledger, A, NOW + PRESS_LIFE).contains(&Class::Peak));
}

#[test]
fn an_allocation_waits_for_room_that_mail_can_give_back_but_more_mail_does_not() {
    let mut ledger = ledger();
    let held = [row(Class::Pinned, 300), row(Class::MailRoom, 400)];
    ledger.sync(A, &held, &[], NOW);
    let mail = [Want { is_essential: false, ..want(Amount::bytes(500)) }];
    ledger.sync(B, &[], &mail, NOW);
    answer_recall(&mut ledger, A, &held);
    refusal(ledger.sync(B, &[], &mail, NOW).remove(0));
    assert!(!reclaimed(&mut ledger, A, NOW).contains(&Class::MailRoom));

    ask(&mut ledger, B, 0, 500);
    answer_recall(&mut ledger, A, &held);
    assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later(Awaited::Reclaim(Class::MailRoom)));
    assert_eq!(reclaimed(&mut ledger, A, NOW), [Class::MailRoom]);
    assert_eq!(reclaimed(&mut ledger, A, NOW + PRESS_LIFE), []);
}

#[test]
fn a_tenant_past_a_lowered_quota_keeps_nothing_that_it_does_not_use() {
    let mut ledger = ledger();
    ask(&mut ledger, A, 0, 700);
    assert_eq!(reclaimed(&mut ledger, A, NOW), []);
    ledger.set_tenant(TENANT, "marrow", Amount { threads: 10, bytes: 699 });
    assert_eq!(reclaimed(&mut ledger, A, NOW), [Class::Spare, Class::Peak]);
}

#[test]
fn jobs_and_spawns_stop_at_the_allowance_for_workers() {
    let mut ledger = ledger();
    ledger.set_tenant(TENANT, "marrow", Amount { threads: 100, bytes: 1_000 });
    for job in 0..10 {
        assert!(matches!(ledger.admit(JobId(job), TENANT, 1, 1, NOW), Grant::Granted(_)));
    }
    assert!(refusal(ledger.admit(JobId(10), TENANT, 1, 1, NOW)).contains("11 workers"));

    let need = Amount { threads: 1, bytes: 1 };
    let spawn = [want(need)];
    assert_eq!(ledger.sync(A, &[], &spawn, NOW), [Grant::Granted(need)]);
    ledger.set_job(JobId(0), TENANT, entries(Amount { threads: 5, bytes: 5 }), 0);
    assert!(refusal(ledger.sync(A, &[], &spawn, NOW).remove(0)).contains("11 workers"));
    assert_eq!(ask(&mut ledger, A, 0, 100), Grant::Granted(Amount::bytes(100)));

    ledger.set_capacity(Capacity { nodes: 7, ..CLUSTER });
    assert!(matches!(ledger.admit(JobId(10), TENANT, 1, 1, NOW), Grant::Granted(_)));
    assert!(refusal(ledger.admit(JobId(11), TENANT, 1, 1, NOW)).contains("16 workers"));
}

#[test]
fn threads_wait_while_those_that_have_exited_take_as_much_as_the_quota() {
    let mut ledger = ledger();
    let one = Amount { threads: 1, bytes: 1 };
    let spawn = [want(one)];
    ledger.set_tenant(TENANT, "marrow", Amount { threads: 10, bytes: 1_000 });
    for (job, bytes) in [(JobId(0), 500), (JobId(1), 501)] {
        ledger.set_job(job, TENANT, entries(one), 0);
        ledger.set_remains(job, bytes);
    }
    assert_eq!(ledger.sync(A, &[], &spawn, NOW), [Grant::Later(Awaited::Remains)]);
    assert_eq!(ledger.admit(JobId(2), TENANT, 1, 1, NOW), Grant::Later(Awaited::Remains));
    assert_eq!(ask(&mut ledger, A, 0, 700), Grant::Granted(Amount::bytes(700)));
    assert_eq!(reclaimed(&mut ledger, A, NOW), [Class::Spare]);
    ledger.set_remains(JobId(1), 500);
    assert_eq!(ledger.sync(A, &[], &spawn, NOW), [Grant::Granted(one)]);
    ledger.remove_job(JobId(0));
    ledger.set_remains(JobId(1), 1_000);
    assert!(!ledger.has_too_many_remains(TENANT));
}

#[test]
fn unused_quota_is_recalled_before_anyone_is_refused() {
    for (kept, fits) in [(100, true), (700, false)] {
        let mut ledger = ledger();
        ask(&mut ledger, A, 0, 800);
        assert_eq!(ask(&mut ledger, B, 0, 500), RECALL);
        // A report sent before the node heard of the recall proves nothing.
        ledger.sync(A, &pinned(800), &[], NOW);
        assert_eq!(ask(&mut ledger, B, 0, 500), RECALL);
        answer_recall(&mut ledger, A, &pinned(kept));
        match ask(&mut ledger, B, 0, 500) {
            Grant::Granted(_) => assert!(fits),
            other => assert!(!fits && refusal(other).contains("--max-memory")),
        }
    }
}

#[test]
fn racing_nodes_never_get_more_than_the_quota_between_them() {
    let (mut ledger, mut held) = (ledger(), [Amount::ZERO; 8]);
    let (need, extra) = (Amount { threads: 1, bytes: 30 }, Amount { threads: 4, bytes: 400 });
    for turn in 0..200 {
        let (node, want) = (turn % held.len(), Want { extra, ..want(need) });
        for grant in ledger.sync(
            SessionId(node as u32),
            &[Reservation { amount: held[node], ..row(Class::Pinned, 0) }],
            &[want; 2],
            NOW,
        ) {
            if let Grant::Granted(amount) = grant {
                held[node] += amount;
            }
        }
    }
    let total = held.into_iter().fold(Amount::ZERO, |total, one| total + one);
    assert!(total.threads == 10 && total.bytes <= 1_000, "{total:?}");
}

#[test]
fn nothing_is_granted_while_a_number_may_be_too_low() {
    let mut ledger = ledger();
    ledger.inherit(A, 800);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Later(Awaited::Reports));
    assert_eq!(ask(&mut ledger, A, 600, 1), Grant::Granted(Amount::bytes(1)));

    ledger.set_job(JobId(1), TENANT, entries(Amount { threads: 1, bytes: 10 }), 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 0, 1), RESTORES);
    // Nor may another tenant take the room that the lost thread needs.
    assert_eq!(ledger.admit(JobId(2), OTHER, 10, 100, NOW), RESTORES);
    ledger.set_job(JobId(1), TENANT, entries(Amount { threads: 1, bytes: 10 }), 0);
    assert_eq!(ask(&mut ledger, B, 600, 1), Grant::Granted(Amount::bytes(1)));
}

#[test]
fn a_full_cluster_refuses_only_a_job_that_would_not_fit_alone() {
    let mut ledger = ledger();
    ledger.set_tenant(TENANT, "marrow", ANYTHING);
    assert!(refusal(ask(&mut ledger, A, 0, 801)).contains("the largest node has"));
    ledger.admit(JobId(9), OTHER, 10, 100, NOW);
    assert_eq!(ask(&mut ledger, A, 0, 501), JOBS);
    ledger.remove_job(JobId(9));
    assert_eq!(ask(&mut ledger, A, 800, 701), RECALL);
    answer_recall(&mut ledger, A, &pinned(800));
    assert!(refusal(ask(&mut ledger, A, 800, 701)).contains("the cluster has room for"));
    ledger.set_capacity(Capacity { usable_bytes: 800, absent_bytes: 800, ..CLUSTER });
    assert_eq!(ask(&mut ledger, A, 700, 500), NODES);
}

#[test]
fn only_a_running_job_waits_for_a_node_that_is_drained_or_long_gone() {
    let mut ledger = ledger();
    let away = Capacity { away_bytes: 3_000, largest_away_bytes: 3_000, ..CLUSTER };
    ledger.set_capacity(Capacity { usable_bytes: 800, ..away });
    assert_eq!(ask(&mut ledger, A, 0, 900), NODES);
    assert!(refusal(ledger.admit(JobId(1), OTHER, 1, 900, NOW)).contains("the largest node has"));
}

#[test]
fn one_who_waits_for_an_absent_node_has_quota_recalled_again_from_time_to_time() {
    let mut ledger = ledger();
    ledger.admit(JobId(1), OTHER, 10, 100, NOW);
    ask(&mut ledger, A, 0, 400);
    ledger.set_capacity(Capacity { absent_bytes: 800, ..CLUSTER });
    let admit = |ledger: &mut Ledger, now| ledger.admit(JobId(2), TENANT, 1, 300, now);
    assert_eq!(admit(&mut ledger, NOW), NODES);
    answer_recall(&mut ledger, A, &pinned(400));
    for second in 1..=RECALL_LIFE.as_secs() {
        assert_eq!(admit(&mut ledger, Duration::from_secs(second)), NODES);
    }
    answer_recall(&mut ledger, A, &pinned(0));
    assert!(matches!(admit(&mut ledger, RECALL_LIFE), Grant::Granted(_)));
}

#[test]
fn a_lost_threads_charge_is_held_back_and_the_rest_of_the_quota_is_not() {
    let mut ledger = ledger();
    ledger.set_job(JobId(1), TENANT, entries(Amount::ZERO), 0);
    assert_eq!(ask(&mut ledger, A, 0, 600), Grant::Granted(Amount::bytes(600)));
    ledger.set_job(JobId(1), TENANT, entries(Amount::ZERO), 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 0, 401), RESTORES);
    assert_eq!(ask(&mut ledger, B, 0, 400), Grant::Granted(Amount::bytes(400)));
}

#[test]
fn a_new_leader_assumes_the_worst_of_threads_that_were_already_lost() {
    let mut ledger = ledger();
    ledger.set_job(JobId(1), TENANT, entries(Amount::ZERO), 1);
    assert_eq!(ask(&mut ledger, B, 0, 1), RESTORES);
}

#[test]
fn a_new_leader_holds_back_only_what_its_predecessors_bound_leaves_for_the_lost() {
    let mut old = ledger();
    assert_eq!(ask(&mut old, A, 0, 500), Grant::Granted(Amount::bytes(500)));
    assert_eq!(ask(&mut old, B, 0, 100), Grant::Granted(Amount::bytes(100)));
    let bounds = old.take_changed_bounds();
    assert_eq!(old.take_changed_bounds(), []);

    let mut ledger = ledger();
    bounds.into_iter().for_each(|(tenant, bound)| ledger.inherit_bound(tenant, bound));
    [A, B].into_iter().for_each(|session| ledger.inherit(session, 800));
    ledger.set_job(JobId(1), TENANT, entries(Amount::ZERO), 1);
    ledger.end_session(A);
    assert_eq!(ledger.take_changed_bounds(), []);
    assert_eq!(ask(&mut ledger, B, 100, 401), RESTORES);
    assert_eq!(ask(&mut ledger, B, 100, 380), Grant::Granted(Amount::bytes(380)));
}

#[test]
fn a_job_that_the_new_leader_admitted_waits_for_nothing_that_others_lost() {
    let mut ledger = ledger();
    ledger.inherit_bound(TENANT, Amount::bytes(800));
    ledger.inherit(A, 800);
    let (old, birth) = (JobId(2), Amount { threads: 1, bytes: 10 });
    assert_eq!(ledger.admit(JOB, TENANT, 1, 10, NOW), Grant::Granted(birth));
    ledger.keep_for(JOB, 0);
    ledger.end_session(A);
    ledger.take_changed_bounds();
    ledger.set_job(old, TENANT, entries(Amount::bytes(800)), 0);
    refusal(ask(&mut ledger, B, 0, 300));
}

#[test]
fn children_that_a_lost_threads_log_may_name_are_not_granted_again() {
    let (mut ledger, threads) = (ledger(), |threads| Amount { threads, bytes: 0 });
    let ask = |ledger: &mut Ledger, session, count| {
        let want = want(threads(count));
        ledger.sync(session, &[], &[want], Duration::ZERO).remove(0)
    };
    ledger.set_tenant(TENANT, "t", Amount { threads: 8, bytes: 1000 });
    ledger.set_job(JobId(1), TENANT, entries(threads(3)), 0);
    assert_eq!(ask(&mut ledger, A, 4), Grant::Granted(threads(4)));
    ledger.set_job(JobId(1), TENANT, entries(threads(3)), 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 2), RESTORES);
    assert_eq!(ask(&mut ledger, B, 1), Grant::Granted(threads(1)));
}

#[test]
fn what_a_node_that_died_unheard_may_have_held_is_not_granted_again_by_a_new_leader() {
    let mut ledger = ledger();
    let born = Amount { threads: 3, bytes: 30 };
    ledger.set_job(JobId(1), TENANT, entries(born), 0);
    ledger.inherit(A, 800);
    ledger.set_job(JobId(1), TENANT, entries(born), 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 0, 1), RESTORES);

    ledger.set_job(JobId(1), TENANT, entries(born), 0);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Granted(Amount::bytes(1)));
}

#[test]
fn a_tenant_that_is_slow_to_free_quota_holds_up_no_other_tenants_answer() {
    let mut ledger = ledger();
    let greedy = Want { tenant: OTHER, ..want(Amount { threads: 11, bytes: 0 }) };
    assert_eq!(ledger.sync(B, &others(Class::Pinned, 100), &[greedy], NOW), [RECALL]);
    (0..2).for_each(|_| drop(reclaimed(&mut ledger, B, NOW)));
    ledger.sync(B, &others(Class::InTransit, 100), &[], NOW);
    ledger.take_pokes();

    assert_eq!(ask(&mut ledger, A, 700, 400), RECALL);
    answer_recall(&mut ledger, A, &pinned(700));
    refusal(ask(&mut ledger, A, 700, 400));
}

#[test]
fn a_request_that_can_be_done_without_never_waits_for_another_tenant() {
    let ahead = [Want { is_essential: false, ..want(Amount::bytes(700)) }];
    let mut ledger = ledger();
    ledger.sync(A, &others(Class::Peak, 900), &[], NOW);
    assert!(refusal(ledger.sync(B, &[], &ahead, NOW).remove(0)).contains("the cluster has room"));
    ledger.set_job(JobId(9), OTHER, entries(Amount { threads: 1, bytes: 1 }), 1);
    ledger.end_session(A);
    assert!(refusal(ledger.sync(B, &[], &ahead, NOW).remove(0)).contains("the cluster has room"));
    assert_eq!(ask(&mut ledger, B, 0, 700), RESTORES);
}

#[test]
fn a_node_that_has_not_reported_holds_up_only_what_it_could_have_taken() {
    let mut ledger = ledger();
    ledger.inherit_bound(TENANT, Amount::bytes(600));
    ledger.inherit(A, 800);
    assert_eq!(ask(&mut ledger, B, 0, 300), Grant::Granted(Amount::bytes(300)));
    assert_eq!(ledger.take_changed_bounds(), [(TENANT, Amount::bytes(900))]);
    assert_eq!(ask(&mut ledger, B, 300, 101), Grant::Later(Awaited::Reports));
    ledger.set_tenant(TENANT, "marrow", ANYTHING);
    assert_eq!(ask(&mut ledger, B, 300, 401), Grant::Later(Awaited::Reports));
    assert_eq!(ask(&mut ledger, B, 300, 400), Grant::Granted(Amount::bytes(400)));
}

#[test]
fn one_tenants_waiting_request_stops_only_its_own_leasing_ahead() {
    let mut ledger = ledger();
    assert_eq!(ask(&mut ledger, A, 700, 400), RECALL);
    let eager = Want { extra: Amount::bytes(5), ..want(Amount::bytes(1)) };
    let grants = ledger.sync(B, &[], &[eager, Want { tenant: OTHER, ..eager }], NOW);
    assert_eq!(grants, [1, 6].map(|bytes| Grant::Granted(Amount::bytes(bytes))));
}

#[test]
fn a_node_hears_only_the_sum_of_its_own_jobs_debts_elsewhere() {
    let mut ledger = ledger();
    for session in (1..=3).map(SessionId) {
        ledger.sync(session, &[row(Class::MailDebt, 5), others(Class::MailDebt, 7)[0]], &[], NOW);
    }
    assert_eq!(ledger.mail_debts_elsewhere(A, [JOB, JobId(2)]), [(JOB, 10)]);
    assert_eq!(ledger.held(TENANT), Amount::ZERO);
}

#[test]
fn what_other_jobs_free_is_not_held_back_for_a_lost_thread() {
    let mut ledger = ledger();
    ledger.set_job(JobId(2), TENANT, Entries::default(), 0);
    ledger.sync(A, &[Reservation { job: Some(JobId(2)), ..row(Class::Pinned, 600) }], &[], NOW);
    ledger.set_job(JobId(2), TENANT, Entries::default(), 1);
    ledger.sync(A, &[], &[], NOW);
    for _ in 0..5 {
        assert_eq!(ask(&mut ledger, B, 0, 401), RESTORES);
        assert_eq!(ask(&mut ledger, B, 0, 400), Grant::Granted(Amount::bytes(400)));
    }
}

#[test]
fn a_suspended_thread_keeps_its_quota_and_its_memory_goes_to_whom_it_is_earmarked() {
    let mut ledger = ledger();
    let on_disk =
        Entries { suspended: Amount::bytes(1_000), on_disk_bytes: 1_000, born: Amount::ZERO };
    ledger.set_job(JobId(9), OTHER, on_disk, 0);
    assert!(refusal(ledger.admit(JobId(8), OTHER, 1, 1, NOW)).contains("--max-memory"));
    ledger.set_earmarks([(JobId(2), 800)].into());
    assert_eq!(ask(&mut ledger, A, 0, 800), JOBS);
    ledger.set_earmarks([(JOB, 800)].into());
    assert_eq!(ask(&mut ledger, A, 0, 800), Grant::Granted(Amount::bytes(800)));
}

#[test]
fn a_job_cannot_outgrow_the_cluster_while_some_of_it_is_on_disk() {
    let mut ledger = ledger();
    ledger.set_tenant(TENANT, "marrow", ANYTHING);
    let on_disk = Entries { suspended: Amount::bytes(700), on_disk_bytes: 700, born: Amount::ZERO };
    ledger.set_job(JOB, TENANT, on_disk, 0);
    assert_eq!(ask(&mut ledger, A, 700, 100), Grant::Granted(Amount::bytes(100)));
    assert_eq!(ask(&mut ledger, A, 800, 1), RECALL);
    answer_recall(&mut ledger, A, &pinned(800));
    assert!(refusal(ask(&mut ledger, A, 800, 1)).contains("the cluster has room for 0"));
}

#[test]
fn nobody_is_refused_threads_that_were_lent_after_the_last_recall() {
    let (mut ledger, threads) = (ledger(), |threads| Amount { threads, bytes: 0 });
    let held = |class| [Reservation { amount: threads(2), ..row(class, 0) }];
    let spawn = |ledger: &mut Ledger| ledger.sync(B, &[], &[want(threads(1))], NOW).remove(0);
    ledger.admit(JOB, TENANT, 8, 1, NOW);
    ledger.sync(A, &held(Class::Pinned), &[], NOW);
    assert_eq!(spawn(&mut ledger), RECALL);
    answer_recall(&mut ledger, A, &[]);
    ledger.sync(A, &held(Class::InTransit), &[], NOW);
    assert_eq!(spawn(&mut ledger), RECALL);
    answer_recall(&mut ledger, A, &[]);
    assert_eq!(spawn(&mut ledger), Grant::Granted(threads(1)));
}

#[test]
fn quota_that_moved_mail_has_left_behind_goes_to_that_mail_and_to_no_other() {
    let mut ledger = ledger();
    let debtor = [row(Class::Pinned, 600), row(Class::MailDebt, 300)];
    let mail = [Want { is_essential: false, ..want(Amount::bytes(300)) }];
    ledger.sync(A, &debtor, &[], NOW);
    assert_eq!(ledger.sync(B, &[], &mail, NOW), [RECALL]);
    answer_recall(&mut ledger, A, &debtor);
    refusal(ledger.sync(B, &[], &mail, NOW).remove(0));
    assert_eq!(ledger.sync(A, &debtor, &mail, NOW), [Grant::Granted(Amount::bytes(300))]);
}
