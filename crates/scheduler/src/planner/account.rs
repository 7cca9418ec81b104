//! What to aim at for each tenant: its entitlement corrected for its debt, and what it steadily wants.

use super::books::Books;
use super::debts::Debt;
use super::survey::{Survey, shares};
use super::temper::Temper;
use crate::{Claim, MaxMin};
use std::time::Duration;

/// A large tenant is never asked to do without more than this part of its share, even for a moment.
const MOST_WITHHELD: f64 = 0.03;
/// Nor is it given more than this many times its share.
const MOST_MADE_UP: f64 = 1.1;
/// While a borrower is shrunk, an owner is aimed at this much of its share, for what it loses in the
/// moments before weights catch up. The borrower's debt then wins most of that back.
const OWNERS_PART: f64 = 1.05;
/// After this much unbroken contention a tenant is taken to be hungry for good.
const CONTENTION_SETTLES: Duration = Duration::from_secs(1);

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
    pub debt: Debt,
    contending_since: Option<Duration>,
    /// The mean of its recent entitlements.
    usual_cpus: f64,
    peak_cpus: f64,
    pub temper: Temper,
    jumped_at: Option<Duration>,
}

impl Account {
    /// Whether the tenant's call on the cluster has just changed by a lot.
    pub fn has_jumped(&self, now: Duration) -> bool {
        self.jumped_at.is_some_and(|at| now < at + JUMP_ECHO)
    }

    pub fn note_jump(&mut self, now: Duration) {
        self.jumped_at = Some(now);
    }

    fn contends_steadily(&self, now: Duration) -> bool {
        self.contending_since.is_some_and(|since| now >= since + CONTENTION_SETTLES)
    }
}

/// Averages in the entitlements that have held since `past` was taken.
pub fn remember(elapsed: Duration, past: &Survey, books: &mut Books) {
    let fade = |over_s: f64| (-elapsed.as_secs_f64() / over_s).exp();
    for tenant in &past.tenants {
        let Some(book) = books.tenants.get_mut(&tenant.id) else { continue };
        let account = &mut book.account;
        account.usual_cpus += (1.0 - fade(STEADY_S)) * (tenant.entitled - account.usual_cpus);
        account.peak_cpus =
            tenant.entitled + fade(PEAK_S) * (account.peak_cpus - tenant.entitled).max(0.0);
    }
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
            account.debt.note_contention(now, tenant);
        }
        tenant.overdrawn = account.debt.is_overdrawn();
        let weight = tenant.weight * account.debt.correction();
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
    let large_cpus = survey.large_cpus();
    let split = MaxMin::new(survey.cpus, corrected.iter().copied());
    let is_handover = books.anyone_is_yielding();
    for ((tenant, steady), claim) in survey.tenants.iter_mut().zip(steady).zip(corrected) {
        let squeezed = books.tenants[&tenant.id].patience.is_yielding();
        tenant.steady = steady;
        (tenant.target, tenant.potential_target) = (split.share(claim), split.potential(claim));
        if tenant.potential > large_cpus {
            let least = (1.0 - MOST_WITHHELD) * tenant.potential;
            tenant.potential_target =
                tenant.potential_target.clamp(least, MOST_MADE_UP * tenant.potential);
        }
        if tenant.entitled > large_cpus {
            let least = if is_handover && !squeezed { OWNERS_PART } else { 1.0 - MOST_WITHHELD };
            let part = (tenant.target / tenant.entitled).clamp(least, MOST_MADE_UP);
            tenant.target = (part * tenant.entitled).min(tenant.demand);
        }
    }
}
