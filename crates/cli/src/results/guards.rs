//! Decides which names a job may not use, since a shell or git would take orders from them.
//!
//! [`OutputNames`] keeps every dot file out of a folder of the user's. That is relaxed only where the user's own job ran,
//! since there it could change any script as well, and its next run must find the dot files that it left.

use super::item::{Item, Survey};
use super::plan::{Planner, loses_folder};
use super::roots::Root;
use std::collections::BTreeSet;
use std::path::Path;
use tidewater_model::output_names::{OutputNames, gives_orders};

impl Root {
    /// What [`OutputNames`] is told of a folder on the way to `path`. Both are relative to this root.
    pub fn is_guarded(&self, folder: &Path, path: &Path, survey: &dyn Survey) -> bool {
        let name = path.iter().nth(folder.iter().count()).unwrap_or_default().to_string_lossy();
        let is_named = self.only.is_some() && folder == Path::new("");
        let is_harmless = self.is_original
            && folder.extension().is_none_or(|it| !it.eq_ignore_ascii_case("git"))
            && !gives_orders(&name)
            && !survey.is_private(&self.local.join(folder).join(&*name));
        !is_named && !is_harmless && survey.is_users(&self.local.join(folder))
    }
}

impl<'a> Planner<'a, '_> {
    /// The part of a path from its first name that a job may not use.
    pub fn guarded_part<'n>(&self, path: &'n Path, is_folder: bool) -> Option<&'n Path> {
        let (root, rest) = self.roots.of(path);
        let is_users = |it: &Path| root.is_guarded(it, rest, self.survey);
        let given = OutputNames::default().choose_for(rest.to_str()?, is_folder, "", is_users)?;
        let (mut ahead, mut given) = (rest.iter(), given.iter());
        loop {
            let part = ahead.as_path();
            if ahead.next()? != given.next()?.as_str() {
                return self.carried_part(path).is_none().then_some(part);
            }
        }
    }

    /// The part of a path from the `.git` of a repository that was only renamed, or in which only data has changed.
    pub fn carried_part<'n>(&self, path: &'n Path) -> Option<&'n Path> {
        let top = path.ancestors().find(|it| self.carried.contains(it))?;
        path.strip_prefix(top.parent()?).ok()
    }

    /// Each `.git` that keeps its name.
    pub fn harmless_repositories(&self) -> BTreeSet<&'a Path> {
        let is_reached = |top: &&Path| self.guarded_part(top, true) == Some(".git".as_ref());
        let tops = self.by_path.keys().flat_map(|it| it.ancestors());
        let changed = BTreeSet::from_iter(tops.filter(|it| self.roots.repositories.contains(*it)));
        changed.into_iter().filter(is_reached).chain(self.renamed_repositories()).collect()
    }

    /// Each new `.git` that has nothing but the files of one of the user's, under the same names.
    fn renamed_repositories(&self) -> BTreeSet<&'a Path> {
        let is_carried = |top: &Path| {
            let below = self.by_path.range(top..).take_while(|(it, _)| it.starts_with(top));
            let items = Vec::from_iter(below.flat_map(|(_, all)| all));
            let old_top = |item: &Item| {
                let (from, rest) = (item.source()?.0, item.path.strip_prefix(top.parent()?).ok()?);
                let is_sound = from.ends_with(rest)
                    && self.roots.is_original(from)
                    && self.may_remove(from, false);
                Some(from.ancestors().nth(rest.iter().count())?.to_owned()).filter(|_| is_sound)
            };
            let olds = BTreeSet::from_iter(
                items.iter().filter(|it| !it.is_folder()).map(|it| old_top(it)),
            );
            matches!(Vec::from_iter(olds)[..], [Some(_)])
                && items
                    .iter()
                    .all(|it| it.change.was.is_none() && !it.file.name.contains(char::is_control))
                && self.guarded_part(top, true) == Some(".git".as_ref())
                && self.roots.is_original(top)
                && !self.survey.is_users(top)
        };
        self.by_path.keys().copied().filter(|it| it.ends_with(".git") && is_carried(it)).collect()
    }

    /// A guarded name goes only with the whole folder that holds it.
    pub fn may_remove(&self, path: &Path, is_folder: bool) -> bool {
        self.guarded_part(path, is_folder).is_none_or(|part| {
            let holder = path.ancestors().nth(part.iter().count());
            holder.and_then(|it| self.by_path.get(it)).is_some_and(|all| loses_folder(all))
        })
    }

    /// Git needs even the empty folders of one that could not be renamed.
    pub fn is_in_pinned_repository(&self, path: &Path) -> bool {
        let part = self.guarded_part(path, true);
        let top = part.and_then(|it| path.ancestors().nth(it.iter().count() - 1));
        top.is_some_and(|top| self.pinned.range(top..).next().is_some_and(|it| it.starts_with(top)))
    }
}
