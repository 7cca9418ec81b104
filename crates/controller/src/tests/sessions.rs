//! Nodes' sessions and users' jobs, through repeated requests and changes of leader.

use super::*;
use tidewater_model::api::{JobState, NodeState, TenantChange};
use tidewater_protocol::wire::control::{ControlReport, Grant, Report};

#[test]
fn a_new_leader_has_all_that_the_last_one_confirmed() {
    let (mut rig, first, job) = Rig::with_job(2);
    let second = rig.join("second", 1).unwrap();
    let grow = Op::Grow { version: 0, len: 1 << 30 };
    let key = rank(job, 0);
    rig.sync(first, vec![(key, BORN, grow.clone()), (key, BORN, Op::Intend { to: second })]);
    let moved = rig.sync(second, vec![(key, BORN, Op::Commit)]);
    rig.client.drain("first", Duration::ZERO).unwrap();
    // These two are sampled as time passes.
    let unmetered = |job| tidewater_model::api::JobInfo {
        running_s: 0.0,
        peak_memory_bytes: 0,
        thread_time: Default::default(),
        ..job
    };
    let jobs = |rig: &Rig| Vec::from_iter(rig.client.jobs().unwrap().into_iter().map(unmetered));
    let before = (jobs(&rig), rig.client.tenants().unwrap());

    rig.restart();
    assert_eq!((jobs(&rig), rig.client.tenants().unwrap()), before);
    assert_eq!(rig.client.nodes().unwrap()[0].state, NodeState::Draining);
    let shown = rig.sync(second, Vec::new());
    assert!(shown.everything);
    assert_eq!((&shown.entries, &shown.jobs), (&moved.entries, &moved.jobs));
    let extent = |synced: &Synced| synced.entries[0].1.as_ref().unwrap().extents[1];
    assert_ne!(extent(&rig.sync(first, vec![(rank(job, 1), BORN, grow)])), extent(&moved));
}

#[test]
fn a_retried_submission_makes_one_job_even_across_a_restart() {
    let (mut rig, ..) = Rig::with_job(1);
    let submit = rig.client.prepare(&rig.launch(1), &mut |_| ()).unwrap();
    let ids = thread::scope(|scope| {
        let racers = [(); 4].map(|()| scope.spawn(|| rig.client.submit(&submit).unwrap().id));
        racers.map(|racer| racer.join().unwrap())
    });
    rig.restart();
    assert_eq!([rig.client.submit(&submit).unwrap().id; 4], ids);
    assert_eq!(rig.client.jobs().unwrap().len(), 2);
}

#[test]
fn a_name_is_taken_until_its_lease_is_over_and_the_old_session_stays_over() {
    let lease = Duration::from_secs(2);
    let rig = Rig::start(lease);
    let sent = Instant::now();
    let old = rig.join("node", 1).unwrap();
    let new = eventually(|| rig.join("node", 2));
    assert!(sent.elapsed() > lease);
    assert!(new.node == old.node && new.session > old.session);
    assert_eq!(rig.heartbeat(old, Vec::new()), None);
}

#[test]
fn a_node_that_outlived_a_lost_catalog_does_not_share_its_seat_with_a_newcomer() {
    let mut rig = Rig::start(LONG_LEASE);
    let seat = rig.join("survivor", 1).unwrap();
    rig.args.dir = rig.dir.path().join("empty");
    rig.restart();
    assert_eq!(rig.join("newcomer", 2), Some(seat));
    assert_eq!(rig.heartbeat_from(1, seat, Vec::new()), None);
    assert!(rig.heartbeat_from(2, seat, Vec::new()).is_some());
}

#[test]
fn a_join_whose_reply_was_lost_can_be_repeated() {
    let rig = Rig::start(LONG_LEASE);
    let seat = rig.join("node", 1).unwrap();
    assert_eq!((rig.join("node", 1), rig.join("node", 2)), (Some(seat), None));
    assert_eq!(rig.heartbeat(seat, Vec::new()).unwrap().members[0].session, Some(seat.session));
    assert_eq!(rig.join("node", 1), None);
}

#[test]
fn a_job_whose_node_has_left_says_why_it_waits_and_goes_to_the_next() {
    let (rig, seat, job) = Rig::with_job(2);
    rig.call(Request::Leave(rig.seen(), seat));
    let info = rig.client.job(job).unwrap();
    assert_eq!(info.state, JobState::Waiting);
    assert!(info.waiting.unwrap().starts_with("2 threads have no node"));

    let next = rig.join("second", 1).unwrap();
    // A node that never reports is taken for silent, just as the wait for the first to return ends.
    rig.heartbeat(next, Vec::new()).unwrap();
    let synced = eventually(|| Some(rig.sync(next, Vec::new())).filter(|s| !s.entries.is_empty()));
    assert!(synced.entries.iter().all(|(_, entry)| entry.as_ref().unwrap().epoch > BORN));
    assert_eq!(rig.heartbeat(next, vec![job]).unwrap().ended, []);
    rig.cancel(job);
    assert_eq!(rig.heartbeat(next, vec![job]).unwrap().ended, [job]);
}

#[test]
fn quota_that_the_last_leader_leased_is_not_granted_again() {
    let (mut rig, first, job) = Rig::with_job(1);
    let second = rig.join("second", 1).unwrap();
    let limit = TenantChange { max_threads: Some(5), ..TenantChange::default() };
    rig.client.set_tenant("default", &limit).unwrap();
    let tenant = rig.sync(first, vec![(rank(job, 0), BORN, Op::Ask)]).jobs[0].tenant;
    let need = Amount { threads: 3, bytes: 0 };
    let want = Want { tenant, job, need, extra: Amount::ZERO, first_asked: 0, is_essential: true };
    let ask = |rig: &Rig, seat| rig.sync_quota(seat, vec![], vec![], vec![want]).grants.remove(0);
    assert_eq!(ask(&rig, first), Grant::Granted(need));

    rig.restart();
    assert_eq!(ask(&rig, second), Grant::Later(Awaited::Reports));
    let answer = eventually(|| {
        rig.heartbeat(first, Vec::new());
        rig.sync_quota(
            first,
            vec![],
            vec![Reservation { tenant, job: Some(job), class: Class::Pinned, amount: need }],
            vec![],
        );
        Some(ask(&rig, second)).filter(|grant| !matches!(grant, Grant::Later(_)))
    });
    assert!(
        matches!(&answer, Grant::Refused(why) if why.contains("left for 1 of 5")),
        "{answer:?}"
    );
}

#[test]
fn a_node_that_missed_its_poke_hears_of_news_with_its_advice() {
    let (rig, seat, _) = Rig::with_job(1);
    assert!(!rig.heartbeat(seat, Vec::new()).unwrap().has_news);
    rig.client.start(&rig.launch(1)).unwrap();
    assert!(rig.heartbeat(seat, Vec::new()).unwrap().has_news);
}

#[test]
fn neighbours_that_start_again_from_their_birth_stay_together() {
    let (rig, first, _) = Rig::with_job(90);
    let others = ["a", "b", "c"].map(|name| rig.join(name, 1).unwrap());
    rig.call(Request::Leave(rig.seen(), first));
    let runs = others.map(|seat| {
        let entries = rig.sync(seat, Vec::new()).entries;
        Vec::from_iter(entries.iter().map(|(key, _)| key.thread.0))
    });
    assert_eq!(runs.concat(), Vec::from_iter(0..90));
    assert!(runs.iter().all(|run| !run.is_empty()), "{runs:?}");
}

#[test]
fn an_inherited_node_whose_clock_is_in_doubt_holds_up_no_success() {
    let (mut rig, first, job) = Rig::with_job(1);
    let seat = rig.join("second", 1).unwrap();
    rig.restart();

    let exit = Op::Exit(tidewater_model::Exit { status: 0, reason: None });
    rig.sync(first, vec![(rank(job, 0), BORN, exit)]);
    let report = Report {
        control: ControlReport { awaits_time: true, ..Default::default() },
        ..Default::default()
    };
    let (turn, wall_clock, members_version, also_jobs) = Default::default();
    let (boot, seen) = (1, rig.seen());
    rig.call(Request::Heartbeat(Heartbeat {
        seat,
        boot,
        seen,
        turn,
        wall_clock,
        members_version,
        report,
        also_jobs,
    }));

    eventually(|| {
        rig.sync(first, Vec::new());
        rig.client.job(job).unwrap().ended_at
    });
    assert!(rig.heartbeat(seat, Vec::new()).is_some(), "its lease ran out first");
}

#[test]
fn children_that_were_never_granted_do_not_pass_the_allowance_for_exited_threads() {
    let (rig, seat, first) = Rig::with_job(1);
    let birth_bytes = rig.sync(seat, vec![(rank(first, 0), BORN, Op::Ask)]).jobs[0].birth_bytes;
    let limit = TenantChange { max_memory_bytes: Some(4 * birth_bytes), ..TenantChange::default() };
    rig.client.set_tenant("default", &limit).unwrap();
    let job = rig.client.start(&rig.launch(1)).unwrap().id;
    let is_running = || rig.client.job(job).unwrap().ended_at.is_none();
    let mut exited = 0;
    while exited < 500 && is_running() {
        let child = ThreadKey { job, thread: ThreadId::spawned(seat.session, exited + 1) };
        let spawn = Op::Spawn { ordinal: exited, child: child.thread };
        rig.sync(seat, vec![(rank(job, 0), BORN, spawn)]);
        let exit = Op::Exit(tidewater_model::Exit { status: 0, reason: None });
        eventually(|| {
            let entries = rig.sync(seat, vec![(child, BORN, exit.clone())]).entries;
            let is_over = |(key, entry): &(_, Option<tidewater_protocol::entry::Entry>)| {
                *key == child && entry.as_ref().is_none_or(|entry| entry.exited)
            };
            entries.iter().any(is_over).then_some(())
        });
        exited += 1;
    }
    assert!(!is_running(), "a quota of four threads' memory keeps {exited} that have exited");
}

#[test]
fn a_node_that_is_added_takes_no_spawn_from_jobs_that_run_already() {
    let (mut rig, first, job) = Rig::with_job(4);
    let known = rig.sync(first, vec![(rank(job, 0), BORN, Op::Ask)]).jobs.remove(0);
    let max_memory_bytes = Some(40 * known.birth_bytes);
    rig.client
        .set_tenant("default", &TenantChange { max_memory_bytes, ..Default::default() })
        .unwrap();
    (0..7).for_each(|_| _ = rig.client.start(&rig.launch(4)).unwrap());
    let added = ["a", "b", "c"].map(|name| rig.join(name, 1).unwrap());
    let need = Amount { threads: 1, bytes: known.birth_bytes };
    let want = Want {
        tenant: known.tenant,
        job: known.id,
        need,
        extra: Amount::ZERO,
        first_asked: 0,
        is_essential: false,
    };
    let spawn = |rig: &Rig| {
        eventually(|| {
            added.iter().for_each(|&seat| _ = rig.sync(seat, Vec::new()));
            let grant = rig.sync_quota(first, vec![], vec![], vec![want]).grants.remove(0);
            Some(grant).filter(|grant| !matches!(grant, Grant::Later(_)))
        })
    };
    assert_eq!(spawn(&rig), Grant::Granted(need));
    rig.restart();
    assert_eq!(spawn(&rig), Grant::Granted(need));
}
