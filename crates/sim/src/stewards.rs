//! A stand-in for the stewards' driver, around the shipped warrants.
//!
//! It is more careless than the real one, which is allowed: nodes change stewards on a whim, rounds
//! overlap, and a steward goes on renewing for as long as it can.

use crate::Bug;
use crate::world::{CONTROLLER, LEASE, NODES, World, ms};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{Member, NodeId};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::warrants::Warrants;

const ROUND_EVERY: Duration = ms(30);

/// The members, and the job's count of recoveries.
pub type Advice = (BTreeMap<NodeId, Member>, u64);

pub struct Steward {
    clock_rate: f64,
    paused_until: Duration,
    warrants: Warrants,
    /// Those who have asked for a lease since the last round.
    heard: BTreeSet<Seat>,
    /// With the round that brought it.
    advice: (u64, Advice),
}

impl Steward {
    fn new(id: u64, clock_rate: f64) -> Self {
        let (paused_until, heard, advice) = Default::default();
        Self { clock_rate, paused_until, warrants: Warrants::new(id), heard, advice }
    }
}

/// A steward's place on the network.
fn place(steward: usize) -> usize {
    CONTROLLER + 1 + steward
}

impl World {
    pub fn add_steward(&mut self) {
        let steward = Steward::new(self.serial(), self.rng.random_range(0.96..1.04));
        self.stewards.push(steward);
        self.make_round(self.stewards.len() - 1);
    }

    /// Sends the heartbeat to a steward, if the node sees fit.
    pub fn try_steward(&mut self, at: usize, seat: Seat, sent: Duration) -> bool {
        if self.stewards.is_empty() {
            return false;
        }
        let whim = self.rng.random_range(0..20);
        let nth = (at + usize::from(whim == 0)) % self.stewards.len();
        let renew = move |world: &mut World| {
            let steward = &mut world.stewards[nth];
            (steward.paused_until <= world.now).then_some(())?;
            steward.heard.insert(seat);
            let lease = steward.warrants.grant(seat, world.now.mul_f64(steward.clock_rate))?;
            let lease = if world.bug == Some(Bug::OutlastWarrant) { LEASE } else { lease };
            Some((lease, steward.advice.1.clone()))
        };
        self.call(at, place(nth), renew, move |world, (lease, advice)| {
            world.checker.coverage.stewarded += 1;
            world.on_renewal(at, seat, sent + lease, Some(advice));
        });
        whim != 1 && self.session(at).deadline > sent + LEASE / 3
    }

    fn make_round(&mut self, nth: usize) {
        self.after(ROUND_EVERY, move |world| world.make_round(nth));
        let steward = &mut self.stewards[nth];
        if steward.paused_until > self.now {
            return;
        }
        let (now, asked) =
            (self.now.mul_f64(steward.clock_rate), std::mem::take(&mut steward.heard));
        let (round, returned) = steward.warrants.begin_round(now, |seat| asked.contains(&seat));
        let term = self.controller.term;
        self.send(place(nth), CONTROLLER, move |world| {
            if world.controller.term != term {
                return;
            }
            let warrants = world.controller.round(round, &asked, &returned, world.now, world.bug);
            let advice = world.controller.advice();
            world.send(CONTROLLER, place(nth), move |world| {
                let steward = &mut world.stewards[nth];
                warrants.iter().for_each(|&(seat, it)| steward.warrants.receive(round, seat, it));
                if round.number > steward.advice.0 {
                    steward.advice = (round.number, advice.clone());
                }
            });
        });
    }

    /// Restarts a steward, pauses it, or cuts some of its links, the leader's most often.
    pub fn strike_steward(&mut self, lasts: Duration) {
        let (nth, id) = (self.rng.random_range(0..self.stewards.len()), self.serial());
        let steward = &mut self.stewards[nth];
        match self.rng.random_range(0..4) {
            0 => *steward = Steward::new(id, steward.clock_rate),
            1 => steward.paused_until = self.now + lasts,
            kind => {
                // The worst case: a node can reach its steward, and neither can reach the leader.
                let node = self.rng.random_range(0..NODES);
                let mut links = vec![(node, CONTROLLER), (place(nth), CONTROLLER)];
                links.extend((0..self.stewards.len()).map(|other| (node, place(other))));
                links.retain(|&(_, to)| {
                    kind == 2 && self.rng.random() || kind == 3 && to != place(nth)
                });
                self.cut.extend(&links);
                self.after(lasts, move |world| world.cut.retain(|link| !links.contains(link)));
            }
        }
    }
}
