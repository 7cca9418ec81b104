//! Finds names in the job's [view](tidewater_model::workspace), as the thread's own changes have left it.
//!
//! Invariant: a path is resolved only once every folder on its way is listed. So nothing that the user has passes for absent.

use super::tree::{Node, Tree};
use super::{USER_ID, machine::HOST};
use crate::earlier_files::DIVERGED;
use crate::input_tree::below;
use crate::job_files::Inputs;
use crate::thread::{Outcome, Stop, Thread};
use crate::view_files::{ViewFiles, is_viewed};
use std::collections::BTreeSet;
use tidewater_model::api::STATUS_TIDEWATER_FAILED;
use tidewater_model::late::Want;
use tidewater_model::workspace::{
    Access, Entry, Lookup, OWN_SCRATCH, SCRATCH_FOLDERS, Version, child, is_within, split,
};
use tidewater_model::{Exit, stored};

/// Why a path cannot be resolved yet, or at all.
pub enum Obstacle {
    Unlisted(String),
    Unasked(String),
    Denied,
}

impl Tree {
    pub(super) fn find_in_view(&self, path: &str, view: &ViewFiles) -> Option<Node> {
        Some(match view.entry(path).filter(|_| !self.hidden.contains(path))? {
            Entry::File(version) => Node::Input(view.meet(path, version)),
            Entry::Folder(_) => Node::Folder(path.into()),
            Entry::Link(target, _) => Node::Link { path: path.into(), target: target[..].into() },
            Entry::Unusable => Node::Withheld,
        })
    }

    /// What the link at `path` says, if there is one. Another thread's listings do not count.
    pub(super) fn link_in_view(
        &self,
        path: &str,
        view: &ViewFiles,
    ) -> Result<Option<&'static str>, Obstacle> {
        let listing = |folder: &str| match self.layer.listed.contains(folder) {
            true => view.listing(folder),
            false => view.view.folders.get(folder),
        };
        let asked = |path: &str| self.layer.asked.contains(path).then(|| view.entry(path));
        match Lookup::of(path, &listing, &asked) {
            Lookup::Unasked(path) => Err(Obstacle::Unasked(path.into())),
            Lookup::Unlisted(folder) => Err(Obstacle::Unlisted(folder.into())),
            Lookup::Denied => Err(Obstacle::Denied),
            Lookup::Found(Entry::Link(..)) if !self.hidden.contains(path) => {
                let Some(Entry::Link(target, _)) = view.entry(path) else { return Ok(None) };
                Ok(Some(target))
            }
            Lookup::Found(_) | Lookup::Absent => Ok(None),
        }
    }

    /// The view's entries that are still in `folder`, and are not the thread's own by now.
    fn left_in<'a>(
        &'a self,
        folder: &'a str,
        view: &ViewFiles,
    ) -> impl Iterator<Item = (&'static String, &'static Entry)> + use<'a> {
        let entries = view.listing(folder).into_iter().flat_map(|it| &it.entries);
        entries.filter(|(name, _)| {
            self.hidden.is_empty() || !self.hidden.contains(&child(folder, name))
        })
    }

    pub(super) fn list_in_view(&self, folder: &str, view: &ViewFiles) -> BTreeSet<String> {
        let prefix = child(folder, "");
        let own = below(&self.made, &prefix).filter(|rest| !rest.contains('/'));
        let is_unlisted = |path: String| {
            view.unlisted.contains(&path) && below(&self.made, &child(&path, "")).next().is_none()
        };
        let given = self.left_in(folder, view).map(|(name, _)| name.as_str());
        let given = given.filter(|it| view.unlisted.is_empty() || !is_unlisted(child(folder, it)));
        own.chain(given).map(String::from).collect()
    }

    /// A folder that was not listed at first has 1, which on Linux too means "unknown".
    pub(super) fn links_in_view(&self, folder: &str, view: &ViewFiles) -> u32 {
        if matches!(view.entry(folder), Some(Entry::Folder(_)))
            && !view.view.folders.contains_key(folder)
        {
            return 1;
        }
        let given = self.left_in(folder, view).filter(|(_, it)| matches!(it, Entry::Folder(_)));
        (2 + self.made.count_subfolders(folder) + given.count()) as u32
    }
}

/// Whether what a thread leaves at `path` is plainly not meant for its user. It is not, beside one of the user's files.
pub fn is_scratch(path: &str, inputs: &Inputs) -> bool {
    let Some(view) = inputs.view.as_ref().map(|it| it.view) else { return false };
    if is_within(path, OWN_SCRATCH) && !is_within(&view.working_folder, OWN_SCRATCH) {
        return true;
    }
    SCRATCH_FOLDERS.iter().any(|top| {
        let Some(rest) = path.strip_prefix(top).and_then(|it| it.strip_prefix('/')) else {
            return path == *top;
        };
        let first = rest.split('/').next().unwrap_or(rest);
        let is_users = view.folders.get(*top).is_some_and(|it| it.entries.contains_key(first));
        let is_awaited = || view.outputs.iter().any(|it| is_within(path, it));
        view.working_folder != *top && !view.delivers_scratch && !is_users && !is_awaited()
    })
}

/// An error would let the program take it for absent, and give another answer than it does natively.
pub(super) fn unusable(path: &str, view: &ViewFiles) -> Stop {
    lacking(path, view.why_unusable(path))
}

pub(super) fn changed(path: &str) -> Stop {
    let remedy = Want::File(path.into()).remedy();
    let reason = format!(
        "it needs {path}, which was not sent: it has changed since the job was submitted; {remedy}"
    );
    Stop::Exit(Exit { status: STATUS_TIDEWATER_FAILED, reason: Some(reason) })
}

fn lacking(path: &str, why: &str) -> Stop {
    let reason = format!("it needs {path}, which cannot be sent: {why}");
    Stop::Exit(Exit { status: STATUS_TIDEWATER_FAILED, reason: Some(reason) })
}

impl Thread {
    pub(super) fn view(&self) -> Option<&'static ViewFiles> {
        self.program.files.inputs.view.as_ref()
    }

    pub(in crate::thread) fn enter_view(&mut self) {
        if let Some(view) = self.view().map(|it| it.view) {
            self.state.process.tree.current_folder = view.working_folder.clone();
            self.modes.umask = Some(view.umask & 0o777);
        }
    }

    /// The files that tell the C library of the job's one user and one machine.
    pub(super) fn own_setting(&self, path: &str) -> Option<String> {
        let view = self.view()?.view;
        let (user, home) =
            (view.user.as_deref().unwrap_or(HOST), view.home.as_deref().unwrap_or("/tmp"));
        Some(match path {
            "/etc/passwd" => format!("{user}:x:{USER_ID}:{USER_ID}::{home}:/bin/sh\n"),
            "/etc/group" => format!("{user}:x:{USER_ID}:\n"),
            "/etc/hostname" => format!("{HOST}\n"),
            "/etc/hosts" => format!("127.0.0.1\tlocalhost\n127.0.1.1\t{HOST}\n"),
            "/etc/nsswitch.conf" => "passwd: files\ngroup: files\nhosts: files\n".into(),
            _ => return None,
        })
    }

    /// Stops the call until the folder's names are known.
    pub(super) fn require_listing(&mut self, folder: &str) -> Outcome<()> {
        let Some(view) = self.view().filter(|it| !it.view.folders.contains_key(folder)) else {
            return Ok(());
        };
        if !matches!(view.entry(folder), Some(Entry::Folder(_))) {
            return Ok(());
        } else if view.listing(folder).is_none() {
            view.add_listing(folder, self.await_decoded(&Want::Listing(folder.into()))?);
        }
        self.state.process.tree.layer.listed.insert(folder.into());
        Ok(())
    }

    /// The same for one name in a folder that cannot be listed.
    pub(super) fn require_name(&mut self, path: &str) -> Outcome<()> {
        if let Some(view) = self.view().filter(|it| !it.has_name(path)) {
            view.add_name(path, self.await_decoded(&Want::Name(path.into()))?);
        }
        self.state.process.tree.layer.asked.insert(path.into());
        Ok(())
    }

    fn await_decoded<T: serde::de::DeserializeOwned>(&mut self, want: &Want) -> Outcome<T> {
        let nth = self.await_late(want)?;
        let inputs = &self.program.files.inputs;
        let mut bytes = vec![0; inputs.len(nth) as usize];
        inputs.read(nth, 0, &mut bytes);
        stored::decode(&bytes).map_err(|error| {
            let reason = format!("what was sent of {want} is bad: {error}");
            Stop::Exit(Exit { status: STATUS_TIDEWATER_FAILED, reason: Some(reason) })
        })
    }

    /// Stops the thread if a real path leads to what it cannot be shown as it is natively.
    pub(super) fn check_usable(&self, path: &str) -> Outcome<()> {
        let tree = &self.state.process.tree;
        let Some(view) = self.view() else { return Ok(()) };
        match view.entry(path) {
            Some(Entry::Unusable) => Err(unusable(path, view)),
            Some(Entry::File(version))
                if version.identity().is_some_and(|it| tree.layer.written_links.contains(&it))
                    && !tree.hidden.contains(path) =>
            {
                let why = "the job has written it under another of its hard links, before it looked here; list this folder first";
                Err(lacking(path, why))
            }
            _ => Ok(()),
        }
    }

    /// Stops the thread if an earlier job has taken a folder away, and would hide with it what the user has put at `path` since.
    pub(super) fn check_not_hidden(&mut self, path: &str) -> Outcome<()> {
        let Some(earlier) = self.view().map(|it| &it.earlier) else { return Ok(()) };
        if earlier.is_below_diverged(path) {
            return Err(lacking(path, DIVERGED));
        }
        let Some(folder) = earlier.unlisted_above(path) else { return Ok(()) };
        let made = &self.state.process.tree.made;
        let mut above = std::iter::successors(Some(folder), |it| Some(split(it)?.0));
        if above.any(|it| {
            made.contains_key(it) && self.view().is_some_and(|view| view.listing(it).is_none())
        }) {
            return Ok(());
        }
        match self.await_decoded::<Option<Entry>>(&Want::Name(path.into()))? {
            Some(users) if !earlier.knew_of(path, &users) => Err(lacking(path, DIVERGED)),
            _ => Ok(()),
        }
    }

    /// As [`Self::require_listing`], for a call that gives the names away or counts on there being none.
    pub(super) fn require_names(&mut self, folder: &str) -> Outcome<()> {
        self.require_listing(folder)?;
        match self.view().and_then(|it| it.listing(folder)) {
            Some(listing) if matches!(listing.access, Access::Denied | Access::Enter) => {
                super::fail(libc::EACCES)
            }
            _ => Ok(()),
        }
    }

    /// Stops the call until the bytes of one of the view's files can be read.
    pub(super) fn require_contents(&mut self, node: &Node) -> Outcome<()> {
        match (self.await_contents(node)?, self.view(), node) {
            (false, Some(view), &Node::Input(id)) if let Some((path, _)) = view.file(id) => {
                Err(changed(view.earlier.users_path(path).unwrap_or(path)))
            }
            _ => self.require_whole(node),
        }
    }

    /// The same, but returns `false` if the file has changed since the submission. Its client then sends no bytes for it.
    pub(super) fn await_contents(&mut self, node: &Node) -> Outcome<bool> {
        let (Some(view), &Node::Input(id)) = (self.view(), node) else { return Ok(true) };
        let Some((path, version)) = view.file(id) else { return Ok(true) };
        if !version.is_readable {
            return super::fail(libc::EACCES);
        }
        if let Some(from) = view.earlier.users_path(path) {
            let is_intact = match view.earlier.was_intact(from) {
                Some(is_intact) => is_intact,
                None => {
                    let users: Option<Entry> = self.await_decoded(&Want::Name(from.into()))?;
                    view.earlier.is_intact(from, users.as_ref())
                }
            };
            is_intact.then_some(()).ok_or_else(|| lacking(path, DIVERGED))?;
        }
        if version.bytes > 0 && view.place(id).is_none() {
            let want = view.earlier.want_for(path).map_err(|why| lacking(path, why))?;
            let nth = self.await_late(&want)?;
            if self.program.files.inputs.len(nth) != version.bytes {
                return Ok(false);
            }
            view.set_place(id, nth);
        }
        Ok(true)
    }

    /// Has this worker learn all that the thread has seen in others, before the thread does anything here.
    pub(in crate::thread) fn require_view(&mut self) -> Outcome<()> {
        if self.state.process.tree.layer.is_known_here || self.view().is_none() {
            return Ok(());
        }
        // A folder comes before what it holds.
        let layer = &self.state.process.tree.layer;
        let (listed, asked) = (layer.listed.clone(), layer.asked.clone());
        for path in listed.union(&asked) {
            if asked.contains(path) {
                self.require_name(path)?;
            }
            if listed.contains(path) {
                self.require_listing(path)?;
            }
        }
        let open = self.state.process.descriptors.files().filter(|it| {
            it.flags & libc::O_PATH == 0
                && it.flags & libc::O_ACCMODE != libc::O_WRONLY
                && matches!(it.node, Node::Input(id) if is_viewed(id))
        });
        for node in Vec::from_iter(open.map(|it| it.node.clone())) {
            self.require_contents(&node)?;
        }
        // They follow from the lengths of the files that it has mapped.
        self.update_guards();
        self.state.process.tree.layer.is_known_here = true;
        Ok(())
    }

    /// What the user should know of a path that the thread missed before it failed. Any other is absent natively too.
    pub(super) fn why_missed(&self, path: &str) -> Option<String> {
        let (inputs, here) = (&self.program.files.inputs, &self.view()?.view.working_folder);
        let name = path.strip_prefix(&child(here, "")).and_then(|it| it.split('/').next());
        let is_absent = |name: &&str| self.find(&child(here, name)).is_err();
        if let Some(sent) = name.filter(is_absent).and_then(|it| inputs.sent_with_name(it)) {
            Some(format!("A job finds an input only by its own path, such as {sent}"))
        } else {
            let text = "It never sees a file that another rank wrote: send that in a message";
            (self.io.ranks() > 1).then(|| text.into())
        }
    }

    /// Stops the thread if the path, which is not UTF-8, is one that its user has. The view spells those with escapes.
    pub(super) fn check_not_in_view(&mut self, path: &[u8]) -> Outcome<()> {
        let Some(view) = self.view() else { return Ok(()) };
        let parts = Vec::from_iter(path.split(|byte| *byte == b'/'));
        let sound = Vec::from_iter(parts.iter().map_while(|it| str::from_utf8(it).ok()));
        let name = parts[sound.len()].escape_ascii().to_string();
        let (folder, path) = (
            self.state.process.tree.current_folder.clone(),
            [&sound[..], &[&name]].concat().join("/"),
        );
        if let Err(stop @ (Stop::Blocked | Stop::Exit(_))) = self.real_path(&folder, &path, false) {
            return Err(stop);
        }
        // It may start from any open folder.
        let folders = self.state.process.descriptors.files().filter_map(|it| match &it.node {
            Node::Folder(folder) => Some(super::tree::join(folder, &path)),
            _ => None,
        });
        let mut found = folders.filter(|it| view.entry(it) == Some(&Entry::Unusable));
        found.next().map_or(Ok(()), |it| Err(unusable(&it, view)))
    }

    pub(super) fn version_of(&self, node: &Node) -> Option<&'static Version> {
        let &Node::Input(id) = node else { return None };
        Some(self.view()?.file(id)?.1)
    }

    /// Whether names may come and go in `folder`, and its files be changed.
    pub(super) fn may_change(&self, folder: &str, view: &ViewFiles) -> bool {
        match view.listing(folder) {
            Some(listing) => listing.access == Access::Write,
            None => {
                self.state.process.tree.made.contains_key(folder)
                    || SCRATCH_FOLDERS.iter().any(|it| is_within(folder, it))
            }
        }
    }

    pub(super) fn may_change_name(&self, path: &str, view: &ViewFiles) -> bool {
        split(path).is_some_and(|(folder, _)| self.may_change(folder, view))
    }
}
