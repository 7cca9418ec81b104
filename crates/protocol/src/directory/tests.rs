//! Who owns a thread after each order of requests and deaths.

use super::*;
use crate::ending::FileState;
use crate::entry::{Files, Holder};
use crate::job_recovery::{Point, Report};
use tidewater_model::{MIN_EXTENT_BYTES, NodeId, SessionId};

const JOB: JobId = JobId(7);
const KEY: ThreadKey = ThreadKey { job: JOB, thread: ThreadId(0) };
const BORN: Epoch = Directory::BIRTH_EPOCH;
const A: Seat = seat(1);
const B: Seat = seat(2);
const C: Seat = seat(3);

const fn seat(n: u32) -> Seat {
    Seat { node: NodeId(n), session: SessionId(n) }
}

/// Three sessions that have seen everything, and a job whose ranks are on `A`.
fn directory(ranks: u64) -> Directory {
    let mut directory = Directory::default();
    directory.add_job(JOB, ranks, MIN_EXTENT_BYTES).unwrap();
    for seat in [A, B, C] {
        directory.open_session(seat);
        directory.unplaced().clone().into_iter().for_each(|key| directory.place(key, seat));
        directory.show(seat, false);
    }
    directory
}

fn ownership(directory: &Directory) -> (Option<Seat>, Epoch, Option<Seat>, Option<Epoch>) {
    let entry = directory.entry(KEY).unwrap();
    (entry.owner, entry.epoch, entry.intent, entry.unbroken_since)
}

fn exit(status: u8) -> Op {
    Op::Exit(Exit { status, reason: None })
}

#[test]
fn only_the_intended_destination_can_commit_and_both_parties_are_told() {
    let mut directory = directory(1);
    directory.sync(A, &[(KEY, BORN, Op::Intend { to: B })], false);
    for (asker, op) in
        [(C, Op::Commit), (C, Op::Decline), (B, Op::Abort), (A, Op::Intend { to: C })]
    {
        directory.sync(asker, &[(KEY, BORN, op)], false);
        assert_eq!(ownership(&directory), (Some(A), BORN, Some(B), None));
    }
    directory.sync(B, &[(KEY, BORN, Op::Commit), (KEY, BORN, Op::Commit)], false);
    assert_eq!(ownership(&directory), (Some(B), BORN.moved(), None, None));
    assert_eq!(directory.take_news(), [A].into());
    assert_eq!(directory.show(A, false).unwrap().entries, [(KEY, directory.entry(KEY).cloned())]);
    assert_eq!(directory.show(A, true).unwrap().entries, []);
}

#[test]
fn a_decline_that_overtakes_the_intent_cancels_it() {
    let mut directory = directory(1);
    directory.apply(B, KEY, BORN, &Op::Decline);
    directory.apply(A, KEY, BORN, &Op::Intend { to: B });
    assert_eq!(ownership(&directory), (Some(A), BORN.settled(), None, Some(BORN)));
}

#[test]
fn a_move_that_a_death_interrupts_goes_to_the_survivor() {
    for (dead, survivor) in [(A, B), (B, A)] {
        let mut directory = directory(1);
        directory.apply(A, KEY, BORN, &Op::Intend { to: B });
        directory.end_session(dead);
        directory.apply(B, KEY, BORN, &Op::Commit);
        assert_eq!(ownership(&directory), (Some(survivor), BORN.settled(), None, None));
        assert_eq!(directory.tally(JOB).unwrap().recoveries, 1);
        assert_eq!(directory.show(dead, false), None);
    }
}

#[test]
fn a_lost_thread_counts_as_restoring_until_its_new_owner_has_it() {
    let mut directory = directory(1);
    let holders = vec![Holder { node: B.node, disk: 1, boot: 1 }];
    directory.apply(A, KEY, BORN, &Op::Hold { version: 0, holders });
    directory.end_session(A);
    assert_eq!(directory.locate(KEY), Location::Nowhere);
    directory.place(KEY, C);
    let epoch = BORN.settled().settled();
    assert_eq!(directory.locate(KEY), Location::At(C.node, epoch));
    assert_eq!(directory.tally(JOB).unwrap().restoring, 1);
    directory.apply(C, KEY, epoch, &Op::Restored);
    assert_eq!(directory.tally(JOB).unwrap().restoring, 0);
}

#[test]
fn a_replayed_spawn_happens_once_even_after_the_child_has_retired() {
    let mut directory = directory(1);
    let child = ThreadKey { thread: ThreadId::spawned(A.session, 0), ..KEY };
    let spawn = Op::Spawn { ordinal: 0, child: child.thread };
    directory.apply(A, KEY, BORN, &spawn);
    directory.place(child, B);
    assert_eq!(directory.entry(child).unwrap().parent, Some(KEY.thread));
    directory.sync(B, &[(child, BORN, exit(1)), (child, BORN, Op::Retire)], false);
    directory.apply(A, KEY, BORN, &spawn);
    assert_eq!(directory.locate(child), Location::Gone);
    assert_eq!(directory.tally(JOB).unwrap().living, 1);
}

#[test]
fn a_job_ends_with_its_last_rank_or_its_first_failure() {
    let mut directory = directory(2);
    let mut failing = directory.clone();
    directory.sync(A, &[(KEY, BORN, exit(0)), (KEY, BORN, exit(0))], false);
    assert_eq!(directory.take_changes().ended, []);
    directory.apply(A, ThreadKey { thread: ThreadId(1), ..KEY }, BORN, &exit(0));
    assert_eq!(directory.take_changes().ended, [(JOB, Outcome::Succeeded)]);

    failing.apply(A, KEY, BORN, &exit(3));
    failing.end_job(JOB, Outcome::Cancelled);
    let exit = Exit { status: 3, reason: None };
    assert_eq!(failing.take_changes().ended, [(JOB, Outcome::RankFailed { rank: 0, exit })]);
    assert_eq!(failing.named_in(A).count(), 0);
}

#[test]
fn a_job_ends_once_every_ranks_present_copy_has_finished() {
    let (mut directory, other) = (directory(2), ThreadKey { thread: ThreadId(1), ..KEY });
    directory.sync(A, &[(KEY, BORN, Op::Finish), (KEY, BORN, Op::Finish)], false);
    directory.apply(A, KEY, BORN, &Op::Lost);
    directory.place(KEY, A);
    directory.sync(A, &[(other, BORN, Op::Finish), (KEY, BORN, Op::Finish)], false);
    assert_eq!(directory.take_changes().ended, []);
    directory.apply(A, KEY, directory.entry(KEY).unwrap().epoch, &Op::Finish);
    assert_eq!(directory.take_changes().ended, [(JOB, Outcome::Succeeded)]);
}

/// A job whose one rank has exited, while its child on `B` still holds files.
fn ending_with_a_child() -> (Directory, ThreadKey) {
    let mut directory = directory(1);
    let child = ThreadKey { thread: ThreadId::spawned(A.session, 0), ..KEY };
    directory.apply(A, KEY, BORN, &Op::Spawn { ordinal: 0, child: child.thread });
    directory.place(child, B);
    directory.apply(B, child, BORN, &Op::HoldFiles);
    directory.apply(A, KEY, BORN, &Op::Finish);
    assert_eq!(directory.take_changes().stopping, []);
    directory.apply(B, child, BORN, &Op::CaughtUp(FileState::Saved));
    assert_eq!(directory.take_changes().stopping, [(JOB, Outcome::Succeeded)]);
    (directory, child)
}

#[test]
fn a_job_succeeds_only_once_its_children_have_delivered() {
    let (mut directory, child) = ending_with_a_child();
    directory.apply(B, child, BORN, &Op::Stopped { is_behind: false });
    let changes = directory.take_changes();
    assert_eq!((changes.ended, changes.undelivered), (vec![(JOB, Outcome::Succeeded)], vec![]));
}

#[test]
fn a_success_gives_up_only_on_the_output_of_a_child_that_is_lost() {
    let mut directory = directory(1);
    let child = ThreadKey { thread: ThreadId::spawned(A.session, 0), ..KEY };
    directory.apply(A, KEY, BORN, &Op::Spawn { ordinal: 0, child: child.thread });
    directory.place(child, B);
    let holders = vec![Holder { node: B.node, disk: 1, boot: 1 }];
    directory.apply(B, child, BORN, &Op::Hold { version: 0, holders });
    directory.apply(A, KEY, BORN, &exit(0));
    directory.give_up_on_output(JOB, false);
    directory.end_session(B);
    assert_eq!(directory.take_changes().ended, []);
    directory.give_up_on_output(JOB, false);
    assert_eq!(directory.take_changes().ended, [(JOB, Outcome::Succeeded)]);
}

#[test]
fn whatever_the_outcome_only_a_person_gives_up_a_living_threads_output() {
    for outcome in [Outcome::Cancelled, Outcome::Broken("it cannot go on".into())] {
        let mut directory = directory(1);
        directory.stop_job(JOB, outcome.clone());
        directory.give_up_on_output(JOB, false);
        assert_eq!(directory.take_changes().ended, []);
        directory.give_up_on_output(JOB, true);
        assert_eq!(directory.take_changes().ended, [(JOB, outcome)]);
    }
}

#[test]
fn a_job_does_not_succeed_without_a_childs_files() {
    let (mut directory, child) = ending_with_a_child();
    let mut forced = directory.clone();
    forced.end_job(JOB, Outcome::Cancelled);
    assert_eq!(forced.take_changes().ended, [(JOB, Outcome::Cancelled)]);

    let holders = vec![Holder { node: B.node, disk: 1, boot: 1 }];
    directory.apply(B, child, BORN, &Op::Hold { version: 0, holders });
    directory.end_session(B);
    directory.place(child, C);
    let unrestorable = Op::FailJob { reason: "both copies are lost".into() };
    directory.apply(C, child, directory.entry(child).unwrap().epoch, &unrestorable);
    assert!(matches!(directory.take_changes().ended[..], [(JOB, Outcome::Broken(_))]));
}

/// A job whose rank 0 has files and is on `B`, while rank 1 is on `A`.
fn with_files_on_b() -> Directory {
    let mut directory = directory(2);
    directory.sync(A, &[(KEY, BORN, Op::HoldFiles), (KEY, BORN, Op::Intend { to: B })], false);
    directory.apply(B, KEY, BORN, &Op::Commit);
    directory
}

fn say(directory: &mut Directory, key: ThreadKey, op: Op) {
    let entry = directory.entry(key).unwrap();
    directory.apply(entry.owner.unwrap(), key, entry.epoch, &op);
}

fn is_told_to_stop(directory: &Directory) -> bool {
    directory.entries(JOB).all(|(_, entry)| entry.must_stop)
}

#[test]
fn a_cancelled_job_stops_only_once_a_lost_thread_has_its_files_again() {
    let mut directory = with_files_on_b();
    directory.stop_job(JOB, Outcome::Cancelled);
    directory.end_session(B);
    directory.place(KEY, C);
    say(&mut directory, KEY, Op::Restored);
    assert!(!is_told_to_stop(&directory));
    let mut impatient = directory.clone();
    say(&mut directory, KEY, Op::CaughtUp(FileState::Saved));
    assert!(is_told_to_stop(&directory));

    impatient.step_ending(JOB, &Event::Hurry);
    say(&mut impatient, KEY, Op::Stopped { is_behind: true });
    say(&mut impatient, ThreadKey { thread: ThreadId(1), ..KEY }, Op::Stopped { is_behind: false });
    assert_eq!(impatient.take_changes().undelivered[0].1.files, 1);
}

#[test]
fn a_job_that_cannot_go_on_saves_and_delivers_its_files() {
    let mut directory = with_files_on_b();
    say(&mut directory, KEY, Op::StopJob { reason: "no room".into() });
    assert!(!is_told_to_stop(&directory));
    say(&mut directory, KEY, Op::CaughtUp(FileState::Saved));
    say(&mut directory, KEY, Op::Stopped { is_behind: false });
    say(&mut directory, ThreadKey { thread: ThreadId(1), ..KEY }, Op::Stopped { is_behind: false });
    let changes = directory.take_changes();
    assert_eq!(changes.ended, [(JOB, Outcome::Broken("no room".into()))]);
    assert_eq!(changes.undelivered, []);
}

#[test]
fn files_that_were_never_saved_are_not_whole_after_a_crash() {
    for is_safe in [false, true] {
        let mut directory = with_files_on_b();
        directory.stop_job(JOB, Outcome::Cancelled);
        let files = if is_safe { FileState::Saved } else { FileState::Unsaved };
        say(&mut directory, KEY, Op::CaughtUp(files));
        say(&mut directory, KEY, Op::Obstructed(Some(Obstacle::Permanent)));
        // The stop has let out lines that are in no log.
        say(&mut directory, KEY, Op::CaughtUp(files));
        directory.end_session(B);
        directory.place(KEY, C);
        say(&mut directory, KEY, Op::Stopped { is_behind: false });
        assert_eq!(directory.entry(KEY).unwrap().files == Files::Delivered, is_safe);
    }
}

#[test]
fn a_stopped_rank_of_a_coupled_job_commits_without_the_others() {
    let mut directory = with_files_on_b();
    directory.couple_job(JOB);
    let report = |directory: &mut Directory, report| say(directory, KEY, Op::Report(report));
    let point = |log_end| Point { log_end, ..Point::default() };
    let committed = |directory: &Directory| directory.entry(KEY).unwrap().committed().cloned();
    report(&mut directory, Report::WantRound { after: 0 });
    report(&mut directory, Report::Reached { round: 1, point: point(5) });
    assert_eq!(committed(&directory), Some(point(0)));
    directory.stop_job(JOB, Outcome::Broken("it is over".into()));
    directory.step_ending(JOB, &Event::Hurry);
    assert_eq!(committed(&directory), Some(point(5)));

    // Nor does the loss of the other rank take it back.
    report(&mut directory, Report::WantCut { after: 0, is_urgent: false, is_broken: true });
    report(&mut directory, Report::Saved { cut: 1 });
    directory.end_session(A);
    report(&mut directory, Report::Reached { round: 2, point: point(9) });
    assert_eq!(committed(&directory), Some(point(9)));
}

#[test]
fn a_round_commits_no_point_whose_holders_could_have_been_dismissed() {
    let on = |node| vec![Holder { node: NodeId(node), disk: 1, boot: 1 }];
    let point = |holders| Point { log_end: 5, holders, ..Point::default() };
    let answer = Op::Report(Report::Reached { round: 1, point: point(on(1)) });
    let change = Op::Hold { version: 1, holders: on(2) };
    for (ops, relied_on) in [([&answer, &change], on(1)), ([&change, &answer], Vec::new())] {
        let mut directory = directory(2);
        directory.couple_job(JOB);
        let first =
            [Op::Hold { version: 0, holders: on(1) }, Op::Report(Report::WantRound { after: 0 })];
        first.iter().chain(ops).for_each(|op| directory.apply(A, KEY, BORN, op));
        assert_eq!(directory.entry(KEY).unwrap().relied_on(), relied_on);
        assert_eq!(directory.held_by(NodeId(1)).count(), relied_on.len());

        let last = Op::Report(Report::Reached { round: 1, point: Point::default() });
        directory.apply(A, ThreadKey { thread: ThreadId(1), ..KEY }, BORN, &last);
        assert_eq!(directory.entry(KEY).unwrap().restored_from(), relied_on);
    }
}

#[test]
fn a_failed_rank_is_restored_for_its_mail_while_others_catch_up() {
    let (mut directory, failed) = (with_files_on_b(), ThreadKey { thread: ThreadId(1), ..KEY });
    let exit = Exit { status: 3, reason: None };
    say(&mut directory, failed, Op::Fail(exit.clone()));
    directory.end_session(A);
    assert!(!is_told_to_stop(&directory) && !directory.entry(failed).unwrap().exited);

    say(&mut directory, KEY, Op::CaughtUp(FileState::Saved));
    say(&mut directory, KEY, Op::Stopped { is_behind: false });
    let changes = directory.take_changes();
    assert_eq!(changes.ended, [(JOB, Outcome::RankFailed { rank: 1, exit })]);
    assert_eq!(changes.undelivered, []);
}

#[test]
fn a_failed_job_waits_for_the_output_of_its_other_ranks() {
    let (mut directory, other) = (directory(2), ThreadKey { thread: ThreadId(1), ..KEY });
    directory.apply(A, KEY, BORN, &exit(3));
    assert_eq!(directory.take_changes().ended, []);
    let mut crashed = directory.clone();
    directory.apply(A, other, BORN, &Op::Stopped { is_behind: false });
    let changes = directory.take_changes();
    assert_eq!((changes.ended.len(), changes.undelivered), (1, vec![]));

    crashed.end_session(A);
    assert_eq!(crashed.take_changes().undelivered, [(JOB, Undelivered { files: 0, output: 1 })]);
}

#[test]
fn the_files_of_a_finished_rank_stay_delivered_when_a_crash_revives_it() {
    let mut directory = directory(2);
    directory.sync(A, &[(KEY, BORN, Op::HoldFiles), (KEY, BORN, Op::Finish)], false);
    directory.end_session(A);
    assert_eq!(directory.entry(KEY).unwrap().files, Files::Delivered);
    directory.end_job(JOB, Outcome::Cancelled);
    assert_eq!(directory.take_changes().undelivered[0].1.files, 0);
}

#[test]
fn a_thread_that_keeps_killing_its_worker_fails_its_job() {
    let mut directory = directory(1);
    for death in 0..=ops::MOST_LOSSES {
        directory.apply(A, KEY, directory.entry(KEY).unwrap().epoch, &Op::Lost);
        directory.place(KEY, A);
        if death == 0 {
            directory.forgive_losses();
        }
    }
    assert!(matches!(directory.take_changes().ended[..], [(JOB, Outcome::Broken(_))]));
}

#[test]
fn no_number_of_losses_gives_up_a_file_and_a_machines_do_not_count() {
    for (loss, fails_job) in [(Op::Lost, true), (Op::Killed, false), (Op::Unstarted, false)] {
        let mut directory = with_files_on_b();
        for _ in 0..4 * ops::MOST_LOSSES {
            say(&mut directory, KEY, loss.clone());
            directory.place(KEY, B);
        }
        assert_eq!(directory.take_changes().stopping.len(), usize::from(fails_job));
        assert!(directory.entry(KEY).unwrap().holds_files() && !is_told_to_stop(&directory));
    }
}

#[test]
fn what_was_saved_rebuilds_the_same_addresses_and_indexes_after_any_churn() {
    let mut directory = directory(4);
    let (mut saved, mut seats) = (BTreeMap::new(), vec![A, B, C]);
    let mut state = 1u64;
    let mut below = |bound: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % bound
    };
    for step in 0..5_000 {
        let entries = Vec::from_iter(directory.entries(JOB));
        let (thread, entry) = entries[below(entries.len())];
        let (key, entry) = (ThreadKey { thread, ..KEY }, entry.clone());
        let (version, other) = (entry.extents_version, seats[below(3)]);
        let op = match below(8) {
            0 => Op::Spawn { ordinal: entry.spawned, child: ThreadId::spawned(A.session, step) },
            1 | 2 => Op::Grow { version, len: MIN_EXTENT_BYTES << below(6) },
            3 => {
                Op::Shrink { version, extents: entry.extents.iter().step_by(2).copied().collect() }
            }
            4 if thread.rank().is_none() => exit(0),
            5 => Op::Retire,
            _ => Op::Intend { to: other },
        };
        directory.place(key, other);
        directory.apply(entry.owner.unwrap_or(other), key, entry.epoch, &op);
        directory.apply(seats[below(3)], key, entry.epoch, &Op::Commit);
        if step % 97 == 0 {
            directory.end_session(seats.remove(0));
            seats.push(seat(step as u32 + 10));
            directory.open_session(seats[2]);
        }
        saved.extend(directory.take_changes().entries);

        let mut rebuilt = Directory::default();
        seats.iter().for_each(|&seat| rebuilt.open_session(seat));
        saved.retain(|_, entry| entry.is_some());
        let entries = saved.iter().map(|(key, entry)| (key.thread, entry.clone().unwrap()));
        let recoveries = directory.tally(JOB).unwrap().recoveries;
        rebuilt.load_job(JOB, MIN_EXTENT_BYTES, recoveries, entries).unwrap();
        assert_eq!((&rebuilt.jobs, &rebuilt.unplaced), (&directory.jobs, &directory.unplaced));
        assert!(seats.iter().all(|&seat| rebuilt.named_in(seat).eq(directory.named_in(seat))));
    }
}
