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
    timed("cancel one job", || rig.client.cancel(jobs[0]).unwrap());
}
