//! Halts the fibres of a process that has died, while its end waits for the [locks](super::locks).
//!
//! Invariant: once a fibre is to end its process or the thread, those that it will end only finish the calls for which
//! they have locks. So the first such ending decides the status.

use crate::thread::{Next, Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};

/// Those that are under way, the earliest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Endings(Vec<Ending>);

#[derive(Serialize, Deserialize)]
struct Ending {
    fibre: u32,
    /// `None` if the whole thread ends.
    process: Option<u32>,
}

impl Endings {
    pub fn is_ending(&self, fibre: u32) -> bool {
        self.0.iter().any(|it| it.fibre == fibre)
    }

    pub fn forget(&mut self, fibre: u32) {
        self.0.retain(|it| it.fibre != fibre);
    }

    fn halt(&self, fibre: u32, process: u32) -> bool {
        let mut earlier = self.0.iter().take_while(|it| it.fibre != fibre);
        earlier.any(|it| it.process.is_none_or(|it| it == process))
    }
}

impl Thread {
    /// The current fibre's step is being put aside.
    pub(super) fn halt_others_if_ending(&mut self) {
        let running = &self.state.process.fibres.running;
        let process = match self.state.next {
            Next::EndProcess(_) => Some(running.task.process),
            Next::Exit(_) => None,
            _ => return,
        };
        let endings = &mut self.system.v4.parallel.endings;
        if !endings.is_ending(running.number) {
            endings.0.push(Ending { fibre: running.number, process });
        }
        self.recall(|it| process.is_none_or(|process| it.process == process));
    }

    /// Blocks the current fibre if another is about to end it.
    pub(super) fn check_not_halted(&self) -> Outcome<()> {
        let (saved, running) = (&self.system.v4.parallel, &self.state.process.fibres.running);
        let is_of_the_thread = matches!(
            self.state.next,
            Next::Switch | Next::Stop | Next::Deliver | Next::Stopped | Next::Nothing
        );
        let is_halted = saved.endings.halt(running.number, running.task.process)
            && !is_of_the_thread
            && !saved.locks.has_any(running.number);
        if is_halted { Err(Stop::Blocked) } else { Ok(()) }
    }
}

#[test]
fn an_ending_halts_only_its_own_process_and_later_endings() {
    let ending = |fibre, process| Ending { fibre, process };
    let mut endings = Endings(vec![ending(1, Some(0)), ending(2, Some(0))]);
    let halted = |it: &Endings| [(0, 0), (1, 0), (2, 0), (3, 3), (4, 3)].map(|f| it.halt(f.0, f.1));
    assert_eq!(halted(&endings), [true, false, true, false, false]);
    endings.0.push(ending(3, None));
    assert_eq!(halted(&endings), [true, false, true, false, true]);
}
