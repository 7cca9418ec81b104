//! What a worker can do by writing to its node.

use super::{Scene, hostile};
use crate::support::{system::cpu_time, system::status_number, until};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{fs, time::Duration, time::Instant};
use tidewater_client::Launch;
use tidewater_model::{Epoch, Exit, Extent, JobId, SessionId, ThreadId, api::JobState};
use tidewater_protocol::wire::{
    control::{OutputChunk, Stream},
    mail::Head,
    worker::{Capture, Event, FromWorker, MailWant, Need, Packet},
};

pub fn frames(messages: impl IntoIterator<Item = FromWorker>) -> Vec<u8> {
    let frame = |message| {
        let body = postcard::to_stdvec(&message).unwrap();
        [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
    };
    messages.into_iter().flat_map(frame).collect()
}

/// As if from the job's own thread.
pub fn events(events: impl IntoIterator<Item = Event>) -> Vec<u8> {
    frames(events.into_iter().map(|event| FromWorker::Thread(ThreadId(0), event)))
}

pub fn output(offset: u64, stream: Stream, bytes: Vec<u8>) -> Event {
    Event::Output(OutputChunk { offset, stream, bytes: bytes.into() })
}

pub fn packet(from: ThreadId, to: ThreadId, body_bytes: usize) -> Packet {
    let head = Head { departed: true, ..Head::default() };
    Packet { from, epoch: Epoch(u64::MAX), to, head, body: vec![1; body_bytes].into() }
}

impl Scene {
    fn speak(&self, frames: &[u8], times: u64) -> JobId {
        self.cluster.submit(&self.with_frames(frames, &["speak", &times.to_string()]))
    }

    pub fn with_frames(&self, frames: &[u8], args: &[&str]) -> Launch {
        fs::write(self.cluster.path("frames"), frames).unwrap();
        let inputs = vec![self.cluster.path("frames")];
        Launch { inputs, ..hostile(args) }
    }

    #[track_caller]
    fn assert_node_stayed_small(&self) {
        let peak_kib = status_number(self.cluster.pid("node-0").unwrap(), "VmHWM").unwrap();
        assert!(peak_kib < 768 << 10, "the node grew to {peak_kib} KiB");
    }
}

#[test]
fn a_malformed_frame_costs_only_its_own_worker() {
    let scene = Scene::start();
    let capture = Capture {
        record: vec![].into(),
        rest_bytes: 0,
        log_end: 0,
        unused: vec![],
        exited: false,
        has_output: false,
        mappings: 0,
        chunks: Default::default(),
    };
    let too_large = FromWorker::Mail(vec![packet(ThreadId(0), ThreadId(0), 1 << 20)]);
    let endless = "sent an event that is out of bounds";
    for (frames, offence) in [
        (vec![0xff; 64], "died"),
        (vec![3, 0, 0, 0, 9, 9, 9], "died"),
        (frames([too_large]), "sent too large a packet"),
        (events([Event::Log { from: u64::MAX, bytes: vec![1; 9].into() }]), endless),
        (events([output(u64::MAX, Stream::Stdout, vec![1; 9])]), endless),
        (events([output(0, Stream::File("x".repeat(1 << 20)), vec![])]), endless),
        (events([Event::Frozen(capture)]), "froze a thread unasked"),
        (events([Event::Dropped]), "dropped a thread unasked"),
        (
            events([Event::Started {
                charge_bytes: 1 << 40,
                final_bytes: None,
                peak_bytes: 0,
                children: 0,
                watermark: Default::default(),
            }]),
            "started a thread twice",
        ),
        (events([Event::Spawn { ordinal: 0, child: ThreadId(1) }]), "spawned threads"),
    ] {
        scene.caught(scene.speak(&frames, 1), offence);
    }
    scene.assert_unharmed();
}

/// A frame has no way to name a job, so the nearest is the ids and epochs of the bystander's threads.
#[test]
fn forged_mail_output_and_exits_reach_no_other_job() {
    let scene = Scene::start();
    let (zero, one) = (ThreadId(0), ThreadId(1));
    let exit = Exit { status: 1, reason: None };
    let lies = [
        output(0, Stream::Stdout, b"forged\n".repeat(9000)),
        Event::Exited { exit, holds_mail: false },
        Event::Broken("forged".into()),
    ];
    let mail = FromWorker::Mail(vec![packet(zero, one, 8), packet(one, one, 8)]);
    let forgeries = lies.into_iter().map(|lie| FromWorker::Thread(one, lie)).chain([mail]);

    let job = scene.speak(&frames(forgeries), 100);

    assert_eq!(scene.cluster.lines(job, 2), ["attacking", "spoken"]);
    scene.assert_unharmed();
}

#[test]
fn floods_neither_fill_the_node_nor_hold_up_others() {
    let scene = Scene::start();
    let nobody = |n| packet(ThreadId(0), ThreadId::spawned(SessionId(9), n), 0);
    let mail =
        frames((0..200).map(|n| FromWorker::Mail((n * 500..n * 500 + 500).map(nobody).collect())));
    let extents = events(vec![Event::Need(Need::Extent { len: 1 << 26 }); 100]);
    let saves = events(vec![Event::WantSave { urgent: true }; 1000]);
    for flood in [mail, extents, saves] {
        let job = scene.speak(&flood, u32::MAX.into());
        scene.cluster.lines(job, 1);
        scene.assert_unharmed();
        scene.end(job);
    }
    scene.assert_node_stayed_small();
}

#[test]
fn what_the_node_keeps_for_a_worker_is_bounded() {
    let scene = Scene::start();
    let unstorable = events([output(1 << 40, Stream::File("x".repeat(4000)), vec![])]);
    scene.caught(scene.speak(&unstorable, 1 << 30), "sent too much output");

    // The header of a record of 2 GiB, over and over, is also its body.
    let record = (2u32 << 30).to_le_bytes().repeat(1 << 18);
    scene.caught(scene.speak(&record, 1 << 30), "died");

    scene.assert_node_stayed_small();
    scene.assert_unharmed();
}

#[test]
fn a_log_that_is_never_checkpointed_cannot_fill_its_holders() {
    const PIECE_BYTES: u64 = 1 << 20;
    let scene = Scene::with(1, "", |_| ());
    let piece =
        |n| Event::Log { from: n * PIECE_BYTES, bytes: vec![1; PIECE_BYTES as usize].into() };
    scene
        .caught(scene.speak(&events((0..200).map(piece)), 1), "sent a log with a gap, or too much");
    scene.assert_unharmed();
}

#[test]
fn workers_that_stall_their_checkpoints_hold_up_nobody_elses() {
    let scene = Scene::with(1, "", |layout| layout.nodes[0].cpus = 0.5);
    let staller = scene.with_frames(&events([Event::WantSave { urgent: true }]), &["stall"]);
    let stallers = Vec::from_iter((0..12).map(|_| scene.cluster.submit(&staller)));
    stallers.iter().for_each(|&job| drop(scene.cluster.lines(job, 1)));
    until("all have asked", || {
        let workers = stallers.iter().flat_map(|&job| scene.workers(job));
        workers.map(cpu_time).all(|time| time > Duration::from_millis(100))
    });

    scene.assert_unharmed();

    assert!(!scene.has_logged("did not answer in time"), "the bystander had to wait for that");
}

#[test]
fn a_long_reason_is_cut_short_before_it_reaches_the_catalog() {
    let scene = Scene::start();
    let job = scene.speak(&events([Event::Broken("é".repeat(2 << 20))]), 1);
    let reason = scene.cluster.ended(job).reason.unwrap();
    assert!(reason.starts_with('é') && reason.len() <= 4096);
    scene.assert_unharmed();
}

#[test]
fn spawning_without_a_grant_fails_the_job() {
    let scene = Scene::start();
    let spawn = |n| Event::Spawn { ordinal: n, child: ThreadId::spawned(SessionId(9), n) };
    let job = scene.speak(&events((0..500).map(spawn)), 1);

    let ended = scene.cluster.ended(job);

    assert!(ended.state == JobState::Failed && ended.reason.unwrap().contains("without asking"));
    until("its workers are gone", || scene.workers(job).is_empty());
    scene.assert_unharmed();
}

/// Found by the fuzzer below: a node crashed when room for mail was granted to a job that had left.
#[test]
fn a_worker_that_dies_while_it_asks_for_room_harms_nobody() {
    let scene = Scene::start();
    let want = FromWorker::MailWant(MailWant { total_bytes: 1 << 30, message_bytes: 1 << 29 });
    for wants in [100, 1000, 10_000] {
        let last_words = [frames(vec![want.clone(); wants]), events([Event::Dropped])].concat();
        assert_eq!(scene.cluster.ended(scene.speak(&last_words, 1)).state, JobState::Failed);
    }
    scene.assert_unharmed();
}

/// Numbers that are small, on some boundary, or anything.
fn number(rng: &mut StdRng) -> u64 {
    match rng.random_range(0..4) {
        0 => rng.random_range(0..3),
        1 => 1 << rng.random_range(0..64),
        2 => (1 << rng.random_range(0..62)) - 1,
        _ => rng.random::<u64>() >> rng.random_range(2..64),
    }
}

/// Those that end a worker at once are rare, so that a conversation gets somewhere.
fn random_event(rng: &mut StdRng) -> Event {
    let (a, b, flag) = (number(rng), number(rng), rng.random());
    let (bytes, unused) = (vec![1; a as usize % 9], vec![Extent { base: a, len: b }]);
    match rng.random_range(0..60) {
        0 => Event::Frozen(Capture {
            mappings: 0,
            chunks: Default::default(),
            record: bytes.into(),
            rest_bytes: a,
            log_end: b,
            unused,
            exited: flag,
            has_output: false,
        }),
        1 => Event::Started {
            charge_bytes: a,
            final_bytes: Some(b),
            peak_bytes: b,
            children: b,
            watermark: Default::default(),
        },
        2 => Event::Exited { exit: Exit { status: 0, reason: None }, holds_mail: flag },
        3..6 => Event::Drained,
        6..8 => Event::Prepared,
        8 => Event::Part(bytes.into()),
        9..12 => Event::Fault { wanted: a..a.saturating_add(b.max(1)), stalled: Duration::MAX },
        12..15 => Event::Whole { stalled: Duration::from_secs(a) },
        15..22 => Event::Log { from: b * u64::from(flag && a < 2), bytes: bytes.into() },
        22..28 => Event::WantSave { urgent: flag },
        28..34 => Event::Need(Need::Memory { charge_bytes: a, is_exact: a % 2 == 0 }),
        34..39 => Event::Need(Need::Extent { len: a }),
        39..44 => Event::Need(Need::Child),
        44..49 => Event::Shrunk { charge_bytes: a },
        49..54 => Event::Spawn { ordinal: a % 3, child: ThreadId(b | 1 << 40) },
        _ => output(b, if flag { Stream::Stderr } else { Stream::File("../x".into()) }, bytes),
    }
}

/// Prints its seed, which `FUZZ_SEED` sets. `FUZZ_ROUNDS` makes it run longer.
#[test]
fn fuzz_no_conversation_with_a_worker_harms_its_node_or_the_controller() {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    let seed = setting("FUZZ_SEED").unwrap_or_else(rand::random);
    eprintln!("FUZZ_SEED={seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let scene = Scene::with(2, "--max-threads 40 --max-memory 256MiB", |_| ());
    for _ in 0..setting("FUZZ_ROUNDS").unwrap_or(30) {
        let mut frames = events(Vec::from_iter((0..12).map(|_| random_event(&mut rng))));
        let want = MailWant { total_bytes: number(&mut rng), message_bytes: number(&mut rng) };
        frames.splice(..0, self::frames([FromWorker::MailWant(want)]));
        if rng.random_ratio(1, 5) {
            let at = rng.random_range(0..frames.len());
            frames[at] = rng.random();
        }
        let job = scene.speak(&frames, 2);
        let sentence = format!("the worker of job {job}");
        let began = Instant::now();
        // Its own output may be garbled by now, and it may be blocked for good.
        until("the node has heard it", || {
            scene.cluster.stdout(job).contains("spoken")
                || scene.has_logged(&sentence)
                || scene.cluster.client().job(job).unwrap().state.has_ended()
                || (!scene.workers(job).is_empty() && began.elapsed() > Duration::from_secs(2))
        });
        // It takes a second cancel if the worker has sent output that can never be stored.
        scene.cluster.client().begin_cancel(job, false).unwrap();
        scene.end(job);
    }
    scene.assert_unharmed();
}

#[test]
#[ignore = "expected to fail"]
fn known_issue_one_cancel_ends_a_worker_whose_output_has_a_gap() {
    let scene = Scene::start();
    let job = scene.speak(&events([output(1 << 40, Stream::Stdout, b"late\n".into())]), 1);
    scene.cluster.lines(job, 2);
    scene.cluster.client().begin_cancel(job, false).unwrap();
    std::thread::sleep(Duration::from_secs(50));
    assert!(scene.cluster.client().job(job).unwrap().state.has_ended());
}
