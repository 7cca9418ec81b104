//! Names what a blocked thread waits for.

use super::{Next, Thread};
use tidewater_model::thread_time::State;

impl Thread {
    pub fn wait_state(&self) -> State {
        match self.state.next {
            _ if self.is_parked() && self.io.is_replaying() => State::Recovery,
            _ if self.is_parked() => State::Move,
            _ if self.awaits_input() => State::Store,
            Next::Exit(_) | Next::Nothing | Next::Stop | Next::Deliver | Next::Stopped => {
                State::Exit
            }
            _ if self.alarm().is_some() => State::Sleep,
            // All its fibres wait for one another, or for a signal.
            Next::Switch => self.io.wait_state().unwrap_or(State::Sleep),
            // Any other call blocks only for a file.
            _ => self.io.wait_state().unwrap_or(State::Store),
        }
    }
}
