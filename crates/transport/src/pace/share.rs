//! Divides one direction of one link: between the foreground and the background, then among tenants,
//! then among each tenant's classes, and then among flows. So one tenant's moves take no more than its
//! weight from another's checkpoint that a thread is waiting for.
//!
//! At each level the division is weighted max-min: what one cannot use goes to its siblings first.

use crate::{Class, Flow, Urge};
use serde::{Deserialize, Serialize};

/// Either number may be infinite.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub flow: Flow,
    /// The most that the link at its other end allows.
    pub limit: f64,
    /// A guess at the most that it can use. It is held to that only if others want the rest.
    pub appetite: f64,
    pub urge: Urge,
}

impl Claim {
    fn need(&self) -> f64 {
        self.limit.min(self.appetite)
    }

    /// A background checkpoint that a thread has begun to wait for is in the background no longer.
    fn class(&self) -> Class {
        match self.flow.class {
            Class::Background if self.urge.hurried => Class::Checkpoint,
            class => class,
        }
    }

    fn is_background(&self) -> bool {
        self.class() == Class::Background
    }
}

/// Steep enough to act as a priority, yet every class keeps moving.
fn ground_weight(claim: Claim) -> f64 {
    if claim.is_background() { 1.0 } else { 100.0 }
}

/// Among one tenant's own flows.
fn class_weight(claim: Claim) -> f64 {
    match claim.class() {
        Class::Recovery => 200.0,
        Class::Move => 100.0,
        Class::Checkpoint => 8.0,
        Class::Background => 1.0,
    }
}

/// The weight of a tenant's flow with the most left to send. None has less than 1, since each has
/// small threads' pauses to see to.
const LONGEST_WEIGHT: f64 = 3.0;
const HURRIED_WEIGHT: f64 = 24.0;

/// What each claim would get if it alone had no limit. It should take the lesser of the two, and
/// then all of them together take no more than `capacity`.
pub(super) fn offers(capacity: f64, claims: &[Claim]) -> Vec<f64> {
    if capacity.is_infinite() {
        return vec![capacity; claims.len()];
    }
    let fair = fair_offers(capacity, claims);
    let offered = || claims.iter().zip(fair.iter().copied());
    let spare = capacity - offered().map(|(claim, offer)| offer.min(claim.need())).sum::<f64>();
    let sated = offered().filter(|(claim, offer)| claim.appetite < *offer).count();
    let bonus = spare.max(0.0) / sated.max(1) as f64;
    offered().map(|(claim, offer)| offer.min(claim.appetite + bonus)).collect()
}

/// Which claims belong together at one level of the division, and what such a group weighs.
type Level = (fn(Claim, Claim) -> bool, fn(Claim) -> f64);

/// What each claim would get if it alone needed everything.
fn fair_offers(capacity: f64, claims: &[Claim]) -> Vec<f64> {
    let mut offers = vec![0.0; claims.len()];
    let claim = |at: &usize| claims[*at];
    let limit = |group: &[usize]| group.iter().map(|&at| claims[at].need()).sum::<f64>();
    let divide = |capacity, groups: &[&[usize]], weight: &dyn Fn(Claim) -> f64| {
        let parts = groups.iter().map(|group| (weight(claims[group[0]]), limit(group)));
        offers_among_siblings(capacity, &parts.collect::<Vec<_>>())
    };

    let mut order = Vec::from_iter(0..claims.len());
    order.sort_by_key(|at| (claim(at).is_background(), claim(at).flow.tenant, claim(at).class()));
    let mut groups = vec![(order.as_slice(), capacity)];
    let levels: [Level; 3] = [
        (|a, b| a.is_background() == b.is_background(), ground_weight),
        (|a, b| a.flow.tenant == b.flow.tenant, tenant_weight),
        (|a, b| a.class() == b.class(), class_weight),
    ];
    for (are_together, weight) in levels {
        let split = groups.into_iter().flat_map(|(group, offer)| {
            let parts = Vec::from_iter(group.chunk_by(|a, b| are_together(claim(a), claim(b))));
            let offers = divide(offer, &parts, &weight);
            parts.into_iter().zip(offers)
        });
        groups = split.collect();
    }
    for (group, offer) in groups {
        let flows = Vec::from_iter(group.chunks(1));
        let most_bytes = group.iter().map(|at| claim(at).urge.backlog_bytes).fold(1, u64::max);
        let weight = |claim: Claim| flow_weight(claim.urge, most_bytes);
        for (&at, offer) in group.iter().zip(divide(offer, &flows, &weight)) {
            offers[at] = offer;
        }
    }
    offers
}

/// A weight that is zero, or no number at all, must not starve a tenant or spoil the sums.
fn tenant_weight(Claim { flow, .. }: Claim) -> f64 {
    if flow.weight.is_nan() { 1.0 } else { flow.weight.clamp(1e-3, 1e6) }
}

fn flow_weight(urge: Urge, most_bytes: u64) -> f64 {
    let part = urge.backlog_bytes as f64 / most_bytes as f64;
    if urge.hurried { HURRIED_WEIGHT } else { (LONGEST_WEIGHT * part).max(1.0) }
}

/// Each sibling is a weight and a limit.
fn offers_among_siblings(capacity: f64, siblings: &[(f64, f64)]) -> Vec<f64> {
    let fill = |at: &usize| siblings[*at].1 / siblings[*at].0;
    let mut soonest_full_first = Vec::from_iter(0..siblings.len());
    soonest_full_first.sort_by(|a, b| fill(a).total_cmp(&fill(b)));
    let all_weight: f64 = siblings.iter().map(|(weight, _)| weight).sum();
    let offer = |me: usize| {
        let (mut left, mut sharing) = (capacity, all_weight);
        for other in soonest_full_first.iter().filter(|&&other| other != me) {
            if fill(other) >= left / sharing {
                break;
            }
            let (weight, limit) = siblings[*other];
            (left, sharing) = (left - limit, sharing - weight);
        }
        left * siblings[me].0 / sharing
    };
    (0..siblings.len()).map(offer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::TenantId;

    const NONE: f64 = f64::INFINITY;

    fn rates(capacity: f64, claims: &[(Class, u32, f64, f64)]) -> Vec<f64> {
        let claim = |&(class, tenant, weight, limit)| Claim {
            flow: Flow { tenant: TenantId(tenant), weight, class },
            limit,
            appetite: NONE,
            urge: Urge::default(),
        };
        let claims: Vec<_> = claims.iter().map(claim).collect();
        let offers = offers(capacity, &claims);
        claims.iter().zip(offers).map(|(claim, offer)| offer.min(claim.limit).round()).collect()
    }

    #[test]
    fn a_tenant_gets_its_weight_however_many_streams_it_opens() {
        let (greedy, modest) = ((Class::Move, 1, 1.0, NONE), (Class::Move, 2, 3.0, NONE));
        assert_eq!(rates(800.0, &[greedy, modest, greedy]), [100.0, 600.0, 100.0]);
    }

    #[test]
    fn what_a_flow_cannot_use_goes_to_its_own_tenant_first() {
        let claims = [(1, 10.0), (1, NONE), (2, NONE)].map(|(t, cap)| (Class::Move, t, 1.0, cap));
        assert_eq!(rates(800.0, &claims), [10.0, 390.0, 400.0]);
    }

    #[test]
    fn a_flow_is_held_to_its_appetite_only_while_another_wants_the_rest() {
        let flow = Flow { tenant: TenantId(1), weight: 1.0, class: Class::Move };
        let claim = |appetite| Claim { flow, limit: NONE, appetite, urge: Urge::default() };
        assert_eq!(offers(800.0, &[claim(100.0), claim(NONE)]), [100.0, 700.0]);
        assert_eq!(offers(800.0, &[claim(100.0)]), [800.0]);
    }

    #[test]
    fn a_hurried_flow_gains_only_at_its_own_tenants_expense() {
        let claim = |(tenant, hurried)| Claim {
            flow: Flow { tenant: TenantId(tenant), weight: 1.0, class: Class::Move },
            limit: NONE,
            appetite: NONE,
            urge: Urge { backlog_bytes: 1, hurried },
        };
        let claims = [(1, true), (1, false), (2, false)].map(claim);
        assert_eq!(offers(180.0, &claims), [80.0, 10.0, 90.0]);
    }

    #[test]
    fn a_tenants_flows_go_as_fast_as_they_have_much_left_within_bounds() {
        let claim = |backlog_bytes| Claim {
            flow: Flow { tenant: TenantId(1), weight: 1.0, class: Class::Move },
            limit: NONE,
            appetite: NONE,
            urge: Urge { backlog_bytes, hurried: false },
        };
        let rates = offers(110.0, &[600, 300, 1].map(claim)).into_iter().map(f64::round);
        assert_eq!(Vec::from_iter(rates), [60.0, 30.0, 20.0]);
    }

    #[test]
    fn a_checkpoint_that_is_waited_for_gives_way_only_to_its_own_tenants_moves() {
        let checkpoint = |tenant| (Class::Checkpoint, tenant, 1.0, NONE);
        assert_eq!(rates(1080.0, &[checkpoint(2), (Class::Move, 1, 1.0, NONE)]), [540.0, 540.0]);
        assert_eq!(rates(1080.0, &[checkpoint(1), (Class::Move, 1, 1.0, NONE)]), [80.0, 1000.0]);
    }

    #[test]
    fn a_background_checkpoint_leaves_the_background_once_a_thread_waits_for_it() {
        let claim = |(tenant, class, hurried)| Claim {
            flow: Flow { tenant: TenantId(tenant), weight: 1.0, class },
            limit: NONE,
            appetite: NONE,
            urge: Urge { backlog_bytes: 0, hurried },
        };
        let claims = [(1, Class::Background, true), (2, Class::Move, false)].map(claim);
        assert_eq!(offers(800.0, &claims), [400.0, 400.0]);
    }

    #[test]
    fn background_gets_a_trickle_or_whatever_is_left() {
        let background = (Class::Background, 1, 1.0, NONE);
        assert_eq!(rates(1010.0, &[background, (Class::Move, 1, 1.0, NONE)]), [10.0, 1000.0]);
        assert_eq!(rates(1010.0, &[background, (Class::Move, 1, 1.0, 300.0)]), [710.0, 300.0]);
    }
}
