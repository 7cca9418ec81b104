//! Plays workers against the arbiter on a simulated node, and checks every order that it gives.

use super::*;
use crate::{Claim, MaxMin};
use proptest::prelude::*;

const STEP: Duration = Duration::from_micros(250);

#[derive(Clone, Copy, Debug)]
enum Load {
    /// So many threads that only compute.
    Busy(usize),
    /// So many ranks, which each work for 3 ms and then all wait for half a millisecond.
    Lockstep(usize),
    /// One thread, which answers a message in every step for which the test says so.
    Talker(bool),
    /// It asks for every core, and its runners block.
    Stuck,
    /// It asks for nothing, and runs so many runners anyway.
    Cheat(usize),
}

struct Worker {
    load: Load,
    needs_grants: bool,
    cores: BTreeMap<usize, usize>,
    reading: Reading,
    /// For ranks: each one's work in this step, and the wait after it.
    work: Vec<u32>,
    wait: u32,
}

struct Workers(BTreeMap<SeatId, Worker>);

struct Node {
    arbiter: Arbiter,
    cores: usize,
    workers: Workers,
    now: Duration,
    ticked_at: Duration,
    handovers: usize,
}

impl Requests for Workers {
    fn wanted(&self, seat: SeatId) -> usize {
        match self.0[&seat].load {
            Load::Busy(threads) => threads,
            Load::Lockstep(_) => self.0[&seat].work.len(),
            Load::Talker(is_awake) => is_awake.into(),
            Load::Stuck => usize::MAX,
            Load::Cheat(_) => 0,
        }
    }

    fn has_grant(&self, seat: SeatId, runner: usize) -> bool {
        self.0[&seat].cores.contains_key(&runner)
    }
}

impl Node {
    fn new(cores: usize, weights: &[f64]) -> Self {
        let (arbiter, workers) = (Arbiter::new(cores), Workers(BTreeMap::new()));
        let (now, ticked_at, handovers) = Default::default();
        let mut node = Self { arbiter, cores, workers, now, ticked_at, handovers };
        node.set_weights(weights);
        node
    }

    fn set_weights(&mut self, weights: &[f64]) {
        self.arbiter.set_weights(&Vec::from_iter((0..).map(TenantId).zip(weights.iter().copied())));
    }

    fn start(&mut self, tenant: u32, load: Load) -> SeatId {
        let owner = (TenantId(tenant), Some(JobId(3 * self.workers.0.len() as u64)));
        let id = self.arbiter.join(owner, self.cores, Duration::ZERO);
        let (needs_grants, cores, reading, work, wait) = Default::default();
        self.workers.0.insert(id, Worker { load, needs_grants, cores, reading, work, wait });
        self.obey();
        self.ring(id);
        id
    }

    fn kill(&mut self, id: SeatId) {
        self.workers.0.remove(&id);
        self.arbiter.leave(self.now, id, Duration::ZERO);
        self.obey();
    }

    fn ring(&mut self, id: SeatId) {
        self.arbiter.on_ring(self.now, self.handovers % self.cores, id, &self.workers);
        self.obey();
    }

    fn obey(&mut self) {
        for (id, order) in self.arbiter.take_orders() {
            let worker = self.workers.0.get_mut(&id).unwrap();
            match order {
                Order::Grant { runner, core } => {
                    assert!(worker.needs_grants && core < self.cores);
                    assert_eq!(worker.cores.insert(runner, core), None, "a runner has two cores");
                    self.handovers += 1;
                }
                Order::Move { runner, core } => {
                    assert!(worker.cores.insert(runner, core).is_some())
                }
                Order::Revoke { runner } => assert!(worker.cores.remove(&runner).is_some()),
                Order::RequireGrants(are_required) => {
                    worker.needs_grants = are_required;
                    worker.cores.clear();
                }
            }
        }
    }

    fn tick(&mut self) {
        let readings = Vec::from_iter(self.workers.0.iter().map(|(&id, it)| (id, it.reading)));
        let suspects = self.arbiter.tick(self.now, &readings, &self.workers);
        self.obey();
        for suspect in suspects {
            let is_blocked = matches!(self.workers.0[&suspect.0].load, Load::Stuck);
            self.arbiter.on_inspected(self.now, suspect, is_blocked);
            self.obey();
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let running = Vec::from_iter(self.workers.0.iter().map(|(&id, it)| match it.load {
            Load::Stuck => (id, 0),
            Load::Cheat(runners) => (id, runners),
            _ if it.needs_grants => (id, it.cores.len()),
            _ => (id, self.workers.wanted(id).min(self.cores)),
        }));
        // The kernel shares the cores evenly among whatever runs, but for ranks that go first.
        let is_granting = self.workers.0.values().any(|it| it.needs_grants);
        let first = BTreeSet::from_iter(self.workers.0.iter().filter_map(|(&id, it)| {
            (is_granting && !it.needs_grants && matches!(it.load, Load::Lockstep(_))).then_some(id)
        }));
        let [ahead, behind]: [f64; 2] = [true, false].map(|is_first| {
            running
                .iter()
                .filter(|it| first.contains(&it.0) == is_first)
                .map(|it| it.1 as f64)
                .sum()
        });
        let (cores, left) = (self.cores as f64, (self.cores as f64 - ahead).max(0.0));
        for (id, runners) in running {
            let speed = if first.contains(&id) { cores / ahead } else { left / behind }.min(1.0);
            let (wanted, worker) = (self.workers.wanted(id), self.workers.0.get_mut(&id).unwrap());
            worker.reading.cpu_time += STEP.mul_f64(runners as f64 * speed);
            worker.reading.waits += u64::from(matches!(worker.load, Load::Talker(true)));
            if let Load::Lockstep(ranks) = worker.load {
                worker.advance(ranks, runners);
                if worker.work.len() != wanted {
                    self.ring(id);
                }
            }
        }
        if self.arbiter.next_tick().is_some_and(|tick| self.now >= self.ticked_at + tick) {
            self.ticked_at = self.now;
            self.tick();
        }
    }

    fn check(&self) {
        let awake = self.workers.0.iter().filter(|(_, it)| !matches!(it.load, Load::Stuck));
        let held = Vec::from_iter(awake.clone().flat_map(|(_, it)| it.cores.values()));
        assert_eq!(BTreeSet::from_iter(&held).len(), held.len(), "a core has two holders");
        let lacks = |(&id, it): (&SeatId, &Worker)| {
            it.needs_grants && it.cores.len() < self.workers.wanted(id).min(self.cores)
        };
        let all_held: usize = self.workers.0.values().map(|it| it.cores.len()).sum();
        assert!(all_held >= self.cores || !awake.clone().any(lacks), "a core is vacant");
    }

    fn run_unchecked(&mut self, seconds: f64) {
        (0..(seconds / STEP.as_secs_f64()) as usize).for_each(|_| self.step());
    }

    /// Each worker's CPUs over that time.
    fn run(&mut self, seconds: f64) -> Vec<f64> {
        let read =
            |node: &Self| Vec::from_iter(node.workers.0.values().map(|it| it.reading.cpu_time));
        let before = read(self);
        (0..(seconds / STEP.as_secs_f64()) as usize).for_each(|_| {
            self.step();
            self.check();
        });
        read(self)
            .into_iter()
            .zip(before)
            .map(|(now, was)| (now - was).as_secs_f64() / seconds)
            .collect()
    }
}

impl Worker {
    fn advance(&mut self, ranks: usize, runners: usize) {
        if self.work.is_empty() {
            self.wait = self.wait.saturating_sub(1);
            if self.wait == 0 {
                (self.work, self.wait) = (vec![12; ranks], 2);
                // As in a reduction.
                self.reading.waits += 4 * ranks as u64;
            }
            return;
        }
        self.work.iter_mut().take(runners).for_each(|left| *left -= 1);
        self.work.retain(|&left| left > 0);
        while self.cores.len() > self.work.len() {
            self.cores.pop_last();
        }
    }
}

/// A node with one worker for each tenant, after a second.
fn settled(cores: usize, tenants: &[(f64, Load)]) -> Node {
    let mut node = Node::new(cores, &Vec::from_iter(tenants.iter().map(|it| it.0)));
    (0..).zip(tenants).for_each(|(tenant, it)| _ = node.start(tenant, it.1));
    node.run(1.0);
    node
}

#[track_caller]
fn assert_near(got: &[f64], due: &[f64], tolerance: f64) {
    let is_near = |(got, due): (&f64, &f64)| (got - due).abs() <= tolerance * due;
    assert!(got.len() == due.len() && got.iter().zip(due).all(is_near), "{got:.3?}, not {due:.3?}");
}

#[test]
fn ranks_in_lockstep_get_their_share_and_a_borrower_gets_every_gap() {
    let mut node = settled(4, &[(3.0, Load::Lockstep(4)), (1.0, Load::Busy(32))]);
    assert_near(&node.run(5.0), &[3.0, 1.0], 0.02);
}

/// The tenants' CPUs over 10 s, and the handovers in that time, where one may go first.
fn with_first(tenants: &[(f64, Load)]) -> (Vec<f64>, usize) {
    let mut node = settled(4, tenants);
    node.arbiter.set_mode(node.now, Mode::GrantsOrFirst);
    node.run(2.0);
    node.handovers = 0;
    (node.run(10.0), node.handovers)
}

#[test]
fn ranks_that_use_less_than_their_share_need_no_handovers_and_leave_a_borrower_every_gap() {
    let (got, handovers) = with_first(&[(99.0, Load::Lockstep(4)), (1.0, Load::Busy(32))]);
    assert_near(&got, &[4.0 * 12.0 / 14.0, 4.0 * 2.0 / 14.0], 0.01);
    assert_eq!(handovers, 0);
}

#[test]
fn going_first_wins_nobody_more_than_a_share() {
    let (got, _) = with_first(&[(1.0, Load::Lockstep(4)), (3.0, Load::Busy(32))]);
    assert_near(&got, &[1.0, 3.0], 0.03);
    let loads = [(99.0, Load::Lockstep(2)), (1.0, Load::Busy(32)), (3.0, Load::Busy(32))];
    let (got, _) = with_first(&loads);
    assert_near(&[got[2] / got[1]], &[3.0], 0.1);
}

#[test]
fn an_arbiter_that_is_turned_off_frees_every_runner_at_once_and_stops_ticking() {
    let mut node = settled(4, &[(1.0, Load::Busy(8)), (1.0, Load::Busy(8))]);
    node.arbiter.set_mode(node.now, Mode::Off);
    node.obey();
    assert!(node.workers.0.values().all(|it| !it.needs_grants));
    assert_eq!(node.arbiter.next_tick(), None);
    node.run(5.0);
    node.arbiter.set_mode(node.now, Mode::Grants);
    node.set_weights(&[3.0, 1.0]);
    node.run(0.5);
    assert_near(&node.run(5.0), &[3.0, 1.0], 0.02);
}

#[test]
fn coupled_tenants_keep_their_shares_beside_a_very_light_one_that_takes_their_gaps() {
    let loads = [(3.0, Load::Lockstep(4)), (1.0, Load::Lockstep(4)), (0.001, Load::Busy(32))];
    let got = settled(4, &loads).run(5.0);
    assert_near(&got[..2], &[3.0, 1.0], 0.1);
}

/// What such tenants save is cut and saved again whenever their weights change, and comes out of the others' credit.
#[test]
fn tenants_that_only_compute_keep_their_shares_beside_heavy_ones_that_hardly_run() {
    let [busy, asleep] = [Load::Busy(1), Load::Talker(false)];
    let mut node =
        settled(1, &[(3.0, busy), (2.0, busy), (1.0, busy), (1.0, asleep), (1.0, asleep)]);
    let mut got = [0.0; 3];
    for round in 0..200 {
        let [first, second] = if round % 2 == 0 { [500.0, 1.0] } else { [1.0, 500.0] };
        node.set_weights(&[3.0, 2.0, 1.0, first, second]);
        for (is_awake, seconds) in [(true, 0.001), (false, 0.099)] {
            node.workers.0.values_mut().skip(3).for_each(|it| it.load = Load::Talker(is_awake));
            got.iter_mut()
                .zip(node.run(seconds))
                .for_each(|(sum, cpus)| *sum += cpus * seconds / 20.0);
        }
    }
    assert_near(&got, &[3.0 / 6.0, 2.0 / 6.0, 1.0 / 6.0], 0.05);
}

#[test]
fn the_smallest_share_is_neither_starved_nor_overpaid() {
    let mut node = settled(2, &[(199.0, Load::Busy(8)), (1.0, Load::Busy(8))]);
    assert_near(&node.run(30.0), &[1.99, 0.01], 0.1);
}

#[test]
fn an_owner_has_its_share_in_every_quarter_second_from_when_it_arrives() {
    let mut node = Node::new(4, &[2.0, 3.0]);
    node.start(0, Load::Busy(32));
    node.run(2.0);
    node.start(1, Load::Lockstep(8));
    assert!((0..20).all(|_| node.run(0.25)[1] > 0.9 * 2.4));
}

#[test]
fn a_borrower_that_has_had_few_threads_cannot_stall_the_owner_with_what_it_saved() {
    let mut node = settled(8, &[(1.0, Load::Busy(1)), (1.0, Load::Busy(32))]);
    node.run(5.0);
    node.start(0, Load::Busy(32));
    assert!((0..8).all(|_| node.run(0.25)[2] > 0.5 * 4.0));
}

#[test]
fn a_change_of_weights_takes_effect_within_a_quarter_of_a_second() {
    let mut node = settled(4, &[(1.0, Load::Busy(8)), (0.001, Load::Busy(8))]);
    node.set_weights(&[0.001, 1.0]);
    node.run(0.25);
    assert!(node.run(0.25)[1] > 3.8);
}

#[test]
fn a_tenants_small_job_is_not_starved_by_its_large_one() {
    let mut node = settled(4, &[(1.0, Load::Busy(100)), (1.0, Load::Busy(100))]);
    node.start(0, Load::Busy(1));
    node.run(1.0);
    assert_near(&node.run(5.0), &[1.6, 0.4, 2.0], 0.15);
}

#[test]
fn nobody_needs_a_grant_while_the_cores_are_enough_and_a_lone_tenant_wakes_nobody() {
    let node = settled(8, &[(1.0, Load::Busy(3)), (9.0, Load::Lockstep(5))]);
    assert_eq!(node.handovers, 0);
    assert_eq!(settled(8, &[(1.0, Load::Busy(100))]).arbiter.next_tick(), None);
}

#[test]
fn a_worker_that_dies_leaves_its_cores_at_once_and_the_survivor_soon_runs_freely() {
    let mut node = settled(4, &[(9.0, Load::Busy(8)), (1.0, Load::Busy(8))]);
    node.kill(*node.workers.0.keys().next().unwrap());
    assert!(node.workers.0.values().all(|it| it.cores.len() == 4));
    node.run(2.0);
    assert!(node.workers.0.values().all(|it| !it.needs_grants));
}

#[test]
fn runners_that_are_blocked_leave_their_cores_to_others_and_take_turns_again_when_they_wake() {
    let mut node = settled(4, &[(3.0, Load::Stuck), (1.0, Load::Busy(8))]);
    assert_near(&node.run(1.0), &[0.0, 4.0], 0.0001);

    node.workers.0.values_mut().next().unwrap().load = Load::Busy(8);
    node.run_unchecked(0.05);
    assert_near(&node.run(5.0), &[3.0, 1.0], 0.05);
}

#[test]
fn only_what_is_used_without_a_grant_is_reported() {
    let mut node = settled(4, &[(1.0, Load::Cheat(4)), (9.0, Load::Busy(1))]);
    node.arbiter.take_excesses();
    let cheats_cpus = node.run(1.0)[0];
    let excesses = node.arbiter.take_excesses().into_values();
    assert_near(&Vec::from_iter(excesses.map(|it| it.ungranted_s)), &[cheats_cpus], 0.03);
}

#[test]
fn a_tenant_pays_for_one_workers_bursts_of_cheating_with_anothers_grants() {
    let mut node = settled(8, &[(1.0, Load::Busy(8)), (7.0, Load::Busy(8))]);
    let (cheat, mut cpus) = (node.start(0, Load::Cheat(0)), 0.0);
    for (runners, seconds) in [(8, 0.1), (0, 0.9)].repeat(10) {
        node.workers.0.get_mut(&cheat).unwrap().load = Load::Cheat(runners);
        cpus += node.run(seconds)[..2].iter().sum::<f64>() * seconds / 10.0;
    }
    assert_near(&[cpus], &[1.0], 0.05);
}

#[test]
fn a_flood_of_rings_is_charged_and_the_rings_of_ranks_in_lockstep_are_not() {
    let mut node = settled(4, &[(1.0, Load::Busy(4)), (1.0, Load::Lockstep(4))]);
    let flooder = *node.workers.0.keys().next().unwrap();
    node.arbiter.take_excesses();
    (0..10_000).for_each(|_| node.ring(flooder));
    node.run(1.0);
    let excesses = Vec::from_iter(node.arbiter.take_excesses());
    assert!(matches!(excesses[..], [(JobId(0), it)] if it.rings_s > 0.15), "{excesses:?}");
}

#[test]
fn a_paced_worker_needs_no_grants() {
    let mut node = settled(4, &[(1.0, Load::Busy(8)), (1.0, Load::Busy(8))]);
    node.arbiter.set_paced([JobId(0)].into());
    node.tick();
    assert_eq!(Vec::from_iter(node.workers.0.values().map(|it| it.needs_grants)), [false, true]);
}

#[test]
fn on_128_cores_tenants_that_only_compute_keep_theirs_instead_of_taking_all_in_turn() {
    let mut node = settled(128, &[1.0, 2.0, 3.0, 4.0].map(|weight| (weight, Load::Busy(500))));
    node.handovers = 0;
    assert_near(&node.run(1.0), &[12.8, 25.6, 38.4, 51.2], 0.01);
    assert!(node.handovers < 4 * 100, "{} in 100 ticks", node.handovers);
}

fn loads() -> impl Strategy<Value = Load> {
    prop_oneof![(1..12usize).prop_map(Load::Busy), (1..12usize).prop_map(Load::Lockstep)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn tenants_that_only_compute_get_weighted_max_min_shares(
        cores in 1..10usize,
        tenants in prop::collection::vec((1.0..10.0, 1..12usize), 2..8),
    ) {
        let claims = tenants.iter().map(|&(weight, threads)| Claim { weight, demand: threads as f64 });
        let fair = MaxMin::new(cores as f64, claims.clone());
        let loads = Vec::from_iter(tenants.iter().map(|it| (it.0, Load::Busy(it.1))));
        let due = Vec::from_iter(claims.map(|it| fair.share(it)));
        assert_near(&settled(cores, &loads).run(15.0), &due, 0.08);
    }

    /// `Node` checks at each step that no core has two holders, or none while it is wanted.
    #[test]
    fn cores_are_never_shared_or_wasted_as_workers_come_and_go_and_weights_change(
        cores in 1..10usize,
        events in prop::collection::vec((0..4u32, loads(), 0.001..10.0, any::<bool>(), 0.0..0.2), 1..30),
    ) {
        let (mut node, mut weights) = (Node::new(cores, &[]), [1.0; 4]);
        for (tenant, load, weight, is_start, pause_s) in events {
            weights[tenant as usize] = weight;
            node.set_weights(&weights);
            match node.workers.0.keys().find(|id| id.tenant.0 == tenant) {
                Some(&id) if !is_start => node.kill(id),
                _ => _ = node.start(tenant, load),
            }
            node.ring(SeatId { tenant: TenantId(tenant), serial: u32::MAX });
            node.run(pause_s);
        }
    }
}

const LONG_STEPS: Activity = Activity { cpus: 2.0, runnable: 2.0, busy: 1.0, waits_per_s: 40.0 };

#[test]
fn ranks_with_long_steps_go_round_all_the_cores_even_with_no_rival() {
    let mut node = Node::new(4, &[1.0]);
    let id = node.start(0, Load::Busy(2));
    node.arbiter.set_activities(&[LONG_STEPS]);
    node.run(0.5);
    let mut visited = BTreeSet::new();
    for _ in 0..20 {
        assert_near(&node.run(0.005), &[2.0], 0.01);
        visited.extend(node.workers.0[&id].cores.iter().map(|(&runner, &core)| (runner, core)));
    }
    assert_eq!(visited.len(), 2 * 4, "{visited:?}");

    node.arbiter.set_activities(&[]);
    node.run(1.5);
    assert!(!node.workers.0[&id].needs_grants && node.arbiter.next_tick().is_none());
}

#[test]
fn rotation_changes_no_share() {
    let mut node = settled(4, &[(3.0, Load::Busy(8)), (1.0, Load::Busy(8))]);
    node.arbiter.set_activities(&[LONG_STEPS]);
    assert_near(&node.run(5.0), &[3.0, 1.0], 0.03);
}
