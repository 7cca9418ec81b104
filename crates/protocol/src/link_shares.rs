//! Divides a node's outgoing link among the tenants whose workers send on it directly.
//!
//! Each socket is limited by the kernel, and a tenant may have many. Most often only one of them is
//! busy at a time, so each may at first have the tenant's whole share. If together they then pass
//! that share, their limit falls until they do not.

use std::collections::BTreeMap;
use tidewater_model::TenantId;

/// What one tenant's sockets have lately done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub weight: f64,
    pub sent_bytes_per_s: f64,
    pub sockets: usize,
}

/// The limit on each of a tenant's sockets, in bytes a second.
#[derive(Default)]
pub struct Limits(BTreeMap<TenantId, f64>);

impl Limits {
    pub fn of(&self, tenant: TenantId) -> f64 {
        self.0.get(&tenant).copied().unwrap_or(f64::INFINITY)
    }

    pub fn update(&mut self, link_bytes_per_s: f64, usages: &BTreeMap<TenantId, Usage>) {
        let total_weight: f64 = usages.values().map(|usage| usage.weight).sum();
        let limit = |(&tenant, usage): (&TenantId, &Usage)| {
            // Each other tenant is left twice what it uses, up to its own share, so that it can grow.
            let left_for = |other: &Usage| {
                (2.0 * other.sent_bytes_per_s).min(link_bytes_per_s * other.weight / total_weight)
            };
            let others = usages.iter().filter(|(other, _)| **other != tenant);
            let share = link_bytes_per_s - others.map(|(_, other)| left_for(other)).sum::<f64>();
            let scale = (share / usage.sent_bytes_per_s).min(2.0);
            (
                tenant,
                (self.of(tenant).min(share) * scale).clamp(share / usage.sockets as f64, share),
            )
        };
        self.0 = usages.iter().filter(|_| usages.len() > 1).map(limit).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rates at which tenants settle, given each one's weight, sockets and demand.
    fn settle<const N: usize>(tenants: [(f64, usize, f64); N]) -> [f64; N] {
        let (mut limits, mut rates) = (Limits::default(), [0.0; N]);
        for _ in 0..30 {
            let mut usages = BTreeMap::new();
            for (id, (weight, sockets, demand)) in (0..).zip(tenants) {
                let sent_bytes_per_s = demand.min(sockets as f64 * limits.of(TenantId(id)));
                rates[id as usize] = sent_bytes_per_s.round();
                usages.insert(TenantId(id), Usage { weight, sent_bytes_per_s, sockets });
            }
            limits.update(1000.0, &usages);
        }
        rates
    }

    #[test]
    fn many_sockets_gain_a_tenant_nothing_and_an_idle_share_is_lent() {
        assert_eq!(settle([(1.0, 32, 5000.0), (3.0, 1, 5000.0)]), [250.0, 750.0]);
        assert_eq!(settle([(1.0, 32, 5000.0), (3.0, 1, 10.0)]), [980.0, 10.0]);
    }
}
