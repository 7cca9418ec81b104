//! Names what a blocked thread waits for. Only the accounts of time read it, so no answer depends on it.

use super::ThreadIo;
use super::exit::Life;
use crate::wire::worker::Need;
use tidewater_model::thread_time::State;

impl ThreadIo {
    /// `None` if the thread waits for nothing that is kept here.
    pub fn wait_state(&self) -> Option<State> {
        Some(match self.need {
            _ if self.life != Life::Running => State::Exit,
            Some(Need::Child | Need::Loan(_)) => State::Spawn,
            Some(Need::Memory { .. } | Need::Regain { .. } | Need::Extent { .. }) => State::Memory,
            Some(Need::Files) => State::Store,
            None if self.awaits_inline_child() => State::Spawn,
            None if self.saves.is_called() => State::Checkpoint,
            None if self.output.is_full() => State::Store,
            None if !self.is_blocked_on_mail() => return None,
            None if self.awaits_fresh_checkpoint() => State::Recovery,
            None if self.sending && self.cramped.is_some() => State::Memory,
            None if self.waits_for_child() => State::Spawn,
            None if !self.held.is_empty() => State::Log,
            None => State::Peer,
        })
    }

    fn waits_for_child(&self) -> bool {
        !self.children.are_recorded(self.children.spawned())
            || self.named_stream().is_some_and(|key| key.port == tidewater_abi::port::JOIN)
    }
}
