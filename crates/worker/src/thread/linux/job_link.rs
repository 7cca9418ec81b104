//! `/job`, the working folder's second name. Scripts that were written for a container take it for their own.
//!
//! Invariant: what a thread removes by way of it is gone for that thread, and its user keeps it.

use super::fail;
use super::folders::PathArg;
use super::tree::Node;
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct JobLink {
    /// The keys of the folders that were opened by way of it, as `rm -r` opens those that it empties.
    pub opened: BTreeSet<u64>,
    /// The view's paths whose removal is not delivered.
    pub spared: BTreeSet<String>,
}

impl Thread {
    /// Of a path that has been resolved: where it leads if its last part is not followed, and the view's links that it meets.
    fn retrace(&self, folder: u64, path: &str) -> (Option<String>, Vec<Node>) {
        let (tree, mut links) = (&self.state.process.tree, Vec::new());
        let start = match self.state.process.descriptors.get(folder).map(|it| &it.node) {
            Ok(Node::Folder(start)) => start,
            _ => &tree.current_folder,
        };
        let found = (&mut Vec::new(), &mut links);
        let real = tree.real_path(start, path, false, &self.program.files.inputs, found);
        (real.ok().flatten(), links)
    }

    pub(super) fn is_job_link(&self, path: &str) -> bool {
        self.view().is_some_and(|it| it.is_job_link(path))
    }

    /// Whether the last part of a path that has been resolved is `/job` itself.
    pub(super) fn names_job_link(&self, folder: u64, path: &str) -> bool {
        self.view().is_some()
            && self.retrace(folder, path).0.is_some_and(|it| self.is_job_link(&it))
    }

    fn goes_by_job_link(&self, folder: u64, path: &str) -> bool {
        let opened = &self.state.process.tree.layer.job_link.opened;
        let is_it = |it: &Node| matches!(it, Node::Link { path, .. } if self.is_job_link(path));
        let key = self.state.process.descriptors.key(folder);
        !path.starts_with('/') && key.is_ok_and(|it| opened.contains(&it))
            || self.view().is_some() && self.retrace(folder, path).1.iter().any(is_it)
    }

    /// As a mount point, it can be neither removed nor renamed.
    pub(super) fn check_not_job_link(&mut self, (folder, address): PathArg) -> Outcome<()> {
        let path = self.read_path(address)?;
        let is_it = self.names_job_link(folder, path.trim_end_matches('/'));
        if is_it { fail(libc::EBUSY) } else { Ok(()) }
    }

    /// `path` in `folder` has just been opened as a folder, with this `descriptor`.
    pub(super) fn note_opened_folder(&mut self, folder: u64, path: &str, descriptor: u64) {
        if self.goes_by_job_link(folder, &format!("{path}/")) {
            let key = self.state.process.descriptors.key(descriptor);
            self.state.process.tree.layer.job_link.opened.extend(key.ok());
        }
    }

    /// `asked` in `folder` is about to be removed, and is this `node` at the `real` path.
    pub(super) fn spare_if_by_job_link(
        &mut self,
        (folder, asked): (u64, &str),
        real: &str,
        node: &Node,
    ) {
        // The thread may have renamed its user's file first.
        let paths = [Some(real.to_owned()), self.users_file_behind(None, node)];
        let users =
            Vec::from_iter(paths.into_iter().flatten().filter(|it| self.base(it).is_some()));
        if !users.is_empty() && self.goes_by_job_link(folder, asked.trim_end_matches('/')) {
            self.state.process.tree.layer.job_link.spared.extend(users);
        }
    }

    /// The thread may yet put something else there, so this is said only at the end.
    pub(in crate::thread) fn explain_spared_files(&mut self) {
        let tree = &self.state.process.tree;
        let is_gone = |it: &&String| tree.hidden.contains(*it) && !tree.made.contains_key(*it);
        if let Some(path) = tree.layer.job_link.spared.iter().find(is_gone).cloned() {
            self.notice_at_once("spared", || {
                format!("you keep what it removed by way of /job, such as {path}; to have that removed too, give a relative path")
            });
        }
    }
}
