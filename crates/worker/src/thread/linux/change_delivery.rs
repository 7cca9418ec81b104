//! Delivers how the thread's [layer](super::layer) differs from the job's view, as one [`Change`] for each path.
//!
//! The times of the view's own folders go first, and then removals. Any other change follows its path's other records, so a file that has one is whole.

use super::attributes::identify;
use super::processes::Life;
use super::signals::Disposition;
use super::tree::{Node, Tree, delivered_name, inside};
use super::view::is_scratch;
use crate::thread::{Next, Outcome, Stop, Thread, ready};
use crate::view_files::id_of;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::api::STATUS_TIDEWATER_FAILED;
use tidewater_model::changes::{Base, Change, Edit};
use tidewater_model::workspace::{Entry, Version};
use tidewater_model::{Exit, stored};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Changes {
    /// The written files that have only been appended to, each with the path and the length that it began with.
    appended: BTreeMap<u64, (String, u64)>,
    /// Of the first name that is left.
    is_metadata_handed_over: bool,
    /// The last folder whose time has been handed over, and whether that was the last of all.
    last_dated: String,
    are_folder_times_handed_over: bool,
    /// The paths that the view's changed folders had there, by their inode numbers. It is filled as the delivery begins.
    first_paths: BTreeMap<u64, String>,
    /// Of each written file that has several, as far as they have been handed over.
    first_names: BTreeMap<u64, String>,
    /// By each written file that began with the bytes of one of the view's, the path of that.
    originals: BTreeMap<u64, String>,
    /// The names in scratch that one of the view's files has had, each with that file's path.
    /// A file that is found under one in the end has been written in its place.
    scratch_names: BTreeMap<String, String>,
    /// One name of each of the view's files that has none left outside scratch. It is filled as the delivery begins.
    only_copies: Option<BTreeSet<String>>,
}

/// A larger file that was only touched is taken for data, which is not worth a copy.
const LARGEST_MARKER_BYTES: u64 = 1 << 20;

/// A remote input is in the view, but not on its user's machine.
fn is_local(version: &Version) -> bool {
    version.changed_ns != 0
}

impl Thread {
    fn changes(&mut self) -> &mut Changes {
        &mut self.state.process.tree.layer.changes
    }

    /// The file has just been made, for a descriptor with `O_APPEND`.
    pub(super) fn note_new_for_appending(&mut self, file: u64, path: &str) {
        // A file that was removed and made again is a new one, however short the old one was.
        if self.view().is_some_and(|it| it.entry(path).is_none()) {
            self.note_appending(file, path);
        }
    }

    /// The file has just been copied up, for a descriptor with `O_APPEND`.
    pub(super) fn note_appending(&mut self, file: u64, path: &str) {
        let tree = &self.state.process.tree;
        let (contents, at) = (&tree.contents, tree.contents[&file].len);
        let is_named = |it: &u64| contents.get(it).is_some_and(|it| it.named);
        let gone =
            Vec::from_iter(tree.layer.changes.appended.keys().copied().filter(|it| !is_named(it)));
        gone.into_iter().for_each(|it| self.note_rewriting(it));
        let has_old_bytes = at + self.bytes_before_tail(file) > 0;
        if self
            .view()
            .is_some_and(|it| it.entry(path).is_none() || has_old_bytes || self.was_empty(path))
        {
            self.changes().appended.insert(file, (path.into(), at));
        }
    }

    fn was_empty(&self, path: &str) -> bool {
        matches!(self.view().and_then(|it| it.entry(path)), Some(Entry::File(it)) if it.bytes == 0)
    }

    pub(super) fn note_original(&mut self, file: u64, id: usize) {
        let path = self.view().and_then(|it| it.file(id)).map(|it| (file, it.0.into()));
        self.changes().originals.extend(path);
    }

    /// All at or below `from` is about to be renamed.
    pub(super) fn note_moves_to_scratch(&mut self, from: &str, to: &str) {
        let made = &self.state.process.tree.made;
        let moved = made.get_key_value(from).into_iter().chain(made.range(inside(from)));
        let moved = moved.filter_map(|(path, node)| {
            let new = format!("{to}{}", &path[from.len()..]);
            is_scratch(&new, &self.program.files.inputs).then_some(())?;
            Some((new, self.users_file_behind(Some(path), node)?))
        });
        self.keep_scratch_names(Vec::from_iter(moved));
    }

    /// The node is about to get one more name.
    pub(super) fn note_link_in_scratch(&mut self, node: &Node, path: &str) {
        if is_scratch(path, &self.program.files.inputs)
            && let Some(from) = self.users_file_behind(None, node)
        {
            self.keep_scratch_names(vec![(path.into(), from)]);
        }
    }

    /// Names that have gone are kept for a while, since some editors remove a file before they write it anew.
    fn keep_scratch_names(&mut self, new: Vec<(String, String)>) {
        let Tree { made, layer, .. } = &mut self.state.process.tree;
        if !new.is_empty() && layer.changes.scratch_names.len() > 2 * made.len() + 64 {
            layer.changes.scratch_names.retain(|path, _| made.contains_key(path));
        }
        layer.changes.scratch_names.extend(new);
    }

    /// The path of the view's file that the node is, began as, or has replaced under the name `path`.
    fn users_file_behind(&self, path: Option<&str>, node: &Node) -> Option<String> {
        let (view, changes) = (self.view()?, &self.state.process.tree.layer.changes);
        match node {
            Node::Input(id) => view.file(*id).map(|it| it.0.into()),
            Node::Written(file) => changes.originals.get(file).cloned().or_else(|| {
                let path = path?;
                let is_users = matches!(self.base(path), Some(Base::File(_)));
                changes.scratch_names.get(path).cloned().or_else(|| is_users.then(|| path.into()))
            }),
            _ => None,
        }
    }

    /// What was written in the place of a file that has no name left counts as having begun as that file.
    fn note_replacements_in_scratch(&mut self) {
        let made = &self.state.process.tree.made;
        let mut seen =
            BTreeSet::from_iter(made.values().filter_map(|it| self.users_file_behind(None, it)));
        let Tree { made, layer, .. } = &mut self.state.process.tree;
        let Changes { originals, scratch_names, .. } = &mut layer.changes;
        for (path, from) in std::mem::take(scratch_names) {
            if let Some(Node::Written(file)) = made.get(&path)
                && !originals.contains_key(file)
                && seen.insert(from.clone())
            {
                originals.insert(*file, from);
            }
        }
    }

    pub(super) fn note_rewriting(&mut self, file: u64) {
        self.changes().appended.remove(&file);
    }

    pub(super) fn base(&self, path: &str) -> Option<Base> {
        match self.view()?.entry(path)? {
            Entry::File(version) => is_local(version).then_some(Base::File(*version)),
            Entry::Folder(attributes) => Some(Base::Folder(*attributes)),
            Entry::Link(target, _) => Some(Base::Link(target.clone())),
            Entry::Unusable => None,
        }
    }

    /// Removing or dating a file that has changed since the submission does nothing, but its user must be told so.
    fn disowned_base(&self, path: &str) -> Option<Base> {
        let Entry::File(version) = self.view()?.entry(path)? else { return None };
        version.is_disowned().then_some(Base::File(*version))
    }

    /// The view's files at or below `from` are about to be named `to` as well. Those whose bytes must then be delivered
    /// are copied now, so that it is this call which waits, or is refused the storage, and not the exit.
    pub(super) fn copy_up_to_rename(
        &mut self,
        from: &str,
        to: &str,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let made = &self.state.process.tree.made;
        let nodes = made.get(from).into_iter().chain(made.range(inside(from)).map(|it| it.1));
        let nodes = Vec::from_iter(nodes.cloned());
        nodes.iter().try_for_each(|it| self.require_whole(it))?;
        nodes.iter().for_each(|it| self.note_use_for_ranks(it));
        let ids =
            nodes.iter().filter_map(|it| if let &Node::Input(id) = it { Some(id) } else { None });
        let ids = BTreeSet::from_iter(ids.filter(|&id| self.needs_bytes_as(id, to)));
        for id in ids {
            // It may have been copied as a hard link of an earlier one.
            if self.state.process.tree.made.values().any(|it| *it == Node::Input(id)) {
                self.copy_up(id, u64::MAX, fx)?;
            }
        }
        Ok(())
    }

    /// Whether a file of the view could be delivered under this other path only with its bytes.
    pub(super) fn needs_bytes_as(&self, id: usize, path: &str) -> bool {
        let file = self.view().and_then(|view| view.file(id));
        file.zip(delivered_name(path, &self.program.files.inputs)).is_some_and(
            |((from, version), name)| {
                let is_published = self.program.job.spec.publishes && !name.starts_with('/');
                from != path && (is_published || !is_local(version) || version.is_earlier())
            },
        )
    }

    /// Whether it is one of the user's files that is to be published for its new time alone, as after `touch done`.
    /// Its bytes must have come with the job, since asking for them could fail a job that has succeeded.
    fn is_touched_marker(&self, id: usize, path: &str) -> bool {
        let Some((_, version)) = self.view().and_then(|it| it.file(id)) else { return false };
        let inputs = &self.program.files.inputs;
        let was_sent = self.view().is_some_and(|it| it.place(id).is_some())
            && inputs.late_address(id).is_none();
        let time_ns = self.delivered_time_ns(&Node::Input(id));
        self.program.job.spec.publishes
            && is_local(version)
            && time_ns.is_some_and(|it| it != version.attributes.time_ns())
            && (version.bytes == 0 || was_sent && version.bytes <= LARGEST_MARKER_BYTES)
            && delivered_name(path, inputs).is_some_and(|it| !it.starts_with('/'))
    }

    /// A renamed file needs its bytes if it is to be published, or if its user does not have them.
    pub(in crate::thread) fn copy_up_renamed(&mut self, fx: &mut Effects) -> Outcome<()> {
        let Some(view) = self.view() else { return Ok(()) };
        self.require_view()?;
        let renamed = self.state.process.tree.made.iter().filter_map(|(path, node)| {
            let &Node::Input(id) = node else { return None };
            (self.needs_bytes_as(id, path) || self.is_touched_marker(id, path))
                .then_some((id, view.file(id)?.0))
        });
        for (id, from) in BTreeMap::from_iter(renamed) {
            let times = self.times_of(&Node::Input(id));
            match self.copy_up(id, u64::MAX, fx) {
                Ok(file) => {
                    self.system.file_times.forget(&Node::Written(file));
                    self.system.file_times.by_node.insert(Node::Written(file), times);
                }
                Err(Stop::Errno(errno)) => {
                    let error = std::io::Error::from_raw_os_error(errno);
                    let reason =
                        Some(format!("it renamed {from}, which cannot be copied: {error}"));
                    return Err(Stop::Exit(Exit { status: 127, reason }));
                }
                Err(stop) => return Err(stop),
            }
        }
        Ok(())
    }

    /// A shared input is its user's own file, but has no version from which a change could begin.
    pub(in crate::thread) fn explain_unchanged_shared_inputs(&mut self) {
        let (tree, inputs) = (&self.state.process.tree, &self.program.files.inputs);
        let is_dropped = |path: &&String| {
            inputs.is_shared_at(id_of(path), path)
                && tree.made.get(*path).is_none_or(|it| *it == Node::Input(id_of(path)))
        };
        if let Some(path) = self.view().and_then(|_| tree.hidden.iter().find(is_dropped)).cloned() {
            self.notice_at_once("shared", || {
                format!("{path} stays as it is, since removing, renaming or dating a file:// input, or setting its mode, does not come back; for that, give --input its path")
            });
        }
    }

    /// What its user has at a hidden path, if the thread has left nothing there.
    pub(super) fn removed_base(&self, path: &str) -> Option<Base> {
        let (None | Some(Node::Object(_))) = self.state.process.tree.made.get(path) else {
            return None;
        };
        self.base(path).or_else(|| self.disowned_base(path))
    }

    /// Must come before any name is handed over.
    pub(super) fn hand_over_removals(&mut self, fx: &mut Effects) -> Outcome<()> {
        if self.view().is_some() && self.changes().only_copies.is_none() {
            self.note_replacements_in_scratch();
            self.changes().only_copies = Some(self.find_only_copies());
        }
        self.hand_over_folder_times(fx)?;
        while self.view().is_some()
            && let Some(path) = self.state.process.tree.hidden.first().cloned()
        {
            if !self.state.process.tree.layer.took_job_link_for_own
                && let was @ Some(_) = self.removed_base(&path)
            {
                self.hand_over(&path, Change::new(was, Edit::Removed, 0, None), fx)?;
            }
            if let Some(Base::Folder(_)) = self.base(&path) {
                self.changes().first_paths.insert(identify(&Node::Folder(path.clone())).0, path);
            }
            self.state.process.tree.hidden.pop_first();
        }
        Ok(())
    }

    fn find_only_copies(&self) -> BTreeSet<String> {
        let tree = &self.state.process.tree;
        let users = tree.made.iter().filter(|(_, node)| match node {
            Node::Written(file) => tree.layer.changes.originals.contains_key(file),
            other => matches!(other, Node::Input(_)),
        });
        let (delivered, dropped): (Vec<_>, Vec<_>) =
            users.partition(|it| delivered_name(it.0, &self.program.files.inputs).is_some());
        let mut dropped = BTreeMap::from_iter(dropped.into_iter().map(|(path, node)| (node, path)));
        delivered.into_iter().for_each(|(_, node)| _ = dropped.remove(node));
        dropped.into_values().cloned().collect()
    }

    /// The user's only copy of a file is no scratch, wherever it was moved. What the thread has written in it there is,
    /// so it is then saved as its user had it, under a name that says so.
    fn rescue(&self, path: &str, node: &Node) -> Option<(String, Change)> {
        let tree = &self.state.process.tree;
        tree.layer.changes.only_copies.as_ref()?.get(path)?;
        let Node::Written(file) = node else {
            return Some((path.into(), self.change(path, node)?));
        };
        let from = tree.layer.changes.originals.get(file)?.clone();
        let Base::File(version) = self.base(&from)? else { return None };
        let mut name = format!("{path}.original");
        while tree.made.contains_key(&name) {
            name.push('_');
        }
        let mode = version.attributes.mode as u16 & 0o777;
        Some((name, Change::new(None, Edit::Kept { from, version }, mode, None)))
    }

    /// Of the folders below the working folder that have changed only in having names made or removed in them.
    fn hand_over_folder_times(&mut self, fx: &mut Effects) -> Outcome<()> {
        if self.view().is_none() || self.changes().are_folder_times_handed_over {
            return Ok(());
        }
        let last = Node::Folder(self.changes().last_dated.clone());
        let dated =
            self.system.file_times.by_node.keys().filter(|it| **it > last).filter_map(|node| {
                let Node::Folder(path) = node else { return None };
                let name = delivered_name(path, &self.program.files.inputs)?;
                let change = self.change(path, node)?;
                let Some(Base::Folder(then)) = change.was else { return None };
                let is_dated = change.modified_ns.is_some_and(|it| it != then.time_ns());
                (is_dated
                    && !name.starts_with('/')
                    && !self.state.process.tree.hidden.contains(path))
                .then(|| (path.clone(), change))
            });
        for (path, change) in Vec::from_iter(dated) {
            self.hand_over(&path, change, fx)?;
            self.changes().last_dated = path;
        }
        self.changes().are_folder_times_handed_over = true;
        Ok(())
    }

    /// All that follows the bytes of the first name that is left.
    pub(super) fn hand_over_change(&mut self, fx: &mut Effects) -> Outcome<()> {
        if !self.changes().is_metadata_handed_over {
            self.hand_over_metadata(fx)?;
            self.changes().is_metadata_handed_over = true;
        }
        if let Some((path, node @ &Node::Written(file))) =
            self.state.process.tree.made.first_key_value()
            && self.view().is_some()
            && self.modes.names(node) > 1
        {
            let path = path.clone();
            self.changes().first_names.entry(file).or_insert(path);
        }
        if let Some((path, node)) = self.state.process.tree.made.first_key_value() {
            if let Some((name, change)) = self.rescue(path, node) {
                self.hand_over_as(name, change, fx)?;
            } else if let Some(change) = self.change(path, node) {
                self.hand_over(&path.clone(), change, fx)?;
            }
        }
        self.changes().is_metadata_handed_over = false;
        Ok(())
    }

    fn change(&self, path: &str, node: &Node) -> Option<Change> {
        let (view, mut was) = (self.view()?, self.base(path));
        let bits = if let Node::Folder(_) = node { 0o1777 } else { 0o777 };
        let mode = self.permissions(node).unwrap_or(0) as u16 & bits;
        let modified_ns = self.delivered_time_ns(node);
        // A remote input has no base, and publishing compares the bytes that it began with.
        let can_be_checked = was.is_some() || self.program.job.spec.publishes;
        let edit = match node {
            Node::Written(file) => match self.state.process.tree.layer.changes.appended.get(file) {
                Some(&(ref began, at)) if began == path && (at == 0 || can_be_checked) => {
                    Edit::Appended { at }
                }
                _ => Edit::Written,
            },
            Node::Input(id) => {
                let (from, &version) = view.file(*id)?;
                let is_as_it_was = version.attributes.mode == u32::from(mode)
                    && modified_ns.is_none_or(|it| it == version.attributes.time_ns());
                if from == path && is_as_it_was {
                    return None;
                } else if !is_local(&version) {
                    was = Some(self.disowned_base(path).filter(|_| from == path)?);
                }
                Edit::Kept { from: from.into(), version }
            }
            Node::Link { target, .. } => Edit::Link(target.to_string()),
            Node::Folder(_) => Edit::Folder,
            _ => return None,
        };
        let changes = &self.state.process.tree.layer.changes;
        let first_name = match node {
            Node::Folder(_) => {
                changes.first_paths.get(&self.inode_of(node)).filter(|it| *it != path)
            }
            Node::Written(file) => changes.first_names.get(file),
            _ => None,
        };
        let first_name = first_name.cloned();
        Some(Change { first_name, ..Change::new(was, edit, mode, modified_ns) })
    }

    /// See [`Change::is_interrupted`].
    fn is_interrupted(&mut self) -> bool {
        let is_stopped = match &self.state.next {
            Next::Exit(exit) => exit.status == STATUS_TIDEWATER_FAILED && exit.reason.is_some(),
            // Its removals are missing, and it has no exit by which to say so.
            _ if self.state.process.tree.layer.took_job_link_for_own => return true,
            _ => true,
        };
        let living = self.system.processes.all().filter(|it| it.life != Life::Ended);
        is_stopped
            && Vec::from_iter(living.map(|it| it.number)).into_iter().any(|number| {
                matches!(self.signals_of(number).disposition(libc::SIGTERM), Disposition::Handle(_))
            })
    }

    fn hand_over(&mut self, path: &str, change: Change, fx: &mut Effects) -> Outcome<()> {
        let name = delivered_name(path, &self.program.files.inputs);
        name.map_or(Ok(()), |name| self.hand_over_as(name, change, fx))
    }

    fn hand_over_as(&mut self, name: String, change: Change, fx: &mut Effects) -> Outcome<()> {
        let change = Change { is_interrupted: self.is_interrupted(), ..change };
        ready(self.io.try_write(&Stream::Change(name), &stored::encode(&change), fx)).map(drop)
    }
}
