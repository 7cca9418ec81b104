//! A small history that keeps every promise, and one change to it that breaks each.

use super::{Promise, Promise::*, check};
use crate::faults::history::{Entry, Event, Role, Sighting, Task, hash_more};

const RANK_0: &str = "beacon 8\nsent 1 5\nspawned 9 3\nstep 1 0 11\nsent 1 6\njoined 9 4\n\
                      step 2 11 12\nhomes 8 16 24\ndone\n";
const RANK_1: &str = "beacon 16\ngot 0 5\ngot 0 6\nstep 1 0 21\ndone\n";
const CHILD: &str = "child 3 4\n";

fn broken(events: impl IntoIterator<Item = (f64, Event)>) -> Vec<Promise> {
    let history = Vec::from_iter(events.into_iter().map(|(at_s, event)| Entry { at_s, event }));
    let mut broken = Vec::from_iter(check(&history, 3.0).violations.into_iter().map(|(it, _)| it));
    broken.dedup();
    broken
}

fn submitted(key: &str, role: Role, job: Option<&str>) -> (f64, Event) {
    (0.0, Event::Submitted { key: key.into(), role, ranks: 2, job: job.map(String::from) })
}

fn printed(thread: u64, text: &str) -> (f64, Event) {
    (1.0, Event::Printed { job: "j".into(), thread, text: text.into() })
}

/// A job that succeeded, with `from` replaced by `to` in all that it printed.
fn job(from: &str, to: &str) -> Vec<(f64, Event)> {
    let texts = [(0, RANK_0), (1, RANK_1), (9, CHILD)];
    let mut events = vec![submitted("k", Role::Talker, Some("j"))];
    events.extend(texts.map(|(thread, text)| printed(thread, &text.replace(from, to))));
    events.push((2.0, Event::Ended { job: "j".into(), succeeded: true, reason: None }));
    events
}

fn seen(node: &str, stint_s: (f64, f64), step: u64, saved: (u64, u64)) -> (f64, Event) {
    let (job, node, read_s) = ("j".into(), node.into(), stint_s.1 + 0.01);
    (read_s, Event::Sighted(Sighting { job, rank: 0, node, read_s, stint_s, step, saved }))
}

#[test]
fn any_slip_in_what_threads_printed_is_noticed() {
    assert_eq!(broken(job("done", "done")), []);
    for (from, to, promise) in [
        ("got 0 6\n", "", Messages),
        ("got 0 6\n", "got 0 6\ngot 0 6\n", Messages),
        ("got 0 5\ngot 0 6\n", "got 0 6\ngot 0 5\n", Messages),
        ("step 2 11", "step 2 10", Messages),
        ("step 1 0 21\n", "step 1 0 21\nstep 1 0 21\n", OutputOnce),
        ("24\ndone\n", "24\n", OutputOnce),
        (CHILD, "child 3 4\nchild 3 4\n", SpawnOnce),
        (CHILD, "child 3 7\n", SpawnOnce),
        ("spawned 9 3\n", "", SpawnOnce),
        ("homes 8 16 24", "homes 8 16 16", NoLeaks),
        ("homes 8 16 24", "homes 8 8 8", NoLeaks),
        ("got 0 5\n", "torn page 3\ngot 0 5\n", Checkpoints),
    ] {
        assert_eq!(broken(job(from, to)), [promise], "{from:?} became {to:?}");
    }
}

#[test]
fn a_move_or_a_rollback_is_one_copy_but_overlapping_stints_are_two() {
    let first = seen("a", (1.0, 1.15), 5, (0, 0));
    let moved = seen("b", (1.0, 1.19), 6, (0, 0));
    let half_copied = seen("c", (1.0, 1.05), 4, (0, 0));
    let rolled_back = seen("c", (5.0, 5.1), 2, (0, 0));
    assert_eq!(broken([first.clone(), moved, half_copied, rolled_back]), []);
    assert_eq!(broken([first, seen("b", (1.1, 1.12), 5, (0, 0))]), [OneCopy]);
}

#[test]
fn a_thread_may_run_until_its_lease_ends_and_no_longer() {
    let silence = (9.0, Event::Silenced { node: "a".into(), from_s: 1.0 });
    let ran = |node, at_s| broken([seen(node, (at_s, at_s), 1, (0, 0)), silence.clone()]);
    assert_eq!([ran("a", 3.9), ran("b", 5.0), ran("a", 9.5)], [[], [], []]);
    assert_eq!(ran("a", 4.1), [OneCopy]);
}

#[test]
fn a_rollback_may_reach_the_last_returned_checkpoint_and_no_further() {
    let before = seen("a", (1.0, 1.1), 9, (7, 70));
    assert_eq!(broken([before.clone(), seen("b", (5.0, 5.1), 7, (3, 30))]), []);
    assert_eq!(broken([before, seen("b", (5.0, 5.1), 6, (3, 30))]), [Checkpoints]);

    let saved =
        |state| job("done", "done").into_iter().chain([seen("a", (1.0, 1.1), 2, (1, state))]);
    assert_eq!(broken(saved(11)), []);
    assert_eq!(broken(saved(99)), [Checkpoints]);
}

#[test]
fn a_submission_makes_one_job_whose_output_stays() {
    let try_made = |job| submitted("k", Role::Talker, Some(job));
    let listed = |job: &str, key: &str, text: &str| {
        let outputs = vec![(1, hash_more(0, text.as_bytes()))];
        (9.0, Event::Listed { job: job.into(), key: key.into(), outputs })
    };
    let story = |last| broken([try_made("j"), try_made("j"), printed(1, RANK_1), last]);
    assert_eq!(story(listed("j", "k", RANK_1)), []);
    assert_eq!(story(try_made("other")), [SubmissionOnce]);
    assert_eq!(story(listed("other", "unrelated", "")), [SubmissionOnce]);
    assert_eq!(story(listed("j", "k", "beacon 16\n")), [OutputOnce]);
}

#[test]
fn quota_is_refused_and_not_overcommitted() {
    let greedy = |quota, job, spawns| {
        let said = printed(0, &format!("rank 0 starts\nrank 0 got {spawns} no quota\n"));
        broken([submitted("k", Role::Greedy { quota }, job), said])
    };
    assert_eq!([greedy(8, Some("j"), 6), greedy(1, None, 0)], [[], []]);
    assert_eq!([greedy(8, Some("j"), 7), greedy(1, Some("j"), 0)], [[FairShare], [FairShare]]);
}

#[test]
fn one_unfair_minute_among_ten_is_noticed_unless_a_scenario_says_that_threads_were_lost() {
    let spinner = |(tenant, weight): (&str, f64)| {
        submitted(tenant, Role::Spinner { tenant: tenant.into(), weight }, Some(tenant))
    };
    let spinners = || Vec::from([("light", 1.0), ("heavy", 3.0)].map(spinner));
    let minutes = |tenants: Vec<(f64, Event)>, light_in_the_third: f64, whole: bool| {
        let seconds = (0..600).map(|second| {
            let is_odd = (120..180).contains(&second);
            let light = if is_odd { light_in_the_third } else { 1.0 };
            let cpu_s = [("light".into(), light), ("heavy".into(), 4.0 - light)].into();
            (
                second.into(),
                Event::Delivered {
                    seconds: 1.0,
                    whole: whole || !is_odd,
                    missing_from: <_>::default(),
                    queued_s: 0.1,
                    cpu_s,
                },
            )
        });
        broken(tenants.into_iter().chain(seconds))
    };
    assert_eq!([minutes(spinners(), 0.91, true), minutes(contenders(), 0.5, false)], [[], []]);
    assert_eq!(minutes(spinners(), 0.89, true), [FairShare]);
    assert_eq!(minutes(spinners(), 0.5, false), [FairShare], "a thread had still not started");
}

#[test]
fn a_campaign_is_judged_while_threads_are_lost_and_may_repay_what_they_missed() {
    let verdict = |lost_s: u32, repaid_s: u32| {
        let spinner = |(tenant, weight): (&str, f64)| {
            submitted(tenant, Role::Spinner { tenant: tenant.into(), weight }, Some(tenant))
        };
        let mut events = Vec::from([("light", 1.0), ("heavy", 3.0)].map(spinner));
        let victims = || vec!["node-0".to_owned()];
        events.push((100.0, Event::Struck { fault: "pause".into(), victims: victims() }));
        events.push((135.0, Event::Healed { victims: victims() }));
        for second in 1..300 {
            // Some thread is missing for 40 s, in the last of which the light tenant has none.
            let (at_s, mut event) = delivered(second, !(100..140).contains(&second));
            let Event::Delivered { cpu_s, .. } = &mut event else { unreachable!() };
            let light = f64::from(!(140 - lost_s..140).contains(&second))
                + f64::from((142..142 + repaid_s).contains(&second));
            *cpu_s = [("light".into(), light), ("heavy".into(), 4.0 - light)].into();
            events.push((at_s, event));
        }
        broken(events)
    };
    assert_eq!([verdict(5, 0), verdict(5, 5)], [[], []]);
    assert_eq!([verdict(13, 0), verdict(7, 7)], [[FairShare], [FairShare]]);
}

#[test]
fn only_a_miss_that_restores_explain_is_excused_and_only_up_to_the_ceiling() {
    // Threads are missing from `node-0` for 30 s. The light tenant has so much of its share then, and otherwise.
    let verdict = |victim: &str, healed_s: f64, missing: f64, otherwise: f64| {
        let spinner = |(tenant, weight): (&str, f64)| {
            submitted(tenant, Role::Spinner { tenant: tenant.into(), weight }, Some(tenant))
        };
        let mut events = Vec::from([("light", 1.0), ("heavy", 3.0)].map(spinner));
        let victims = || vec![victim.to_owned()];
        events.push((100.0, Event::Struck { fault: "pause".into(), victims: victims() }));
        events.push((healed_s, Event::Healed { victims: victims() }));
        for second in 70..160 {
            let whole = !(100..130).contains(&second);
            let (at_s, mut event) = delivered(second, whole);
            let Event::Delivered { cpu_s, .. } = &mut event else { unreachable!() };
            let light = if whole { otherwise } else { missing };
            *cpu_s = [("light".into(), light), ("heavy".into(), 4.0 - light)].into();
            events.push((at_s, event));
        }
        let history = Vec::from_iter(events.into_iter().map(|(at_s, event)| Entry { at_s, event }));
        let verdict = check(&history, 3.0);
        match verdict.evidence.keys().any(|(_, kind)| kind.contains("MISSED")) {
            _ if verdict.is_broken(FairShare) => "broken",
            true => "excused",
            false => "kept",
        }
    };
    for sign in [-1.0, 1.0] {
        let off = |victim, healed_s, missing: f64, otherwise: f64| {
            verdict(victim, healed_s, 1.0 + sign * missing, 1.0 + sign * otherwise)
        };
        assert_eq!(off("node-0", 125.0, 0.18, 0.0), "kept");
        assert_eq!(off("node-0", 125.0, 0.38, 0.0), "excused");
        assert_eq!(off("node-0", 125.0, 0.5, -0.15), "excused", "it was being repaid");
        assert_eq!(off("node-0", 125.0, 0.42, 0.0), "broken", "it is over the ceiling");
        assert_eq!(off("node-0", 125.0, 0.11, 0.11), "broken", "it is off all the time");
        assert_eq!(off("node-1", 125.0, 0.3, 0.0), "broken", "its node was not struck");
        assert_eq!(off("node-0", 101.0, 0.3, 0.0), "broken", "the restore was overdue");
    }
}

#[test]
fn a_campaign_whose_spinners_are_all_starved_alike_breaks_p4() {
    let verdict = |cpus: f64| {
        let spinner = |tenant: &str| {
            submitted(tenant, Role::Spinner { tenant: tenant.into(), weight: 1.0 }, Some(tenant))
        };
        let seconds = (1..200).map(|second| {
            let (at_s, mut event) = delivered(second, true);
            let Event::Delivered { cpu_s, .. } = &mut event else { unreachable!() };
            let each = if (70..130).contains(&second) { cpus } else { 0.3 };
            *cpu_s = [("light".into(), each), ("heavy".into(), each)].into();
            (at_s, event)
        });
        broken(["light", "heavy"].map(spinner).into_iter().chain(seconds))
    };
    assert_eq!(verdict(0.1), []);
    assert_eq!([verdict(0.03), verdict(0.0)], [[FairShare], [FairShare]]);
}

#[test]
fn a_starved_thread_is_judged_unless_its_own_node_was_struck() {
    let starved_beside_a_fault_on = |victim: &str| {
        let mut events = contenders();
        for second in 1..200 {
            let (at_s, victims) = (f64::from(second), vec![victim.into()]);
            match second {
                100 => events.push((at_s, Event::Struck { fault: "pause".into(), victims })),
                115 => events.push((at_s, Event::Healed { victims })),
                _ => {}
            }
            events.push(delivered(second, !(100..120).contains(&second)));
        }
        broken(events)
    };
    assert_eq!(starved_beside_a_fault_on("node-0"), []);
    assert_eq!(starved_beside_a_fault_on("node-1"), [FairShare]);
}

#[test]
fn only_a_prompt_election_after_a_fault_prolongs_the_recovery_that_it_interrupts() {
    let verdict = |also_struck: &str, unled_from_s: f64, elected: u32, starved_until: u32| {
        let mut events = contenders();
        let victims = || vec!["node-0".to_owned(), also_struck.to_owned()];
        for second in 1..200 {
            let event = match second {
                100 => Some(Event::Struck { fault: "kill".into(), victims: victims() }),
                101 => Some(Event::Healed { victims: victims() }),
                _ => (second == elected).then_some(Event::Elected { unled_from_s }),
            };
            events.extend(event.map(|event| (second.into(), event)));
            events.push(delivered(second, !(100..starved_until).contains(&second)));
        }
        broken(events)
    };
    assert_eq!(verdict("etcd-0", 102.0, 115, 120), []);
    assert_eq!(verdict("etcd-0", 102.0, 115, 135), [FairShare], "recovery was slow after it");
    assert_eq!(verdict("etcd-0", 110.0, 115, 120), [FairShare], "recovery was overdue before it");
    assert_eq!(verdict("node-1", 102.0, 115, 120), [FairShare], "no fault caused it");
    assert_eq!(verdict("etcd-0", 102.0, 121, 125), [FairShare], "it came too late");
}

fn contenders() -> Vec<(f64, Event)> {
    let contends =
        |(tenant, weight): (&str, f64)| (0.0, Event::Contends { tenant: tenant.into(), weight });
    Vec::from([("light", 1.0), ("heavy", 3.0)].map(contends))
}

/// One second, in which the light tenant has its share or is missing from `node-0`.
fn delivered(second: u32, whole: bool) -> (f64, Event) {
    let cpu_s = [("light".into(), f64::from(whole)), ("heavy".into(), 3.0)].into();
    let missing_from = (!whole).then(|| "node-0".into()).into_iter().collect();
    (second.into(), Event::Delivered { seconds: 1.0, whole, missing_from, queued_s: 0.0, cpu_s })
}

#[test]
fn a_task_that_is_lost_repeated_or_overtaken_is_noticed() {
    let array = |count, output: &str, succeeded, was_overtaken| {
        let tasks = vec![Task { index: 0, succeeded, output: output.into() }];
        broken([(1.0, Event::Tasks { job: "j".into(), count, tasks, was_overtaken })])
    };
    let once = "began 0 5\nended 0 5\n";
    assert_eq!(array(1, once, true, false), []);
    for output in ["", "began 0 5\n", "began 0 5\nended 0 6\n", &once.repeat(2)] {
        assert_eq!(array(1, output, true, false), [TaskOnce]);
    }
    for (count, succeeded, was_overtaken) in [(2, true, false), (1, false, false), (1, true, true)]
    {
        assert_eq!(array(count, once, succeeded, was_overtaken), [TaskOnce]);
    }
}
