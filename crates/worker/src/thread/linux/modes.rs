//! The permissions of the files and folders that a thread makes. They are shown and delivered, but only a folder's refuse it anything, and only with a view.

use super::tree::{self, Node, delivered_name};
use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::Behaviour;
use tidewater_model::api::OutputFile;
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

const USUAL_UMASK: u16 = 0o022;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Modes {
    /// `None` until the program sets one.
    pub(super) umask: Option<u16>,
    by_node: BTreeMap<Node, Mode>,
    /// That of the first file or folder that is left has been sent out.
    pub(super) is_handed_over: bool,
    pub(super) is_length_handed_over: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Mode {
    shown: u16,
    /// [`USUAL_UMASK`] is left out of this, since it only stands in for that of the user who fetches.
    delivered: u16,
    /// How many a file or a FIFO has.
    names: u32,
}

impl Modes {
    pub(super) fn shown(&self, node: &Node) -> Option<u32> {
        self.by_node.get(node).map(|mode| mode.shown.into())
    }

    pub(super) fn names(&self, node: &Node) -> u32 {
        self.by_node.get(node).map_or(0, |mode| mode.names)
    }

    pub(super) fn replace(&mut self, old: &Node, new: &Node) {
        let mode = self.by_node.remove(old);
        self.by_node.extend(mode.map(|mode| (new.clone(), mode)));
    }

    pub(super) fn follow_rename(&mut self, from: &str, to: &str) {
        tree::rename_keys(&mut self.by_node, from, to);
    }
}

impl Thread {
    pub(super) fn umask(&mut self, mask: u64) -> Outcome {
        let old = self.modes.umask.unwrap_or(USUAL_UMASK);
        self.modes.umask = self.behaves_as(Behaviour::V2).then_some(mask as u16 & 0o777);
        Ok(old.into())
    }

    pub(super) fn set_first_mode(&mut self, node: Node, wanted: u64) {
        let without = |mask: u16| wanted as u16 & 0o7777 & !self.modes.umask.unwrap_or(mask);
        self.set_mode(node.clone(), without(USUAL_UMASK), without(0));
        self.note_modified(node);
    }

    pub(super) fn count_name(&mut self, node: &Node) {
        self.modes.by_node.entry(node.clone()).and_modify(|mode| mode.names += 1);
    }

    /// Says whether it has another.
    pub(super) fn discount_name(&mut self, node: &Node) -> bool {
        self.modes.by_node.entry(node.clone()).and_modify(|mode| mode.names -= 1);
        self.modes.names(node) > 0
    }

    pub(super) fn forget_attributes(&mut self, node: &Node) {
        self.modes.by_node.remove(node);
        self.system.file_times.forget(node);
        self.system.v4.changes.forget(node);
        self.system.additions.inodes.by_node.remove(node);
    }

    pub(super) fn chmod_node(&mut self, node: Node, wanted: u64, fx: &mut Effects) -> Outcome {
        self.adopt_node(&node, fx)?;
        self.change_mode(node, wanted)
    }

    pub(super) fn change_mode(&mut self, node: Node, wanted: u64) -> Outcome {
        let bits = wanted as u16 & 0o7777;
        self.note_changed(&node);
        self.set_mode(node, bits, bits);
        if self.behaves_as(Behaviour::V2) {
            self.io.note_changed_file();
        }
        Ok(0)
    }

    pub(super) fn set_mode(&mut self, node: Node, shown: u16, delivered: u16) {
        let is_own = match &node {
            Node::Folder(path) => self.state.process.tree.made.contains_key(path),
            other => matches!(other, Node::Written(_) | Node::Input(_) | Node::Object(_)),
        };
        if is_own && self.behaves_as(Behaviour::V2) {
            let names = self.modes.names(&node);
            self.modes.by_node.insert(node, Mode { shown, delivered, names });
        }
    }

    /// Sends out the mode of the first file or folder that is left, if it is not the usual one. It goes
    /// before the contents, so that even a part of a private file is private.
    pub(super) fn hand_over_mode(&mut self, fx: &mut Effects) -> Outcome<()> {
        let Some((path, node)) = self.state.process.tree.made.first_key_value() else {
            return Ok(());
        };
        let usual = match node {
            Node::Folder(_) => OutputFile::USUAL_FOLDER_MODE,
            Node::Written(_) => OutputFile::USUAL_MODE,
            _ => return Ok(()),
        };
        let mode = self.modes.by_node.get(node).map_or(usual, |mode| mode.delivered);
        if let Some(name) = delivered_name(path, &self.program.files.inputs)
            .filter(|_| mode != usual && !self.modes.is_handed_over)
        {
            ready(self.io.try_write(&Stream::Mode(name, mode), &[0], fx))?;
        }
        self.modes.is_handed_over = true;
        Ok(())
    }
}
