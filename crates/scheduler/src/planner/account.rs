//! Each tenant's CPU over time: what it is owed, what it steadily wants, and the last minute.

use super::books::Books;
use super::survey::{Standing, Survey, shares};
use super::temper::Temper;
use crate::{Claim, MaxMin};
use std::collections::VecDeque;
use std::time::Duration;

const HISTORY_S: u64 = 60;
/// A debt is paid back over this time. It is forgotten over `HISTORY_S`.
const PAYBACK_S: f64 = 10.0;
/// Paying back changes a tenant's weight by this part at most.
const MOST_CORRECTION: f64 = 0.2;
/// Catching up with other steady contenders changes it by this part at most.
const MOST_CATCHING_UP: f64 = 0.8;
/// A large tenant is never asked to do without more than this part of its share, even for a moment.
const MOST_WITHHELD: f64 = 0.03;
/// Nor is it given more than this many times its share.
const MOST_MADE_UP: f64 = 1.1;
/// While a borrower is shrunk, an owner is given this much of its share, for what it loses in the
/// moments before weights catch up. The borrower has the whole minute to make do in.
const OWNERS_PART: f64 = 1.02;
/// No more than this many seconds of a share is owed. Paying back is itself an error, in any minute
/// that does not hold the debt too.
const MOST_OWED_S: f64 = 3.0;
/// Reports lag, so use is still compared with entitlement for this long after contention ends.
const REPORT_LAG: Duration = Duration::from_millis(600);
/// After this much unbroken contention a tenant is taken to be hungry for good.
const CONTENTION_SETTLES: Duration = Duration::from_secs(1);
/// After this much it is compared with others like it. One that naps would bring its lag along.
const RESTLESS: Duration = Duration::from_secs(4);
/// No debts arise while this part of the cluster is silent, or for this long after a node's loss.
const MUCH_OF_THE_CLUSTER: f64 = 0.05;
const RESTORING: Duration = Duration::from_secs(1);

/// Bursts are averaged over this time.
const STEADY_S: f64 = 5.0;
/// A peak in entitlement fades over this time.
const PEAK_S: f64 = 30.0;
/// A change of this many machines' worth of CPUs is believed at once instead of being averaged.
const JUMP_MACHINES: f64 = 1.5;
/// So is one that many tenants make together, if it is also this part of another's entitlement.
/// A smaller one may be chance, and the average will catch up with it if not.
const JUMP_PART: f64 = 0.4;
/// For this long after a jump, what follows is put down to it.
const JUMP_ECHO: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Account {
    /// CPU seconds reported since the last settlement.
    unsettled_s: f64,
    /// CPU seconds owed to the tenant, or by it if negative.
    owed_s: f64,
    /// The same, but only between tenants that contend without a break. Neighbours that flicker can
    /// put all of those at the limit of `owed_s` together, where it no longer tells them apart.
    behind_s: f64,
    contending_since: Option<Duration>,
    /// When it last contended, and its entitlement then.
    contended_at: Option<Duration>,
    contended_cpus: f64,
    /// The mean of its recent entitlements.
    usual_cpus: f64,
    peak_cpus: f64,
    pub temper: Temper,
    jumped_at: Option<Duration>,
    history: VecDeque<Second>,
}

#[derive(Debug, Default)]
struct Second {
    number: u64,
    elapsed_s: f64,
    entitled_s: f64,
    used_s: f64,
}

impl Account {
    pub fn add_use(&mut self, used: Duration) {
        self.unsettled_s += used.as_secs_f64();
    }

    /// Whether the tenant's call on the cluster has just changed by a lot.
    pub fn has_jumped(&self, now: Duration) -> bool {
        self.jumped_at.is_some_and(|at| now < at + JUMP_ECHO)
    }

    pub fn note_jump(&mut self, now: Duration) {
        self.jumped_at = Some(now);
    }

    /// Mean CPUs over the last minute: entitled, then used.
    pub fn means(&self) -> (f64, f64) {
        let sum = |field: fn(&Second) -> f64| self.history.iter().map(field).sum::<f64>();
        let elapsed_s = sum(|second| second.elapsed_s);
        if elapsed_s > 0.0 {
            (sum(|second| second.entitled_s) / elapsed_s, sum(|second| second.used_s) / elapsed_s)
        } else {
            (0.0, 0.0)
        }
    }

    fn contended_lately(&self, now: Duration) -> bool {
        self.contended_at.is_some_and(|at| now < at + REPORT_LAG)
    }

    fn never_rests(&self, now: Duration) -> bool {
        self.contending_since.is_some_and(|since| now >= since + RESTLESS)
    }

    fn contends_steadily(&self, now: Duration) -> bool {
        self.contending_since.is_some_and(|since| now >= since + CONTENTION_SETTLES)
    }

    fn record(&mut self, now: Duration, elapsed_s: f64, entitled: f64) {
        let number = now.as_secs();
        while self.history.front().is_some_and(|second| second.number + HISTORY_S <= number) {
            self.history.pop_front();
        }
        let mut second = self
            .history
            .pop_back_if(|second| second.number == number)
            .unwrap_or(Second { number, ..Second::default() });
        second.elapsed_s += elapsed_s;
        second.entitled_s += entitled * elapsed_s;
        second.used_s += std::mem::take(&mut self.unsettled_s);
        self.history.push_back(second);
    }
}

/// Books the time since `past` was taken against the entitlements that held then.
pub fn settle(now: Duration, elapsed: Duration, past: &Survey, books: &mut Books) {
    let elapsed_s = elapsed.as_secs_f64();
    let fade = |over_s: f64| (-elapsed_s / over_s).exp();
    // Contenders are measured against one another, so that a machine which delivers less than it
    // declared puts nobody in debt.
    let (mut all_used_s, mut all_entitled) = (0.0, 0.0);
    let entitlements = as_reported(past);
    let counts = !is_disturbed(now, past, books);
    if counts {
        compare_steady_contenders(now, fade(HISTORY_S as f64), past, books);
    }
    for (tenant, entitled) in past.tenants.iter().zip(&entitlements) {
        if let Some(book) = books.tenants.get(&tenant.id)
            && book.account.contended_lately(now)
        {
            all_used_s += book.account.unsettled_s;
            all_entitled += entitled;
        }
    }
    for (tenant, entitled) in past.tenants.iter().zip(entitlements) {
        let Some(book) = books.tenants.get_mut(&tenant.id) else { continue };
        let account = &mut book.account;
        account.owed_s *= fade(HISTORY_S as f64);
        if counts && account.contended_lately(now) && all_entitled > 0.0 {
            let due_s = all_used_s * entitled / all_entitled;
            let most_s = MOST_OWED_S * account.contended_cpus;
            account.owed_s = (account.owed_s + due_s - account.unsettled_s).clamp(-most_s, most_s);
        }
        account.usual_cpus += (1.0 - fade(STEADY_S)) * (tenant.entitled - account.usual_cpus);
        account.peak_cpus =
            tenant.entitled + fade(PEAK_S) * (account.peak_cpus - tenant.entitled).max(0.0);
        account.record(now, elapsed_s, entitled);
    }
}

/// What a fault takes from one tenant, the others did not get. Having them pay for it afterwards
/// would put everybody out a second time.
fn is_disturbed(now: Duration, past: &Survey, books: &mut Books) -> bool {
    let silent = books.nodes.values().filter(|node| node.is_silent(now));
    if silent.map(|node| node.spec.cpus).sum::<f64>() > MUCH_OF_THE_CLUSTER * past.cpus {
        books.disturbed_at = Some(now);
    }
    books.disturbed_at.is_some_and(|at| now < at + RESTORING)
}

fn compare_steady_contenders(now: Duration, fade: f64, past: &Survey, books: &mut Books) {
    let steady = |tenant: &&Standing| {
        books.tenants.get(&tenant.id).is_some_and(|book| book.account.never_rests(now))
    };
    let steady = Vec::from_iter(past.tenants.iter().filter(steady));
    let used_s: f64 = steady.iter().map(|it| books.tenants[&it.id].account.unsettled_s).sum();
    let weight: f64 = steady.iter().map(|tenant| tenant.weight).sum();
    books.tenants.values_mut().for_each(|book| book.account.behind_s *= fade);
    for tenant in steady {
        let account = &mut books.tenants.get_mut(&tenant.id).expect("it was just seen").account;
        let most_s = MOST_OWED_S * account.contended_cpus;
        let behind_s = account.behind_s + used_s * tenant.weight / weight - account.unsettled_s;
        account.behind_s = behind_s.clamp(-most_s, most_s);
    }
}

/// Entitlements to set against reported use. One node's backlog is enough to claim a whole share,
/// so a tenant would seem awake from its first node's report of waking to its last one's of sleep.
/// While it stirs, it is due only its parts of the nodes where it has been seen awake. What it uses
/// while its threads queue to go to sleep is paid for afterwards.
fn as_reported(survey: &Survey) -> Vec<f64> {
    let claim = |(at, tenant): (usize, &Standing)| {
        let seen = || survey.cells_of(at).map(|cell| cell.demand.min(cell.rightful)).sum();
        Claim {
            weight: tenant.weight,
            demand: match (tenant.stirring, tenant.subsiding) {
                (true, true) => 0.0,
                (true, false) => seen(),
                (false, _) => tenant.claim().demand,
            },
        }
    };
    shares(survey.cpus, &Vec::from_iter(survey.tenants.iter().enumerate().map(claim)))
}

/// Fills in each tenant's `target`, `steady` and `peak`, and its temper.
pub fn aim(now: Duration, survey: &mut Survey, books: &mut Books) {
    let jump_cpus = JUMP_MACHINES * survey.machine_cpus;
    let (mut corrected, mut usual) = (Vec::new(), Vec::new());
    for (tenant, book) in survey.tenants.iter_mut().zip(books.tenants.values_mut()) {
        let account = &mut book.account;
        account.temper.observe(now, tenant);
        tenant.peak = account.peak_cpus.max(tenant.entitled);
        let was_steady = account.contends_steadily(now);
        account.contending_since =
            tenant.contends().then(|| account.contending_since.unwrap_or(now));
        if tenant.contends() {
            (account.contended_at, account.contended_cpus) = (Some(now), tenant.entitled);
        }
        let correction = account.owed_s / (PAYBACK_S * account.contended_cpus.max(f64::EPSILON));
        let weight = tenant.weight * (1.0 + correction.clamp(-MOST_CORRECTION, MOST_CORRECTION));
        if !tenant.contends() {
            account.behind_s = 0.0;
        }
        let behind = account.behind_s / (MOST_OWED_S * account.contended_cpus.max(f64::EPSILON));
        let weight = weight * (1.0 + MOST_CATCHING_UP).powf(behind.clamp(-1.0, 1.0));
        corrected.push(Claim { weight, ..tenant.claim() });

        // A steady contender's entitlement moves because of what others do, not what it does.
        let steady = was_steady && tenant.contends();
        if !steady && (tenant.entitled - account.usual_cpus).abs() > jump_cpus {
            account.note_jump(now);
        }
        let believed = steady || account.has_jumped(now);
        if believed {
            account.usual_cpus = tenant.entitled;
        }
        let demand = if believed { tenant.claim().demand } else { account.usual_cpus };
        usual.push(Claim { weight: tenant.weight, demand });
    }

    let mut steady = shares(survey.cpus, &usual);
    let jumped_together = survey.tenants.iter().zip(&steady).any(|(tenant, steady)| {
        (tenant.entitled - steady).abs() > jump_cpus.max(JUMP_PART * steady)
    });
    if jumped_together {
        steady = survey.tenants.iter().map(|tenant| tenant.entitled).collect();
        books.tenants.values_mut().for_each(|book| book.account.note_jump(now));
    }
    let jumpers = books.tenants.values().filter(|book| book.account.has_jumped(now)).count();
    survey.after_jump = jumpers > 0;
    for (tenant, book) in survey.tenants.iter_mut().zip(books.tenants.values()) {
        tenant.yielding |= jumpers > usize::from(book.account.has_jumped(now));
    }
    let large_cpus = 2.0 * survey.machine_cpus;
    let split = MaxMin::new(survey.cpus, corrected.iter().copied());
    let is_handover = books.tenants.values().any(|book| book.patience.is_yielding());
    for ((tenant, steady), claim) in survey.tenants.iter_mut().zip(steady).zip(corrected) {
        let squeezed = books.tenants[&tenant.id].patience.is_yielding();
        tenant.steady = steady;
        (tenant.target, tenant.potential_target) = (split.share(claim), split.potential(claim));
        if tenant.entitled > large_cpus {
            let least = if is_handover && !squeezed { OWNERS_PART } else { 1.0 - MOST_WITHHELD };
            let part = (tenant.target / tenant.entitled).clamp(least, MOST_MADE_UP);
            tenant.target = (part * tenant.entitled).min(tenant.demand);
        }
    }
}
