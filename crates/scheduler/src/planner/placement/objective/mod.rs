//! One price for a layout. A move is made when it lowers that price by more than it costs.
//!
//! | [term](terms::Term) | is paid for |
//! |---|---|
//! | lack | CPU that tenants would lack under the best weights, weighted by their lag |
//! | machines | what a borrower has outside its [home](crate::planner::home) |
//! | unevenness | nodes with far more than their part of a tenant's threads, or of all that is due |
//! | links | the waiting of coupled ranks that one node, or faster links, would spare them |
//!
//! Prices are in CPUs. A [cost] is in CPU seconds, and must be won back within [`PAYOFF_S`].
//!
//! Invariant: every move lowers the same price, so none undoes another while the load stays as it is.
//! [Draining and lack of memory](super::memory) are not priced, nor are [coupled](super::exclusive) or
//! [tiny](super::own_nodes) jobs with nodes of their own.
//! Their moves are made first.

mod cost;
mod history;
mod price;
mod sample;
mod search;
mod terms;

pub use terms::RENT;

use super::{Layout, exclusive, memory, own_nodes};
use crate::parameters::MEMORY_S;
use history::History;
use search::Search;
use tidewater_model::ThreadKey;

const PAYOFF_S: f64 = MEMORY_S;
/// Pairs of moves are many, so only one plan in so many looks for them.
const PAIRS_EVERY: u64 = 5;

#[derive(Debug, Default)]
pub struct Objective {
    /// Each plan samples other nodes.
    plans: u64,
    history: History,
}

/// Threads of one job that go from one site to another together: so many of each lot.
#[derive(Clone, Debug)]
struct Shift {
    lots: Vec<(usize, u64)>,
    from: usize,
    to: usize,
}

impl Objective {
    /// Returns a thread that must leave by way of the disk, if only that would help.
    pub fn apply(&mut self, layout: &mut Layout, elapsed_s: f64) -> Option<ThreadKey> {
        memory::drain(layout);
        memory::make_room(layout);
        (0..layout.survey.tenants.len()).for_each(|tenant| exclusive::arrange(layout, tenant));
        own_nodes::arrange(layout);
        self.plans += 1;
        self.history.follow_service(&layout.survey, elapsed_s);
        let mut search = Search::new(layout, &mut self.history, elapsed_s, self.plans);
        search.call_off();
        search.make_joint_moves();
        // Warm moves come first, or cold ones would take their places.
        search.make_return_moves();
        search.make_moves(true);
        search.make_moves(false);
        self.plans.is_multiple_of(PAIRS_EVERY).then(|| search.make_pairs()).flatten()
    }
}
