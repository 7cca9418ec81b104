//! Decides what to do with a job's changes, given what is on this machine now. It does no I/O of its own.
//!
//! Invariants:
//! - Nothing is replaced, removed or renamed unless it is the very version that the job began from.
//! - What several threads left at one path all survives. Where they agree, it is done once.
//! - A file whose new name cannot be made keeps its old one.
//! - The plan for a folder that has had all or some of these changes does only the rest, even if one has since been undone.

use super::item::{Author, Found, Item, Survey};
use super::notices::Notice;
use super::roots::{Roots, suffixed};
use super::steps::{Contents, Mode, Plan, Put, Step};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Base, Edit};
use tidewater_model::output_names::{OutputNames, author, may_be_changed};

pub(super) struct Planner<'a, 'p> {
    pub roots: &'p Roots,
    pub survey: &'p dyn Survey,
    pub by_path: BTreeMap<&'a Path, Vec<&'a Item>>,
    /// Paths that will be free by the time that anything is made.
    pub freed: BTreeSet<&'a Path>,
    /// Files that must stay, since a rename of them is not made.
    pub pinned: BTreeSet<&'a Path>,
    /// See [`Self::harmless_repositories`].
    pub carried: BTreeSet<&'a Path>,
    names: BTreeMap<PathBuf, OutputNames>,
    folders: BTreeMap<PathBuf, Mode>,
    pub plan: Plan<'a>,
}

pub fn plan<'a>(items: &'a [Item], roots: &Roots, survey: &dyn Survey) -> Plan<'a> {
    let (by_path, freed, pinned, carried, names, folders, plan) = Default::default();
    let mut planner =
        Planner { roots, survey, by_path, freed, pinned, carried, names, folders, plan };
    // A folder's time is no reason to keep it from a thread that removes it.
    let taken = BTreeSet::from_iter(items.iter().filter(|it| !it.is_folder()).map(|it| &it.path));
    let mut items =
        Vec::from_iter(items.iter().filter(|it| !it.is_only_dated() || !taken.contains(&it.path)));
    items.sort_by_cached_key(|&it| {
        (may_be_changed(&roots.of(&it.path).1.to_string_lossy()), it.author(), &it.path)
    });
    for &item in &items {
        planner.by_path.entry(&item.path).or_default().push(item);
    }
    planner.carried = planner.harmless_repositories();
    let closings = planner.open_folders();
    let sources = planner.park_renamed_files();
    let last_removals = planner.remove();
    let (mut renames, mut files, mut links) = (Vec::new(), Vec::new(), Vec::new());
    let mut appends: BTreeMap<&Path, Vec<Put>> = BTreeMap::new();
    let left =
        BTreeMap::from_iter(planner.by_path.iter().map(|(&path, all)| (path, Left::of(all))));
    for item in items.into_iter().filter(|it| !it.is_removal() && !it.is_only_stamped()) {
        let left = &left[&*item.path];
        let twin = left.first_alike(item).filter(|first| first.author() != item.author());
        if let Some(first) = twin {
            let place = planner.plan.places.get(&(first.author(), item.path.clone())).cloned();
            planner.plan.places.extend(place.map(|it| ((item.author(), item.path.clone()), it)));
        } else if left.are_appends && planner.may_append(item) {
            let put = planner.place_part(item, appends.get(&*item.path).map(|it| &it[0]));
            appends.entry(&item.path).or_default().push(put);
        } else if !sources.is_left_out(item) {
            let put = planner.place(item, left.yielder(item));
            planner.plan.notices.extend(item.is_tail.then(|| Notice::OnlyTail(put.path.clone())));
            match item.change.edit {
                Edit::Folder => {}
                Edit::Link(_) => links.push(Step::Link(put)),
                Edit::Kept { .. } => renames.push(put),
                _ => files.push(Step::Put(put, Contents::Delivered)),
            }
        }
    }
    let (renames, relinks) = planner.finish_renames(sources, renames);
    let stamps = planner.stamp(&left);
    let mut heirs = planner.renamed_folders();
    let Planner { mut plan, mut folders, by_path, .. } = planner;
    // A rename that cannot be made needs no folder.
    let placed = by_path.values().flatten().filter(|it| !it.is_removal() && !it.is_only_stamped());
    let placed = placed.filter_map(|it| plan.places.get(&(it.author(), it.path.clone())));
    let needed = BTreeSet::from_iter(placed.flat_map(|it| it.ancestors()));
    folders.retain(|it, _| needed.contains(&**it));
    for (path, mode) in folders {
        plan.steps.push(Step::MakeFolder { path: path.clone(), mode });
        let heir = heirs.remove_entry(&path);
        plan.steps.extend(heir.map(|(path, ownership)| Step::Inherit { path, ownership }));
    }
    plan.steps.extend(heirs.into_iter().map(|(path, ownership)| Step::Inherit { path, ownership }));
    plan.steps.extend(renames.into_iter().chain(files));
    for parts in appends.into_values() {
        plan.steps.push(Step::Append { path: parts[0].path.clone(), parts });
    }
    let mut joins = BTreeMap::<_, Vec<_>>::new();
    for &item in by_path.values().flatten().filter(|it| !roots.done.contains(&it.path)) {
        item.shared_name()
            .into_iter()
            .for_each(|it| joins.entry((item.author(), it)).or_default().push(item));
    }
    // What is appended to is still the user's file, which may have more names.
    joins.values_mut().for_each(|all| all.sort_by_key(|it| !it.is_append()));
    plan.steps.extend(joins.into_values().map(|names| Step::Join { original: None, names }));
    // The names of a file are equal only once all have their modes and times.
    plan.steps.extend(
        links.into_iter().chain(last_removals).chain(stamps).chain(relinks).chain(closings),
    );
    plan
}

/// What all threads left at one path.
struct Left<'a> {
    /// The first thread's for each file that was renamed to it.
    renamed: BTreeMap<&'a Path, &'a Item>,
    /// The lowest of each task.
    threads: BTreeMap<Option<u32>, u64>,
    are_appends: bool,
    is_disputed: bool,
    is_only_stamped: bool,
}

impl<'a> Left<'a> {
    fn of(all: &[&'a Item]) -> Self {
        let made = || all.iter().copied().filter(|it| !it.is_removal() && !it.is_only_stamped());
        let renamed = made().rev().filter_map(|it| Some((it.source()?.0, it))).collect();
        let first = made().next();
        let agrees = |it: &Item| {
            let is_delivered = matches!(it.change.edit, Edit::Written | Edit::Appended { .. });
            first.is_some_and(|first| first.change.edit == it.change.edit) && !is_delivered
        };
        Self {
            renamed,
            threads: made().rev().map(Item::author).collect(),
            are_appends: made().all(Item::is_append),
            is_disputed: !made().skip(1).all(agrees),
            is_only_stamped: first.is_none(),
        }
    }

    /// Whose name the item gets, if it must leave its own. No thread has the better claim to a file of the user's, and no
    /// task to a new name, as in publishing. Of one task's threads, the lowest stands for the task.
    fn yielder(&self, item: &Item) -> Option<Author> {
        let (task, thread) = item.author();
        let is_lowest = self.threads.get(&task) == Some(&thread);
        (self.is_disputed && !item.is_folder())
            .then_some((task, if is_lowest && self.threads.len() > 1 { 0 } else { thread }))
    }

    fn first_alike(&self, item: &Item) -> Option<&'a Item> {
        self.renamed.get(item.source()?.0).copied()
    }
}

impl<'a> Planner<'a, '_> {
    /// A read-only folder that the job has changed is writable meanwhile. The steps that give those their modes are returned.
    fn open_folders(&mut self) -> Vec<Step<'a>> {
        let mut closings = Vec::new();
        for (&path, all) in self.by_path.iter().filter(|it| self.roots.is_original(it.0)) {
            let first = all.iter().find_map(|it| match &it.change.was {
                Some(Base::Folder(then)) => Some(then.mode as u16),
                _ => None,
            });
            let last = all.iter().find(|it| it.is_folder()).map(|it| it.change.mode);
            let closed =
                Vec::from_iter(first.into_iter().chain(last).filter(|it| it & 0o700 != 0o700));
            if closed.is_empty()
                || !self.may_remove(path, true)
                || self.guarded_part(path, true).is_some() && last.is_some()
            {
                continue;
            }
            let stamp = |mode| Step::Stamp {
                path: path.into(),
                inode: None,
                mode: Some(mode),
                modified_ns: None,
            };
            match self.survey.found(path) {
                Found::Folder(now) if self.roots.done.contains(path) => {
                    if now.mode & 0o700 != 0o700 {
                        self.plan.steps.push(stamp(now.mode as u16 | 0o700));
                        closings.push(stamp(now.mode as u16));
                    }
                    continue;
                }
                Found::Folder(now)
                    if closed.iter().any(|it| u32::from(it | 0o700) == now.mode | 0o700) =>
                {
                    self.plan.steps.push(stamp(now.mode as u16 | 0o700));
                }
                Found::Absent if first.is_none() => {}
                _ => continue,
            }
            closings.extend(last.map(stamp));
        }
        closings.into_iter().rev().collect()
    }

    /// Removals that make way are planned at once. The others are returned.
    fn remove(&mut self) -> Vec<Step<'a>> {
        let changes_kind = |all: &Vec<&Item>| {
            let was_folder = matches!(all[0].change.was, Some(Base::Folder(_)));
            let mut left = all.iter().filter(|it| !it.is_removal()).peekable();
            left.peek().is_some() && left.all(|it| it.is_folder() != was_folder)
        };
        let mut last = Vec::new();
        for (path, all) in self.by_path.clone().into_iter().rev() {
            let Some(was) = &all[0].change.was else { continue };
            let removals = all.iter().filter(|it| it.is_removal()).count();
            if self.freed.contains(path) || self.pinned.contains(path) {
                continue;
            } else if removals < all.len() && !changes_kind(&all) {
                let is_disputed = removals > 0 && self.roots.is_original(path);
                self.plan.notices.extend(is_disputed.then(|| Notice::StillWanted(path.into())));
                continue;
            }
            let is_in_the_way = |it| self.by_path.get(it).is_some_and(changes_kind);
            let is_last = !path.ancestors().any(is_in_the_way);
            let expected = self.survey.found(path);
            let notice = match () {
                _ if expected == Found::Absent || self.roots.done.contains(path) => continue,
                _ if removals == 0 && !expected.is(was) => continue,
                _ if !self.roots.is_original(path) => Notice::NotApplied,
                _ if !expected.is(was) => Notice::ChangedSince,
                _ if !self.may_remove(path, matches!(was, Base::Folder(_))) => Notice::Guarded,
                _ if self.is_in_pinned_repository(path) => continue,
                _ => {
                    self.freed
                        .extend((!is_last && !matches!(was, Base::Folder(_))).then_some(path));
                    let steps = if is_last { &mut last } else { &mut self.plan.steps };
                    steps.push(Step::Remove { path: path.into(), expected, is_last });
                    continue;
                }
            };
            self.plan.notices.push(notice(path.into()));
        }
        last
    }

    fn may_append(&self, item: &Item) -> bool {
        self.roots.is_original(&item.path) && self.guarded_part(&item.path, false).is_none()
    }

    fn place_part(&mut self, item: &'a Item, first: Option<&Put<'a>>) -> Put<'a> {
        let Some(first) = first else { return Put { replaces: None, ..self.place(item, None) } };
        self.plan.places.insert((item.author(), item.path.clone()), first.path.clone());
        let path = suffixed(&first.path, &format!(".{}", self.name_of(item.author())));
        Put { item, path, replaces: None, mode: self.mode_of(item), unshared_path: None }
    }

    fn name_of(&self, (task, thread): Author) -> String {
        author(task.filter(|_| self.roots.job.task.is_none()), thread)
    }

    fn mode_of(&self, item: &Item) -> Mode {
        match self.roots.is_original(&item.path) && item.file.change.is_some() {
            true => Mode::Exact(item.change.mode),
            false => Mode::LessUmask(item.change.mode),
        }
    }

    /// Chooses its name, and plans the folders that lead there.
    fn place(&mut self, item: &'a Item, yielder: Option<Author>) -> Put<'a> {
        let (author, (root, rest)) = (self.name_of(item.author()), self.roots.of(&item.path));
        let natural = root.local.join(rest);
        let was = item.change.was.as_ref().filter(|_| root.is_original);
        let has_rival_task = || {
            let mut all = self.by_path[&*item.path].iter();
            all.any(|it| it.file.task != item.file.task && !it.is_removal())
        };
        let yielder = yielder.filter(|_| was.is_some() || has_rival_task());
        let name =
            yielder.map_or(rest.into(), |it| suffixed(rest, &format!(".{}", self.name_of(it))));
        let carried_levels = self.carried_part(&item.path).map_or(0, |it| it.iter().count());
        let outer = name.ancestors().nth(carried_levels).unwrap_or(&name);
        let (carried, name) = (name.strip_prefix(outer).unwrap_or(outer), outer.to_string_lossy());
        let (survey, names) = (self.survey, self.names.entry(root.local.clone()).or_default());
        let is_users = |it: &Path| root.is_guarded(it, rest, survey);
        let is_folder = item.is_folder() || carried != Path::new("");
        let mut parts = names.choose_for(&name, is_folder, &author, is_users).unwrap_or_default();
        parts.extend(carried.iter().map(|it| it.to_string_lossy().into()));
        let wanted = parts.iter().fold(root.local.clone(), |path, part| path.join(part));

        let usual = Mode::LessUmask(OutputFile::USUAL_FOLDER_MODE);
        if root.local == self.roots.aside.local {
            self.folders.insert(self.roots.output.local.clone(), usual);
        }
        self.folders.entry(root.local.clone()).or_insert(usual);
        let (mut seen, mut path) = (root.seen.clone(), root.local.clone());
        for (nth, (own, part)) in rest.iter().zip(&parts).enumerate() {
            if nth > 0 || root.only.is_none() {
                self.plan.places.insert((item.author(), seen.clone()), path.clone());
            }
            seen.push(own);
            path.push(part);
            if nth + 1 < parts.len() || item.is_folder() {
                while !self.freed.contains(&*path)
                    && !matches!(survey.found(&path), Found::Absent | Found::Folder(_))
                {
                    path = self.roots.beside(&path);
                }
                let told =
                    self.by_path.get(&*seen).and_then(|all| all.iter().find(|it| it.is_folder()));
                let given = item.file.folder_modes.get(nth).filter(|_| item.file.change.is_none());
                let mode = told.map(|it| self.mode_of(it)).or(given.map(|&it| Mode::LessUmask(it)));
                self.folders.entry(path.clone()).or_insert(mode.unwrap_or(usual));
            }
        }
        self.plan.places.insert((item.author(), item.path.clone()), path.clone());

        let given = path.clone();
        if path != wanted {
            self.plan.notices.push(Notice::InTheWay { seen: item.path.clone(), wanted, given });
        } else if path != natural && self.guarded_part(&item.path, item.is_folder()).is_some() {
            self.plan.notices.push(Notice::Unusable { given, is_in_place: root.is_original });
        } else if path != natural && !item.is_link() {
            self.plan.notices.push(Notice::Clash { wanted: natural.clone(), given });
        } else if root.local == self.roots.aside.local && (!item.is_folder() || item.file.is_folder)
        {
            self.plan.notices.push(Notice::Aside { seen: item.path.clone(), given });
        }
        let may_replace = path == natural
            && !self.roots.done.contains(&item.path)
            && ![&self.pinned, &self.freed].iter().any(|it| it.contains(&*item.path));
        let was = was.filter(|it| may_replace && !matches!(it, Base::Folder(_)));
        let replaces = was.and_then(|was| Some(survey.found(&path)).filter(|it| it.is(was)));
        let unshared_path = (yielder.is_some() && item.change.was.is_none()).then_some(natural);
        Put { item, path, replaces, mode: self.mode_of(item), unshared_path }
    }

    /// Modes and times that come with no contents. A folder gets its own last, since all else changes its time.
    fn stamp(&mut self, left: &BTreeMap<&Path, Left>) -> Vec<Step<'a>> {
        let mut steps = Vec::new();
        for (&path, all) in self.by_path.iter().rev() {
            let stamped = all.iter().filter(|it| it.is_folder() || it.is_only_stamped());
            let Some(item) = stamped.clone().max_by_key(|it| it.change.modified_ns) else {
                continue;
            };
            let modified_ns = item.change.modified_ns;
            let (old, inode) = match (&item.change.was, self.survey.found(path)) {
                _ if !item.is_only_stamped() => {
                    let place = self.plan.places.get(&(item.author(), path.into()));
                    let new = place.filter(|it| !matches!(self.survey.found(it), Found::Folder(_)));
                    let stamp = |it| Step::Stamp { path: it, inode: None, mode: None, modified_ns };
                    steps.extend(new.cloned().filter(|_| modified_ns.is_some()).map(stamp));
                    continue;
                }
                _ if !left[path].is_only_stamped || self.roots.done.contains(path) => continue,
                (Some(Base::Folder(then)), Found::Folder(now)) => ((*then, now), None),
                (Some(Base::File(then)), found) => match found.as_kept(then, &item.change) {
                    Some(now) => ((then.attributes, now.attributes), Some(now.inode)),
                    None => {
                        self.plan.notices.push(Notice::ChangedSince(path.into()));
                        continue;
                    }
                },
                _ => continue,
            };
            let (then, now) = old;
            let mode = stamped.map(|it| it.change.mode).find(|&it| u32::from(it) != then.mode);
            let mode = mode.filter(|&it| u32::from(it) != now.mode);
            let is_dated = |it: &i64| {
                (inode.is_none() || *it != now.time_ns()) && now.time_ns() == then.time_ns()
            };
            let modified_ns = modified_ns.filter(is_dated);
            // A folder's time follows from other changes, which have their own notices.
            let matters = mode.is_some() || modified_ns.is_some() && inode.is_some();
            let notice = match () {
                _ if !self.roots.is_original(path) => Notice::NotApplied,
                _ if self.guarded_part(path, inode.is_none()).is_some() => Notice::Guarded,
                _ if mode.is_some() && now.mode != then.mode => Notice::ChangedSince,
                _ => {
                    let stamp = Step::Stamp { path: path.into(), inode, mode, modified_ns };
                    steps.extend((mode.is_some() || modified_ns.is_some()).then_some(stamp));
                    continue;
                }
            };
            self.plan.notices.extend(matters.then(|| notice(path.into())));
        }
        steps
    }
}

/// Whether some thread has removed the folder at a path, or put something else there.
pub(super) fn loses_folder(all: &[&Item]) -> bool {
    all.iter().any(|it| !it.is_folder())
}
