//! Figures for the journal, with no targets:
//! `cargo test --release -p tidewater-controller -- --ignored --nocapture --test-threads 1`

use super::*;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, outcome) = (Instant::now(), work());
    println!("{what}: {:.1?}", start.elapsed());
    outcome
}

fn show_spread(what: &str, times: usize, mut work: impl FnMut(u64)) {
    let mut took = Vec::from_iter((0..times as u64).map(|nth| {
        let start = Instant::now();
        work(nth);
        start.elapsed()
    }));
    took.sort();
    let [median, p99, most] = [times / 2, times * 99 / 100, times - 1].map(|at| took[at]);
    println!("{what}: median {median:.1?}, p99 {p99:.1?}, at most {most:.1?}");
}

#[test]
#[ignore = "a measurement"]
fn round_trips() {
    let (rig, seat, job) = Rig::with_job(1_000);
    show_spread("heartbeat", 1_000, |_| drop(rig.heartbeat(seat, Vec::new())));
    let grow = |thread, version| (rank(job, thread), BORN, Op::Grow { version, len: 1 << 30 });
    show_spread("1 Grow", 1_000, |nth| drop(rig.sync(seat, vec![grow(nth, 0)])));
    show_spread("1,000 Grows in one sync", 30, |nth| {
        rig.sync(seat, (0..1_000).map(|thread| grow(thread, nth + 1)).collect());
    });
    show_spread("1 line of output", 1_000, |nth| _ = rig.print(rank(job, nth), 0, "a line\n"));
}

#[test]
#[ignore = "a measurement"]
fn a_thousand_nodes_and_two_hundred_thousand_threads() {
    let mut rig = Rig::start(LONG_LEASE);
    let seats: Vec<_> =
        timed("1,000 joins", || (0..1_000).flat_map(|n| rig.join(&format!("n{n}"), 1)).collect());
    let jobs: Vec<_> = timed("10 jobs of 20,000 ranks", || {
        (0..10).map(|_| rig.client.start(&rig.launch(20_000)).unwrap().id).collect()
    });
    timed("a sync from each node", || seats.iter().for_each(|&seat| drop(rig.sync(seat, vec![]))));
    timed("restart", || rig.restart());
    timed("a node leaves", || rig.call(Request::Leave(rig.seen(), seats[0])));
    show_spread("list the nodes", 20, |_| drop(rig.client.nodes().unwrap()));
    timed("cancel one job", || rig.cancel(jobs[0]));
}

/// The nodes are not real, but report the threads of `spike-target` and where their checkpoints lie.
/// Each short job is cancelled once it has a node. That takes `--force`, since no node answers.
#[test]
#[ignore = "a measurement"]
fn short_jobs_among_two_hundred_thousand_threads() {
    use tidewater_protocol::wire::control::JobLoad;
    const RATE: u32 = 32;
    let rig = &Rig::start(LONG_LEASE);
    let seats = Vec::from_iter((0..600).flat_map(|n| rig.join(&format!("n{n}"), 1)));
    seats.iter().for_each(|&seat| drop(rig.heartbeat(seat, Vec::new())));
    (0..50).for_each(|_| drop(rig.client.start(&rig.launch(4_000)).unwrap()));
    let placed = || rig.client.nodes().unwrap().iter().map(|node| node.threads).sum::<u64>();
    eventually(|| (placed() == 200_000).then_some(()));
    let beats = Vec::from_iter(seats.iter().map(|&seat| {
        let mut loads = BTreeMap::new();
        for (ThreadKey { job, .. }, _) in rig.sync(seat, Vec::new()).entries {
            let load = loads.entry(job).or_insert(JobLoad { job, ..Default::default() });
            load.threads += 1;
            load.warm.push((seats[rand::random_range(0..seats.len())].node, 1));
        }
        let mut beat = rig.heartbeat_request(1, seat, Vec::new());
        if let Request::Heartbeat(beat) = &mut beat {
            beat.report.jobs = loads.into_values().collect();
        }
        beat
    }));
    let end = Instant::now() + Duration::from_secs(15);
    let place_one = || {
        let (start, id) = (Instant::now(), rig.client.start(&rig.launch(1)).ok()?.id);
        while rig.client.threads(id).ok()?[0].node.is_none() {
            thread::sleep(Duration::from_millis(200));
        }
        rig.client.begin_cancel(id, true).ok().map(|_| start.elapsed())
    };
    let mut took = thread::scope(|scope| {
        scope.spawn(|| {
            while Instant::now() < end
                || rig.client.jobs().unwrap().iter().filter(|job| job.ended_at.is_none()).count()
                    > 50
            {
                beats.iter().for_each(|beat| drop(rig.call(beat.clone())));
                thread::sleep(Duration::from_millis(300));
            }
        });
        let mut jobs = Vec::new();
        while Instant::now() < end {
            jobs.push(scope.spawn(place_one));
            thread::sleep(Duration::from_secs(1) / RATE);
        }
        Vec::from_iter(jobs.into_iter().map(|job| job.join().unwrap().unwrap_or(DEADLINE)))
    });
    took.sort();
    let [median, most] = [took.len() / 2, took.len() - 1].map(|at| took[at]);
    println!("{} jobs had ended after a median of {median:.1?}, at most {most:.1?}", took.len());
}
