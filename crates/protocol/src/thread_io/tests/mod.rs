//! Whole jobs of mailboxes, in a seeded world. `MAIL_SEEDS` says how many seeds each test tries.

mod program;
mod world;

use super::limits::*;
use super::post::Key;
use super::{Effects, MailError, ThreadIo, UNTIL_NEWS, Waiting};
use crate::wire::worker::{Command, Event};
use program::{Call, Program, receive, send};
use std::iter::{repeat_n, repeat_with};
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::{Epoch, ThreadId};
use world::{Weather, World};

const CALM: Weather = Weather {
    loss: 0.0,
    repeat: 0.0,
    straggle: 0.0,
    moves: 0.0,
    crashes: 0.0,
    captures: 0.0,
    forgetful_log: false,
    escapes: false,
};
const LOSSY: Weather = Weather { loss: 0.05, repeat: 0.05, straggle: 0.02, moves: 0.005, ..CALM };
const STORMY: Weather = Weather { crashes: 0.002, captures: 0.005, ..LOSSY };

const ANYONE: Call = Call::Receive { from: None, port: 0 };
const HUGE: usize = 2 * INBOX_BYTES as usize;

/// Runs the job to its end in each kind of weather, under many seeds.
fn in_all_weathers(programs: &[Program], check: impl Fn(&World) + std::panic::RefUnwindSafe) {
    let seeds = std::env::var("MAIL_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let weather = [CALM, LOSSY, STORMY, STORMY][seed as usize % 4];
        let run = catch_unwind(|| check(&finished(seed, weather, programs)));
        assert!(run.is_ok(), "seed {seed} failed");
    }
}

fn finished(seed: u64, weather: Weather, programs: &[Program]) -> World {
    let mut world = World::new(seed, weather, programs.to_vec());
    world.run();
    assert_eq!(world.broken, None);
    world
}

fn times(count: usize, calls: &[Call]) -> impl Iterator<Item = Call> {
    repeat_n(calls, count).flatten().cloned()
}

/// Waits in vain for a silent rank.
fn pause(silent: u64, seconds: u64) -> Call {
    let timeout = Some(Duration::from_secs(seconds));
    Call::Fail { from: ThreadId(silent), timeout, error: MailError::TimedOut }
}

fn gossip() -> Vec<Program> {
    let first = |to| Call::Send { to: ThreadId(to), port: 0, len: 1, hops: 60 };
    (0..5).map(|rank| Program::of([first((rank + 1) % 5), Call::Gossip { retired: 0 }])).collect()
}

fn ping_pong(trips: usize, len: usize) -> [Program; 2] {
    [[send(1, len), receive(1)], [receive(0), send(0, len)]]
        .map(|calls| Program::of(times(trips, &calls)))
}

#[test]
fn nothing_that_left_a_thread_is_taken_back_whatever_its_sends_depend_on() {
    in_all_weathers(&gossip(), |world| {
        for child in world.threads.values().flat_map(|thread| &thread.children) {
            assert_eq!(world.threads[child].output, b"child\n");
        }
    });
}

#[test]
fn losing_the_log_is_caught() {
    let weather = Weather { forgetful_log: true, ..STORMY };
    let caught =
        (0..10).filter(|&seed| catch_unwind(|| finished(seed, weather, &gossip())).is_err());
    assert!(caught.count() >= 8);
}

#[test]
fn two_threads_that_each_send_a_huge_message_and_then_receive_both_finish() {
    let swap =
        |to| [send(to, 5), send(to, HUGE), send(to, 0), receive(to), receive(to), receive(to)];
    in_all_weathers(&[1, 0].map(|to| Program::of(times(2, &swap(to)))), |_| ());
}

#[test]
fn threads_that_each_send_far_past_every_bound_before_they_receive_all_finish() {
    let ring = |ranks: u64, count, len| {
        Vec::from_iter((0..ranks).map(|rank| {
            let (to, from) = ((rank + 1) % ranks, (rank + ranks - 1) % ranks);
            Program::of(repeat_n(send(to, len), count).chain(repeat_n(receive(from), count)))
        }))
    };
    for programs in [ring(2, 400, 8), ring(2, 3, 20_000), ring(7, 40, 1_000)] {
        in_all_weathers(&programs, |_| ());
    }
    finished(0, CALM, &ring(2, 40, HUGE));
}

#[test]
fn a_full_inbox_stays_bounded_and_still_admits_the_message_that_is_waited_for() {
    const SENDERS: usize = 24;
    let own = Call::Fail {
        from: ThreadId(0),
        timeout: Some(Duration::ZERO),
        error: MailError::SenderEnded,
    };
    let mut programs = vec![
        Program::of(
            [own, receive(1)].into_iter().chain(repeat_n(ANYONE, 4 * SENDERS)).chain([send(1, 0)]),
        ),
        Program::of([pause(0, 5), send(0, HUGE), receive(0)]),
    ];
    let flood = [send(0, 3_000), send(0, INBOX_STREAM_BYTES as usize)];
    programs.extend(repeat_with(|| Program::of(times(2, &flood))).take(SENDERS));
    in_all_weathers(&programs, |world| {
        let largest = world.counts.largest_inbox_bytes;
        assert!((INBOX_BYTES..INBOX_BYTES + HUGE as u64 * 3 / 2).contains(&largest), "{largest}");
    });
}

#[test]
fn a_slow_receiver_blocks_its_sender_and_a_long_stream_keeps_little() {
    let programs = [
        Program::of(repeat_n(send(1, 900), 500)),
        Program::of([pause(2, 9), send(2, 0)].into_iter().chain(repeat_n(receive(0), 500))),
        Program::of([receive(1)]),
    ];
    in_all_weathers(&programs, |world| {
        assert!(world.counts.largest_inbox_bytes < INBOX_STREAM_BYTES + 2_000);
        assert!(
            world.counts.largest_outbox_bytes < most_kept_bytes(0) + BACKLOG_STREAM_BYTES + 2_000
        );
    });
}

#[test]
fn a_named_ping_pong_is_one_packet_each_way_and_logs_nothing() {
    let mut programs = ping_pong(200, 8);
    programs.iter_mut().for_each(|program| program.calls.push_back(ANYONE));
    let mut world = World::new(0, CALM, programs);
    world.run_for(Duration::from_secs(60));
    assert!(world.threads.values().all(|thread| thread.program.calls.len() == 1));
    assert!(world.counts.packets < 2 * 200 + 30, "{:?}", world.counts);
    assert_eq!(world.counts.log_bytes, 0);

    // An exit costs the other thread one entry, and a question and its answer.
    let counts = finished(0, CALM, &ping_pong(200, 8)).counts;
    assert!(counts.packets < 2 * 200 + 30 + 4 && counts.log_bytes <= 2 * 8, "{counts:?}");
}

#[test]
fn a_stream_on_a_good_network_sends_each_byte_about_once() {
    for len in [1_000, 10_000, HUGE] {
        let counts = finished(0, CALM, &ping_pong(10, len)).counts;
        assert!(counts.payload_bytes < (20 * len as u64) * 115 / 100, "{len}: {counts:?}");
    }
}

#[test]
fn packed_mail_is_left_out_of_the_record_and_only_its_own_luggage_completes_it() {
    let programs = [Program::of([send(1, 3_000), ANYONE]), Program::of([receive(2)])];
    let mut world = World::new(0, CALM, programs.into_iter().chain([Program::of([ANYONE])]));
    world.run_for(Duration::from_secs(1));
    for rank in 0..2 {
        let io = world.threads.get_mut(&ThreadId(rank)).unwrap().io.as_mut().unwrap();
        let (stale, luggage) = (io.pack(), io.pack());
        let record = postcard::to_stdvec(&io.without_luggage().unwrap()).unwrap();
        assert!(record.len() < 1_000 && postcard::to_stdvec(io).unwrap().len() > 3_000);
        let unpack = |luggage| postcard::from_bytes::<ThreadIo>(&record).unwrap().unpack(luggage);
        assert!(unpack(&stale).is_err() && unpack(&luggage).is_ok());
    }
}

#[test]
fn quiet_streams_have_no_timers() {
    let programs = [1, 0].map(|to| Program::of([send(to, 8), receive(to), ANYONE]));
    let mut world = World::new(0, LOSSY, programs);
    world.run_for(Duration::from_secs(60));
    for thread in world.threads.values() {
        assert_eq!(thread.program.calls.len(), 1);
        assert_eq!(thread.io.as_ref().unwrap().timer(), None);
    }
}

#[test]
fn a_receiver_that_rolls_back_to_before_it_knew_its_sender_is_sent_everything_again() {
    let programs = [Program::of([send(1, 8), ANYONE]), Program::of([ANYONE, ANYONE])];
    let mut world = World::new(0, CALM, programs);
    for _ in 0..3 {
        world.run_for(Duration::from_secs(60));
        assert_eq!(world.threads[&ThreadId(1)].program.calls.len(), 1);
        world.crash(ThreadId(1));
    }
}

#[test]
fn a_receiver_that_goes_back_behind_its_checkpoint_fails_the_job_instead_of_waiting() {
    let receiver = Program::of([receive(0), Call::Checkpoint, ANYONE]);
    let mut world = World::new(0, CALM, [Program::of([send(1, 8), ANYONE]), receiver.clone()]);
    world.run_for(Duration::from_secs(5));
    world.lose_checkpoint(ThreadId(1), receiver);
    world.run_for(Duration::from_secs(5));
    assert!(world.broken.as_ref().is_some_and(|why| why.contains("old disks")));
}

#[test]
fn so_does_one_whose_sender_has_retired_since() {
    let receiver = Program::of([receive(0), Call::Checkpoint, ANYONE]);
    let mut world = World::new(0, CALM, [Program::of([send(1, 8)]), receiver.clone()]);
    world.run_for(Duration::from_secs(5));
    assert!(world.threads[&ThreadId(0)].retired);
    world.lose_checkpoint(ThreadId(1), receiver);
    world.run_for(Duration::from_secs(5));
    assert!(world.broken.as_ref().is_some_and(|why| why.contains("old disks")));
}

#[test]
fn waiting_for_a_sender_that_has_ended_or_never_was_is_an_error() {
    let fail = |from, error| Call::Fail { from: ThreadId(from), timeout: None, error };
    let programs = [
        Program::of([
            receive(1),
            fail(1, MailError::SenderEnded),
            fail(2, MailError::SenderEnded),
            fail(3, MailError::NoSuchThread),
        ]),
        Program::of([Call::Clock, send(0, 8)]),
        Program::of([Call::Clock]),
    ];
    in_all_weathers(&programs, |_| ());
}

#[test]
fn mail_for_a_thread_that_has_ended_blocks_nobody() {
    let programs =
        [Program::of(repeat_n(send(1, 9_000), 40)), Program::of([receive(0), send(0, 1)])];
    in_all_weathers(&programs, |_| ());
}

#[test]
fn a_parent_forgets_the_children_that_it_has_joined() {
    // One checkpoint lets the last children retire, and the next finds that they have.
    let end = [Call::Checkpoint, pause(1, 10), Call::Checkpoint, ANYONE];
    let programs = [Program::of(repeat_n(Call::Spawn, 300).chain(end)), Program::of([ANYONE])];
    let mut world = World::new(0, CALM, programs);
    world.run_for(Duration::from_secs(600));
    let parent = &world.threads[&ThreadId(0)];
    let io = parent.io.as_ref().unwrap();
    assert!(parent.children.len() > 200);
    for &child in &parent.children {
        assert!(world.threads[&child].retired);
        assert!(!io.inbox.knows(child) && !io.outbox.knows(child));
    }
}

#[test]
fn a_thread_that_reads_the_clock_for_ever_keeps_a_bounded_log() {
    let world = finished(0, CALM, &[Program::of(repeat_n(Call::Clock, 100_000))]);
    assert!((log_bytes(0)..4 * log_bytes(0) + 16).contains(&world.counts.longest_log_bytes));
    assert_eq!(world.counts.log_bytes, 0, "nothing waited for the log");
}

#[test]
fn a_thread_in_a_worker_with_too_much_waiting_sends_its_log_and_waits_for_it() {
    let mut fx = Effects { buffered_bytes: WORKER_BUFFER_BYTES, ..Effects::default() };
    let mut io = ThreadIo::new(ThreadId(0), 1, None, Epoch(2), None, &mut fx);
    while io.try_observe(0, &mut fx).is_ready() {}
    assert_eq!(io.buffered_bytes(), RATION_BYTES);
    assert!(matches!(fx.events[..], [Event::Log { from: 0, .. }]));
    io.command(Command::Logged(RATION_BYTES), &mut fx);
    assert!(fx.wake && io.try_observe(0, &mut fx).is_ready());
}

#[test]
fn output_is_stored_once_and_in_order_however_it_is_cut() {
    let pieces = ["a", "b\nc", &"d".repeat(3 * OUTPUT_BYTES as usize), "\n", "unfinished"];
    let calls = pieces.iter().flat_map(|&piece| [Call::Print(piece.into()), Call::Clock]);
    in_all_weathers(&[Program::of(times(20, &Vec::from_iter(calls)))], |world| {
        assert!(world.threads[&ThreadId(0)].output == pieces.concat().repeat(20).as_bytes());
    });
}

#[test]
fn a_replay_that_escapes_the_log_fails_loudly() {
    let says = |call: Call, words: &str| {
        let sender = Program::of([Call::Escape, call, Call::Clock, send(1, 0), ANYONE]);
        let programs = [sender, Program::of(repeat_n(receive(0), 9))];
        let mut world = World::new(0, Weather { escapes: true, ..CALM }, programs);
        world.run_for(Duration::from_secs(5));
        world.crash(ThreadId(0));
        world.run_for(Duration::from_secs(5));
        assert!(world.broken.as_ref().is_some_and(|why| why.contains(words)), "{:?}", world.broken);
    };
    says(send(1, 8), "sent other messages");
    says(Call::Print("STATE".into()), "wrote other output");
    says(Call::Memory, "made other calls");
}

/// Rank 0 escapes the log and sends, and is restored with `again` in place of those sends.
fn strays(first: &[Call], again: &[Call], receiver: Program, pause_ms: u64) -> Option<String> {
    let sender = |sends: &[Call]| Program::of([&[Call::Escape], sends, &[pause(2, 5)]].concat());
    let programs = [sender(first), receiver, Program::of([pause(3, 60)]), Program::of([ANYONE])];
    let mut world = World::new(0, Weather { escapes: true, ..CALM }, programs);
    world.run_for(Duration::from_millis(pause_ms));
    world.lose_checkpoint(ThreadId(0), sender(again));
    world.run_for(Duration::from_secs(50));
    world.broken
}

#[test]
fn a_replay_that_strays_fails_loudly_though_its_receiver_has_ended() {
    let elsewhere = Call::Send { to: ThreadId(1), port: 99, len: 0, hops: 0 };
    let (empty, ends) = ([send(1, 0)], || Program::of([receive(0)]));
    // From before the receiver has asked for the sends to be logged, to long after it has retired.
    for pause_ms in [1, 2, 3, 5, 10, 30, 1_500] {
        assert_eq!(strays(&empty, &empty, ends(), pause_ms), None);
        assert!(strays(&[send(1, 8)], &[send(1, 8)], ends(), pause_ms).is_some());
        for again in [&[][..], &[send(3, 0)], std::slice::from_ref(&elsewhere)] {
            assert!(strays(&empty, again, ends(), pause_ms).is_some(), "{again:?} {pause_ms}");
        }
    }
}

#[test]
fn a_replay_that_ends_without_a_message_that_was_received_fails_loudly() {
    let receiver = Program::of([receive(0), pause(2, 20)]);
    assert!(strays(&[send(1, 0)], &[], receiver, 1_000).is_some());
}

#[test]
fn so_does_one_whose_living_receiver_has_that_message_in_a_checkpoint() {
    let receiver = || Program::of([receive(0), Call::Checkpoint, pause(2, 20)]);
    for pause_ms in [1, 2, 3, 5, 10, 30, 1_000] {
        assert_eq!(strays(&[send(1, 0)], &[send(1, 0)], receiver(), pause_ms), None);
        assert!(strays(&[send(1, 0)], &[], receiver(), pause_ms).is_some(), "{pause_ms}");
    }
}

#[test]
fn an_honest_sender_that_retires_is_trusted_by_a_receiver_that_is_restored_later() {
    let sender = Program::of([send(1, 8), pause(2, 1), send(2, 0)]);
    let receiver = Program::of([receive(0), Call::Checkpoint, pause(3, 20), send(3, 0)]);
    let last = Program::of([receive(1)]);
    in_all_weathers(&[sender, receiver, Program::of([receive(0)]), last], |_| ());
}

/// Rank 1 lingers with mail for rank 2, and its exit is saved while rank 0 cannot answer it.
#[test]
fn an_exited_thread_that_is_restored_does_not_wait_for_a_sender_that_has_forgotten_it() {
    let programs = [
        Program::of([send(1, 8), ANYONE]),
        Program::of([receive(0), send(2, 8)]),
        Program::of([ANYONE, ANYONE]),
    ];
    for seed in 0..20 {
        let mut world = World::new(seed, CALM, programs.clone());
        world.run_for(Duration::from_millis(1));
        world.crash(ThreadId(0));
        world.run_for(Duration::from_millis(1));
        world.checkpoint(ThreadId(1));
        world.run_for(Duration::from_millis(1_800));
        world.crash(ThreadId(1));
        world.run_for(Duration::from_secs(60));
        assert!(world.threads[&ThreadId(1)].retired, "seed {seed}");
    }
}

/// Rank 1 ends at once, so its senders forget it at moments that their replays do not repeat.
#[test]
fn a_parent_finds_all_that_was_sent_by_the_descendants_of_a_child_that_it_has_joined() {
    let calls = repeat_n(Call::Raise(4), 3).chain(repeat_n(Call::Find, 3 * 4));
    in_all_weathers(&[Program::of(calls), Program::default()], |_| ());
}

#[test]
fn a_parent_that_is_lost_with_its_children_replays_its_joins() {
    let parent = Program::of(times(3, &[Call::Spawn, Call::Print("joined\n".into())]));
    for lost_at_ms in 0..100 {
        let mut world = World::new(0, CALM, [parent.clone()]);
        world.run_for(Duration::from_millis(lost_at_ms));
        Vec::from_iter(world.threads.keys().copied()).into_iter().for_each(|id| world.crash(id));
        world.run();
        assert_eq!(world.broken, None);
    }
}

#[test]
fn a_sender_gets_ahead_of_a_receiver_that_waits_for_it_on_another_port_or_through_others() {
    let word = |to| Call::Send { to: ThreadId(to), port: 17, len: 1, hops: 0 };
    let hear = |from| Call::Receive { from: Some(ThreadId(from)), port: 17 };
    for ranks in [2, 3, 9] {
        // The word goes from the last rank down to rank 0, to which the last first sends a lot.
        let last = ranks - 1;
        let mut programs =
            vec![Program::of([hear(1)].into_iter().chain(repeat_n(receive(last), 60)))];
        programs.extend((1..last).map(|rank| Program::of([hear(rank + 1), word(rank - 1)])));
        programs.push(Program::of(repeat_n(send(0, 2_000), 60).chain([word(last - 1)])));
        in_all_weathers(&programs, |_| ());
    }
}

#[test]
fn a_sender_gets_ahead_of_a_receiver_that_waits_for_anyone_or_for_a_thread_that_does() {
    let word = |to| Call::Send { to: ThreadId(to), port: 17, len: 1, hops: 0 };
    let hear = |from: Option<u64>| Call::Receive { from: from.map(ThreadId), port: 17 };
    let sender = |to| Program::of(repeat_n(send(1, 2_000), 30).chain([word(to)]));
    let receiver = |from| Program::of([hear(from)].into_iter().chain(repeat_n(receive(0), 30)));
    in_all_weathers(&[sender(1), receiver(None)], |_| ());
    in_all_weathers(&[sender(2), receiver(Some(2)), Program::of([hear(None), word(1)])], |_| ());
}

#[test]
fn a_receiver_that_polls_between_its_receives_keeps_its_sender_bounded() {
    let programs = [
        Program::of(repeat_n(send(1, 100), 500)),
        Program::of(times(500, &[pause(2, 2), receive(0)]).chain([send(2, 0)])),
        Program::of([receive(1)]),
    ];
    let mut world = World::new(0, CALM, programs);
    for _ in 0..100 {
        world.run_for(Duration::from_secs(3));
        let outbox = &world.threads[&ThreadId(0)].io.as_ref().unwrap().outbox;
        assert!(outbox.bytes() - outbox.replay_bytes() < BACKLOG_STREAM_BYTES + 200);
    }
}

#[test]
fn a_thread_counts_as_waiting_only_if_time_will_not_help_it() {
    let waiting = |weather, sender: Program| {
        let other_port = Program::of([Call::Receive { from: None, port: 17 }]);
        let mut world = World::new(0, weather, [sender, other_port]);
        world.run_for(Duration::from_secs(20));
        Vec::from_iter(world.threads.values().map(|thread| thread.io.as_ref().unwrap().waiting()))
    };
    let (flood, receiver) = (Program::of(repeat_n(send(1, 2_000), 60)), Some(Waiting::ToReceive));
    assert_eq!(waiting(CALM, flood.clone()), [Some(Waiting::ToSend), receiver]);
    assert_eq!(waiting(Weather { loss: 1.0, ..CALM }, flood), [None, receiver], "cut off");
    assert_eq!(waiting(CALM, Program::of([pause(1, 99)])), [None, receiver]);
}

#[test]
fn a_receive_that_times_out_only_at_a_stall_still_needs_room_for_its_message() {
    let until_stalled = Duration::from_nanos(tidewater_abi::Receive::UNTIL_STALLED);
    for (timeout, needs_room) in [(until_stalled, true), (Duration::from_secs(1), false)] {
        let mut fx = Effects::default();
        let mut io = ThreadIo::new(ThreadId(0), 2, None, Epoch(2), None, &mut fx);
        assert!(io.try_receive(None, 0, Some(timeout), &mut fx).is_pending());
        assert_eq!(io.waits_for(ThreadId(1), 0), needs_room);
    }
}

#[test]
fn a_wait_for_news_counts_as_blocked_and_ends_with_mail_on_any_port() {
    let mut fx = Effects::default();
    let [mut io, mut sender] =
        [0, 1].map(|rank| ThreadIo::new(ThreadId(rank), 2, None, Epoch(2), None, &mut fx));
    let wait = |io: &mut ThreadIo, fx: &mut Effects| io.try_receive(None, 0, Some(UNTIL_NEWS), fx);
    assert!(wait(&mut io, &mut fx).is_pending());
    assert_eq!(io.waiting(), Some(Waiting::ForStall));

    assert!(sender.try_send(ThreadId(0), 17, b"news", &mut fx).is_ready());
    fx.wake = false;
    io.packet(fx.packets.remove(0), &mut fx);
    assert!(fx.wake && wait(&mut io, &mut fx) == Err(MailError::TimedOut).into());
    assert!(wait(&mut io, &mut fx).is_pending());
}

#[test]
fn promised_mail_does_not_take_a_round_trip_for_each_message_though_the_inbox_is_full() {
    const SENDERS: u64 = 128;
    const EACH: u64 = 150;
    let reads = repeat_n(ANYONE, (SENDERS * EACH) as usize);
    let mut programs = vec![Program::of([pause(1, 5)].into_iter().chain(reads))];
    programs.push(Program::of([ANYONE]));
    programs.extend((0..SENDERS).map(|_| Program::of(repeat_n(send(0, 0), EACH as usize))));
    let mut world = World::new(0, CALM, programs);
    world.run_for(Duration::from_secs(1));
    let inbox = &mut world.threads.get_mut(&ThreadId(0)).unwrap().io.as_mut().unwrap().inbox;
    (2..2 + SENDERS).for_each(|rank| inbox.expect(Key { peer: ThreadId(rank), port: 0 }, EACH));
    // A round trip takes 400 microseconds, and this is time for half as many as there are messages.
    let reading = Duration::from_micros(400 * SENDERS * EACH / 2);
    world.run_for(Duration::from_secs(5) + reading - world.now);
    assert_eq!(world.threads[&ThreadId(0)].program.calls.len(), 0);
    let largest_inbox_bytes = world.counts.largest_inbox_bytes;
    assert!(largest_inbox_bytes < INBOX_BYTES + INBOX_STREAM_BYTES + 200, "{largest_inbox_bytes}");
}

#[test]
fn mail_for_a_restored_thread_is_counted_on_only_until_it_polls_in_vain_for_other_mail() {
    let poll = || pause(2, 20);
    let programs = [
        Program::of([pause(2, 30)].into_iter().chain(repeat_n(send(1, 900), 25)).chain([ANYONE])),
        Program::of([poll(), poll(), poll()]),
        Program::of([ANYONE]),
    ];
    let mut world = World::new(0, CALM, programs);
    world.crash(ThreadId(1));
    let mut is_late_after = |seconds| {
        world.run_for(Duration::from_secs(seconds));
        world.threads[&ThreadId(1)].io.as_ref().unwrap().inbox.may_be_late()
    };
    assert!(is_late_after(35), "its first poll was before the mail came");
    assert!(!is_late_after(20));
}

/// A parent makes these calls 60 times. They print one line, and send one message.
fn check_inline_rounds(round: &[Call]) {
    let programs = [Program::of(times(60, round)), Program::of(times(60, &[receive(0)]))];
    let inlined_in_storms = AtomicU64::new(0);
    in_all_weathers(&programs, |world| {
        assert_eq!(world.threads[&ThreadId(0)].output.split(|&it| it == b'\n').count(), 61);
        inlined_in_storms.fetch_add(world.counts.inlined * world.counts.crashes.min(1), Relaxed);
    });
    assert!(inlined_in_storms.into_inner() > 1000);
}

#[test]
fn what_a_parent_has_shown_of_its_inline_children_is_never_taken_back() {
    check_inline_rounds(&[Call::Fork(3), Call::Print("STATE\n".into()), Call::Fork(1), send(1, 8)]);
}

#[test]
fn a_batch_that_is_wider_than_any_loan_runs_inline_in_turns() {
    check_inline_rounds(&[Call::Fork(7), Call::Print("STATE\n".into()), send(1, 8)]);
}

#[test]
fn a_trickle_of_messages_shares_its_acks() {
    let timeout = Some(Duration::from_millis(20));
    let nap = Call::Fail { from: ThreadId(1), timeout, error: MailError::TimedOut };
    let programs =
        [Program::of(times(1000, &[nap, send(1, 8)])), Program::of(times(1000, &[receive(0)]))];
    let packets = finished(0, CALM, &programs).counts.packets;
    assert!(packets < 1400, "{packets}");
}
