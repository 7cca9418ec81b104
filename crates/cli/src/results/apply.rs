//! Carries out a plan.
//!
//! Invariants: a file is replaced only by a whole one, and only if it is still what the plan found, or the user asked for
//! that. A step that fails costs no other, but nothing is then removed that need not be. No job gives anything a set-id bit.

use super::dating::Dating;
use super::disk::{Disk, Entry, path_of, set_mode, set_time, sync_folder};
use super::draft::{Draft, are_equal};
use super::item::{Found, Item, Survey, is_same_file};
use super::links::Links;
use super::notices::Notice;
use super::ownership::Ownership;
use super::repositories::is_history;
use super::roots::Roots;
use super::steps::{Contents, Mode, Places, Plan, Put, Step};
use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tidewater_client::Error;
use tidewater_model::api::OutputFile;
use tidewater_model::image::Attributes;
use tidewater_model::workspace::Version;

pub struct Applier<'a> {
    pub roots: &'a Roots,
    pub disk: Disk,
    /// Copies a delivered file to a path, and syncs it.
    pub download: &'a dyn Fn(&OutputFile, &Path) -> Result<()>,
    /// Where [appends](super::appends) are noted.
    pub ledgers: Option<PathBuf>,
    pub dating: Dating,
    pub overwrite: bool,
    pub done: Done,
}

#[derive(Default)]
pub struct Done {
    pub notices: Vec<Notice>,
    pub failures: Vec<String>,
    pub places: Places,
    planned_failures: usize,
    /// A repository's file was not replaced, so what the job removed there may be recorded nowhere else.
    has_split_history: bool,
    /// Folders whose names have changed.
    unsynced: BTreeSet<PathBuf>,
    /// Files whose `ctime` was changed here, through another of their names.
    touched: BTreeSet<u64>,
    /// The texts of links that were not made. A link of the user's that has one may have been renamed to it.
    pub(super) left_out: BTreeSet<PathBuf>,
    /// Files that were appended to here, and so have grown under all their names.
    pub(super) grown: BTreeSet<u64>,
}

impl Applier<'_> {
    /// Fails only if the cluster cannot be reached, or the disk cannot be synced.
    pub fn apply(&mut self, plan: Plan, items: &[Item]) -> Result<()> {
        let Plan { mut steps, notices, failures, places } = plan;
        self.dating.begin(&mut steps, items, &self.disk);
        // No second try mends these, so no removal waits for them.
        let planned_failures = failures.len();
        self.done = Done { notices, failures, places, planned_failures, ..Done::default() };
        let has_links = items.iter().any(Item::is_link);
        let links = Links::new(if has_links { items } else { &[] }, self.roots, &self.disk);
        let mut steps = steps.into_iter().peekable();
        while let Some(step) = steps.next() {
            if let Step::Link(first) = step {
                let mut all = vec![first];
                while let Some(Step::Link(put)) = steps.next_if(|it| matches!(it, Step::Link(_))) {
                    all.push(put);
                }
                self.make_links(&links, all);
            } else {
                let (path, outcome) = self.step(step);
                self.note_outcome(&path, outcome)?;
            }
        }
        if self.done.failures.len() == planned_failures {
            self.dating.finish();
        }
        let unsynced = std::mem::take(&mut self.done.unsynced);
        unsynced.iter().try_for_each(|it| sync_folder(it).with_context(|| it.display().to_string()))
    }

    pub(super) fn note_outcome(&mut self, path: &Path, outcome: Result<()>) -> Result<()> {
        match outcome {
            // Every other file would wait as long.
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unreachable { .. })) => {
                return Err(error);
            }
            Err(error) => self.done.failures.push(format!("{}: {error:#}", path.display())),
            Ok(()) => {}
        }
        Ok(())
    }

    fn step(&mut self, step: Step) -> (PathBuf, Result<()>) {
        match step {
            Step::Park { from, to, expected } => {
                // The file is then still in the way of another, and has no copy.
                let parked =
                    self.park(&from, &to, &expected).inspect_err(|_| self.overwrite = false);
                (from, parked)
            }
            Step::Remove { path, is_last: true, .. }
                if self.done.failures.len() > self.done.planned_failures
                    || self.done.has_split_history =>
            {
                self.done.notices.push(Notice::AfterFailure(path.clone()));
                (path, Ok(()))
            }
            Step::Remove { path, expected, .. } => (path.clone(), self.remove(&path, &expected)),
            Step::MakeFolder { path, mode } => {
                (path.clone(), self.make_folder(&path, mode).map(drop))
            }
            Step::Inherit { path, ownership } => (path.clone(), self.inherit(&path, &ownership)),
            Step::Put(put, contents) => (put.path.clone(), self.put(&put, contents)),
            Step::Append { path, parts } => (path.clone(), self.append(&path, &parts)),
            Step::Join { original, names } => (names[0].path.clone(), self.join(original, &names)),
            Step::Stamp { path, inode, mode, modified_ns } => {
                (path.clone(), self.stamp(&path, inode, mode, modified_ns))
            }
            Step::Link(_) => unreachable!("links are made together"),
        }
    }

    /// For a path that is about to be changed.
    pub(super) fn entry(&mut self, path: &Path) -> Result<Entry> {
        ensure!(self.roots.hold(path), "it lies outside the output folder");
        self.dating.touch();
        self.done.unsynced.extend(path.parent().map(Path::to_owned));
        Ok(Entry::at(path)?)
    }

    pub(super) fn is_still(&self, found: &Found, expected: &Found) -> bool {
        match (found, expected) {
            (Found::File(now), Found::File(then)) if self.done.grown.contains(&now.inode) => {
                now.inode == then.inode
            }
            (Found::File(now), Found::File(then)) if self.done.touched.contains(&now.inode) => {
                is_same_file(now, then)
            }
            (Found::Folder(_), Found::Folder(_)) => true,
            _ => found == expected,
        }
    }

    fn touch(&mut self, found: &Found) {
        if let Found::File(version) = found {
            self.done.touched.insert(version.inode);
        }
    }

    fn park(&mut self, from: &Path, to: &Path, expected: &Found) -> Result<()> {
        let (entry, parked) = (self.entry(from)?, self.entry(to)?);
        let _lock = entry.lock_folder();
        ensure!(self.is_still(&entry.found()?, expected), "it was changed during the fetch");
        ensure!(parked.found()? == Found::Absent, "{} is in its way", to.display());
        self.touch(expected);
        Ok(entry.rename_to_free(&parked)?)
    }

    fn remove(&mut self, path: &Path, expected: &Found) -> Result<()> {
        let entry = self.entry(path)?;
        let (_lock, found) = (entry.lock_folder(), entry.found()?);
        if matches!(expected, Found::Link(text) if found == *expected && self.done.left_out.contains(text))
        {
            self.done.notices.push(Notice::LinkStays(path.into()));
        } else if self.is_still(&found, expected) {
            self.touch(&found);
            match entry.remove(matches!(found, Found::Folder(_))) {
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {
                    self.done.notices.push(Notice::NotEmpty(path.into()));
                }
                outcome => outcome?,
            }
        } else if found != Found::Absent {
            self.done.notices.push(Notice::ChangedSince(path.into()));
        }
        Ok(())
    }

    /// Returns it if it is new.
    pub(super) fn make_folder(&mut self, path: &Path, mode: Mode) -> Result<Option<File>> {
        let is_root =
            self.roots.named.iter().chain([&self.roots.output]).any(|it| it.local == path);
        if let Some(above) = path.parent().filter(|_| is_root) {
            let new_levels = above.ancestors().take_while(|it| !it.exists()).count();
            self.done.unsynced.extend(above.ancestors().take(new_levels + 1).map(Path::to_owned));
            std::fs::create_dir_all(above)?;
        }
        self.entry(path)?;
        let made = self.disk.make_folder(path, mode.bits())?;
        if let (Some(folder), Mode::Exact(_)) = (&made, mode) {
            // A disk that has no modes refuses any.
            _ = set_mode(folder, mode.bits() | 0o700);
        }
        Ok(made)
    }

    fn inherit(&mut self, path: &Path, ownership: &Ownership) -> Result<()> {
        Ok(ownership.give_to(&self.entry(path)?.open(OFlags::PATH | OFlags::DIRECTORY, 0)?)?)
    }

    fn stamp(
        &mut self,
        path: &Path,
        inode: Option<u64>,
        mode: Option<u16>,
        ns: Option<i64>,
    ) -> Result<()> {
        let flags = if inode.is_some() { OFlags::PATH } else { OFlags::PATH | OFlags::DIRECTORY };
        let file = self.entry(path)?.open(flags, 0)?;
        let about = file.metadata()?;
        let is_meant = |inode| about.is_file() && about.ino() == inode;
        ensure!(inode.is_none_or(is_meant), "it was changed during the fetch");
        self.done.touched.extend(inode);
        mode.into_iter().try_for_each(|bits| set_mode(&file, bits.into()))?;
        ns.filter(|&it| it != Attributes::from(&about).time_ns())
            .into_iter()
            .for_each(|ns| set_time(&file, ns));
        Ok(())
    }

    fn put(&mut self, put: &Put, contents: Contents) -> Result<()> {
        let mut draft = match contents {
            Contents::Delivered => self.downloaded(put)?,
            Contents::CopyOf(path, version) => self.copied(put, &path, &version)?,
            Contents::Parked(path, version) => return self.unpark(put, &path, &version),
        };
        let place = self.put_draft(put, &mut draft, self.overwrite)?;
        put.unshared_path.iter().try_for_each(|it| self.withdraw(it, &draft, &place))
    }

    /// Frees a name that has the very bytes and time of a `draft`, which is now at another `place`.
    fn withdraw(&mut self, path: &Path, draft: &Draft, place: &Path) -> Result<()> {
        let (found, ours) = (self.disk.found(path), Version::from(&draft.file.metadata()?));
        if matches!(&found, Found::File(it) if it.attributes == ours.attributes)
            && are_equal(&Entry::at(path)?.open(OFlags::RDONLY, 0)?, &draft.file)?
        {
            place.parent().into_iter().try_for_each(sync_folder)?;
            self.remove(path, &found)?;
        }
        Ok(())
    }

    pub(super) fn downloaded(&mut self, put: &Put) -> Result<Draft> {
        let draft = Draft::beside(&self.entry(&put.path)?, put.mode)?;
        (self.download)(&put.item.file, &path_of(&draft.file))?;
        draft.finish(put.mode, put.item.change.modified_ns)?;
        Ok(draft)
    }

    fn copied(&mut self, put: &Put, from: &Path, version: &Version) -> Result<Draft> {
        let original = Entry::at(from)?.open(OFlags::RDONLY, 0)?;
        let draft = Draft::beside(&self.entry(&put.path)?, put.mode)?;
        draft.copy(&original)?;
        let is_unchanged = is_same_file(&Version::from(&original.metadata()?), version);
        ensure!(is_unchanged, "{} was changed during the fetch", from.display());
        if self.roots.is_original(&put.item.path) {
            Ownership::of(&original)?.give_to(&draft.file)?;
        }
        draft.file.sync_all()?;
        let then = put.item.source().map(|(_, it)| it.attributes.time_ns());
        draft.finish(put.mode, put.item.change.modified_ns.or(then))?;
        Ok(draft)
    }

    fn unpark(&mut self, put: &Put, path: &Path, version: &Version) -> Result<()> {
        let (parked, change) = (self.entry(path)?, &put.item.change);
        let now = parked.found()?.as_kept(version, change).context("its original is gone")?;
        // These come first, since nothing tells a later fetch to look at a file that has arrived.
        let mode = Some(change.mode).filter(|&it| u32::from(it) != now.attributes.mode);
        let ns = change.modified_ns.filter(|&it| it != now.attributes.time_ns());
        self.stamp(path, Some(now.inode), mode, ns)?;
        let (place, entry, found, _lock) = self.find_room(put, self.overwrite, |_, _| false)?;
        let renamed = match found {
            Found::Absent => parked.rename_to_free(&entry),
            _ => parked.rename_over(&entry),
        };
        drop(_lock);
        match renamed {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                let Found::File(now) = parked.found()? else { return Err(error.into()) };
                let mut draft = self.copied(put, path, &now)?;
                let place = self.put_draft(put, &mut draft, self.overwrite)?;
                place.parent().into_iter().try_for_each(sync_folder)?;
            }
            outcome => outcome.map(|()| self.note_place(put, &place))?,
        }
        // It is still there if it was copied, or renamed over another of its own names.
        if parked.found()?.as_kept(version, change).is_some() {
            parked.remove(false)?;
        }
        Ok(())
    }

    pub(super) fn put_draft(
        &mut self,
        put: &Put,
        draft: &mut Draft,
        overwrite: bool,
    ) -> Result<PathBuf> {
        let mut kept = None;
        let is_equal = |entry: &Entry, found: &Found| {
            let file = matches!(found, Found::File(_)).then(|| entry.open(OFlags::RDONLY, 0).ok());
            kept = file.flatten().filter(|it| are_equal(it, &draft.file).unwrap_or(false));
            kept.is_some()
        };
        let (place, entry, found, _lock) = self.find_room(put, overwrite, is_equal)?;
        if let (Some(kept), Found::File(version)) = (kept, &found) {
            // `make` must see that the job has run.
            let is_later = |ns: &i64| {
                *ns > version.attributes.time_ns() && !self.roots.done.contains(&put.item.path)
            };
            put.item
                .change
                .modified_ns
                .filter(is_later)
                .into_iter()
                .for_each(|ns| set_time(&kept, ns));
            kept.sync_all()?;
        } else if found == Found::Absent {
            draft.named()?.rename_to_free(&entry)?;
        } else {
            if let Found::File(_) = found {
                Ownership::of(&entry.open(OFlags::PATH, 0)?)?.give_to(&draft.file)?;
            }
            let mut replace = || draft.named()?.rename_over(&entry);
            // A job tells the time of each folder below its own, if it has changed that.
            let output = &self.roots.output;
            let is_below = place.strip_prefix(&output.local).is_ok_and(|it| it.iter().count() > 1);
            match put.replaces.is_some() && output.is_original && is_below {
                true => entry.keeping_folders_time(replace)?,
                false => replace()?,
            }
        }
        self.note_place(put, &place);
        Ok(place)
    }

    /// The first name that is free, may be replaced, or has what is wanted already. Its folder stays locked.
    pub(super) fn find_room(
        &mut self,
        put: &Put,
        overwrite: bool,
        mut is_equal: impl FnMut(&Entry, &Found) -> bool,
    ) -> Result<(PathBuf, Entry, Found, Option<File>)> {
        let (mut place, is_link) = (put.path.clone(), put.item.is_link());
        let lock = self.entry(&place)?.lock_folder();
        loop {
            let entry = self.entry(&place)?;
            let found = entry.found()?;
            let expected = put.replaces.as_ref().filter(|_| place == put.path);
            let gives_way = match found {
                Found::Absent => true,
                _ if put.item.is_tail => false,
                _ if expected.is_some_and(|it| self.is_still(&found, it)) => true,
                Found::Link(_) => overwrite,
                Found::File(_) => overwrite && !is_link,
                _ => false,
            };
            if gives_way {
                self.touch(&found);
            }
            if gives_way || is_equal(&entry, &found) {
                return Ok((place, entry, found, lock));
            }
            place = self.roots.beside(&place);
        }
    }

    pub(super) fn note_place(&mut self, put: &Put, place: &Path) {
        if place != put.path {
            self.done.has_split_history |= is_history(&put.path);
            let (seen, wanted) = (put.item.path.clone(), put.path.clone());
            self.done.notices.push(Notice::InTheWay { seen, wanted, given: place.into() });
        }
        self.done.places.insert((put.item.author(), put.item.path.clone()), place.into());
    }
}
