//! The line that shows how a job is doing, below its output.
//!
//! Invariant: it never covers output. It is drawn only after a quiet spell that began at the start
//! of a line, and is wiped before more is printed.

use crate::show;
use indicatif::ProgressBar;
use rustix::fs::{FileType, fstat};
use std::{
    io, mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
use tidewater_model::api::{JobInfo, TaskCounts};

#[derive(Clone, Default)]
pub struct StatusLine(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    bar: Option<ProgressBar>,
    /// Something was printed since the last offer.
    printed: bool,
    mid_line: bool,
    retired: bool,
}

impl StatusLine {
    /// Draws the line, if the screen is free.
    pub fn offer(&self, job: &JobInfo) {
        let mut state = self.state();
        if !(mem::take(&mut state.printed) || state.mid_line || state.retired || is_piped()) {
            let bar = state.bar.get_or_insert_with(|| show::bar("{spinner} {wide_msg}"));
            bar.set_message(format!("job {}: {}", job.id, summary(job)));
            bar.tick();
        }
    }

    /// Call it before printing anything.
    pub fn make_way(&self, ends_line: bool) {
        let mut state = self.state();
        (state.bar, state.printed, state.mid_line) = (None, true, !ends_line);
    }

    pub fn retire(&self) {
        *self.state() = State { retired: true, ..State::default() };
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub fn summary(JobInfo { threads, nodes, moves, progress, tasks, .. }: &JobInfo) -> String {
    if let Some(TaskCounts { queued, running, succeeded, failed, .. }) = tasks {
        return format!(
            "{succeeded} tasks succeeded, {failed} failed, {running} running, {queued} queued"
        );
    }
    format!("{threads} threads on {nodes} nodes, {moves} moves, progress {progress}")
}

/// The command at the other end may be using the screen.
fn is_piped() -> bool {
    fstat(io::stdout()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == FileType::Fifo)
}
