use super::*;

const TICK: Duration = Duration::from_millis(1);

/// A node whose workers use whatever their threads and their rates allow.
struct Node {
    governor: Governor,
    now: Duration,
    due: Duration,
    steps: u32,
    samples: Vec<Sample>,
    rates: Vec<Rate>,
    /// This worker takes this multiple of its rate.
    cheat: Option<(usize, f64)>,
    /// This worker uses only this part of what it could.
    slack: Option<(usize, f64)>,
    /// The CPUs that the machine has for the workers, and how long they have stood idle.
    machine_cpus: f64,
    headroom: Headroom,
    /// A cgroup that the node cannot read holds the workers to so many of them.
    hidden_quota_cpus: f64,
    /// The node spends so many CPU seconds for each one that the first worker uses.
    flood: f64,
    spent_s: f64,
    /// Strangers keep every core busy, so the idle class gets nothing.
    starves_borrowers: bool,
}

impl Node {
    /// Each worker is its tenant and its number of busy threads.
    fn new(cpus: f64, weights: &[f64], workers: &[(u32, u64)]) -> Self {
        let mut governor = Governor::new(cpus);
        governor.set_weights(&Vec::from_iter((0..).map(TenantId).zip(weights.iter().copied())));
        let sample = |(job, &(tenant, runnable_now))| Sample {
            job: JobId(job),
            tenant: TenantId(tenant),
            runnable_now,
            ..Sample::default()
        };
        let samples = (0..).zip(workers).map(sample).collect();
        let now = Duration::ZERO;
        Self {
            governor,
            now,
            due: now,
            steps: 0,
            samples,
            rates: Vec::new(),
            cheat: None,
            slack: None,
            machine_cpus: 64.0,
            headroom: Headroom::default(),
            hidden_quota_cpus: f64::INFINITY,
            flood: 0.0,
            spent_s: 0.0,
            starves_borrowers: false,
        }
    }

    /// Returns the CPUs that each worker used, on average.
    fn run(&mut self, ms: u32) -> Vec<f64> {
        let mut used = vec![0.0; self.samples.len()];
        for _ in 0..ms {
            if self.now.as_millis().is_multiple_of(100) {
                let spent_s = [(TenantId(0), std::mem::take(&mut self.spent_s))].into();
                self.governor.note_spending(100 * TICK, &spent_s);
            }
            if self.now >= self.due {
                let decision = self.governor.step(self.now, &self.samples, || Some(self.headroom));
                (self.rates, self.due) = (decision.rates, self.now + decision.next_step);
                self.steps += 1;
            }
            let asked = |(at, (sample, rate)): (usize, (&Sample, &Rate))| {
                let greed = self.cheat.filter(|(which, _)| *which == at).map(|(_, greed)| greed);
                assert!(greed.is_some() || !rate.stop, "an honest worker was stopped");
                let limit = rate.cpus * greed.unwrap_or(1.0);
                let part = self.slack.filter(|(which, _)| *which == at).map_or(1.0, |it| it.1);
                if rate.stop || (rate.borrows && self.starves_borrowers) {
                    0.0
                } else {
                    part * limit.min(sample.runnable_now as f64)
                }
            };
            let asked = Vec::from_iter(self.samples.iter().zip(&self.rates).enumerate().map(asked));
            let all: f64 = asked.iter().sum();
            let flood_cpus = (self.flood * asked[0]).min(self.machine_cpus / 2.0);
            let left_cpus = self.machine_cpus - flood_cpus;
            self.headroom.own_time += TICK.mul_f64(flood_cpus);
            self.spent_s += flood_cpus * TICK.as_secs_f64();
            self.headroom.idle_time += TICK.mul_f64((left_cpus - all).max(0.0));
            let denied = TICK.mul_f64((all - self.hidden_quota_cpus).max(0.0));
            self.headroom.workers_queued += denied;
            self.headroom.own_queued += denied;
            self.headroom.own_turns += u64::from(self.now.as_millis().is_multiple_of(20));
            let left_cpus = left_cpus.min(self.hidden_quota_cpus);
            // A full machine gives each worker as much as any other, whatever its rate.
            let kernel =
                MaxMin::new(left_cpus, asked.iter().map(|&demand| Claim { weight: 1.0, demand }));
            for (at, (sample, demand)) in self.samples.iter_mut().zip(asked).enumerate() {
                let cpus = kernel.share(Claim { weight: 1.0, demand });
                sample.cpu_time += TICK.mul_f64(cpus);
                sample.runnable_time += TICK * sample.runnable_now as u32;
                sample.busy_time += TICK * sample.runnable_now.min(1) as u32;
                used[at] += cpus / f64::from(ms);
            }
            self.now += TICK;
        }
        used
    }
}

#[track_caller]
fn assert_near(got: &[f64], wanted: &[f64], tolerance: f64) {
    let near =
        got.iter().zip(wanted).all(|(got, wanted)| (got - wanted).abs() <= tolerance * wanted);
    assert!(near, "got {got:?}, wanted {wanted:?}");
}

#[test]
fn tenants_get_their_weights_whatever_their_threads_and_jobs() {
    let mut node = Node::new(1.5, &[1.0, 2.0], &[(0, 500), (0, 5), (1, 2)]);
    let cpus = node.run(2000);
    assert_near(&[cpus[0] + cpus[1], cpus[2]], &[0.5, 1.0], 0.02);
    assert_near(&[cpus[1] / cpus[0]], &[0.92], 0.02);
}

#[test]
fn what_a_tenant_cannot_use_is_lent() {
    let mut node = Node::new(4.0, &[1.0, 9.0, 9.0], &[(0, 100), (1, 1), (2, 0)]);
    assert_near(&node.run(2000), &[3.0, 1.0, 0.0], 0.02);
}

#[test]
fn an_owner_that_wakes_runs_at_once_and_the_borrower_yields() {
    let mut node = Node::new(2.0, &[1.0, 3.0], &[(0, 100), (1, 0)]);
    node.run(1007);
    node.samples[1].runnable_now = 8;
    assert!(node.run(80)[1] >= 1.0);
    assert!(node.run(1)[0] <= 0.5);
    node.run(1000);
    assert_near(&node.run(1000), &[0.5, 1.5], 0.02);
}

#[test]
fn a_node_keeps_to_its_cpus_while_tenants_flicker() {
    let mut node = Node::new(0.5, &[1.0; 4], &[(0, 9), (1, 0), (2, 0), (3, 0)]);
    let mut total = 0.0;
    for round in 0..200 {
        for (at, sample) in node.samples.iter_mut().enumerate().skip(1) {
            sample.runnable_now = u64::from(round % (at + 1) == 0);
        }
        total += node.run(70).iter().sum::<f64>() / 200.0;
    }
    assert!((0.47..0.505).contains(&total), "the node used {total} of 0.5 CPUs");
}

#[test]
fn a_worker_that_ignores_its_rate_is_held_near_it() {
    let mut node = Node::new(2.0, &[1.0, 1.0], &[(0, 4), (1, 4)]);
    node.cheat = Some((0, f64::INFINITY));
    assert_near(&node.run(60_000), &[1.0, 1.0], 0.12);
}

#[test]
fn its_bursts_are_not_taken_out_of_its_neighbours_share() {
    let mut node = Node::new(0.2, &[1.0, 1.0], &[(0, 1), (1, 1)]);
    node.cheat = Some((0, f64::INFINITY));
    assert_near(&node.run(60_000), &[0.1, 0.1], 0.1);
}

#[test]
fn a_cheats_neighbour_keeps_its_share_however_bold_or_sly_the_cheat() {
    for (cpus, greed) in [0.2, 2.0].into_iter().flat_map(|it| [1.09, 1.3, 99.0].map(|by| (it, by)))
    {
        let mut node = Node::new(cpus, &[1.0, 1.0], &[(0, 4), (1, 4)]);
        node.cheat = Some((0, greed));
        let honest = node.run(60_000)[1];
        assert!(honest >= 0.99 * cpus / 2.0, "{honest} of {cpus} CPUs beside a greed of {greed}");
    }
}

#[test]
fn handing_threads_over_neither_stops_a_worker_nor_slows_its_neighbour() {
    let mut node = Node::new(0.5, &[1.0, 99.0], &[(0, 4000), (1, 4)]);
    node.run(1000);
    for _ in 0..2000 {
        node.samples[0].moves += 2;
        node.samples[0].cpu_time += TICK / 2;
        assert!(node.run(1)[1] >= 0.48);
    }
}

#[test]
fn a_few_moves_do_not_excuse_a_worker_that_ignores_its_rate() {
    let mut node = Node::new(2.0, &[1.0, 1.0], &[(0, 4), (1, 4)]);
    node.cheat = Some((0, f64::INFINITY));
    let second = |_| {
        node.samples[0].moves += 10;
        node.run(1000)[0] / 60.0
    };
    assert_near(&[(0..60).map(second).sum()], &[1.0], 0.12);
}

#[test]
fn a_machine_that_delivers_less_than_its_node_offers_is_divided_by_weight() {
    let mut node = Node::new(2.0, &[1.0, 3.0], &[(0, 9), (1, 9)]);
    node.machine_cpus = 1.6;
    node.run(10_000);
    assert_near(&node.run(5000), &[0.4, 1.2], 0.04);
    assert_near(&[node.governor.undelivered()], &[0.2], 0.1);
    node.machine_cpus = 64.0;
    node.run(20_000);
    assert_near(&node.run(5000), &[0.5, 1.5], 0.02);
}

#[test]
fn a_machine_that_was_busy_for_a_moment_is_soon_used_in_full_again() {
    let mut node = Node::new(4.0, &[1.0], &[(0, 9)]);
    node.machine_cpus = 2.0;
    node.run(5000);
    node.machine_cpus = 4.0;
    node.run(5000);
    assert_near(&node.run(1000), &[4.0], 0.03);
}

#[test]
fn what_moves_take_is_not_reported_as_a_slow_machine() {
    let mut node = Node::new(4.0, &[1.0], &[(0, 9)]);
    for second in 0..12 {
        node.machine_cpus = if second < 3 { 2.0 } else { 4.0 };
        if second <= 3 {
            node.governor.note_moves(node.now);
        }
        node.run(1000);
        assert!(node.governor.undelivered() < 0.07, "{}", node.governor.undelivered());
    }
}

#[test]
fn workers_have_the_whole_node_again_a_second_after_moves() {
    let mut node = Node::new(4.0, &[1.0], &[(0, 9)]);
    node.machine_cpus = 1.0;
    node.run(3000);
    node.governor.note_moves(node.now);
    node.machine_cpus = 64.0;
    node.run(1000);
    assert!(node.run(250)[0] >= 3.9);
}

#[test]
fn a_tenant_that_floods_a_full_machine_pays_for_it_and_its_neighbour_does_not() {
    for flood in [0.5, 1.0, 4.0] {
        let mut node = Node::new(4.0, &[1.0, 1.0], &[(0, 9), (1, 9)]);
        (node.flood, node.machine_cpus) = (flood, 4.0);
        node.run(15_000);
        let cpus = node.run(10_000);
        assert_near(&[cpus[0] * (1.0 + flood), cpus[1]], &[2.0, 2.0], 0.07);
        assert!(node.governor.undelivered() < 0.07, "{}", node.governor.undelivered());
        assert_eq!(Vec::from_iter(node.governor.charged().iter().map(|it| it.0)), [TenantId(0)]);
    }
}

#[test]
fn the_nodes_work_is_free_if_it_is_little_or_takes_from_nobody() {
    for (flood, machine_cpus) in [(0.08, 4.0), (1.0, 64.0)] {
        let mut node = Node::new(4.0, &[1.0, 1.0], &[(0, 9), (1, 9)]);
        (node.flood, node.machine_cpus) = (flood, machine_cpus);
        node.run(20_000);
        assert_eq!(node.governor.charged(), []);
    }
}

#[test]
fn a_flood_that_costs_its_worker_next_to_nothing_must_wait() {
    let mut node = Node::new(4.0, &[1.0, 3.0], &[(0, 9), (1, 9)]);
    (node.flood, node.machine_cpus) = (100.0, 4.0);
    node.run(10_000);
    assert_eq!([0, 1].map(|tenant| node.governor.is_overspent(TenantId(tenant))), [true, false]);
}

/// The CPUs of a worker that only computes, beside one whose threads queue and wait for one another.
fn beside_bursts(adjust: impl FnOnce(&mut Node)) -> f64 {
    let mut node = Node::new(2.0, &[1.0, 4.0], &[(0, 9), (1, 3)]);
    node.slack = Some((1, 0.25));
    adjust(&mut node);
    let tenth = |_| {
        node.samples[1].waits += 100;
        node.run(100)[0]
    };
    (0..600).map(tenth).skip(100).sum::<f64>() / 500.0
}

#[test]
fn the_gaps_between_bursts_are_lent_only_where_the_kernel_can_take_them_back() {
    assert!(beside_bursts(|_| {}) < 0.6);
    assert_near(&[beside_bursts(|node| node.governor.allow_lending())], &[1.6], 0.03);
}

#[test]
fn a_borrower_that_starves_in_the_idle_class_still_gets_its_share() {
    let cpus = beside_bursts(|node| {
        node.governor.allow_lending();
        node.starves_borrowers = true;
    });
    assert!(cpus >= 0.39, "{cpus}");
}

#[test]
fn a_worker_that_only_claims_to_be_waiting_slows_nobody() {
    let mut node = Node::new(2.0, &[1.0, 3.0], &[(0, 9), (1, 9)]);
    (node.slack, node.machine_cpus) = (Some((1, 0.1)), 2.0);
    assert!(node.run(10_000)[0] >= 0.5);
    assert!(node.governor.undelivered() < 0.01);
}

#[test]
fn an_expected_tenant_keeps_its_part_though_it_has_no_worker() {
    let mut node = Node::new(2.0, &[1.0, 3.0], &[(0, 9)]);
    node.governor.set_expected(vec![TenantId(1)]);
    assert_near(&node.run(1000), &[0.5], 0.01);
    node.governor.set_expected(Vec::new());
    assert!(node.run(1000)[0] > 1.9);
}

#[test]
fn an_expected_tenant_keeps_its_whole_part_while_its_worker_restores_its_threads() {
    let mut node = Node::new(3.0, &[1.0, 5.0], &[(0, 0), (1, 9)]);
    node.governor.set_expected(vec![TenantId(0), TenantId(1)]);
    node.run(3000);
    assert_near(&node.run(1000), &[0.0, 2.5], 0.05);
}

#[test]
fn threads_that_queue_for_a_moment_now_and_then_are_not_reported_as_hungry() {
    let mut node = Node::new(0.25, &[6.0, 1.0], &[(0, 0), (1, 9)]);
    for _ in 0..100 {
        for (runnable, ms) in [(4, 2), (0, 9)] {
            node.samples[0].runnable_now = runnable;
            node.run(ms);
        }
    }
    assert!(node.governor.runnable(JobId(0)) < 0.06, "{}", node.governor.runnable(JobId(0)));
    node.samples[0].runnable_now = 4;
    node.run(200);
    assert_near(&[node.governor.runnable(JobId(0))], &[4.0], 0.01);
}

#[test]
fn workers_that_start_together_divide_the_node_before_their_threads_run() {
    let mut node = Node::new(1.0, &[1.0; 4], &[(0, 0), (1, 0), (2, 0), (3, 0)]);
    node.samples.iter_mut().for_each(|sample| sample.cpu_time = TICK);
    node.run(100);
    assert_near(&Vec::from_iter(node.rates.iter().map(|rate| rate.cpus)), &[0.25; 4], 0.15);
}

#[test]
fn a_quiet_node_seldom_wakes() {
    let mut node = Node::new(2.0, &[], &[(0, 0), (1, 0)]);
    node.run(10_000);
    assert!(node.steps <= 101, "{} steps", node.steps);
}

#[test]
fn a_quota_that_cannot_be_read_is_noticed_and_divided_by_weight() {
    for quota_cpus in [1.4, 1.8] {
        let mut node = Node::new(2.0, &[1.0, 3.0], &[(0, 10), (1, 10)]);
        node.hidden_quota_cpus = quota_cpus;
        node.run(10_000);
        assert_near(&node.run(120_000), &[0.25 * quota_cpus, 0.75 * quota_cpus], 0.05);
        // It is then lifted.
        node.hidden_quota_cpus = f64::INFINITY;
        node.run(70_000);
        assert_near(&node.run(2000), &[0.5, 1.5], 0.02);
    }
}

#[test]
fn a_lone_thread_that_waits_beside_idle_processors_does_not_lower_its_nodes_capacity() {
    // Strangers that come in bursts look to it just as a quota does.
    let mut node = Node::new(1.0, &[1.0], &[(0, 1)]);
    node.hidden_quota_cpus = 0.6;
    for _ in 0..30 {
        node.run(1000);
        assert!(node.governor.undelivered() < 0.01, "{}", node.governor.undelivered());
    }
}

#[test]
fn nothing_is_lent_under_a_quota() {
    let mut node = Node::new(2.0, &[1.0, 3.0], &[(0, 10), (1, 2)]);
    node.governor.allow_lending();
    (node.slack, node.hidden_quota_cpus) = (Some((1, 0.7)), 1.4);
    for tenth in 0..100 {
        node.samples[1].waits += 100;
        node.run(100);
        assert!(tenth < 30 || !node.rates[0].borrows);
    }
}

#[test]
fn bursts_of_the_nodes_own_work_do_not_wear_a_quota_down() {
    let mut node = Node::new(2.0, &[1.0, 1.0], &[(0, 10), (1, 10)]);
    for _ in 0..60 {
        node.hidden_quota_cpus = 0.9;
        node.headroom.own_time += Duration::from_millis(90);
        node.run(100);
        node.hidden_quota_cpus = 1.8;
        node.run(900);
    }
    assert!(node.run(900).iter().sum::<f64>() > 1.6);
}

#[test]
fn one_reading_that_speaks_against_a_quota_does_not_lift_it() {
    let mut node = Node::new(2.0, &[1.0, 1.0], &[(0, 10), (1, 10)]);
    node.hidden_quota_cpus = 1.4;
    node.run(10_100);
    node.hidden_quota_cpus = 0.2;
    node.run(100);
    node.hidden_quota_cpus = 1.4;
    for _ in 0..50 {
        node.run(100);
        assert!(node.governor.undelivered() > 0.27, "{}", node.governor.undelivered());
    }
}

#[test]
fn waits_that_do_not_end_when_less_is_handed_out_are_not_taken_for_a_quota() {
    let mut node = Node::new(2.0, &[1.0, 1.0], &[(0, 10), (1, 10)]);
    node.run(1000);
    let mut run = |tenths: u32, part: f64| {
        let tenth = |_| {
            node.hidden_quota_cpus = part * node.rates.iter().map(|rate| rate.cpus).sum::<f64>();
            node.run(100).iter().sum::<f64>()
        };
        (0..tenths).map(tenth).sum::<f64>() / f64::from(tenths)
    };
    run(600, 0.85);
    assert!(run(600, 0.85) > 0.85 * 0.85 * 2.0);
    run(120, 2.0);
    assert!(run(10, 2.0) > 1.95);
}

#[test]
fn a_worker_that_cannot_catch_up_goes_first_only_beside_one_that_can() {
    let goes_first = |workers: &[(u32, u64)]| {
        let mut node = Node::new(1.5, &[100.0, 1.0], workers);
        node.run(2000);
        Vec::from_iter(node.rates.iter().map(|rate| rate.goes_first))
    };
    assert_eq!(goes_first(&[(0, 1), (1, 8)]), [true, false]);
    assert_eq!(goes_first(&[(0, 4), (1, 8)]), [false, false]);
    assert_eq!(goes_first(&[(0, 1), (1, 0)]), [false, false]);
}

#[test]
fn a_loss_too_small_to_tell_from_the_grain_of_pacing_slows_nobody() {
    let mut node = Node::new(0.5, &[99.0, 1.0], &[(0, 9), (1, 9)]);
    node.slack = Some((1, 0.7));
    assert!(node.run(10_000)[0] >= 0.49);
}

#[test]
fn only_a_tenant_that_has_a_whole_machine_to_itself_goes_unpaced() {
    let is_paced = |node: &Node| Vec::from_iter(node.rates.iter().map(|rate| rate.is_paced));
    let mut node = Node::new(4.0, &[1.0, 1.0], &[(0, 100), (0, 4), (1, 0)]);
    node.machine_cpus = 4.0;
    node.run(1000);
    assert_eq!(is_paced(&node), [true; 3]);
    node.governor.offer_all_cores();
    node.run(1000);
    assert_eq!(is_paced(&node), [false, false, true]);
    node.samples[2].runnable_now = 1;
    node.run(100);
    assert_eq!(is_paced(&node), [true; 3]);
}

#[test]
fn time_that_the_kernel_kept_from_workers_is_soon_made_up_if_the_machine_has_it() {
    let mut node = Node::new(1.5, &[1.0], &[(0, 100), (0, 100)]);
    node.run(2000);
    node.machine_cpus = 0.5;
    let short: f64 = node.run(200).iter().sum();
    node.machine_cpus = 64.0;
    let after: f64 = node.run(1000).iter().sum();
    let made_up = (after - 1.5) / (0.2 * (1.5 - short));
    assert!((0.7..=1.0).contains(&made_up), "{made_up}");
}
