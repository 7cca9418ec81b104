//! Stands in for a thread in its worker. Its file is a count of changes.

use tidewater_protocol::ending::FileState;
use tidewater_protocol::wire::worker::Stop;

/// What outlasts a crash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Durable {
    pub checkpointed: u8,
    pub logged: u8,
    pub shown: u8,
    pub delivered: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Guest {
    pub changes: u8,
    /// It has printed a line after so many, which may still wait for its log.
    marked: u8,
    pub stop: Option<Stop>,
    told: Option<FileState>,
}

impl Guest {
    pub fn restored(from: &Durable, stop: Option<Stop>) -> Self {
        Self { changes: from.checkpointed, marked: from.logged, stop, told: None }
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.stop, Some(Stop::Now { .. }))
            || (self.stop == Some(Stop::AfterReplay) && !self.is_behind())
    }

    pub fn is_behind(&self) -> bool {
        self.changes < self.marked
    }

    /// Once its job is ending, that waits for a checkpoint.
    pub fn print(&mut self, durable: &Durable) {
        let is_saved = self.changes <= durable.checkpointed;
        if self.stop.is_none()
            || (is_saved && !self.is_stopped() && self.stop != Some(Stop::AfterMail))
        {
            self.marked = self.marked.max(self.changes);
        }
    }

    /// A stop lets the line out with no log.
    pub fn show(&self, durable: &mut Durable) {
        durable.shown = durable.shown.max(self.marked);
        if !self.is_stopped() {
            durable.logged = self.marked;
        }
    }

    /// What it has to tell its node.
    pub fn news(&mut self, durable: &Durable) -> Option<FileState> {
        let is_shown_saved = self.marked <= durable.checkpointed;
        let files = match self.stop? {
            Stop::AfterMail => return None,
            Stop::Soon | Stop::AfterReplay if self.is_behind() => return None,
            Stop::Now { .. } | Stop::AfterReplay if is_shown_saved => FileState::ShownSaved,
            Stop::Now { .. } | Stop::AfterReplay => {
                (self.marked > durable.logged).then_some(FileState::Unsaved)?
            }
            Stop::Soon if self.changes <= durable.checkpointed => FileState::Saved,
            Stop::Soon if is_shown_saved => FileState::ShownSaved,
            Stop::Soon => FileState::Unsaved,
        };
        (Some(files) > self.told).then(|| *self.told.insert(files))
    }
}
