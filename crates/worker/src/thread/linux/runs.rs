//! A *run* is a stretch in which one process works with the other ranks, as from `MPI_Init` to `MPI_Finalize`.
//!
//! Invariant: a run that is cut short fails its thread, whatever its status, and whatever a script does next.

use crate::thread::Thread;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_model::Exit;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Runs {
    begun: u64,
    /// The processes that are in one.
    open: BTreeSet<u32>,
}

impl Thread {
    /// Returns the run's number. Mail is the thread's, so only a lone rank may have two runs at once.
    pub(in crate::thread) fn begin_run(&mut self) -> Option<u64> {
        let is_allowed = self.runs.open.is_empty() || self.io.ranks() == 1;
        self.runs.open.insert(self.system.processes.running.number);
        self.runs.begun += 1;
        is_allowed.then_some(self.runs.begun - 1)
    }

    pub(in crate::thread) fn end_run(&mut self) {
        self.runs.open.remove(&self.system.processes.running.number);
    }

    /// How the thread ends, if the running process ends so in the middle of a run.
    pub(super) fn exit_in_a_run(&mut self, exit: &Exit) -> Option<Exit> {
        let number = self.system.processes.running.number;
        let fails_anyway = number == 0 && exit.status != 0;
        (!fails_anyway && self.runs.open.contains(&number)).then_some(())?;
        let program = self.executable.clone().unwrap_or_else(|| "the program".into());
        self.notice("run", || {
            format!("{program} ended before MPI_Finalize, which fails the thread")
        });
        Some(Exit { status: exit.status.max(1), ..exit.clone() })
    }
}
