//! Lays what [earlier jobs](tidewater_model::workspace::Earlier) have changed over the listings of a job's view.
//!
//! Invariant: the result follows from the listing and those changes alone, so it is the same in every worker.

use parking_lot::RwLock;
use std::collections::{BTreeMap, HashSet};
use tidewater_model::changes::Base;
use tidewater_model::image::Attributes;
use tidewater_model::late::Want;
use tidewater_model::workspace::{
    Access, Bytes, Earlier, Entry, Folder, Left, Lookup, View, child, is_within, split,
};

pub const DIVERGED: &str = "a job before this one has changed it, and yours has changed too; \
    fetch that job, with --apply-in if the file lies outside its folder, and submit this one again";

#[derive(Default)]
pub struct EarlierFiles {
    earlier: Earlier,
    /// The paths that they have changed, and the user has too. No order of the two is sure to be right, so they are unusable.
    diverged: RwLock<HashSet<String>>,
    /// The user's folders that they have removed or replaced, and whose listings were not at hand to compare.
    unlisted: RwLock<HashSet<String>>,
    /// See [`Self::was_intact`].
    intact: BTreeMap<String, bool>,
}

impl EarlierFiles {
    /// Nothing has been laid over the `view` yet.
    pub fn new(earlier: Earlier, view: &View) -> Self {
        let this = Self { earlier, ..Self::default() };
        let judge = |path: String| {
            let from = this.users_path(&path)?;
            let users = match view.lookup(from) {
                Lookup::Unlisted(_) | Lookup::Unasked(_) => return None,
                Lookup::Found(entry) => Some(entry),
                Lookup::Absent | Lookup::Denied => None,
            };
            Some((from.into(), this.is_intact(from, users)))
        };
        Self { intact: this.files().filter_map(judge).collect(), ..this }
    }

    /// Changes the listing of `top` and those below it, and adds those of new folders.
    pub fn lay_over(&self, top: &str, folders: &mut BTreeMap<String, Folder>) {
        self.find_diverged(top, folders);
        // A folder comes before those that it holds.
        let from_top = self.earlier.folders.range(top.to_owned()..);
        for (folder, all) in from_top.take_while(|it| it.0.starts_with(top)) {
            for (name, left) in all {
                let Some(Folder { access, entries }) = folders.get_mut(folder) else { break };
                if *left == Left::Parent && *access == Access::Enter {
                    continue;
                }
                let (path, old) = (child(folder, name), entries.remove(name));
                let was_folder = matches!(old, Some(Entry::Folder(_)));
                let new = match self.has_diverged(&path) {
                    true => Some(Entry::Unusable),
                    false => entry_after(left, self.first_mode(&path), old),
                };
                let is_folder = matches!(new, Some(Entry::Folder(_)));
                entries.extend(new.map(|it| (name.clone(), it)));
                if was_folder && !is_folder && folders.contains_key(&path) {
                    let inner = folders.extract_if(.., |it, _| is_within(it, &path));
                    let inner = BTreeMap::from_iter(inner);
                    let names = inner
                        .iter()
                        .flat_map(|(top, it)| it.entries.iter().map(move |it| (top, it)));
                    let below = names.filter(|(_, it)| matches!(it.1, Entry::Folder(_)));
                    let below = below.map(|(top, it)| child(top, it.0));
                    self.unlisted.write().extend(below.filter(|it| !inner.contains_key(it)));
                } else if was_folder && !is_folder {
                    self.unlisted.write().insert(path);
                } else if is_folder && !was_folder {
                    folders.insert(path, Folder::default());
                }
            }
        }
    }

    /// Of the folder that the first of them found at `path`.
    fn first_mode(&self, path: &str) -> Option<u32> {
        let Some(Base::Folder(then)) = self.earlier.expected.get(path)?.0.first()? else {
            return None;
        };
        Some(then.mode)
    }

    fn find_diverged(&self, top: &str, folders: &BTreeMap<String, Folder>) {
        let mut diverged = self.diverged.write();
        let from_top = self.earlier.expected.range(top.to_owned()..);
        for (path, expected) in from_top.take_while(|it| it.0.starts_with(top)) {
            let Some((folder, name)) = split(path) else { continue };
            let users = match folders.get(folder) {
                Some(listing)
                    if listing.access == Access::Enter && !listing.entries.contains_key(name) =>
                {
                    continue;
                }
                Some(listing) => listing.entries.get(name).and_then(Entry::as_base),
                None => continue,
            };
            let is_expected = match (&users, self.earlier.get(path)) {
                // It has changed since this job was submitted, as when the others are fetched.
                (Some(Base::File(it)), _) if it.changed_ns == 0 => true,
                (None, Some(Left::Other(Entry::Folder(_)))) => true,
                _ => expected.include(users.as_ref()),
            };
            diverged.extend((!is_expected).then(|| path.clone()));
            // A folder that they removed or replaced must hold nothing that they did not know of.
            if let Some(listing) = folders.get(path)
                && !matches!(
                    self.earlier.get(path),
                    None | Some(Left::Parent | Left::Other(Entry::Folder(_)))
                )
                && listing.entries.keys().any(|it| self.earlier.get(&child(path, it)).is_none())
            {
                diverged.insert(path.clone());
            }
        }
        // Nor may it take such a path along.
        for path in Vec::from_iter(diverged.iter().filter(|it| is_within(it, top)).cloned()) {
            let above = std::iter::successors(split(&path), |it| split(it.0)).map(|it| it.0);
            let is_gone = |it: &&str| self.earlier.get(it) == Some(&Left::Nothing);
            diverged.extend(above.take_while(is_gone).map(String::from));
        }
    }

    /// The folder above `path` that they have taken away, if nothing says what the user has in it.
    pub fn unlisted_above<'a>(&self, path: &'a str) -> Option<&'a str> {
        self.earlier.folders.first_key_value()?;
        let unlisted = self.unlisted.read();
        let mut above = std::iter::successors(split(path), |it| split(it.0)).map(|it| it.0);
        above.find(|it| unlisted.contains(*it))
    }

    /// Whether the way to `path` leads through a name that both have changed.
    pub fn is_below_diverged(&self, path: &str) -> bool {
        let mut above = std::iter::successors(split(path), |it| split(it.0));
        !self.earlier.expected.is_empty() && above.any(|it| self.has_diverged(it.0))
    }

    /// Whether they knew of what the user has at `path`, or it came after this job was submitted.
    pub fn knew_of(&self, path: &str, users: &Entry) -> bool {
        matches!(users, Entry::File(it) if it.changed_ns == 0)
            || self
                .earlier
                .expected
                .get(path)
                .is_some_and(|it| it.include(users.as_base().as_ref()))
    }

    pub fn has_diverged(&self, path: &str) -> bool {
        self.diverged.read().contains(path)
    }

    /// The path of the user's own file, if they only renamed, linked or dated that to make the one at `path`.
    pub fn users_path(&self, path: &str) -> Option<&str> {
        match self.earlier.get(path)? {
            Left::File(_, Bytes::Users(from)) => Some(from),
            _ => None,
        }
    }

    /// Whether the user had that very file at such a path, as this job was submitted. `None` if the view does not say.
    pub fn was_intact(&self, from: &str) -> Option<bool> {
        self.intact.get(from).copied()
    }

    /// The same, given what the user has there.
    pub fn is_intact(&self, from: &str, users: Option<&Entry>) -> bool {
        let Some(&Entry::File(now)) = users else { return false };
        self.earlier.expected.get(from).is_some_and(|states| {
            matches!(states.0.first(), Some(Some(Base::File(it))) if it.is_earlier() || it.inode == now.inode)
                && states.include(Some(&Base::File(now)))
        })
    }

    /// The paths of the files that they have left.
    pub fn files(&self) -> impl Iterator<Item = String> {
        self.earlier.folders.iter().flat_map(|(folder, all)| {
            all.iter().filter(|it| matches!(it.1, Left::File(..))).map(|it| child(folder, it.0))
        })
    }

    /// What to ask for, to have the bytes of the file at `path`, or why they cannot be had.
    pub fn want_for(&self, path: &str) -> Result<Want, &'static str> {
        match self.earlier.get(path) {
            Some(Left::File(_, Bytes::Users(from))) => Ok(Want::File(from.clone())),
            Some(Left::File(_, Bytes::Disputed)) => Err(
                "several of the jobs, tasks or ranks before this one wrote it; give each its own file",
            ),
            Some(Left::File(..)) => Ok(Want::Earlier(path.into())),
            _ => Ok(Want::File(path.into())),
        }
    }
}

fn entry_after(left: &Left, first_mode: Option<u32>, old: Option<Entry>) -> Option<Entry> {
    let made = Attributes { mode: 0o755, modified_s: 0, modified_ns: 0 };
    match left {
        Left::Nothing => None,
        Left::Parent => old.or(Some(Entry::Folder(made))),
        // They have left its mode alone, which its user may not have.
        Left::Other(Entry::Folder(new))
            if let Some(Entry::Folder(Attributes { mode, .. })) = old
                && first_mode == Some(new.mode) =>
        {
            Some(Entry::Folder(Attributes { mode, ..*new }))
        }
        Left::Other(entry) => Some(entry.clone()),
        Left::File(version, _) => Some(Entry::File(*version)),
    }
}
