//! Decides where threads start and which of them move, by a few rules in a fixed order.
//!
//! | rule | moves threads |
//! |---|---|
//! | [`memory::drain`] | off nodes that are draining |
//! | [`memory::make_room`] | off nodes that are short of memory |
//! | [`exclusive::arrange`] | of a contender's many coupled jobs, to one or two nodes for each |
//! | [`spread::pack`] | of a borrower, into its [home](super::home) |
//! | [`spread::spread`] | of a tenant with many free threads, evenly over the cluster |
//! | [`balance::relieve`] | off nodes whose threads are due more CPU than others' are |
//! | [`balance::fill`] | from queues to idle CPUs |
//! | [`gaps::fill`] | of a packed or spread tenant, a few to each node whose other threads leave gaps |
//! | [`Redress`] | of any job, if a tenant is still measured to be off its share |
//!
//! Invariant: the same layout gives the same moves. Each rule has a dead band, and none undoes what
//! an earlier one wants, so nothing moves while shares, sizes and nodes stay as they are.

mod admit;
mod allowance;
mod balance;
mod exclusive;
mod gaps;
mod layout;
mod memory;
mod payoff;
mod redress;
mod remedy;
mod service;
mod spread;

pub use admit::{Wait, place_many, place_one};
pub use allowance::Allowance;
pub use balance::Imbalance;
pub use layout::{Layout, MOST_THREADS_OF_A_JOB};
pub use redress::{Redress, Treatment};
pub use spread::choose_spread_jobs;

pub fn apply_rules(layout: &mut Layout) {
    memory::drain(layout);
    redress::without_undoing(layout, memory::make_room);
    let weight = |tenant: usize| layout.survey.tenants[tenant].weight;
    let mut heaviest_first = Vec::from_iter(0..layout.survey.tenants.len());
    heaviest_first.sort_by(|&a, &b| weight(b).total_cmp(&weight(a)));
    for tenant in heaviest_first {
        exclusive::arrange(layout, tenant);
        spread::pack(layout, tenant);
        redress::without_undoing(layout, |layout| spread::spread(layout, tenant));
    }
    layout.compare_with_bookings();
    redress::without_undoing(layout, balance::relieve);
    redress::without_undoing(layout, balance::fill);
    gaps::fill(layout);
}

/// The first of the choices with the least `key`, among those that `will_do`. That is asked seldom.
fn least<T: Copy>(
    choices: impl IntoIterator<Item = T>,
    key: impl Fn(T) -> f64,
    will_do: impl Fn(T) -> bool,
) -> Option<T> {
    let mut best: Option<(f64, T)> = None;
    for choice in choices {
        let key = key(choice);
        if best.is_none_or(|(least, _)| key < least - 1e-9) && will_do(choice) {
            best = Some((key, choice));
        }
    }
    best.map(|(_, choice)| choice)
}
