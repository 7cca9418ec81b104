//! One endpoint's side of the bargaining over rates. It is pure: signals in, signals and rates out.
//!
//! A signal always states everything that its sender has to say to that peer, so a later one simply
//! replaces an earlier. A flow sends nothing until it has been granted a rate.
//!
//! Each signal can shift the rates of all its hearer's other flows, and so spread through a cluster.
//! So a limit that does not bind is not brought up to date, and unless a flow has started or stopped,
//! nothing is said between the caller's rounds.

use super::share::{Claim, offers};
use crate::{Flow, Urge};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A rate that has changed by less than this fraction is not worth a signal.
const NEGLIGIBLE: f64 = 0.004;

/// A limit does not bind while it is this many times the other end's.
const CLEAR: f64 = 1.02;

/// Names one spell of sending. It is never used again, so a late grant cannot be misapplied.
pub type FlowId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// The sender's flows, each limited to what the sender's link offers it.
    Ask(Vec<(FlowId, Claim)>),
    Grant(Vec<(FlowId, f64)>),
}

#[derive(Default)]
pub struct Ledger<Peer> {
    accounts: BTreeMap<Peer, Account>,
}

#[derive(Default)]
struct Account {
    outflows: BTreeMap<FlowId, Outflow>,
    inflows: Vec<(FlowId, Claim)>,
    /// What the peer was last told.
    asked: Vec<(FlowId, Claim)>,
    granted: Vec<(FlowId, f64)>,
}

struct Outflow {
    flow: Flow,
    grant: Option<f64>,
    appetite: f64,
    urge: Urge,
}

pub struct Settlement<Peer> {
    /// For each outflow that has a grant.
    pub rates: Vec<(FlowId, f64)>,
    pub signals: Vec<(Peer, Signal)>,
}

impl<Peer: Copy + Ord> Ledger<Peer> {
    pub fn is_idle(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn knows(&self, peer: Peer) -> bool {
        self.accounts.contains_key(&peer)
    }

    /// Starts an outflow, or changes the most that it seems able to use and its urge.
    pub fn want(&mut self, peer: Peer, id: FlowId, flow: Flow, appetite: f64, urge: Urge) {
        let outflows = &mut self.accounts.entry(peer).or_default().outflows;
        let grant = outflows.get(&id).and_then(|outflow| outflow.grant);
        outflows.insert(id, Outflow { flow, grant, appetite, urge });
    }

    pub fn stop(&mut self, peer: Peer, id: FlowId) {
        if let Some(account) = self.accounts.get_mut(&peer) {
            account.outflows.remove(&id);
        }
    }

    pub fn forget(&mut self, peer: Peer) {
        self.accounts.remove(&peer);
    }

    pub fn hear(&mut self, peer: Peer, signal: Signal) {
        let account = self.accounts.entry(peer).or_default();
        match signal {
            Signal::Ask(flows) => account.inflows = flows,
            Signal::Grant(grants) => {
                for (id, rate) in grants {
                    if let Some(outflow) = account.outflows.get_mut(&id) {
                        outflow.grant = Some(rate);
                    }
                }
            }
        }
    }

    /// Divides the link's two directions. Either capacity may be infinite.
    pub fn settle(
        &mut self,
        out_capacity: f64,
        in_capacity: f64,
        is_round: bool,
    ) -> Settlement<Peer> {
        let may_signal = is_round || self.accounts.values().any(Account::has_other_flows);
        let outflows = self.accounts.values().flat_map(|account| account.outflows.values());
        let outgoing = outflows.map(|&Outflow { flow, grant, appetite, urge }| Claim {
            flow,
            limit: grant.unwrap_or(f64::INFINITY),
            appetite,
            urge,
        });
        let inflows = self.accounts.values().flat_map(|account| &account.inflows);
        let incoming = inflows.map(|&(_, claim)| claim);
        let mut out_offers = offers(out_capacity, &Vec::from_iter(outgoing)).into_iter();
        let mut in_offers = offers(in_capacity, &Vec::from_iter(incoming)).into_iter();

        let (mut rates, mut signals) = (Vec::new(), Vec::new());
        for (&peer, account) in &mut self.accounts {
            let mut asks = Vec::new();
            for ((&id, outflow), limit) in account.outflows.iter().zip(&mut out_offers) {
                let &Outflow { flow, appetite, urge, .. } = outflow;
                asks.push((id, Claim { flow, limit, appetite, urge }));
                rates.extend(outflow.grant.map(|grant| (id, grant.min(limit))));
            }
            let grants = Vec::from_iter(account.inflows.iter().map(|it| it.0).zip(&mut in_offers));
            if may_signal && account.is_worth_asking(&asks) {
                signals.push((peer, Signal::Ask(asks.clone())));
                account.asked = asks;
            }
            if may_signal && account.is_worth_granting(&grants) {
                signals.extend((!grants.is_empty()).then(|| (peer, Signal::Grant(grants.clone()))));
                account.granted = grants;
            }
        }
        self.accounts.retain(|_, it| !(it.outflows.is_empty() && it.inflows.is_empty()));
        Settlement { rates, signals }
    }
}

impl Account {
    /// Whether its flows are no longer those that the peer was last told of.
    fn has_other_flows(&self) -> bool {
        !self.outflows.keys().eq(self.asked.iter().map(|it| &it.0))
            || !self.inflows.iter().map(|it| it.0).eq(self.granted.iter().map(|it| it.0))
    }

    fn is_worth_asking(&self, asks: &[(FlowId, Claim)]) -> bool {
        any_changed(&self.asked, asks, |at, old, new| {
            let grant = self.outflows[&asks[at].0].grant.unwrap_or(f64::INFINITY);
            matters(old.limit, new.limit, grant)
                || matters(old.appetite, new.appetite, grant)
                || old.urge != new.urge
        })
    }

    fn is_worth_granting(&self, grants: &[(FlowId, f64)]) -> bool {
        any_changed(&self.granted, grants, |at, old, new| {
            matters(old, new, self.inflows[at].1.limit)
        })
    }
}

fn matters(old: f64, new: f64, other_limit: f64) -> bool {
    differs(old, new) && old.min(new) <= CLEAR * other_limit
}

pub(super) fn differs(old: f64, new: f64) -> bool {
    old != new && (old - new).abs() > NEGLIGIBLE * old.min(new)
}

fn any_changed<T: Copy>(
    old: &[(FlowId, T)],
    new: &[(FlowId, T)],
    changed: impl Fn(usize, T, T) -> bool,
) -> bool {
    let mut pairs = old.iter().zip(new).enumerate();
    old.len() != new.len() || pairs.any(|(at, (a, b))| a.0 != b.0 || changed(at, a.1, b.1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class;
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use tidewater_model::TenantId;

    #[test]
    fn bargaining_ends_with_no_link_overfull_and_every_flow_held_back_by_a_full_one() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let links = [(); 6].map(|()| *[100.0, 100.0, 1000.0].choose(&mut random).unwrap());
            let mut ledgers = links.map(|_| Ledger::<usize>::default());
            let mut flows = Vec::new();
            for id in 0..random.random_range(1..25) {
                let (from, to) = (random.random_range(0..6), random.random_range(0..6));
                let classes = [Class::Recovery, Class::Move, Class::Checkpoint, Class::Background];
                let (class, tenant) = (*classes.choose(&mut random).unwrap(), id as u32 % 3);
                let flow =
                    Flow { tenant: TenantId(tenant), weight: 1.0 + f64::from(tenant), class };
                ledgers[from].want(
                    to,
                    id,
                    flow,
                    f64::INFINITY,
                    Urge { backlog_bytes: id % 7 * 100, hurried: id % 5 == 4 },
                );
                flows.push((from, to, 0.0));
            }

            let mut quiet = |_: &usize| {
                let mut signals = 0;
                for (me, &link) in links.iter().enumerate() {
                    let settlement = ledgers[me].settle(link, link, true);
                    settlement.rates.iter().for_each(|&(id, rate)| flows[id as usize].2 = rate);
                    signals += settlement.signals.len();
                    settlement.signals.into_iter().for_each(|(to, it)| ledgers[to].hear(me, it));
                }
                signals == 0
            };
            assert!((0..50).any(|round| quiet(&round)), "seed {seed} never settled");

            let used = |on: &dyn Fn(&(usize, usize, f64)) -> bool| -> f64 {
                flows.iter().filter(|flow| on(flow)).map(|flow| flow.2).sum()
            };
            for &(from, to, rate) in &flows {
                let leaving = used(&|flow| flow.0 == from) / links[from];
                let arriving = used(&|flow| flow.1 == to) / links[to];
                assert!(rate > 0.0 && (0.99..1.01).contains(&leaving.max(arriving)), "seed {seed}");
            }
        }
    }
}

#[test]
fn released_format_on_the_wire() {
    tidewater_schema::Format::default()
        .root::<Signal>("Signal")
        .root::<crate::Flow>("crate::Flow")
        .assert_speaks_released("wire-pacing", crate::WIRE_VERSION);
}
