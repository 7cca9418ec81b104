//! Quota is never exceeded, and never refused while some lies unused.

use super::*;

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

/// A session that holds `held` bytes asks for `need` more.
fn ask(ledger: &mut Ledger, session: SessionId, held: u64, need: u64) -> Grant {
    let want = Want {
        tenant: TENANT,
        need: Amount::bytes(need),
        extra: Amount::ZERO,
        first_asked: 0,
        outranks_mail: true,
    };
    ledger.sync(session, &[(TENANT, Amount::bytes(held))], &[want], NOW).remove(0)
}

fn answer_recall(ledger: &mut Ledger, session: SessionId, kept: u64) {
    assert_eq!(ledger.take_pokes(), [session].into());
    assert!(ledger.heartbeat(session).contains(&TENANT));
    ledger.heartbeat(session);
    assert!(ledger.awaits_report(session));
    ledger.sync(session, &[(TENANT, Amount::bytes(kept))], &[], NOW);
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
    assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
    for _ in 0..5 {
        ledger.heartbeat(A);
        ledger.set_freeing(A, &[TENANT]);
        ledger.sync(A, &[], &[], NOW);
        assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
    }
    ledger.set_job(JobId(1), TENANT, Amount { threads: 1, bytes: 300 }, 0);
    ledger.set_freeing(A, &[OTHER]);
    ledger.sync(A, &[], &[], NOW);
    assert!(refusal(ask(&mut ledger, B, 0, 800)).contains("--max-memory"));
    assert!(matches!(ask(&mut ledger, B, 0, 500), Grant::Granted(_)));
}

#[test]
fn nobody_is_refused_the_quota_that_a_replay_holds_only_for_a_while() {
    let mut ledger = ledger();
    ask(&mut ledger, A, 0, 700);
    ledger.set_transient(A, &[(TENANT, 400)]);
    assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
    answer_recall(&mut ledger, A, 700);
    assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
    // What was true at the last recall no longer counts.
    assert_eq!(ask(&mut ledger, B, 0, 701), Grant::Later);
    answer_recall(&mut ledger, A, 700);
    assert!(refusal(ask(&mut ledger, B, 0, 701)).contains("--max-memory"));
}

#[test]
fn checkpoints_are_asked_for_only_while_they_would_meet_a_request() {
    let mut ledger = ledger();
    ask(&mut ledger, A, 0, 700);
    ledger.set_transient(A, &[(TENANT, 400)]);
    ask(&mut ledger, B, 0, 701);
    assert_eq!(ledger.pressed(A, NOW), []);
    ask(&mut ledger, B, 0, 700);
    assert_eq!(ledger.pressed(A, NOW), [TENANT]);
    assert_eq!(ledger.pressed(A, NOW + PRESS_LIFE), []);
}

#[test]
fn an_allocation_waits_for_room_that_mail_can_give_back_but_more_mail_does_not() {
    let mut ledger = ledger();
    ask(&mut ledger, A, 0, 700);
    ledger.set_transient_mail_room(A, &[(TENANT, 400)]);
    let (need, extra) = (Amount::bytes(500), Amount::ZERO);
    let mail = [Want { tenant: TENANT, need, extra, first_asked: 0, outranks_mail: false }];
    ledger.sync(B, &[], &mail, NOW);
    answer_recall(&mut ledger, A, 700);
    refusal(ledger.sync(B, &[], &mail, NOW).remove(0));
    assert_eq!(ledger.pressed_for_mail_room(A, NOW), []);

    ask(&mut ledger, B, 0, 500);
    answer_recall(&mut ledger, A, 700);
    assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
    assert_eq!(ledger.pressed_for_mail_room(A, NOW), [TENANT]);
    assert_eq!(ledger.pressed_for_mail_room(A, NOW + PRESS_LIFE), []);
}

#[test]
fn a_tenant_past_a_lowered_quota_keeps_nothing_that_it_does_not_use() {
    let mut ledger = ledger();
    ask(&mut ledger, A, 0, 700);
    assert_eq!((ledger.heartbeat(A), ledger.pressed(A, NOW)), (vec![], vec![]));
    ledger.set_tenant(TENANT, "marrow", Amount { threads: 10, bytes: 699 });
    assert_eq!((ledger.heartbeat(A), ledger.pressed(A, NOW)), (vec![TENANT], vec![TENANT]));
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
    let spawn =
        [Want { tenant: TENANT, need, extra: Amount::ZERO, first_asked: 0, outranks_mail: true }];
    assert_eq!(ledger.sync(A, &[], &spawn, NOW), [Grant::Granted(need)]);
    ledger.set_job(JobId(0), TENANT, Amount { threads: 5, bytes: 5 }, 0);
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
    let spawn = [Want {
        tenant: TENANT,
        need: one,
        extra: Amount::ZERO,
        first_asked: 0,
        outranks_mail: true,
    }];
    ledger.set_tenant(TENANT, "marrow", Amount { threads: 10, bytes: 1_000 });
    for (job, bytes) in [(JobId(0), 500), (JobId(1), 501)] {
        ledger.set_job(job, TENANT, one, 0);
        ledger.set_remains(job, bytes);
    }
    assert_eq!(ledger.sync(A, &[], &spawn, NOW), [Grant::AfterRemains]);
    assert_eq!(ledger.admit(JobId(2), TENANT, 1, 1, NOW), Grant::AfterRemains);
    assert_eq!(ask(&mut ledger, A, 0, 700), Grant::Granted(Amount::bytes(700)));
    assert_eq!(ledger.heartbeat(A), [TENANT]);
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
        assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
        // A report sent before the node heard of the recall proves nothing.
        ledger.sync(A, &[(TENANT, Amount::bytes(800))], &[], NOW);
        assert_eq!(ask(&mut ledger, B, 0, 500), Grant::Later);
        answer_recall(&mut ledger, A, kept);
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
        let (node, want) = (
            turn % held.len(),
            Want { tenant: TENANT, need, extra, first_asked: 0, outranks_mail: true },
        );
        for grant in ledger.sync(SessionId(node as u32), &[(TENANT, held[node])], &[want; 2], NOW) {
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
    ledger.inherit(A);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Later);
    assert_eq!(ask(&mut ledger, A, 600, 1), Grant::Granted(Amount::bytes(1)));

    ledger.set_job(JobId(1), TENANT, Amount { threads: 1, bytes: 10 }, 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Later);
    // Nor may another tenant take the room that the lost thread needs.
    assert_eq!(ledger.admit(JobId(2), OTHER, 10, 100, NOW), Grant::Later);
    ledger.set_job(JobId(1), TENANT, Amount { threads: 1, bytes: 10 }, 0);
    assert_eq!(ask(&mut ledger, B, 600, 1), Grant::Granted(Amount::bytes(1)));
}

#[test]
fn a_full_cluster_refuses_but_one_that_is_short_of_a_node_waits() {
    let mut ledger = ledger();
    assert!(refusal(ask(&mut ledger, A, 0, 801)).contains("the largest node has"));
    ledger.admit(JobId(1), OTHER, 10, 100, NOW);
    assert!(refusal(ask(&mut ledger, A, 0, 501)).contains("the cluster has room for"));
    ledger.set_capacity(Capacity { usable_bytes: 800, absent_bytes: 800, ..CLUSTER });
    assert_eq!(ask(&mut ledger, A, 0, 500), Grant::Later);
}

#[test]
fn only_a_running_job_waits_for_a_node_that_is_drained_or_long_gone() {
    let mut ledger = ledger();
    let away = Capacity { away_bytes: 3_000, largest_away_bytes: 3_000, ..CLUSTER };
    ledger.set_capacity(Capacity { usable_bytes: 800, ..away });
    assert_eq!(ask(&mut ledger, A, 0, 900), Grant::Later);
    assert!(ledger.awaits_nodes(TENANT, NOW) && !ledger.awaits_nodes(OTHER, NOW));
    assert!(refusal(ledger.admit(JobId(1), OTHER, 1, 900, NOW)).contains("the largest node has"));
}

#[test]
fn one_who_waits_for_an_absent_node_has_quota_recalled_again_from_time_to_time() {
    let mut ledger = ledger();
    ledger.admit(JobId(1), OTHER, 10, 100, NOW);
    ask(&mut ledger, A, 0, 400);
    ledger.set_capacity(Capacity { absent_bytes: 800, ..CLUSTER });
    let admit = |ledger: &mut Ledger, now| ledger.admit(JobId(2), TENANT, 1, 300, now);
    assert_eq!(admit(&mut ledger, NOW), Grant::Later);
    answer_recall(&mut ledger, A, 400);
    for second in 1..=TICKET_LIFE.as_secs() {
        assert_eq!(admit(&mut ledger, Duration::from_secs(second)), Grant::Later);
    }
    answer_recall(&mut ledger, A, 0);
    assert!(matches!(admit(&mut ledger, TICKET_LIFE), Grant::Granted(_)));
}

#[test]
fn a_lost_threads_charge_is_held_back_and_the_rest_of_the_quota_is_not() {
    let mut ledger = ledger();
    ledger.set_job(JobId(1), TENANT, Amount::ZERO, 0);
    assert_eq!(ask(&mut ledger, A, 0, 600), Grant::Granted(Amount::bytes(600)));
    ledger.set_job(JobId(1), TENANT, Amount::ZERO, 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 0, 401), Grant::Later);
    assert_eq!(ask(&mut ledger, B, 0, 400), Grant::Granted(Amount::bytes(400)));
}

#[test]
fn a_new_leader_assumes_the_worst_of_threads_that_were_already_lost() {
    let mut ledger = ledger();
    ledger.set_job(JobId(1), TENANT, Amount::ZERO, 1);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Later);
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
    [A, B].into_iter().for_each(|session| ledger.inherit(session));
    ledger.set_job(JobId(1), TENANT, Amount::ZERO, 1);
    ledger.end_session(A);
    assert_eq!(ledger.take_changed_bounds(), []);
    assert_eq!(ask(&mut ledger, B, 100, 401), Grant::Later);
    assert_eq!(ask(&mut ledger, B, 100, 380), Grant::Granted(Amount::bytes(380)));
}

#[test]
fn children_that_a_lost_threads_log_may_name_are_not_granted_again() {
    let (mut ledger, threads) = (ledger(), |threads| Amount { threads, bytes: 0 });
    let ask = |ledger: &mut Ledger, session, count| {
        let want = Want {
            tenant: TENANT,
            need: threads(count),
            extra: Amount::ZERO,
            first_asked: 0,
            outranks_mail: true,
        };
        ledger.sync(session, &[], &[want], Duration::ZERO).remove(0)
    };
    ledger.set_tenant(TENANT, "t", Amount { threads: 8, bytes: 1000 });
    ledger.set_job(JobId(1), TENANT, threads(3), 0);
    assert_eq!(ask(&mut ledger, A, 4), Grant::Granted(threads(4)));
    ledger.set_job(JobId(1), TENANT, threads(3), 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 2), Grant::Later);
    assert_eq!(ask(&mut ledger, B, 1), Grant::Granted(threads(1)));
}

#[test]
fn what_a_node_that_died_unheard_may_have_held_is_not_granted_again_by_a_new_leader() {
    let mut ledger = ledger();
    let born = Amount { threads: 3, bytes: 30 };
    ledger.set_job(JobId(1), TENANT, born, 0);
    ledger.inherit(A);
    ledger.set_job(JobId(1), TENANT, born, 1);
    ledger.end_session(A);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Later);

    ledger.set_job(JobId(1), TENANT, born, 0);
    assert_eq!(ask(&mut ledger, B, 0, 1), Grant::Granted(Amount::bytes(1)));
}

#[test]
fn a_tenant_that_is_slow_to_free_quota_holds_up_no_other_tenants_answer() {
    let mut ledger = ledger();
    let held = [(OTHER, Amount::bytes(100))];
    let greedy = Want {
        tenant: OTHER,
        need: Amount { threads: 11, bytes: 0 },
        extra: Amount::ZERO,
        first_asked: 0,
        outranks_mail: true,
    };
    assert_eq!(ledger.sync(B, &held, &[greedy], NOW), [Grant::Later]);
    (0..2).for_each(|_| drop(ledger.heartbeat(B)));
    ledger.set_freeing(B, &[OTHER]);
    ledger.sync(B, &held, &[], NOW);
    ledger.take_pokes();

    assert_eq!(ask(&mut ledger, A, 700, 400), Grant::Later);
    answer_recall(&mut ledger, A, 700);
    refusal(ask(&mut ledger, A, 700, 400));
}

/// What a session is told that has asked once a second for so long, with each recall answered.
fn answer_after(ledger: &mut Ledger, holder: (TenantId, u64), need: u64, seconds: u64) -> Grant {
    let want = Want {
        tenant: TENANT,
        need: Amount::bytes(need),
        extra: Amount::ZERO,
        first_asked: 1,
        outranks_mail: false,
    };
    let mut answers = (0..seconds).map(Duration::from_secs).map(|now| {
        (0..2).for_each(|_| _ = ledger.heartbeat(A));
        ledger.sync(A, &[(holder.0, Amount::bytes(holder.1))], &[], now);
        ledger.sync(B, &[], &[want], now).remove(0)
    });
    answers.find(|grant| *grant != Grant::Later).unwrap_or(Grant::Later)
}

#[test]
fn another_tenants_replay_keeps_a_request_waiting_only_for_a_while() {
    let answer = |holder, seconds| {
        let mut ledger = ledger();
        ledger.set_transient(A, &[(holder, 800)]);
        answer_after(&mut ledger, (holder, 900), 700, seconds)
    };
    assert_eq!(answer(OTHER, 290), Grant::Later);
    assert!(refusal(answer(OTHER, 310)).contains("the cluster has room for"));
    assert_eq!(answer(TENANT, 10_000), Grant::Later);
}

#[test]
fn so_does_another_tenants_thread_that_is_never_restored() {
    let mut ledger = ledger();
    ledger.sync(SessionId(3), &[(OTHER, Amount::bytes(900))], &[], NOW);
    ledger.set_job(JobId(1), OTHER, Amount { threads: 1, bytes: 1 }, 1);
    ledger.end_session(SessionId(3));
    assert_eq!(answer_after(&mut ledger.clone(), (OTHER, 0), 700, 290), Grant::Later);
    assert!(refusal(answer_after(&mut ledger, (OTHER, 0), 700, 310)).contains("the cluster"));
}
