//! Keeps each tenant's credit on one node, and decides whose workers need grants.
//!
//! At each tick, the CPU time that all have used is divided among those that are awake, by weight. A tenant's credit
//! grows by its part and falls by its use. Credit is bounded, and what a sated tenant cannot save goes to the others.
//! So use comes to weighted max-min shares with no estimate of anybody's demand, on a node of any real capacity.

use super::table::Rank;
use crate::parameters::{ratio, smooth};
use crate::{Claim, MaxMin};
use std::collections::BTreeMap;
use tidewater_model::TenantId;

/// Credit and debt are at most so many seconds of a tenant's share. Spending more would stall its neighbours.
const SAVED_S: f64 = 0.06;
/// Threads that wait for one another lose time whenever one is held up on another node, and must make that up here.
const SAVED_BY_COUPLED_S: f64 = 0.25;
/// A debt may be deeper by so many CPU seconds, since the smallest share too gets a core for a whole tick.
const GRAIN_S: f64 = 0.03;
/// It may be deeper still by what was used without grants in about this time, or bursts of that would be forgiven.
const UNGRANTED_MEMORY_S: f64 = 2.0;
/// A tenant counts as awake, and as coupled, for this long after one of its threads has waited for another.
const COUPLED_FOR_S: f64 = 0.5;
/// An account outlasts its tenant's workers, so that short jobs do not each start afresh.
const KEPT_FOR_S: f64 = 10.0;
const MEMORY_S: f64 = 0.1;

/// A tenant becomes busy above the first load, in cores, and stops being so below the second.
/// Until then its threads are cheaper to let through than to give cores.
const BUSY_ABOVE: f64 = 0.2;
const BUSY_DOWN_TO: f64 = 0.1;
/// The noise in measured use, in cores.
const MARGIN: f64 = 0.1;
/// With more runners than this for each core, the node's own threads would wait long for theirs.
const MOST_RUNNERS: f64 = 4.0;
const CONTENDED_FOR_S: f64 = 1.0;
/// Threads wait often if they do so this many times in a second of CPU. Handovers would then take a twelfth of it.
/// Longer steps do better with grants, since the kernel leaves two ranks on one core for much of a step.
const OFTEN_PER_S: f64 = 1000.0;
/// A tenant whose threads wait less often than this hardly minds when one of them is held up.
const SELDOM_PER_S: f64 = 50.0;
/// A tenant goes first once it has saved so many seconds of its share, and until it has spent them.
const FIRST_FROM_S: f64 = 0.06;

/// One tenant, since the last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub used_s: f64,
    /// The part of that which the arbiter had no say in.
    pub ungranted_s: f64,
    /// The cores that it wants now.
    pub wanted: usize,
    /// It has waited for cores that others held.
    pub has_lacked: bool,
    /// How often a thread has stopped to wait for another.
    pub waits: u64,
}

#[derive(Debug)]
pub struct Accounts {
    cores: f64,
    weights: BTreeMap<TenantId, f64>,
    /// That of a tenant which is not listed.
    greatest_weight: f64,
    accounts: BTreeMap<TenantId, Account>,
    contended_for_s: f64,
    /// It needs no grants, and the kernel runs its threads ahead of those that hold the cores.
    first: Option<TenantId>,
}

#[derive(Debug, Default)]
struct Account {
    /// In CPU seconds. There is none until it has first been awake.
    credit_s: Option<f64>,
    last: Usage,
    /// The cores that it has lately been credited with, has used, and has used or waited for.
    income: f64,
    used: f64,
    load: f64,
    waits_per_s: f64,
    ungranted_s: f64,
    is_busy: bool,
    coupled_for_s: f64,
    absent_s: f64,
}

impl Accounts {
    pub fn new(cores: usize) -> Self {
        let (weights, accounts, contended_for_s, first) = Default::default();
        Self {
            cores: cores as f64,
            weights,
            greatest_weight: 1.0,
            accounts,
            contended_for_s,
            first,
        }
    }

    pub fn set_weights(&mut self, weights: &[(TenantId, f64)]) {
        self.weights = weights.iter().copied().filter(|(_, w)| w.is_normal() && *w > 0.0).collect();
        self.greatest_weight = self.weights.values().copied().reduce(f64::max).unwrap_or(1.0);
    }

    pub fn rank(&self, tenant: TenantId) -> Rank {
        let credit_s = self.accounts.get(&tenant).and_then(|it| it.credit_s).unwrap_or(0.0);
        Rank { credit_s, weight: self.weight(tenant) }
    }

    /// Whether so many runners of one tenant could ever need grants.
    pub fn could_crowd(&self, runners: usize) -> bool {
        runners as f64 > MOST_RUNNERS * self.cores
    }

    pub fn is_contended(&self) -> bool {
        self.contended_for_s > 0.0
    }

    /// For a while, busy tenants need grants as if they contended.
    pub fn require_grants(&mut self) {
        self.contended_for_s = CONTENDED_FOR_S;
    }

    pub fn is_anyone_busy(&self) -> bool {
        self.accounts.values().any(|it| it.is_busy)
    }

    pub fn needs_grants(&self, tenant: TenantId) -> bool {
        let is_busy = self.accounts.get(&tenant).is_some_and(|it| it.is_busy);
        self.is_contended() && is_busy && self.first != Some(tenant)
    }

    /// A tenant whose steps are so short that handovers keep it below its share does better without them.
    /// Others then get only its gaps, which suits none whose threads wait too.
    pub fn choose_first(&mut self, is_allowed: bool) {
        let mut coupled =
            self.accounts.iter().filter(|(_, it)| it.is_busy && it.waits_more_than(SELDOM_PER_S));
        let only = coupled.next().filter(|it| {
            is_allowed && it.1.waits_more_than(OFTEN_PER_S) && coupled.next().is_none()
        });
        let has_credit = |&(&tenant, it): &(&TenantId, &Account)| {
            let least_s = if self.first == Some(tenant) { 0.0 } else { it.income * FIRST_FROM_S };
            it.credit_s.is_some_and(|credit_s| credit_s > least_s)
        };
        self.first = only.filter(has_credit).map(|(&tenant, _)| tenant);
    }

    /// Takes one usage for each tenant that has a seat, or has had one since the last tick.
    pub fn tick(&mut self, elapsed_s: f64, usages: &BTreeMap<TenantId, Usage>) {
        usages.keys().for_each(|&tenant| _ = self.accounts.entry(tenant).or_default());
        self.accounts.retain(|tenant, account| {
            account.observe(elapsed_s, usages.get(tenant));
            account.absent_s < KEPT_FOR_S
        });
        self.settle(elapsed_s);

        let busy = || self.accounts.values().filter(|it| it.is_busy);
        let demand: f64 = busy().map(|it| it.used.max(it.last.wanted as f64)).sum();
        let most = if busy().count() > 1 { self.cores + MARGIN } else { MOST_RUNNERS * self.cores };
        self.contended_for_s =
            if demand > most { CONTENDED_FOR_S } else { self.contended_for_s - elapsed_s };
    }

    /// One that sleeps is owed nothing for that time, and keeps its debt.
    fn settle(&mut self, elapsed_s: f64) {
        let awake = || self.accounts.iter().filter(|(_, it)| it.is_awake());
        let all_weight: f64 = awake().map(|(&tenant, _)| self.weight(tenant)).sum();
        let used_s: f64 = awake().map(|(_, it)| it.last.used_s).sum();
        // Then even a tenant that holds every core may not have had them.
        let is_crowded = awake().map(|(_, it)| it.last.ungranted_s).sum::<f64>() > MARGIN * used_s;
        let mut entries = Vec::from_iter(awake().map(|(&tenant, it)| {
            let weight = self.weight(tenant);
            let share = it.income.max(self.cores * weight / all_weight);
            let most_s = share * if it.coupled_for_s > 0.0 { SAVED_BY_COUPLED_S } else { SAVED_S };
            let credit_s = it.credit_s.unwrap_or(share * SAVED_S).min(most_s) - it.last.used_s;
            // One that has lacked cores loses what it cannot save. Otherwise all could sit at the bound, whatever they used.
            let is_behind_first = it.is_busy && self.first.is_some_and(|first| first != tenant);
            let has_lacked =
                it.last.has_lacked || ((is_crowded || is_behind_first) && it.last.wanted > 0);
            let demand = if has_lacked { used_s } else { most_s - credit_s };
            let least_s = -share * SAVED_S - GRAIN_S - it.ungranted_s;
            (tenant, Claim { weight, demand }, credit_s, least_s, most_s)
        }));
        let division = MaxMin::new(used_s, entries.iter().map(|it| it.1));
        let rank = |&(_, claim, credit_s, least_s, _): &(_, Claim, f64, f64, _)| {
            (credit_s + division.share(claim)).max(least_s) / claim.weight
        };
        entries.sort_by(|a, b| rank(b).total_cmp(&rank(a)));
        // A debt that is forgiven lifts those who rank lower by as much. Otherwise the heaviest of
        // several that are all at their bounds would keep the cores for nothing.
        let mut lift = 0.0;
        for (tenant, claim, credit_s, least_s, most_s) in entries {
            let (income_s, account) = (division.share(claim), self.accounts.get_mut(&tenant));
            let account = account.expect("it was just seen");
            let credit_s = credit_s + income_s + lift * claim.weight;
            lift += (least_s - credit_s).max(0.0) / claim.weight;
            account.credit_s = Some(credit_s.clamp(least_s, most_s));
            smooth(&mut account.income, ratio(income_s, elapsed_s), elapsed_s, MEMORY_S);
        }
    }

    fn weight(&self, tenant: TenantId) -> f64 {
        self.weights.get(&tenant).copied().unwrap_or(self.greatest_weight)
    }
}

impl Account {
    fn is_awake(&self) -> bool {
        self.last.used_s > 0.0 || self.last.wanted > 0 || self.coupled_for_s > 0.0
    }

    fn waits_more_than(&self, per_cpu_s: f64) -> bool {
        self.waits_per_s > per_cpu_s * self.used.max(BUSY_ABOVE)
    }

    fn observe(&mut self, elapsed_s: f64, usage: Option<&Usage>) {
        self.absent_s = if usage.is_some() { 0.0 } else { self.absent_s + elapsed_s };
        let usage = usage.copied().unwrap_or_default();
        let before = std::mem::replace(&mut self.last, usage);
        self.coupled_for_s =
            if usage.waits > 0 { COUPLED_FOR_S } else { self.coupled_for_s - elapsed_s };
        self.ungranted_s *= (-elapsed_s / UNGRANTED_MEMORY_S).exp();
        self.ungranted_s += usage.ungranted_s;
        let used = ratio(usage.used_s, elapsed_s);
        smooth(&mut self.used, used, elapsed_s, MEMORY_S);
        let load = used.max(usage.wanted.min(before.wanted) as f64);
        smooth(&mut self.load, load, elapsed_s, MEMORY_S);
        smooth(&mut self.waits_per_s, ratio(usage.waits as f64, elapsed_s), elapsed_s, MEMORY_S);
        let is_overdrawn = self.is_awake() && self.credit_s.is_some_and(|it| it < -GRAIN_S / 2.0);
        let least = if self.is_busy { BUSY_DOWN_TO } else { BUSY_ABOVE };
        self.is_busy = self.load > least || is_overdrawn;
    }
}
