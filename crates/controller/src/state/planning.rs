//! Lends the planner out for each plan, so that the leader goes on deciding meanwhile.
//!
//! Invariant: the planner hears of every change, in order, before anything is read from it. So a plan is
//! checked against all that happened while it was made, and no node sees an order that has become wrong.
//!
//! While it is away, new threads wait to be placed, and nodes keep the weights and orders that they have.

use super::State;
use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_protocol::wire::control::Report;
use tidewater_scheduler::{Plan, Planner};

/// Something that the planner must be told.
pub type Input = Box<dyn FnOnce(&mut Planner) + Send>;

pub(super) struct PlannerSlot {
    planner: Option<Box<Planner>>,
    /// Bounded by what the leader can decide during one plan.
    missed: Vec<Input>,
    /// These nodes asked for news while it was away.
    unadvised: BTreeSet<NodeId>,
}

impl PlannerSlot {
    pub fn new(planner: Planner) -> Self {
        Self { planner: Some(planner.into()), missed: Vec::new(), unadvised: BTreeSet::new() }
    }

    /// `None` while it plans.
    pub fn get(&self) -> Option<&Planner> {
        self.planner.as_deref()
    }

    /// For a caller that knows that no plan is being made.
    pub fn present(&mut self) -> &mut Planner {
        self.planner.as_mut().expect("no plan is being made")
    }

    pub fn tell(&mut self, input: impl FnOnce(&mut Planner) + Send + 'static) {
        match &mut self.planner {
            Some(planner) => input(planner),
            None => self.missed.push(Box::new(input)),
        }
    }

    /// The report is copied only if it must wait.
    pub fn report(&mut self, now: Duration, node: NodeId, report: &Report, is_urgent: bool) {
        if let Some(planner) = &mut self.planner {
            return planner.report(now, node, report);
        }
        let report = report.clone();
        self.tell(move |planner| planner.report(now, node, &report));
        self.unadvised.extend(is_urgent.then_some(node));
    }
}

impl State {
    pub fn is_plan_due(&self) -> bool {
        self.planner.get().is_some()
            && self.now >= self.next_plan
            && self.backlog.planning.may_work(self.now)
    }

    /// It must be given back to [`State::apply_plan`] before it is lent again.
    pub fn lend_planner(&mut self) -> Box<Planner> {
        self.next_plan = Duration::MAX;
        self.planner.planner.take().expect("one plan is made at a time")
    }

    /// What the planner has missed so far, for its borrower to tell it.
    pub fn take_missed_inputs(&mut self) -> Vec<Input> {
        take(&mut self.planner.missed)
    }

    pub fn apply_plan(&mut self, mut planner: Box<Planner>, plan: Plan, began: Duration) {
        self.take_missed_inputs().into_iter().for_each(|input| input(&mut planner));
        for issued in plan.issued {
            if planner.orders(issued.from).iter().any(|order| order.id == issued.order.id) {
                self.remember(issued);
            }
        }
        for withheld in plan.withheld {
            self.remember(withheld);
        }
        self.planner.planner = Some(planner);
        plan.by_disk.into_iter().for_each(|key| self.send_by_disk(key));
        self.next_plan = self.next_plan.min(plan.next);
        self.poke_to_heartbeat
            .extend(plan.poke.into_iter().chain(take(&mut self.planner.unadvised)));
        self.backlog.planning.charge(began, self.now - began);
        // The plan may have made room.
        self.backlog.refill(self.waiting_jobs());
    }
}
