//! Decides where threads start and which of them move.
//!
//! [`admit`] places threads that have no node. [`Objective`] moves running ones, when that lowers one price for the
//! whole layout by more than the move costs.
//!
//! Invariant: nothing moves while shares, sizes and nodes stay as they are.

mod admit;
mod allowance;
mod exclusive;
mod layout;
mod memory;
mod objective;
mod own_nodes;
mod spread;
mod usage;

pub use admit::{Wait, place_many, place_one};
pub use allowance::Allowance;
pub use layout::{Layout, MOST_THREADS_OF_A_JOB};
pub use objective::{Objective, RENT};
pub use own_nodes::choose_tiny_jobs;
pub use spread::choose_spread_jobs;
pub use usage::Usage;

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
