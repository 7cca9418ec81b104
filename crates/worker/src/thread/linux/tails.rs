//! Lets a thread append to a file whose bytes cannot be had, since it has changed after the job was submitted.
//!
//! The thread's own file then holds only its *tail*, the part that it has added. That is delivered as appended at 0.
//!
//! Invariant: the program is told the lengths and positions of the whole file. Any use of the bytes before the tail fails the job.

use super::tree::Node;
use super::view::changed;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_protocol::thread_io::Effects;

/// By each such file's number, its path and how many bytes it lacks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Tails(BTreeMap<u64, (String, u64)>);

impl Thread {
    /// As [`Self::copy_up`], for a call that only adds to the view's file.
    pub(super) fn copy_up_to_append(&mut self, id: usize, fx: &mut Effects) -> Outcome {
        let Some((path, version)) = self.view().and_then(|it| it.file(id)) else {
            return self.copy_up(id, u64::MAX, fx);
        };
        let (tree, node) = (&self.state.process.tree, Node::Input(id));
        let has_one_name = version.links == 1
            && self.modes.names(&node) <= 1
            && (!tree.hidden.contains(path) || tree.made.get(path) == Some(&node));
        // A store needs the whole file.
        let is_tail = has_one_name
            && version.changed_ns > 0
            && !self.program.job.spec.publishes
            && !self.await_contents(&node)?;
        let file = self.copy_up(id, if is_tail { 0 } else { u64::MAX }, fx)?;
        let tails = &mut self.state.process.tree.layer.tails;
        tails.0.extend(is_tail.then(|| (file, (path.into(), version.bytes))));
        self.note_appending(file, path);
        Ok(file)
    }

    pub(super) fn bytes_before_tail(&self, file: u64) -> u64 {
        self.state.process.tree.layer.tails.0.get(&file).map_or(0, |it| it.1)
    }

    /// Must come before a file is read, cut, written in the middle or given another name.
    pub(super) fn require_whole(&self, node: &Node) -> Outcome<()> {
        let Node::Written(file) = node else { return Ok(()) };
        self.state.process.tree.layer.tails.0.get(file).map_or(Ok(()), |it| Err(changed(&it.0)))
    }

    /// The file is about to be emptied.
    pub(super) fn forget_tail(&mut self, file: u64) {
        self.state.process.tree.layer.tails.0.remove(&file);
    }
}
