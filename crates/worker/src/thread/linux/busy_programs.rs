//! As on Linux, a file is never both run by a process and open for writing.

use super::{fail, tree::Node};
use crate::thread::{Outcome, Thread};
use tidewater_model::Behaviour;

impl Thread {
    /// Whether any process has executed the file, or is a fork of one that had, and still runs it.
    pub(super) fn is_being_run(&self, node: &Node) -> bool {
        self.system.additions.commands.values().any(|it| it.program == *node)
    }

    /// A file with no name is exempt, as those of `memfd_create` are on Linux.
    pub(super) fn check_not_being_written(&mut self, file: u64) -> Outcome<()> {
        let is_written = self.state.process.descriptors.files().any(|it| {
            it.node == Node::Written(file) && it.flags & libc::O_ACCMODE != libc::O_RDONLY
        });
        if is_written && self.contents(file).named && self.behaves_as(Behaviour::V3) {
            return fail(libc::ETXTBSY);
        }
        Ok(())
    }
}
