//! What the leader's work costs at the target's size: 600 nodes, 200,000 threads and 1,000 tenants.
//! `cargo test --release -p tidewater-controller fleet::measure -- --ignored --nocapture --test-threads 1`

use super::*;

const NODES: usize = 600;
const THREADS: u64 = 200_000;
const TENANTS: usize = 1_000;
/// So many of the tenants have jobs of one rank.
const ACTIVE_TENANTS: usize = 200;
const MOVES: u64 = 20_000;

#[test]
#[ignore = "a measurement"]
fn fifty_jobs() {
    measure(0);
}

#[test]
#[ignore = "a measurement"]
fn thirty_thousand_jobs() {
    measure(30_000);
}

fn measure(small_jobs: u64) {
    let fleet = &mut Fleet::new(NODES, true);
    let weight = |nth| if nth < 2 { 100.0 } else { 1.0 };
    let tenants =
        Vec::from_iter((0..TENANTS).map(|nth| fleet.add_tenant(&format!("t{nth}"), weight(nth))));
    let of_one_rank = |nth: usize| tenants[2 + nth % ACTIVE_TENANTS];
    fleet.run_for(5 * SECOND);

    let (largest, second) = (THREADS * 15 / 100, THREADS * 5 / 100);
    let idle = (THREADS - largest - second - small_jobs) / 48;
    let large = largest + second + 48 * idle;
    fleet
        .unsubmitted
        .extend([Load { ranks: largest, ..tenants[0] }, Load { ranks: second, ..tenants[1] }]);
    fleet.unsubmitted.extend(tenants[2..50].iter().map(|&it| Load {
        ranks: idle,
        is_busy: false,
        ..it
    }));
    phase(fleet, "placing 50 large jobs", |it| it.finish(|it| it.threads >= large));
    if small_jobs > 0 {
        fleet.unsubmitted.extend((0..small_jobs as usize).map(of_one_rank));
        phase(fleet, "placing the small jobs", |it| {
            it.finish(|it| it.threads >= large + small_jobs)
        });
    }
    phase(fleet, "at rest", |it| it.run_for(10 * SECOND));

    let job = *fleet.loads.iter().find(|(_, load)| load.ranks == largest).unwrap().0;
    phase(fleet, "20,000 moves", |fleet| {
        let mut left = MOVES;
        for at in 0..NODES {
            left -= fleet.begin_moves(at, job, fleet.nodes[(at + 1) % NODES].seat.node, left);
        }
        assert_eq!(left, 0);
        fleet.finish(Fleet::is_saved_and_synced);
    });

    phase(fleet, "500 jobs of 3 s offered each second", |fleet| {
        let (now, lasts) = (fleet.clock.now(), Some(3 * SECOND));
        let short =
            |nth| Load { lasts, due_at: now + nth * SECOND / 500, ..of_one_rank(nth as usize) };
        fleet.unsubmitted.extend((0..15 * 500).map(short));
        fleet.run_for(15 * SECOND);
        fleet.unsubmitted.clear();
    });
    fleet.finish(|it| it.exits.is_empty() && it.is_saved_and_synced());

    phase(fleet, "a new leader, until every node has synced", |fleet| {
        fleet.fail_over();
        fleet.finish(|it| it.to_sync.is_empty());
    });

    phase(fleet, "placing 99% of a lost rack's threads", |fleet| {
        let lost: u64 = (0..RACK_NODES).map(|at| fleet.silence(at)).sum();
        for at in 0..RACK_NODES {
            let (name, seat) = (fleet.nodes[at].spec.name.clone(), fleet.nodes[at].seat);
            fleet.decide("leave", |state| state.leave(&name, seat));
        }
        let goal = fleet.threads + lost * 99 / 100;
        fleet.finish(|it| it.threads >= goal);
    });
}

impl Fleet {
    fn finish(&mut self, is_done: impl Fn(&Self) -> bool) {
        assert!(self.run_until(3600 * SECOND, is_done), "the leader never got there");
    }
}

/// Prints what the phase cost, and lets the fleet come to rest.
fn phase(fleet: &mut Fleet, title: &str, run: impl FnOnce(&mut Fleet)) {
    let (began, arrivals) = (fleet.clock.now(), fleet.arrivals);
    fleet.record = Record::default();
    run(fleet);
    let (took, Record { costs, lock_held, mut waits }) =
        (fleet.clock.now() - began, take(&mut fleet.record));
    let percent = |time: Duration| 100.0 * time.div_duration_f64(took);
    let (held, arrivals) = (percent(lock_held), fleet.arrivals - arrivals);
    println!("{title}: {took:.2?}, lock held {held:.0}%, {arrivals} threads came to a node");
    if !waits.is_empty() {
        waits.sort();
        let [median, p99] = [50, 99].map(|at| waits[waits.len() * at / 100]);
        let rate = waits.len() as f64 / took.as_secs_f64();
        println!("  {rate:.0} starts a second, after a median of {median:.1?}, p99 {p99:.1?}");
    }
    for (what, Cost { count, total, longest }) in costs {
        let (share, mean) = (percent(total), total / count);
        if share >= 0.3 {
            println!(
                "  {what:18} {share:5.1}% {count:8} times, mean {mean:.1?}, at most {longest:.1?}"
            );
        }
    }
    fleet.run_for(4 * SECOND);
}
