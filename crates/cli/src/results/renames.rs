//! Plans the renames and hard links of the user's files, whose bytes never left this machine.
//!
//! Every renamed file is first parked under a name that follows from the job and its old path, and then given its new
//! one. So their order does not matter, even in a swap, and a later fetch finds what an interrupted one has left.

use super::item::{Found, Item};
use super::notices::Notice;
use super::ownership::Ownership;
use super::plan::{Planner, loses_folder};
use super::roots::suffixed;
use super::steps::{Contents, Put, Step};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use tidewater_model::changes::Base;
use tidewater_model::workspace::Version;

/// By their paths in the job's view.
pub(super) struct Sources<'a>(BTreeMap<&'a Path, Source>);

enum Source {
    Parked(PathBuf, Version),
    Stays(Version),
    /// It has changed, or has its new name already.
    Gone,
    Refused,
}

impl Sources<'_> {
    pub fn is_left_out(&self, item: &Item) -> bool {
        item.source().is_some_and(|(from, _)| matches!(self.0[from], Source::Refused))
    }
}

impl<'a> Planner<'a, '_> {
    pub(super) fn park_renamed_files(&mut self) -> Sources<'a> {
        let mut uses: BTreeMap<&Path, Vec<&Item>> = BTreeMap::new();
        for &item in self.by_path.values().flatten() {
            item.source()
                .into_iter()
                .for_each(|(from, _)| uses.entry(from).or_default().push(item));
        }
        Sources(uses.into_iter().map(|(from, uses)| (from, self.park(from, &uses))).collect())
    }

    fn park(&mut self, from: &'a Path, uses: &[&Item]) -> Source {
        let (_, version) = uses[0].source().expect("it was chosen for having one");
        let (found, parked) = (self.survey.found(from), self.parking_place(from));
        let is_original = self.roots.is_original(from);
        if is_original
            && let Some(now) = self.survey.found(&parked).as_kept(&version, &uses[0].change)
        {
            return Source::Parked(parked, now);
        }
        self.pinned.insert(from);
        if !uses.iter().all(|it| self.may_expose(from, &it.path)) {
            self.plan
                .notices
                .extend((found != Found::Absent).then(|| Notice::Guarded(from.into())));
            return Source::Refused;
        }
        let changes = self.by_path.get(from).map_or(&[][..], |it| it);
        if changes.is_empty() || changes.iter().any(|it| it.is_append() || it.is_only_stamped()) {
            // It was only linked, and an earlier fetch may have given it another mode or time.
            let now = changes.iter().chain(uses).find_map(|it| found.as_kept(&version, &it.change));
            return now.map_or(Source::Gone, Source::Stays);
        } else if !found.is(&Base::File(version)) {
            return Source::Gone;
        }
        let notice = match () {
            _ if !is_original => Notice::NotApplied,
            _ if !self.may_remove(from, false) => Notice::Guarded,
            _ => {
                self.pinned.remove(from);
                self.freed.insert(from);
                self.plan.steps.push(Step::Park {
                    from: from.into(),
                    to: parked.clone(),
                    expected: found,
                });
                return Source::Parked(parked, version);
            }
        };
        self.plan.notices.push(notice(from.into()));
        Source::Stays(version)
    }

    /// A later job must not be able to read, under another name, what this one could not.
    fn may_expose(&self, from: &Path, to: &Path) -> bool {
        let (root, rest) = self.roots.of(to);
        let stays_private =
            self.roots.is_original(from) && self.survey.is_private(&root.local.join(rest));
        let keeps_its_name = |part| to.ends_with(part) && self.guarded_part(to, false).is_none();
        (self.survey.is_shared(from) || stays_private)
            && self
                .guarded_part(from, false)
                .filter(|_| self.roots.is_original(from))
                .is_none_or(keeps_its_name)
    }

    /// In the nearest folder that no thread removes.
    fn parking_place(&self, from: &Path) -> PathBuf {
        let top = &self.roots.of(from).0.seen;
        let stays =
            |it: &&Path| it == top || !self.by_path.get(it).is_some_and(|all| loses_folder(all));
        let within = from.ancestors().skip(1).take_while(|it| it.starts_with(top));
        let holder = within
            .clone()
            .find(|it| it.ancestors().take_while(|it| it.starts_with(top)).all(|it| stays(&it)));
        let mut hasher = DefaultHasher::new();
        from.hash(&mut hasher);
        let name = holder.unwrap_or(top).join(from.file_name().unwrap_or_default());
        suffixed(&name, &format!(".moving-{:016x}.job-{}", hasher.finish(), self.roots.job))
    }

    /// The steps that make the new names, and those that then make hard links of them.
    pub(super) fn finish_renames(
        &mut self,
        sources: Sources<'a>,
        puts: Vec<Put<'a>>,
    ) -> (Vec<Step<'a>>, Vec<Step<'a>>) {
        let mut by_source: BTreeMap<(&Path, u64), Vec<Put>> = BTreeMap::new();
        for put in puts {
            let (from, version) = put.item.source().expect("it is a rename");
            by_source.entry((from, version.inode)).or_default().push(put);
        }
        // Whatever is copied may be what a rename replaces.
        let (mut copies, mut renames, mut relinks) = (Vec::new(), Vec::new(), Vec::new());
        for ((from, _), mut puts) in by_source {
            let names = Vec::from_iter(puts.iter().map(|it| it.item));
            let original = match &sources.0[from] {
                Source::Parked(path, version) => {
                    renames
                        .push(Step::Put(puts.remove(0), Contents::Parked(path.clone(), *version)));
                    Some((path.clone(), *version))
                }
                Source::Stays(version) => Some((from.into(), *version)),
                Source::Gone | Source::Refused => self.find_renamed(&mut puts),
            };
            if let Some((path, _)) = original.as_ref().filter(|_| !puts.is_empty()) {
                let is_parked = matches!(sources.0[from], Source::Parked(..));
                relinks.extend(self.relink(from, (!is_parked).then_some(path), names));
            }
            for put in puts {
                if let Some((path, version)) = original.clone() {
                    copies.push(Step::Put(put, Contents::CopyOf(path, version)));
                    continue;
                } else if self.is_copied(&put) {
                    continue;
                }
                self.plan.places.remove(&(put.item.author(), put.item.path.clone()));
                if [from, &put.path].iter().all(|it| self.survey.found(it) == Found::Absent) {
                    let (from, to) = (from.display(), put.item.path.display());
                    self.plan.failures.push(format!(
                        "the job made {to} from {from}, which is not on this machine; fetch where it was submitted"
                    ));
                } else {
                    self.plan.notices.push(Notice::NotMoved { from: from.into(), to: put.path });
                }
            }
        }
        (copies.into_iter().chain(renames).collect(), relinks)
    }

    /// A job that appends to one name changes them all, so each must be one that a job may change. Rivals' renames stay copies.
    fn relink(
        &self,
        from: &Path,
        original: Option<&PathBuf>,
        mut names: Vec<&'a Item>,
    ) -> Option<Step<'a>> {
        let paths = names.iter().map(|it| &*it.path).chain([from]).chain(original.map(|it| &**it));
        let is_open = |it| self.roots.is_original(it) && self.guarded_part(it, false).is_none();
        let stays =
            self.by_path.get(from).is_none_or(|all| all.iter().all(|it| it.is_only_stamped()));
        let is_meant = stays || names.iter().all(|it| it.author() == names[0].author());
        (is_meant && { paths }.all(is_open)).then_some(())?;
        names.retain(|it| !self.roots.done.contains(&it.path));
        (!names.is_empty()).then(|| Step::Join { original: original.cloned(), names })
    }

    /// Where each renamed folder goes, and what it takes along. One that an earlier fetch has finished is left alone.
    pub(super) fn renamed_folders(&self) -> BTreeMap<PathBuf, Ownership> {
        let heir = |item: &&Item| {
            let from = Path::new(item.change.first_name.as_ref().filter(|_| item.is_folder())?);
            let place = self.plan.places.get(&(item.author(), item.path.clone()));
            let is_there =
                matches!(self.survey.found(place.unwrap_or(&item.path)), Found::Folder(_));
            let is_due = match is_there {
                true => self.by_path.get(from).is_some_and(|all| loses_folder(all)),
                false => place.is_some(),
            };
            let is_allowed = |it: &Path| self.roots.is_original(it) && self.may_remove(it, true);
            (is_due && is_allowed(from) && is_allowed(&item.path)).then_some(())?;
            Some((place.unwrap_or(&item.path).clone(), self.survey.ownership(from)?))
        };
        self.by_path.values().flatten().filter_map(heir).collect()
    }

    /// For a file whose original has changed, so that the two cannot be compared.
    fn is_copied(&self, put: &Put) -> bool {
        let (Found::File(now), Some((_, then))) = (self.survey.found(&put.path), put.item.source())
        else {
            return false;
        };
        let time_ns = put.item.change.modified_ns.unwrap_or(then.attributes.time_ns());
        let is_new = put.item.change.was.as_ref().is_none_or(|it| !Found::File(now).is(it));
        is_new && (now.bytes, now.attributes.time_ns()) == (then.bytes, time_ns)
    }

    /// Where an earlier fetch has put the file. If that is the place of one of `puts`, it is taken out.
    fn find_renamed(&mut self, puts: &mut Vec<Put<'a>>) -> Option<(PathBuf, Version)> {
        let find = |put: &Put, mut path: PathBuf| loop {
            match self.survey.found(&path) {
                Found::Absent => return None,
                found => match found.as_kept(&put.item.source()?.1, &put.item.change) {
                    Some(version) => return Some((path, version)),
                    None => path = self.roots.beside(&path),
                },
            }
        };
        let mut placed =
            puts.iter().enumerate().filter_map(|(nth, it)| Some((nth, find(it, it.path.clone())?)));
        let Some((nth, (path, version))) = placed.next() else {
            let shared = puts.iter().filter(|it| self.survey.is_shared(&it.item.path));
            return shared.into_iter().find_map(|it| find(it, it.item.path.clone()));
        };
        let item = puts.remove(nth).item;
        self.plan.places.insert((item.author(), item.path.clone()), path.clone());
        Some((path, version))
    }
}
