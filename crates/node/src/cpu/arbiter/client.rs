//! The two kinds of thing that hold cores, behind one interface.

use super::turns::Turn;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_scheduler::{Order, Reading, Requests, SeatId};
use tidewater_worker::host::Runners;

#[derive(Clone)]
pub enum Client {
    Worker(Arc<Runners>),
    NodeThread(Arc<Turn>),
}

#[derive(Default)]
pub struct Clients(pub BTreeMap<SeatId, Client>);

impl Client {
    pub fn pid(&self) -> Option<i32> {
        match self {
            Self::Worker(runners) => Some(runners.pid()),
            Self::NodeThread(_) => None,
        }
    }

    pub fn runners(&self) -> usize {
        match self {
            Self::Worker(runners) => runners.count(),
            Self::NodeThread(_) => 1,
        }
    }

    pub fn reading(&self) -> Reading {
        match self {
            Self::Worker(it) => {
                it.note_tended();
                Reading { cpu_time: it.cpu_time(), waits: it.waits() }
            }
            Self::NodeThread(turn) => Reading { cpu_time: turn.cpu_time(), waits: 0 },
        }
    }

    /// `None` if it has given its core up meanwhile, which is why it sleeps.
    pub fn is_blocked(&self, runner: usize) -> Option<bool> {
        let is_runnable = match self {
            Self::Worker(runners) => runners.is_runnable(runner),
            Self::NodeThread(turn) => turn.is_runnable(),
        };
        self.has_grant(runner).then_some(!is_runnable)
    }

    /// Makes no system call. [`Client::deliver`] must follow.
    pub fn record(&self, order: Order, cores: &[usize]) {
        match (self, order) {
            (Self::Worker(it), Order::Grant { runner, core }) => it.grant(runner, cores[core]),
            (Self::Worker(it), Order::Move { runner, core }) => it.assign(runner, cores[core]),
            (Self::Worker(it), Order::Revoke { runner }) => it.revoke(runner),
            (Self::Worker(it), Order::RequireGrants(are_required)) => {
                it.require_grants(are_required)
            }
            (Self::NodeThread(turn), order) => turn.record(order),
        }
    }

    pub fn deliver(&self, order: Order) {
        match (self, order) {
            (Self::Worker(it), Order::Grant { runner, .. }) => it.wake(runner),
            (Self::Worker(it), Order::Move { runner, .. }) => it.move_to_due_core(runner),
            (Self::Worker(it), Order::Revoke { runner }) => it.interrupt(runner),
            (Self::Worker(it), Order::RequireGrants(_)) => it.announce(),
            (Self::NodeThread(turn), _) => turn.wake(),
        }
    }

    fn has_grant(&self, runner: usize) -> bool {
        match self {
            Self::Worker(runners) => runners.has_grant(runner),
            Self::NodeThread(turn) => turn.core().is_some(),
        }
    }
}

impl Requests for Clients {
    fn wanted(&self, seat: SeatId) -> usize {
        match &self.0[&seat] {
            Client::Worker(runners) => runners.wanted(),
            Client::NodeThread(turn) => turn.is_wanted().into(),
        }
    }

    fn has_grant(&self, seat: SeatId, runner: usize) -> bool {
        self.0[&seat].has_grant(runner)
    }
}
