//! The other controllers.
//!
//! Invariant: no controller counts its own disk as another's. An address in `--peers` may lead back to
//! it in ways that no lookup shows, so every request names its asker, and a store refuses its own.

use std::sync::OnceLock;

pub struct Others {
    addresses: Vec<String>,
    /// Whether enough would be left without one of them.
    has_spare: bool,
    itself: OnceLock<String>,
}

impl Others {
    /// There are never fewer than `least`, even if one turns out to be this controller.
    pub fn new(addresses: Vec<String>, least: usize) -> Self {
        Self { has_spare: addresses.len() > least, addresses, itself: OnceLock::new() }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &str> {
        self.addresses.iter().map(String::as_str).filter(|address| !self.is_itself(address))
    }

    pub(super) fn is_itself(&self, address: &str) -> bool {
        self.itself.get().is_some_and(|itself| itself == address)
    }

    /// If none can be spared it stays, as a controller that never answers.
    pub(super) fn note_itself(&self, address: &str) {
        if self.has_spare && self.itself.set(address.into()).is_ok() {
            tracing::info!("{address} in --peers is this controller itself");
        }
    }
}

#[test]
fn its_own_address_is_dropped_only_if_enough_controllers_are_left() {
    for (least, left) in [(2, vec!["a", "c"]), (3, vec!["a", "b", "c"])] {
        let others = Others::new(["a", "b", "c"].map(String::from).into(), least);
        others.note_itself("b");
        others.note_itself("c");
        assert_eq!(Vec::from_iter(others.iter()), left);
    }
}
