//! One account for each tenant: its *lag*, which is what it was entitled to less what it was served.
//!
//! A window's error is the change in lag over it, so a lag that stays within its bound keeps P4.
//!
//! Reports come late, and each covers a different stretch of time. So every plan writes down a slice
//! of time as it then seems, later reports correct it, and it enters the accounts only when they
//! are all due. A report that never comes therefore means that nothing changed.

use crate::parameters::{
    HORIZON_S, LAG_BOUND_S, MEMORY_S, PAYBACK_S, REPORTS_DUE_S, ratio, smooth,
};
use crate::{Claim, MaxMin};
use std::collections::{BTreeMap, VecDeque};
use tidewater_model::TenantId;

#[derive(Debug, Default)]
pub struct Accounts {
    accounts: BTreeMap<TenantId, Account>,
    open: VecDeque<Slice>,
}

#[derive(Debug, Default)]
struct Account {
    lag_cpu_s: f64,
    /// Its entitlement lately, while it wanted CPU.
    share_cpus: f64,
    /// The most that it has wanted in the last moment.
    peak_demand: f64,
    /// Until when a low demand may be one that is beginning or ending.
    turning_until_s: f64,
    /// For each of the last seconds: its number, and the CPU seconds that were due and served.
    seconds: VecDeque<(u64, f64, f64)>,
}

/// A stretch of time, which lasts until the next begins.
#[derive(Debug)]
pub struct Slice {
    pub from_s: f64,
    pub capacity_cpus: f64,
    /// Threads were lost or being restored. P4 leaves such time out, so nothing is owed for it.
    pub is_left_out: bool,
    pub tenants: BTreeMap<TenantId, Entry>,
}

/// One tenant in one slice.
#[derive(Debug)]
pub struct Entry {
    weight: f64,
    demand: Rate,
    served: Rate,
}

/// A rate that may change during a slice whose end is not yet known.
#[derive(Debug)]
struct Rate {
    last_cpus: f64,
    /// What the slice held beyond its last rate, before that began.
    extra_cpu_s: f64,
}

impl Entry {
    pub fn new(claim: Claim, served_cpus: f64) -> Self {
        let [demand, served] =
            [claim.demand, served_cpus].map(|last_cpus| Rate { last_cpus, extra_cpu_s: 0.0 });
        Self { weight: claim.weight, demand, served }
    }
}

impl Rate {
    fn correct(&mut self, more_cpus: f64, late_s: f64) {
        self.last_cpus += more_cpus;
        self.extra_cpu_s -= more_cpus * late_s;
    }

    fn mean(&self, elapsed_s: f64) -> f64 {
        (self.last_cpus + ratio(self.extra_cpu_s, elapsed_s)).max(0.0)
    }
}

impl Accounts {
    /// The tenant's lag, in seconds of a share of so many CPUs. It is positive if the tenant is owed.
    pub fn lag_s(&self, tenant: TenantId, share_cpus: f64) -> f64 {
        let lag_cpu_s = self.accounts.get(&tenant).map_or(0.0, |account| account.lag_cpu_s);
        ratio(lag_cpu_s, share_cpus).clamp(-LAG_BOUND_S, LAG_BOUND_S)
    }

    /// Every lag, in CPU seconds.
    pub fn lags(&self) -> Vec<(TenantId, f64)> {
        self.accounts.iter().map(|(&tenant, account)| (tenant, account.lag_cpu_s)).collect()
    }

    pub fn set_lag(&mut self, tenant: TenantId, lag_cpu_s: f64) {
        self.accounts.entry(tenant).or_default().lag_cpu_s = lag_cpu_s;
    }

    pub fn remove(&mut self, tenant: TenantId) {
        self.accounts.remove(&tenant);
        self.open.iter_mut().for_each(|slice| _ = slice.tenants.remove(&tenant));
    }

    /// The mean CPUs that the tenant was entitled to and was served, over the last minute.
    pub fn means(&self, tenant: TenantId) -> (f64, f64) {
        let seconds = self.accounts.get(&tenant).into_iter().flat_map(|account| &account.seconds);
        let (count, due_s, served_s) =
            seconds.fold((0.0, 0.0, 0.0), |sum, it| (sum.0 + 1.0, sum.1 + it.1, sum.2 + it.2));
        (ratio(due_s, count), ratio(served_s, count))
    }

    /// Since `from_s` the tenant has wanted, and has been served, so many more CPUs than it seemed.
    pub fn correct(&mut self, tenant: TenantId, from_s: f64, wanted: f64, served: f64) {
        for slice in self.open.iter_mut().rev() {
            if let Some(entry) = slice.tenants.get_mut(&tenant) {
                let late_s = (from_s - slice.from_s).max(0.0);
                entry.demand.correct(wanted, late_s);
                entry.served.correct(served, late_s);
            }
            if slice.from_s <= from_s {
                break;
            }
        }
    }

    /// Adds the newest slice, and closes those that no report should change any more.
    pub fn record(&mut self, slice: Slice) {
        let due_s = slice.from_s - REPORTS_DUE_S;
        self.open.push_back(slice);
        while let Some(until_s) = self.open.get(1).map(|next| next.from_s).filter(|&at| at <= due_s)
        {
            let slice = self.open.pop_front().expect("there are two");
            self.close(slice, until_s);
        }
    }

    /// Tenants that want more than their shares (*contenders*) are measured against one another, by
    /// dividing up what they were served in all. CPU that nobody got puts nobody in debt.
    fn close(&mut self, slice: Slice, until_s: f64) {
        let elapsed_s = until_s - slice.from_s;
        let mean = |(&tenant, it): (&TenantId, &Entry)| {
            // Threads that are due to sleep must each run once more to find that out, and the last of
            // them could claim a whole share meanwhile. So demand begins and ends when half of it has.
            let (account, demand) =
                (self.accounts.entry(tenant).or_default(), it.demand.mean(elapsed_s));
            smooth(&mut account.peak_demand, 0.0, elapsed_s, REPORTS_DUE_S / 2.0);
            account.peak_demand = account.peak_demand.max(demand);
            let soon = self.open.iter().filter_map(|slice| slice.tenants.get(&tenant));
            let soon = soon.map(|entry| entry.demand.last_cpus);
            let peak = soon.clone().fold(account.peak_demand, f64::max);
            // Demand that only flickers above the tenant's share is neither beginning nor ending.
            let least = soon.fold(demand, f64::min);
            if least <= account.share_cpus {
                let turning_s = if least <= 1e-9 { PAYBACK_S } else { REPORTS_DUE_S / 2.0 };
                account.turning_until_s = account.turning_until_s.max(until_s + turning_s);
            }
            let is_turning = demand < peak / 2.0 && until_s < account.turning_until_s;
            let claim = Claim { weight: it.weight, demand: if is_turning { 0.0 } else { demand } };
            (tenant, (claim, it.served.mean(elapsed_s)))
        };
        let tenants = BTreeMap::from_iter(slice.tenants.iter().map(mean));
        let all = MaxMin::new(slice.capacity_cpus, tenants.values().map(|it| it.0));
        let contends = |claim: Claim| all.share(claim) < claim.demand;
        let contenders = || tenants.iter().filter(|(_, (claim, _))| contends(*claim));
        let served: f64 = contenders().map(|(_, (_, served))| served).sum();
        let among = MaxMin::new(served, contenders().map(|(_, (claim, _))| *claim));
        // Bounding the lags can leave them all on one side, where they would say nothing.
        let common_cpu_s: f64 =
            contenders().filter_map(|(id, _)| Some(self.accounts.get(id)?.lag_cpu_s)).sum();

        for (&tenant, &(claim, served_cpus)) in &tenants {
            let account = self.accounts.entry(tenant).or_default();
            let entitled = all.share(claim);
            let due = match contends(claim) {
                true => among.share(claim) * (1.0 - ratio(common_cpu_s, served) / MEMORY_S),
                // What a tenant lacks of less than its share cannot be made up, so it is forgotten.
                false => entitled - account.lag_cpu_s / (MEMORY_S / 2.0),
            };
            account.note(until_s as u64, entitled * elapsed_s, served_cpus * elapsed_s);
            if slice.is_left_out {
                // The loss began some time before it was noticed, so recent debts are likely its too.
                smooth(&mut account.lag_cpu_s, 0.0, elapsed_s, REPORTS_DUE_S / 2.0);
                continue;
            }
            account.lag_cpu_s += (due - served_cpus) * elapsed_s;
            let awake_s = elapsed_s * ratio(entitled, account.share_cpus.max(entitled)).max(0.1);
            smooth(&mut account.share_cpus, entitled, awake_s, PAYBACK_S);
            let bound_cpu_s = LAG_BOUND_S
                * if contends(claim) { entitled } else { entitled.max(account.share_cpus) };
            account.lag_cpu_s = account.lag_cpu_s.clamp(-bound_cpu_s, bound_cpu_s);
        }
    }
}

impl Account {
    fn note(&mut self, second: u64, due_s: f64, served_s: f64) {
        while self.seconds.pop_front_if(|it| it.0 + HORIZON_S as u64 <= second).is_some() {}
        let last = self.seconds.pop_back_if(|it| it.0 == second).unwrap_or((second, 0.0, 0.0));
        self.seconds.push_back((second, last.1 + due_s, last.2 + served_s));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANTS: [TenantId; 2] = [TenantId(0), TenantId(1)];

    /// Two hungry tenants of equal weight share ten CPUs, and are served so many for these tenths of a second.
    fn serve(accounts: &mut Accounts, tenths: std::ops::Range<u32>, served: [f64; 2]) {
        for tenth in tenths {
            let entry = |cpus| Entry::new(Claim { weight: 1.0, demand: 100.0 }, cpus);
            let tenants = TENANTS.into_iter().zip(served.map(entry)).collect();
            accounts.record(Slice {
                from_s: f64::from(tenth) / 10.0,
                capacity_cpus: 10.0,
                is_left_out: false,
                tenants,
            });
        }
    }

    #[track_caller]
    fn assert_lags(accounts: &Accounts, expected_s: [f64; 2]) {
        let lags_s = TENANTS.map(|tenant| accounts.lag_s(tenant, 5.0));
        assert!(lags_s.iter().zip(expected_s).all(|(a, b)| (a - b).abs() < 0.01), "{lags_s:?}");
    }

    #[test]
    fn what_one_tenant_lacks_the_other_owes_until_it_is_paid_back() {
        let mut accounts = Accounts::default();
        serve(&mut accounts, 0..50, [4.0, 6.0]);
        serve(&mut accounts, 50..70, [5.0, 5.0]);
        assert_lags(&accounts, [1.0, -1.0]);
        serve(&mut accounts, 70..95, [7.0, 3.0]);
        serve(&mut accounts, 95..120, [5.0, 5.0]);
        assert_lags(&accounts, [0.0, 0.0]);
    }

    #[test]
    fn cpu_that_nobody_got_puts_nobody_in_debt() {
        let mut accounts = Accounts::default();
        serve(&mut accounts, 0..100, [2.0, 2.0]);
        assert_lags(&accounts, [0.0, 0.0]);
    }

    #[test]
    fn a_long_shortfall_is_owed_only_up_to_the_bound() {
        let mut accounts = Accounts::default();
        serve(&mut accounts, 0..600, [0.0, 10.0]);
        serve(&mut accounts, 600..630, [10.0, 0.0]);
        serve(&mut accounts, 630..650, [5.0, 5.0]);
        assert_lags(&accounts, [LAG_BOUND_S - 3.0, 3.0 - LAG_BOUND_S]);
    }

    #[test]
    fn use_that_is_reported_late_is_put_where_it_happened() {
        let mut accounts = Accounts::default();
        serve(&mut accounts, 0..10, [5.0, 5.0]);
        accounts.correct(TENANTS[0], 0.5, 0.0, -2.0);
        accounts.correct(TENANTS[1], 0.5, 0.0, 2.0);
        serve(&mut accounts, 10..30, [5.0, 5.0]);
        assert_lags(&accounts, [0.2, -0.2]);
    }
}
