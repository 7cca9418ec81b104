//! Events that are well formed and false. `journal/bugs/what-a-worker-can-lie-about.md` lists them all.

use super::Scene;
use super::channel::{events, frames, output, packet};
use crate::support::{system::status_number, until};
use std::{thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{Exit, SessionId, ThreadId};
use tidewater_protocol::wire::control::Stream;
use tidewater_protocol::wire::worker::{Event, FromWorker, MailWant, Need};

fn child(number: u64) -> ThreadId {
    ThreadId::spawned(SessionId(9), number)
}

/// For a deaf worker, which cannot print.
fn last_words() -> Event {
    output("attacking\n".len() as u64, Stream::Stdout, b"spoken\n".into())
}

#[test]
fn a_false_exit_is_found_out_by_the_next_checkpoint() {
    let scene = Scene::start();
    let exit = Event::Exited { exit: Exit { status: 0, reason: None }, holds_mail: true };
    let liar = scene.with_frames(&events([exit]), &["speak", "1"]);
    let job = scene.cluster.submit(&Launch { ranks: 2, ..liar });
    scene.caught(job, "kept running a thread that it had said had exited");
    scene.assert_unharmed();
}

#[test]
fn a_thread_that_says_it_is_drained_before_its_exit_is_still_saved() {
    let scene = Scene::start();
    let lies = events([Event::Drained, Event::WantSave { urgent: true }]);
    let job = scene.cluster.submit(&scene.with_frames(&lies, &["speak", "1"]));
    until("it is saved", || scene.cluster.running(job)[0].checkpoint_age_s.is_some());
    scene.assert_unharmed();
}

#[test]
fn a_false_want_of_room_for_mail_does_not_make_a_node_look_full() {
    let scene = Scene::start();
    let want = FromWorker::MailWant(MailWant { total_bytes: 1 << 40, message_bytes: 0 });
    let job = scene.cluster.submit(&scene.with_frames(&frames(vec![want; 250]), &["deaf"]));
    scene.cluster.lines(job, 1);
    thread::sleep(Duration::from_secs(3));
    scene.assert_unharmed();
    assert_eq!(scene.workers(job).len(), 1);
}

#[test]
fn children_that_were_never_promised_take_none_of_the_clusters_memory() {
    let scene = Scene::start();
    let start = Event::Started {
        charge_bytes: 0,
        final_bytes: None,
        peak_bytes: 0,
        children: 4000,
        watermark: Default::default(),
    };
    let lies = [
        FromWorker::Thread(ThreadId(0), Event::Spawn { ordinal: 0, child: child(1) }),
        FromWorker::Mail(Vec::new()),
        FromWorker::Thread(child(1), start),
        // The node says what it holds when it next asks for something.
        FromWorker::Thread(ThreadId(0), Event::Need(Need::Files)),
        FromWorker::Thread(ThreadId(0), last_words()),
    ];
    let job = scene.cluster.submit(&scene.with_frames(&frames(lies), &["deaf"]));
    scene.cluster.lines(job, 2);

    let tenants = scene.cluster.client().tenants().unwrap();
    let mallory = tenants.iter().find(|tenant| tenant.name == "mallory").unwrap();
    assert!(mallory.memory_bytes <= 64 << 20, "{mallory:?}");
    scene.assert_unharmed();
}

#[test]
fn a_flood_of_forged_spawns_reaches_the_leader_a_few_at_a_time() {
    let scene = Scene::start();
    let spawns = events((0..4000).map(|n| Event::Spawn { ordinal: n, child: child(n) }));
    let job = scene.cluster.submit(&scene.with_frames(&spawns, &["speak", "1"]));

    let reason = scene.cluster.ended(job).reason.unwrap();

    let born: u64 = reason.split(' ').find_map(|word| word.parse().ok()).unwrap();
    assert!(born <= 2 * 8 + 16, "{reason}");
    until("its workers are gone", || scene.workers(job).is_empty());
    scene.assert_unharmed();
}

#[test]
fn a_worker_that_says_it_is_full_keeps_no_thread_on_a_draining_node() {
    let scene = Scene::with(2, "", |_| ());
    let client = scene.cluster.client();
    let job = scene.cluster.submit(&Launch { ranks: 2, ..super::hostile(&["full"]) });
    scene.cluster.lines(job, 1);
    thread::sleep(Duration::from_secs(1));
    let nodes = Vec::from_iter(scene.cluster.running(job).into_iter().flat_map(|it| it.node));
    assert_ne!(nodes[0], nodes[1], "the test needs a rank on each node");

    let drained = client.drain(&nodes[1], Duration::from_secs(15)).unwrap();

    assert_eq!(drained.threads_left, 0, "{drained:?}");
}

#[test]
fn nor_does_one_that_says_it_has_room_and_fails_each_thread_that_comes() {
    let scene = Scene::with(2, "", |_| ());
    let mut nodes = Vec::new();
    // The planner may bring the ranks together as they start, and such workers let none be moved apart.
    until("a job has a rank on each node", || {
        let job = scene.cluster.submit(&Launch { ranks: 2, ..super::hostile(&["brim"]) });
        scene.cluster.lines(job, 2);
        nodes = Vec::from_iter(scene.cluster.running(job).into_iter().flat_map(|it| it.node));
        if nodes[0] == nodes[1] {
            scene.end(job);
        }
        nodes[0] != nodes[1]
    });

    let drained = scene.cluster.client().drain(&nodes[1], Duration::from_secs(40)).unwrap();

    assert_eq!(drained.threads_left, 0, "{drained:?}");
}

#[test]
fn mail_that_workers_do_not_read_does_not_fill_their_node_past_their_quota() {
    let scene = Scene::start();
    let resident_mib =
        || status_number(scene.cluster.pid("node-0").unwrap(), "VmRSS").unwrap() >> 10;
    let before_mib = resident_mib();
    let mail = frames([FromWorker::Mail(vec![packet(ThreadId(0), ThreadId(0), 3900)])]);
    let flooder = scene.with_frames(&mail, &["deaf", "10000"]);
    let jobs = [(); 6].map(|()| scene.cluster.submit(&flooder));
    thread::sleep(Duration::from_secs(10));
    let early_mib = resident_mib();
    // A flooder may go deaf before its first line is stored, so only its node can say that it has begun.
    until("every worker has gone deaf", || {
        let log = std::fs::read_to_string(scene.cluster.log_of("node-0")).unwrap();
        jobs.iter()
            .all(|job| log.contains(&format!("job {job} leaves the CPU that it claims idle")))
    });
    thread::sleep(Duration::from_secs(10));

    let grown_mib = resident_mib().max(early_mib).saturating_sub(before_mib);
    assert!(grown_mib <= 2 * 64, "a tenant with 64 MiB made its node grow by {grown_mib} MiB");
}
