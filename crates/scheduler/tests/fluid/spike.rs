//! The main job: a borrower is shrunk for a tenant that spikes, and grown back.

mod first_bounds;

use crate::fairness::assert_fair;
use tidewater_fluid::{Habit, MB, Node, World};
use tidewater_model::{JobId, NodeId, TenantId, ThreadId, ThreadKey};

const BORROWER: usize = 0;
const SPIKER: usize = 1;
const SMALL: std::ops::Range<usize> = 2..14;

/// Sixteen nodes of 1.5 CPUs. The borrower is entitled to 12 of them, and to 6 in a spike.
struct Story {
    world: World,
    borrower: JobId,
    /// Each small tenant's job, and when it starts or ends one next.
    small: Vec<(Option<JobId>, f64)>,
}

impl Story {
    fn new(warm: bool) -> Self {
        Self::drawn(warm, 0)
    }

    fn drawn(warm: bool, draw: u64) -> Self {
        let mut weights = vec![1.0; SMALL.end];
        (weights[BORROWER], weights[SPIKER]) = (2.0, 3.0);
        let mut world = World::uniform(16, 1.5, &weights).redrawn(draw);
        world.submit(SPIKER, 4, 8 * MB, Habit::Lockstep);
        world.run(1.0);
        let borrower = world.submit(BORROWER, 1900, 8 * MB, Habit::Busy);
        // Its threads wait at a barrier once they have filled their heaps.
        for habit in [Habit::Asleep, Habit::Busy] {
            world.run(0.7);
            world.set_habit(borrower, habit);
        }
        let mut story = Self { world, borrower, small: vec![(None, 0.0); SMALL.len()] };
        story.run(20.0);
        if warm {
            story.world.checkpoint(borrower);
        }
        story.run(10.0);
        story
    }

    /// Each small tenant runs one thread for a sixth of the time.
    fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds * 50.0).round() as u32 {
            let now_s = self.world.now.as_secs_f64();
            for (tenant, (job, due_s)) in SMALL.zip(&mut self.small).filter(|(_, s)| s.1 <= now_s) {
                let pause_s = self.world.random() + 0.5;
                match job.take() {
                    Some(job) => self.world.cancel(job),
                    None if *due_s == 0.0 => {}
                    None => *job = Some(self.world.submit(tenant, 1, MB, Habit::Busy)),
                }
                *due_s = now_s + pause_s * if job.is_some() { 1.0 } else { 5.0 };
            }
            self.world.run(0.02);
        }
    }

    fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> f64 {
        let start = self.world.now;
        while !done(self) {
            assert!((self.world.now - start).as_secs() < 40, "\n{}", self.world.picture());
            self.run(0.02);
        }
        (self.world.now - start).as_secs_f64()
    }

    fn spike(&mut self) -> Vec<JobId> {
        let submit = |nth| {
            self.run(if nth % 4 == 0 { 0.02 } else { 0.0 });
            self.world.submit(SPIKER, 4, 8 * MB, Habit::Lockstep)
        };
        (0..24).map(submit).collect()
    }

    fn end(&mut self, jobs: Vec<JobId>) {
        jobs.into_iter().for_each(|job| self.world.cancel(job));
    }

    fn machines(&self) -> usize {
        self.world.nodes_of(self.borrower).len()
    }

    fn is_spread(&self) -> bool {
        is_even(&self.world, self.borrower, 12)
    }

    /// Returns `floor_s`, `handover_s` and `regrow_s`.
    fn cycle(&mut self, name: &str) -> (f64, f64, f64) {
        let before = self.machines();
        let mut bytes = self.world.bytes(self.borrower);
        bytes.sort_by(|a, b| b.total_cmp(a));
        let floor_s = bytes[6..].iter().sum::<f64>() / 6.0 / 125e6;
        let start_s = self.world.now.as_secs_f64();
        let spike = self.spike();
        let handover_s = 0.12 + self.run_until(|story| story.machines() <= 7);
        let (orders, moved) = (self.world.issued.len(), self.world.threads_moved.clone());
        self.run(60.0 - handover_s);
        let (share_s, lapses) = self.world.ledger.gain(SPIKER, start_s);
        let (later, after) = (self.world.issued.len() - orders, self.machines());
        self.end(spike);
        let regrow_s = self.run_until(Self::is_spread);
        self.run(30.0);
        println!(
            "{name}: {before} machines to {after}, floor {floor_s:.2} s, handover {handover_s:.2} s, \
             share {share_s:.2} s (lapses {lapses:.3}), regrow {regrow_s:.2} s, {orders} orders then {later} more"
        );
        assert_fair(name, &self.world);
        assert!(share_s <= 0.5 && lapses <= 0.02);
        assert!(
            moved[SPIKER] <= 20,
            "most of the spike's threads should start where they can stay"
        );
        (floor_s, handover_s, regrow_s)
    }
}

/// Whether the job is on at least so many nodes, each within 20% of even in threads and memory.
fn is_even(world: &World, job: JobId, nodes: usize) -> bool {
    let counts = world.counts(job).into_iter().map(|count| count as f64).collect();
    [counts, world.bytes(job)].into_iter().all(|mut amounts| {
        amounts.retain(|&amount| amount > 0.0);
        let even = amounts.iter().sum::<f64>() / amounts.len() as f64;
        amounts.len() >= nodes && amounts.iter().all(|amount| (amount / even - 1.0).abs() <= 0.2)
    })
}

#[test]
fn a_cold_handover_takes_little_more_than_the_wire() {
    let (floor_s, handover_s, regrow_s) = Story::new(false).cycle("cold spike");
    assert!(handover_s <= 1.2 * floor_s + 0.5 && regrow_s <= 2.0 * floor_s);
}

#[test]
fn a_warm_handover_beats_the_wire() {
    let (floor_s, handover_s, regrow_s) = Story::new(true).cycle("warm spike");
    assert!(handover_s <= 0.35 * floor_s + 0.5 && regrow_s <= 1.5 * floor_s);
}

#[test]
fn a_warm_handover_loads_the_links_of_the_fewest_machines_alike() {
    let (Story { world, borrower, .. }, _) = settled_spike();
    let fullest = world.counts(borrower).into_iter().max().unwrap();
    assert!(fullest <= 1900 / 6, "\n{}", world.picture());
}

#[test]
fn a_short_job_does_not_keep_a_spike_off_a_machine_that_the_borrower_leaves() {
    let mut world = World::uniform(8, 1.5, &[2.0, 3.0, 1.0]);
    let borrower = world.submit(BORROWER, 950, 8 * MB, Habit::Busy);
    world.run(10.0);
    world.checkpoint(borrower);
    world.run(1.0);
    let short = world.submit(SMALL.start, 1, MB, Habit::Busy);
    world.run(0.1);
    let node = world.nodes_of(short)[0];
    let spike = [(); 12].map(|()| world.submit(SPIKER, 4, 8 * MB, Habit::Lockstep));
    let there: usize = spike.iter().map(|&job| world.counts(job)[node.0 as usize]).sum();
    assert!(there >= 8, "\n{}", world.picture());
    world.run_until(1.5, |world| !world.nodes_of(borrower).contains(&node));
}

/// A warm borrower, ten seconds after the spike began.
fn settled_spike() -> (Story, Vec<JobId>) {
    let mut story = Story::new(true);
    let spike = story.spike();
    story.run(10.0);
    (story, spike)
}

#[test]
fn a_shrunk_borrowers_checkpoints_stay_where_they_are_for_the_way_back() {
    let (Story { world, borrower, .. }, _) = settled_spike();
    for node in world.nodes_of(borrower) {
        assert_eq!(world.planner.retreat(node, borrower), []);
    }
}

#[test]
fn the_nodes_that_a_warm_borrower_left_get_their_large_threads_back() {
    for draw in 0..3 {
        let mut story = Story::drawn(true, draw);
        let before = story.world.bytes(story.borrower);
        let spike = story.spike();
        story.run(10.0);
        let packed = story.world.counts(story.borrower);
        let left = Vec::from_iter((0..packed.len()).filter(|&node| packed[node] == 0));
        assert!(left.len() >= 9);
        story.end(spike);
        story.run_until(Story::is_spread);
        story.run(2.0);
        let bytes = story.world.bytes(story.borrower);
        let lacking = Vec::from_iter(left.iter().map(|&node| before[node] - bytes[node]));
        assert!(lacking.iter().all(|&bytes| bytes < (64 * MB) as f64), "{lacking:?}");
    }
}

#[test]
fn the_place_of_a_job_is_kept_though_its_threads_end_before_it_does() {
    let (Story { mut world, borrower, .. }, spike) = settled_spike();
    let issued = world.issued.len();
    for job in spike {
        (0..4).for_each(|rank| world.planner.end(ThreadKey { job, thread: ThreadId(rank) }));
        world.cancel(job);
    }
    world.run(0.2);
    assert!(world.issued[issued..].iter().all(|it| it.order.job != borrower));
}

#[test]
fn an_owner_has_whole_jobs_beside_the_borrower_for_weights_to_trade_with() {
    let (Story { world, borrower, .. }, spike) = settled_spike();
    let whole = spike.iter().map(|&job| world.nodes_of(job)).filter(|nodes| nodes.len() == 1);
    let held = Vec::from_iter(whole.flatten());
    let shared = world.nodes_of(borrower).into_iter().filter(|node| held.contains(node));
    assert!(shared.count() >= 2, "\n{}", world.picture());
}

#[test]
fn an_owner_keeps_its_share_while_it_repays_what_the_borrower_lost_in_moving() {
    let mut world = World::uniform(16, 1.5, &[2.0, 3.0]);
    // The owner is on every node, and its threads are too large to pack, so weights alone decide.
    for tenant in [SPIKER, BORROWER] {
        world.submit(tenant, 64, 400 * MB, Habit::Busy);
        world.run(3.0);
    }
    world.planner.inherit_lags(&[(TenantId(0), 4.0), (TenantId(1), -4.0)]);
    world.run(2.0);
    let used = world.ledger.used(SPIKER, 1.5);
    assert!(used >= 0.98 * 14.4, "it had {used:.2} of 14.4 CPUs\n{}", world.picture());
}

/// Each job runs for `cpu_s` and, if `again`, is followed by another after a moment. Returns when the
/// first began, and the most machines that the borrower had once it should have shrunk.
fn run_owner(
    jobs: usize,
    threads: u64,
    habit: Habit,
    cpu_s: f64,
    again: bool,
) -> (Story, f64, usize) {
    let mut story = Story::new(true);
    let shot = *story.world.jobs.iter().find(|(_, it)| it.habit == Habit::Lockstep).unwrap().0;
    let start_s = story.world.now.as_secs_f64();
    let submit = |story: &mut Story| Ok(story.world.submit(SPIKER, threads, 8 * MB, habit));
    // Each is a job, or the time at which the next is due.
    let mut slots: Vec<Result<JobId, f64>> = (0..jobs).map(|_| submit(&mut story)).collect();
    let (mut widest, mut elapsed_s) = (0, 0.0);
    while elapsed_s < 60.0
        && (again || slots.iter().filter(|it| it.is_ok()).count() >= 12.min(jobs))
    {
        story.run(0.02);
        elapsed_s += 0.02;
        if elapsed_s > 5.0 {
            widest = widest.max(story.machines());
            story.world.cancel(shot);
        }
        for slot in &mut slots {
            match *slot {
                Ok(job) if story.world.jobs[&job].cpu_s >= cpu_s => {
                    story.world.cancel(job);
                    *slot = Err(elapsed_s + 0.06);
                }
                Err(due_s) if again && elapsed_s >= due_s => *slot = submit(&mut story),
                _ => {}
            }
        }
    }
    (story, start_s, widest)
}

fn keep_the_share(name: &str, jobs: usize, threads: u64, habit: Habit, cpu_s: f64, again: bool) {
    let (story, start_s, widest) = run_owner(jobs, threads, habit, cpu_s, again);
    let (worst, at_s) = story.world.ledger.worst_moment(SPIKER, start_s + 0.25);
    println!("{name}: {worst:.3} of its share after {at_s:.2} s, borrower on {widest}");
    assert_fair(name, &story.world);
    // A large job in lockstep stands still while a move balances it, and makes up for that later.
    // Meanwhile the borrower may take the CPU that it leaves on other machines.
    let is_rigid = threads > 8 && habit == Habit::Lockstep;
    let (share_s, lapses) = story.world.ledger.gain(SPIKER, start_s);
    println!(
        "it had its share after {share_s:.2} s, and lacked it for {lapses:.3} of the time since"
    );
    let is_kept = if is_rigid {
        share_s <= 5.25 && lapses <= 0.15 && widest <= 9
    } else {
        worst >= 0.85 && lapses <= 0.02 && widest <= 8
    };
    assert!(is_kept, "\n{}", story.world.picture());
}

#[test]
fn an_owner_of_long_shots_keeps_its_share() {
    keep_the_share("long shots", 24, 4, Habit::Lockstep, 17.0, true);
}

#[test]
fn an_owner_of_short_shots_keeps_its_share() {
    keep_the_share("short shots", 24, 4, Habit::Lockstep, 3.0, true);
}

#[test]
fn an_owner_of_single_threads_keeps_its_share() {
    keep_the_share("single threads", 60, 1, Habit::Busy, 2.0, true);
}

#[test]
fn an_owner_of_a_batch_that_runs_down_keeps_its_share() {
    keep_the_share("a batch that runs down", 24, 4, Habit::Lockstep, 25.0, false);
}

#[test]
fn an_owner_of_many_free_threads_keeps_its_share() {
    keep_the_share("many free threads", 1, 200, Habit::Busy, f64::MAX, false);
}

#[test]
fn an_owner_of_few_free_threads_keeps_its_share() {
    keep_the_share("few free threads", 1, 24, Habit::Busy, f64::MAX, false);
}

#[test]
fn an_owner_of_three_jobs_in_lockstep_keeps_its_share() {
    keep_the_share("three jobs in lockstep", 3, 32, Habit::Lockstep, f64::MAX, false);
}

#[test]
fn an_owner_of_one_job_in_lockstep_keeps_its_share() {
    keep_the_share("one job in lockstep", 1, 96, Habit::Lockstep, f64::MAX, false);
}

#[test]
fn small_bursty_tenants_neither_move_the_borrower_nor_change_its_retreat() {
    let mut story = Story::new(true);
    let retreats = |story: &Story| {
        let nodes = story.world.nodes.iter();
        nodes
            .map(|node| story.world.planner.retreat(node.member.id, story.borrower))
            .collect::<Vec<_>>()
    };
    let (before, moved) = (retreats(&story), story.world.threads_moved[BORROWER]);
    story.run(180.0);
    assert_fair("small bursts", &story.world);
    assert_eq!(story.world.threads_moved[BORROWER], moved);
    assert_eq!(retreats(&story), before);
}

#[test]
fn a_shrunk_borrower_stays_packed_while_small_jobs_crowd_it() {
    // Fair share comes before packing, so it may take a machine for each that is crowded.
    crowd_a_shrunk_borrower(9);
}

fn crowd_a_shrunk_borrower(most_machines: usize) {
    let mut story = Story::new(true);
    let brief = story.spike();
    story.run(0.6);
    story.end(brief);
    story.run(20.0);
    story.spike();
    story.run_until(|story| story.machines() <= 7);
    // Two more threads of another tenant's are stuck on its machines.
    let lodger = story.world.submit(SMALL.start, 2, MB, Habit::Busy);
    story.world.planner.pin(story.world.now, lodger);
    let homes = story.world.nodes_of(story.borrower);
    let lodgers = story.world.nodes.iter_mut().filter_map(|node| node.workers.remove(&lodger));
    for (thread, home) in lodgers.flat_map(|w| w.threads).collect::<Vec<_>>().into_iter().zip(homes)
    {
        story.world.admit_to(home.0 as usize, lodger, thread);
    }
    for _ in 0..60 {
        story.run(1.0);
        assert!(story.machines() <= most_machines, "\n{}", story.world.picture());
    }
    assert_fair("lodgers", &story.world);
}

#[test]
fn a_spike_that_ends_halfway_calls_off_its_moves() {
    let mut story = Story::new(false);
    let moved = story.world.threads_moved[BORROWER];
    let (first, before) = (story.world.issued.len(), story.world.counts(story.borrower));
    let spike = story.spike();
    story.run(4.0);
    story.end(spike);
    let shrink = story.world.issued.len();
    story.run(0.5);
    let all = story.world.threads_moved[BORROWER] - moved;
    assert!((100..500).contains(&all), "{all} threads moved, either way");
    story.run(0.5);
    // Threads have already begun to go back, and those do not count.
    let back = Vec::from_iter(
        story.world.issued[shrink..].iter().filter(|it| it.order.job == story.borrower),
    );
    let is_kept = |node: NodeId| {
        story.world.issued[first..shrink]
            .iter()
            .any(|it| it.order.job == story.borrower && it.order.to == node)
    };
    assert!(back.iter().all(|it| is_kept(it.from)));
    let gained =
        |node: usize| story.world.counts(story.borrower)[node] as u64 - before[node] as u64;
    let away: u64 = (0..16).filter(|&node| is_kept(NodeId(node as u32))).map(gained).sum();
    let moved = (story.world.threads_moved[BORROWER] - moved + away) / 2;
    assert!((100..500).contains(&moved), "{moved} threads moved");
    let last = story.world.issued[shrink - 1].order.id;
    let mut orders = (0..16).flat_map(|node| story.world.planner.orders(NodeId(node)));
    assert!(orders.all(|order| order.id > last));
    story.run(4.0);
    assert_eq!(story.machines(), 16);
    story.run_until(Story::is_spread);
}

#[test]
fn bursts_too_short_to_pay_for_a_move_soon_cause_few() {
    burst_ten_times(499);
}

fn burst_ten_times(most_moves: u64) {
    let mut story = Story::new(false);
    let mut moved = Vec::new();
    for _ in 0..10 {
        let before = story.world.threads_moved[BORROWER];
        let spike = story.spike();
        story.run(2.0);
        story.end(spike);
        story.run(8.0);
        moved.push(story.world.threads_moved[BORROWER] - before);
    }
    println!("threads moved by each of ten bursts of 2 s: {moved:?}");
    assert!(
        moved[1..].iter().sum::<u64>() <= most_moves,
        "one whole shrink would move about 1,100"
    );
    assert_fair("short bursts", &story.world);
}

#[test]
fn a_borrower_that_had_every_node_for_only_a_moment_is_packed_too() {
    let mut world = World::uniform(6, 1.0, &[1.0, 1.0]);
    let borrower = world.submit(0, 48, MB, Habit::Busy);
    world.run(0.3);
    world.submit(1, 48, MB, Habit::Busy);
    world.run_until(5.0, |world| world.nodes_of(borrower).len() <= 4);
    assert!(world.issued.iter().any(|it| it.reason.contains("fewer machines")));
}

#[test]
fn a_job_of_sleepers_displaces_nobody() {
    let mut world = World::uniform(8, 1.0, &[1.0, 1.0]);
    world.submit(0, 200, MB, Habit::Busy);
    world.run(5.0);
    world.submit(1, 200, MB, Habit::Asleep);
    world.run(30.0);
    assert_eq!(world.issued, []);
}

#[test]
fn a_tenant_that_wakes_everywhere_has_its_share_at_once_and_the_borrower_is_packed() {
    let mut world = World::uniform(12, 1.0, &[1.0, 1.0]);
    let owner = world.submit(0, 120, MB, Habit::Asleep);
    world.run(5.0);
    let borrower = world.submit(1, 120, MB, Habit::Busy);
    world.run(5.0);
    world.set_habit(owner, Habit::Busy);
    let start_s = world.now.as_secs_f64();
    world.run(3.0);
    let (share_s, lapses) = world.ledger.gain(0, start_s);
    assert!(share_s <= 0.5 && lapses == 0.0, "{share_s} s, lapses {lapses}");
    // It may keep one spare machine.
    assert!((6..=7).contains(&world.nodes_of(borrower).len()), "\n{}", world.picture());
}

#[test]
fn a_borrower_keeps_the_machines_that_its_memory_needs() {
    let mut world = World::uniform(12, 1.0, &[1.0, 5.0]);
    let borrower = world.submit(0, 600, 35 * MB, Habit::Busy);
    world.run(5.0);
    world.submit(1, 100, MB, Habit::Busy);
    world.run(70.0);
    let fewest = (world.bytes(borrower).iter().sum::<f64>() / 4e9).ceil() as usize;
    assert!(world.nodes_of(borrower).len() <= fewest + 1, "\n{}", world.picture());
    assert_fair("memory binds", &world);
}

#[test]
fn losing_a_destination_halfway_only_delays_the_handover() {
    let mut story = Story::new(false);
    story.spike();
    story.run(3.0);
    let destination = story.world.issued.last().unwrap().order.to;
    story.world.lose(destination.0 as usize);
    story.run_until(|story| story.machines() <= 7);
}

/// Returns the borrower and the spike, once the first orders are out.
fn spike_on_racks() -> (World, JobId, JobId) {
    let node = |id| {
        Node::new(id, 1.0, 4000 * MB).with(|spec| {
            (spec.machine, spec.rack) = (format!("machine{}", id / 2), format!("rack{}", id / 40));
        })
    };
    let mut world = World::new((0..200).map(node), &[1.0, 1.0]);
    world.tail = 1.0;
    let borrower = world.submit(0, 8000, 8 * MB, Habit::Busy);
    world.run(4.0);
    let spike = world.submit(1, 1000, MB, Habit::Busy);
    world.run_until(2.0, |world| !world.issued.is_empty());
    (world, borrower, spike)
}

#[test]
fn a_large_cluster_shrinks_by_whole_machines_and_mostly_within_racks() {
    let (mut world, borrower, spike) = spike_on_racks();
    world.run(6.0);
    let across = world.issued.iter().filter(|issued| issued.from.0 / 40 != issued.order.to.0 / 40);
    let across: u64 = across.map(|issued| issued.order.threads).sum();
    // It may keep one spare machine, of two nodes.
    assert!(world.nodes_of(borrower).len() <= 102, "\n{}", world.picture());
    let moved = world.threads_moved[0];
    assert!(moved <= 4400 && across <= 440, "{moved} threads moved, {across} between racks");
    assert!(world.nodes_of(borrower).chunks(2).all(|pair| pair[0].0 / 2 == pair[1].0 / 2));
    world.run(10.0);
    world.cancel(spike);
    world.run_until(8.0, |world| is_even(world, borrower, 200));
}

#[test]
fn a_very_large_cluster_has_a_bounded_number_of_orders_open_and_still_shrinks() {
    let mut world = World::uniform(1000, 1.0, &[1.0, 1.0]);
    let borrower = world.submit(0, 20_000, 40 * MB, Habit::Busy);
    world.run(3.0);
    world.submit(1, 2000, MB, Habit::Busy);
    world.run_until(30.0, |world| {
        let orders = world.nodes.iter().map(|node| world.planner.orders(node.member.id).len());
        let open: usize = orders.sum();
        assert!(open <= 1000, "{open} orders are open");
        world.nodes_of(borrower).len() <= 520
    });
}

#[test]
fn a_spike_that_takes_only_a_tenth_of_a_large_cluster_is_made_room_for() {
    take_a_tenth_of_a_large_cluster(275);
}

fn take_a_tenth_of_a_large_cluster(most_nodes: usize) {
    let mut world = World::uniform(300, 1.0, &[9.0, 1.0]);
    let borrower = world.submit(0, 3000, MB, Habit::Busy);
    world.run(8.0);
    let spike = world.submit(1, 300, MB, Habit::Busy);
    world.run_until(3.0, |world| world.nodes_of(borrower).len() <= most_nodes);
    world.run(5.0);
    assert!((264..=most_nodes).contains(&world.nodes_of(borrower).len()));
    world.cancel(spike);
    world.run_until(15.0, |world| world.nodes_of(borrower).len() >= 295);
}

#[test]
fn gaps_between_a_neighbours_jobs_neither_shrink_the_borrower_nor_slow_the_spike() {
    let mut story = Story::new(false);
    let mut shot = *story
        .world
        .jobs
        .iter()
        .find(|(id, _)| {
            **id != story.borrower && story.world.counts(**id).iter().sum::<usize>() == 4
        })
        .unwrap()
        .0;
    let moved = story.world.threads_moved[BORROWER];
    for gap_s in [0.3, 0.8, 0.4, 1.2, 0.6, 0.3, 1.0, 0.5] {
        story.world.cancel(shot);
        story.run(gap_s);
        shot = story.world.submit(SPIKER, 4, 8 * MB, Habit::Lockstep);
        story.run(3.5);
    }
    assert!(story.world.threads_moved[BORROWER] - moved < 100, "{:?}", story.world.threads_moved);
    story.spike();
    assert!(story.run_until(|story| story.machines() <= 7) < 17.0);
}

#[test]
fn the_nodes_that_make_up_for_a_small_job_hear_of_it_at_once() {
    let mut world = World::uniform(4, 1.5, &[2.0, 3.0, 2.0]);
    // The threads are too large to pack, so both tenants stay on every node.
    for tenant in [SPIKER, BORROWER] {
        world.submit(tenant, 16, 400 * MB, Habit::Busy);
        world.run(3.0);
    }
    let small = world.submit(SMALL.start, 1, MB, Habit::Busy);
    world.run(1.0);
    let owners_cpus = |world: &World, node| world.planner.weights(NodeId(node))[SPIKER].1;
    let before = [0, 1, 2, 3].map(|node| owners_cpus(&world, node));
    world.cancel(small);
    let poked = world.planner.plan(world.now).poke;
    let gaining = (0..4).filter(|&node| owners_cpus(&world, node) > before[node as usize]);
    let gaining = Vec::from_iter(gaining.map(NodeId));
    assert!(
        !gaining.is_empty() && gaining.iter().all(|node| poked.contains(node)),
        "{gaining:?} gain, and {poked:?} are told"
    );
}
