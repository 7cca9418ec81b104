//! Where a job finds the inputs that lie in its user's stores.
//!
//! Each is in the working folder under its base name, and again at its key. If several have one base name, they are only at their keys.
//! So is one whose base name is on the way to an input of this machine's.
//! Neither name is a link, so what a job writes there keeps the name that it chose. A key follows its user's links, as any path does.

use super::mounts;
use crate::Error;
use crate::prefetch::Files;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use tidewater_model::image::{Attributes, OUTSIDE};
use tidewater_model::objects::Url;
use tidewater_model::workspace::{Entry, Lookup, View, child, is_within};

/// As many as Linux follows in one path.
const MOST_LINKS: usize = 40;

/// A name is relative to the working folder, or else absolute.
pub struct Names {
    url: Url,
    name: String,
    second: Option<String>,
    /// The path of a shared folder's input, with no link before its last part.
    own_path: Option<String>,
}

pub fn name_all(urls: &[Url]) -> Vec<Names> {
    let key = |url: &Url| match (url.bucket(), url.path().trim_matches('/')) {
        (Some(bucket), "") => bucket.to_owned(),
        (Some(_), key) => key.to_owned(),
        (None, path) => format!("/{path}"),
    };
    let base = |key: &str| key.rsplit('/').next().unwrap_or(key).to_owned();
    Vec::from_iter(urls.iter().map(|url| {
        let (own, name) = (key(url), base(&key(url)));
        let has_claim = |other: &Url| {
            let other = (other, key(other));
            other.0 != url && base(&other.1) == name || other.1.starts_with(&format!("{name}/"))
        };
        match name == own || name.is_empty() || urls.iter().any(has_claim) {
            true => Names { url: url.clone(), name: own, second: None, own_path: None },
            false => Names { url: url.clone(), name, second: Some(own), own_path: None },
        }
    }))
}

/// Fails if two inputs have a name in common.
pub fn check(all: &[Names]) -> Result<(), Error> {
    let mut owners = BTreeMap::new();
    for (name, one) in all.iter().flat_map(|it| it.both().map(move |name| (name, &it.url))) {
        if let Some(other) = owners.insert(name, one).filter(|it| *it != one) {
            return Err(clash(other, one, name));
        }
    }
    Ok(())
}

fn clash(one: impl Display, other: &Url, name: &str) -> Error {
    Error::Invalid(format!(
        "the inputs {one} and {other} would both be `{name}` to the job; rename one"
    ))
}

/// The path with no link before its last part. The folders on the way are added to `listed`, so that none is made anew.
/// The job waits for a store that hangs, and its submission must not.
fn follow_links(path: &str, here: Option<&Path>, listed: &mut BTreeSet<PathBuf>) -> Option<String> {
    let parts = |it: &Path| Vec::from_iter(it.iter().rev().map(PathBuf::from));
    let (folder, name) = Path::new(path).parent().zip(Path::new(path).file_name())?;
    let (mut real, mut left) = (PathBuf::new(), parts(folder));
    let (mut is_there, mut links) = (true, 0..MOST_LINKS);
    while let Some(part) = left.pop() {
        let next = match part.to_str()? {
            "." => continue,
            ".." => real.parent().unwrap_or(&real).to_owned(),
            _ => real.join(part),
        };
        let is_needed = here.is_some_and(|it| it.starts_with(&next));
        is_there = is_there && (is_needed || !mounts::is_mount(&next) || !mounts::hangs(&next));
        if is_there && let Ok(target) = next.read_link() {
            links.next()?;
            left.extend(parts(&target));
        } else {
            is_there = is_there && next.is_dir();
            listed.extend(is_there.then(|| next.clone()));
            real = next;
        }
    }
    real.join(name).into_os_string().into_string().ok()
}

impl Names {
    pub fn both(&self) -> impl Iterator<Item = &String> {
        [&self.name].into_iter().chain(&self.second)
    }

    /// `here` is the working `folder`, if this machine has that.
    pub fn find(&mut self, folder: &str, here: Option<&Path>, listed: &mut BTreeSet<PathBuf>) {
        for name in [&mut self.name].into_iter().chain(&mut self.second) {
            if (here.is_some() || name.starts_with('/'))
                && let Some(real) = follow_links(&path_of(name, folder), here, listed)
            {
                *name = real.strip_prefix(&child(folder, "")).unwrap_or(&real).into();
            }
        }
        let first = path_of(&self.name, folder);
        let own = self.second.as_ref().unwrap_or(&self.name);
        self.own_path = self.url.bucket().is_none().then(|| path_of(own, folder));
        self.second.take_if(|it| {
            let second = path_of(it, folder);
            is_within(&first, &second) || is_within(&second, &first)
        });
    }

    /// Gives up a base name that would hide a local input, and fails if a key would. `ways` has the paths that lead to each of those.
    pub fn give_way(
        &mut self,
        folder: &str,
        ways: &BTreeMap<String, &PathBuf>,
    ) -> Result<(), Error> {
        let own_path = self.own_path.clone();
        let hidden = |name: &str| {
            let path = Some(path_of(name, folder)).filter(|it| Some(it) != own_path.as_ref())?;
            ways.get(&path)
        };
        if let Some(key) = self.second.take_if(|_| hidden(&self.name).is_some()) {
            self.name = key;
        }
        // The second name of a folder keeps the inputs below it.
        let second = self.second.iter().filter(|_| !self.url.is_folder());
        match second.chain([&self.name]).find_map(|name| Some((name, hidden(name)?))) {
            Some((name, local)) => Err(clash(local.display(), &self.url, name)),
            None => Ok(()),
        }
    }

    /// A shared input's path, if this machine can look there without waiting.
    pub fn path_here(&self, listed: &BTreeSet<PathBuf>) -> Option<&Path> {
        self.own_path.as_deref().map(Path::new).filter(|path| {
            path.parent().is_some_and(|it| listed.contains(it))
                && (!mounts::is_mount(path) || !mounts::hangs(path))
        })
    }

    /// Takes whatever the user has at those names out of the view, but for the files `sent` from inside the second.
    pub fn make_room(&self, view: &mut View, sent: &Files) {
        let first = path_of(&self.name, &view.working_folder);
        view.remove(&first);
        let Some(second) = self.second.as_ref().map(|it| path_of(it, &view.working_folder)) else {
            return;
        };
        if let Lookup::Found(_) = view.lookup(&second) {
            let inside = sent.values().filter_map(|it| it.to_str());
            let inside =
                inside.filter(|it| self.url.is_folder() && is_within(it, &second) && *it != second);
            let kept = Vec::from_iter(inside.filter_map(|path| match view.lookup(path) {
                Lookup::Found(entry) => Some((path, entry.clone())),
                _ => None,
            }));
            view.remove(&second);
            // It stands in for the input, so that listings go on showing the name.
            let folder = Entry::Folder(Attributes { mode: 0o755, modified_s: 0, modified_ns: 0 });
            view.insert(&second, if self.url.is_folder() { folder } else { Entry::Unusable });
            kept.into_iter().for_each(|(path, entry)| view.insert(path, entry));
        }
        view.second_names.insert(second, first);
    }

    pub fn into_input(self) -> (String, Url) {
        let outside = if self.name.starts_with('/') { OUTSIDE } else { "" };
        (format!("{outside}{}", self.name), self.url)
    }
}

pub fn path_of(name: &str, folder: &str) -> String {
    if name.starts_with('/') { name.into() } else { child(folder, name) }
}
