//! Makes a job's links, once its files and folders are in place.

use super::apply::Applier;
use super::disk::{Disk, Entry, attribute, set_attribute};
use super::draft::{are_equal, passing_name};
use super::item::{Author, Found, Item, Survey};
use super::links::{Decision, Follower, Links};
use super::notices::Notice;
use super::roots::suffixed;
use super::steps::{Mode, Put};
use anyhow::Result;
use rustix::fs::OFlags;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tidewater_client::relinks;
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Base, Edit};
use tidewater_model::output_names::{OutputNames, author};
use tidewater_model::workspace::Version;

/// A mirror's extended attribute, which names its job. Mirrors are never merged.
const MIRROR_MARK: &str = "user.tidewater.mirror";

/// Has changes begin from the files as they are now, if other jobs' fetches have only linked those.
pub fn pass_over_other_fetches(items: &mut [Item], disk: &Disk) {
    let renew = |path: &Path, then: &mut Version| match disk.found(path) {
        Found::File(now) if relinks::differ_by_links(&now, then) => *then = now,
        _ => {}
    };
    for item in items {
        if let Some(Base::File(then)) = &mut item.change.was {
            renew(&item.path, then);
        }
        if let Edit::Kept { from, version } = &mut item.change.edit {
            renew(Path::new(from), version);
        }
    }
}

impl Applier<'_> {
    fn follower<'a>(&'a self, links: &'a Links, author: Author) -> Follower<'a> {
        Follower { links, author, places: &self.done.places, survey: &self.disk }
    }

    pub(super) fn make_links(&mut self, links: &Links, mut all: Vec<Put>) {
        let first =
            BTreeMap::from_iter(all.iter().rev().map(|it| (&*it.item.path, it.item.author())));
        all.sort_by_cached_key(|it| self.follower(links, it.item.author()).order(it.item));
        let mut by_path: BTreeMap<&Path, Vec<&Put>> = BTreeMap::new();
        all.iter().for_each(|it| by_path.entry(&it.item.path).or_default().push(it));
        for put in &all {
            let put = &self.renamed_if_tasks_differ(links, put, &by_path[&*put.item.path]);
            let (item, Edit::Link(target)) = (put.item, &put.item.change.edit) else { continue };
            let key = (item.author(), item.path.clone());
            let other = Some(first[&*item.path]).filter(|it| *it != item.author());
            let other =
                other.and_then(|it| self.done.places.get(&(it, item.path.clone()))).cloned();
            let outcome = match self.follower(links, item.author()).decide(item, &put.path) {
                // A link that threads make alike is made once.
                Decision::Says(text)
                    if let Some(place) =
                        other.as_ref().filter(|it| it.parent() == put.path.parent())
                        && self.disk.found(place) == Found::Link(text.clone()) =>
                {
                    self.done.places.insert(key, place.clone());
                    continue;
                }
                Decision::Says(text) => self.link(put, &text),
                Decision::Mirror { of, entries } => {
                    self.mirror(links, put, &of, entries, &mut Vec::new())
                }
                // An earlier fetch made it, while the link that was renamed to it was still there.
                Decision::LeftOut if self.disk.found(&put.path) == Found::Link(target.into()) => {
                    continue;
                }
                Decision::LeftOut => {
                    let (name, target) = (item.file.name.clone(), target.clone());
                    self.done.left_out.insert(target.clone().into());
                    let replaced = item.change.was.as_ref().map(|_| item.path.clone());
                    self.done.notices.push(Notice::LinkLeftOut { name, target, replaced });
                    self.done.places.remove(&key);
                    continue;
                }
            };
            match outcome {
                Ok(place) => {
                    let clash = other.map(|wanted| Notice::Clash { wanted, given: place.clone() });
                    self.done.notices.extend(clash);
                    self.note_place(put, &place);
                }
                Err(error) => self.done.failures.push(format!("{}: {error:#}", put.path.display())),
            }
        }
        let places = all
            .iter()
            .filter_map(|it| self.done.places.get(&(it.item.author(), it.item.path.clone())));
        let dangling =
            BTreeSet::from_iter(places.filter(|it| it.is_symlink() && !it.exists()).cloned());
        self.done.notices.extend(dangling.into_iter().map(Notice::Dangles));
    }

    /// A disk that has no hard links keeps the copies.
    pub(super) fn join(&mut self, original: Option<PathBuf>, names: &[&Item]) -> Result<()> {
        let places =
            names.iter().filter_map(|it| self.done.places.get(&(it.author(), it.path.clone())));
        let mut places = Vec::from_iter(original.into_iter().chain(places.cloned())).into_iter();
        let open = |entry: &Entry| {
            let file = matches!(entry.found().ok()?, Found::File(_))
                .then(|| entry.open(OFlags::RDONLY, 0))?
                .ok()?;
            Some((Version::from(&file.metadata().ok()?), file))
        };
        let Some((kept, file)) = places.next().and_then(|it| open(&Entry::at(&it).ok()?)) else {
            return Ok(());
        };
        // Other jobs may have seen a file that this one did not write.
        let notes = self.ledgers.as_ref().filter(|_| names[0].source().is_some());
        let notes = notes.map(|it| it.with_file_name(relinks::FOLDER));
        for place in places {
            let entry = self.entry(&place)?;
            let Some((copy, other)) = open(&entry) else { continue };
            if copy.inode == kept.inode
                || copy.attributes != kept.attributes
                || !are_equal(&file, &other)?
            {
                continue;
            }
            let (_lock, spare) = (entry.lock_folder(), passing_name(&entry)?);
            if entry.found()? == Found::File(copy) {
                let link = || {
                    _ = spare.remove(false);
                    spare.name(&file)?;
                    spare.rename_over(&entry).inspect_err(|_| _ = spare.remove(false))
                };
                relinks::noting(notes.as_deref(), &file, || _ = entry.keeping_folders_time(link))?;
            }
        }
        Ok(())
    }

    /// Links of one text are no clash to the plan, but may have to lead to their own tasks' files.
    fn renamed_if_tasks_differ<'a>(&self, links: &Links, put: &Put<'a>, all: &[&Put]) -> Put<'a> {
        let (root, rest) = self.roots.of(&put.item.path);
        let decide = |it: &Put| self.follower(links, it.item.author()).decide(it.item, &put.path);
        let mut others = all.iter().filter(|it| it.item.file.task != put.item.file.task);
        if put.item.change.was.is_some() || put.path != root.local.join(rest) {
            return put.clone();
        }
        let own = decide(put);
        let path =
            match others.any(|it| matches!(own, Decision::Mirror { .. }) || decide(it) != own) {
                true => suffixed(&put.path, &format!(".{}", author(put.item.file.task, 0))),
                false => put.path.clone(),
            };
        Put { path, ..put.clone() }
    }

    fn link(&mut self, put: &Put, text: &Path) -> Result<PathBuf> {
        let is_right = |found: &Found| matches!(found, Found::Link(it) if it.as_os_str() == text);
        let (place, entry, found, _lock) =
            self.find_room(put, self.overwrite, |_, it| is_right(it))?;
        if found == Found::Absent {
            entry.make_link(text, put.item.change.modified_ns)?;
        } else if !is_right(&found) {
            let spare = passing_name(&entry)?;
            _ = spare.remove(false);
            spare.make_link(text, put.item.change.modified_ns)?;
            spare.rename_over(&entry).inspect_err(|_| _ = spare.remove(false))?;
        }
        Ok(place)
    }

    /// `outer` has the folders that are being mirrored around this one, each with its mirror.
    fn mirror(
        &mut self,
        links: &Links,
        put: &Put,
        of: &Path,
        entries: BTreeSet<String>,
        outer: &mut Vec<(PathBuf, PathBuf)>,
    ) -> Result<PathBuf> {
        if let Some((_, mirror)) = outer.iter().find(|it| it.0 == of) {
            return self
                .link(put, &super::roots::path_from(put.path.parent().unwrap_or(mirror), mirror));
        }
        let job = self.roots.job.to_string();
        let mut place = put.path.clone();
        if put.replaces.as_ref().is_some_and(|it| self.is_still(&self.disk.found(&place), it)) {
            self.entry(&place)?.remove(false)?;
        }
        while attribute(&place, MIRROR_MARK).is_none_or(|it| it != job.as_bytes()) {
            if let Some(folder) =
                self.make_folder(&place, Mode::LessUmask(OutputFile::USUAL_FOLDER_MODE))?
            {
                // On a disk without such attributes, a later mirror goes beside this one.
                _ = set_attribute(&folder, MIRROR_MARK, job.as_bytes());
                break;
            }
            place = self.roots.beside(&place);
        }
        outer.push((of.into(), place.clone()));
        let mut names = OutputNames::default();
        for name in entries {
            let Some(own) = names.choose(&name, "link", |_| false) else { continue };
            let inner = Put { path: place.join(own.concat()), replaces: None, ..put.clone() };
            match self.follower(links, put.item.author()).decide_entry(&of.join(name), &inner.path)
            {
                Decision::Says(text) => _ = self.link(&inner, &text)?,
                Decision::Mirror { of, entries } => {
                    _ = self.mirror(links, &inner, &of, entries, outer)?
                }
                Decision::LeftOut => {}
            }
        }
        outer.pop();
        Ok(place)
    }
}
