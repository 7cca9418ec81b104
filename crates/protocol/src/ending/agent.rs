//! A node's part in a job's end, for one copy of one thread.
//!
//! It works from states and not from changes, so it can be asked at any time, and begins afresh
//! wherever the thread lands.

use super::{FileState, Obstacle};
use crate::entry::{CatchUp, Entry, Op};
use crate::wire::worker::Stop;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Agent {
    told: Option<Stop>,
    files: Option<FileState>,
    /// Set once its output and files are stored, to whether it was behind.
    stopped: Option<bool>,
    was_obstructed: bool,
    does_replay_wait: bool,
    are_files_remade: bool,
    sent: Vec<Op>,
}

/// How the copy's checkpoints stand.
#[derive(Clone, Copy, Debug)]
pub struct Saving {
    pub obstacle: Option<Obstacle>,
    /// A restore would begin from the newest.
    pub is_committed: bool,
}

/// What the node must do now.
#[derive(Debug, Default)]
pub struct Duties {
    /// Pass this on to the thread.
    pub tell: Option<Stop>,
    pub ops: Vec<Op>,
}

impl Agent {
    pub fn on_caught_up(&mut self, files: FileState) {
        (self.files, self.does_replay_wait) = (Some(files), false);
    }

    pub fn on_replay_waiting(&mut self) {
        self.does_replay_wait = true;
    }

    pub fn on_files_remade(&mut self) {
        self.are_files_remade = true;
    }

    pub fn on_stopped(&mut self, is_behind: bool) {
        self.stopped = Some(is_behind);
    }

    pub fn has_stopped(&self) -> bool {
        self.stopped.is_some()
    }

    /// Whether the thread has been told to stop with nothing but its output to deliver, and has yet to say that it has.
    pub fn awaits_bare_stop(&self) -> bool {
        self.told == Some(Stop::Now { deliver: false }) && !self.has_stopped()
    }

    /// The thread may have ignored what it was told.
    pub fn tell_again(&mut self) {
        self.told = None;
    }

    /// The directory may have ignored or forgotten what was sent.
    pub fn send_again(&mut self) {
        self.sent.clear();
    }

    /// Whether its output must wait until the directory knows that a crash would leave its files older.
    pub fn holds_back_output(&self, entry: &Entry) -> bool {
        let is_unsaved = self.files == Some(FileState::Unsaved);
        is_unsaved && entry.must_stop && entry.catch_up_after(FileState::Unsaved).is_some()
    }

    /// Call it only while this node alone can change the entry's epoch.
    pub fn duties(&mut self, entry: &Entry, saving: impl FnOnce() -> Saving) -> Duties {
        if entry.catch_up == CatchUp::NotAsked && !entry.must_stop {
            return Duties::default();
        }
        let Saving { obstacle, is_committed } = saving();
        self.was_obstructed |= obstacle.is_some();
        if entry.catch_up == CatchUp::Replayable && self.told == Some(Stop::Soon) {
            // From here on, that report means that the stop has let out lines which are in no log.
            self.files.take_if(|it| *it == FileState::Unsaved);
        }
        // A thread that runs waits for the commit itself.
        let is_true = |files| files == FileState::Unsaved || !entry.must_stop || is_committed;
        let files = self.files.filter(|&it| is_true(it) && entry.catch_up_after(it).is_some());
        let mut ops = Vec::from_iter(files.map(Op::CaughtUp));
        ops.extend(match entry.must_stop {
            true => self.stopped.map(|is_behind| Op::Stopped { is_behind }),
            false => self.was_obstructed.then_some(Op::Obstructed(obstacle)),
        });
        ops.extend(self.does_replay_wait.then_some(Op::ReplayWaits));
        ops.extend(self.are_files_remade.then_some(Op::FilesRemade));
        let earlier = std::mem::replace(&mut self.sent, ops.clone());
        ops.retain(|op| !earlier.contains(op));
        // A copy that has delivered its files keeps them until it hears that they are no longer wanted.
        let is_needed = |it: &Stop| !self.has_stopped() || *it == Stop::Now { deliver: false };
        let order = entry.stop_order().filter(is_needed);
        Duties { tell: order.filter(|&it| self.told.replace(it) != Some(it)), ops }
    }
}
