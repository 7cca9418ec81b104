//! `/job`, the working folder's second name. Scripts that were written for a container take it for their own.
//!
//! Invariant: a thread that has tried to rename `/job` itself, or to remove it once emptied, delivers no removal, and does not succeed if it made one.

use super::fail;
use super::folders::PathArg;
use super::tree::Node;
use crate::thread::{Next, Outcome, Stop, Thread};
use std::path::Path;
use tidewater_model::Exit;
use tidewater_model::api::STATUS_TIDEWATER_FAILED;
use tidewater_model::workspace::child;

impl Thread {
    pub(super) fn is_job_link(&self, path: &str) -> bool {
        self.view().is_some_and(|it| it.is_job_link(path))
    }

    /// Whether the last part of a path that has been resolved is `/job` itself.
    pub(super) fn names_job_link(&self, folder: u64, path: &str) -> bool {
        if self.view().is_none() {
            return false;
        }
        let tree = &self.state.process.tree;
        let start = match self.state.process.descriptors.get(folder).map(|it| &it.node) {
            Ok(Node::Folder(start)) => start,
            _ => &tree.current_folder,
        };
        let found = (&mut Vec::new(), &mut Vec::new());
        let real = tree.real_path(start, path, false, &self.program.files.inputs, found);
        real.ok().flatten().is_some_and(|it| self.is_job_link(&it))
    }

    fn is_given_job_link(&mut self, (folder, address): PathArg) -> Outcome<bool> {
        let path = self.read_path(address)?;
        Ok(self.names_job_link(folder, path.trim_end_matches('/')))
    }

    pub(super) fn note_failed_removal(&mut self, given: PathArg, stop: &Stop) {
        if matches!(stop, Stop::Errno(libc::EACCES | libc::EPERM | libc::EROFS))
            && let Some(view) = self.view()
            && let Ok(path) = self.name_to_remove(given)
            && Path::new(&path).parent().is_some_and(|it| it.starts_with(&view.view.working_folder))
        {
            self.state.process.tree.layer.was_refused_a_removal = true;
        }
    }

    /// `rmdir -p` gets here too, and means no harm if it has chosen to leave something of its user's in the `real` folder.
    pub(super) fn check_removal_of_job_link(&mut self, given: PathArg, real: &str) -> Outcome<()> {
        if !self.is_given_job_link(given)? {
            return Ok(());
        } else if self.state.process.tree.layer.was_refused_a_removal {
            return self.check_not_job_link(given);
        }
        self.require_names(real)?;
        let is_left = |path: String| {
            self.base(&path).is_some() && !self.state.process.tree.hidden.contains(&path)
        };
        if self.list(real).iter().map(|name| child(real, name)).any(is_left) {
            return fail(libc::ENOTEMPTY);
        }
        self.check_not_job_link(given)
    }

    /// As a mount point, it can be neither removed nor renamed.
    pub(super) fn check_not_job_link(&mut self, given: PathArg) -> Outcome<()> {
        let is_it = self.is_given_job_link(given)?;
        self.state.process.tree.layer.took_job_link_for_own |= is_it;
        if is_it { fail(libc::EBUSY) } else { Ok(()) }
    }

    /// The rest of its changes may depend on those, so it ends as a thread whose files replace nothing.
    pub(in crate::thread) fn fail_if_removals_are_dropped(&mut self, exit: Exit) -> Outcome<Exit> {
        let has_failed = exit.status == STATUS_TIDEWATER_FAILED && exit.reason.is_some();
        if has_failed || !self.state.process.tree.layer.took_job_link_for_own {
            return Ok(exit);
        }
        self.require_view()?;
        let mut hidden = self.state.process.tree.hidden.iter();
        let Some(path) = hidden.find(|it| self.removed_base(it).is_some()) else { return Ok(exit) };
        let other = exit.reason.map(|it| format!("{it}; also, ")).unwrap_or_default();
        let reason = format!(
            "{other}it tried to remove or rename /job, which is your working folder, so you keep what it removed, such as {path}; have it keep its own files in /tmp"
        );
        let exit = Exit { status: STATUS_TIDEWATER_FAILED, reason: Some(reason) };
        self.state.next = Next::Exit(exit.clone());
        Ok(exit)
    }
}
