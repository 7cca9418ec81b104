//! A folder in memory, and the calls by which a job changes it.

use proptest::prelude::*;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use tidewater_model::changes::{Base, Change, Edit};

pub type Tree = BTreeMap<PathBuf, Node>;

#[derive(Clone, Debug, PartialEq)]
pub enum Node {
    File(String, u16),
    Folder,
    Link(String),
}

#[derive(Clone, Debug)]
pub enum Call {
    Write(PathBuf),
    Append(PathBuf),
    MakeFolder(PathBuf),
    Remove(PathBuf),
    Rename(PathBuf, PathBuf),
    HardLink(PathBuf, PathBuf),
    Link(PathBuf, &'static str),
    Chmod(PathBuf, u16),
}

/// Few names, so that calls meet.
pub fn calls(most: usize) -> impl Strategy<Value = Vec<Call>> {
    let name = || prop::sample::select(&["a", "b", "c"][..]);
    let path = move || prop_oneof![3 => name().prop_map(PathBuf::from), 2 => prop::collection::vec(name(), 2..4).prop_map(PathBuf::from_iter)];
    let call = prop_oneof![
        3 => path().prop_map(Call::Write),
        2 => path().prop_map(Call::Append),
        2 => path().prop_map(Call::MakeFolder),
        2 => path().prop_map(Call::Remove),
        5 => (path(), path()).prop_map(|(from, to)| Call::Rename(from, to)),
        1 => (path(), path()).prop_map(|(from, to)| Call::HardLink(from, to)),
        1 => (path(), name()).prop_map(|(at, target)| Call::Link(at, target)),
        1 => (path(), prop::sample::select(&[0o600, 0o775][..])).prop_map(|(at, mode)| Call::Chmod(at, mode)),
    ];
    prop::collection::vec(call, 0..most)
}

#[derive(Clone, Default)]
pub struct Job {
    pub tree: Tree,
    /// Where each file that has not been written was at first.
    origins: BTreeMap<PathBuf, PathBuf>,
    /// The length of each file before it was appended to.
    appended: BTreeMap<PathBuf, u64>,
}

impl Job {
    /// Each line that it writes is `TAG N`. A call that would fail does nothing.
    pub fn run(view: &Tree, calls: &[Call], tag: &str) -> Self {
        let origins = view.keys().map(|it| (it.clone(), it.clone())).collect();
        let mut job = Self { tree: view.clone(), origins, ..Self::default() };
        for (nth, call) in calls.iter().enumerate() {
            job.call(call, format!("{tag} {nth}\n"), view);
        }
        job
    }

    fn is_free(&self, path: &Path) -> bool {
        let folder = path.parent().filter(|it| *it != Path::new(""));
        !self.tree.contains_key(path)
            && folder.is_none_or(|it| self.tree.get(it) == Some(&Node::Folder))
    }

    fn remove(&mut self, path: &Path) {
        self.tree.retain(|it, _| !it.starts_with(path));
        self.origins.retain(|it, _| !it.starts_with(path));
        self.appended.retain(|it, _| !it.starts_with(path));
    }

    fn call(&mut self, call: &Call, line: String, view: &Tree) {
        match call {
            Call::Write(path) | Call::Append(path) => {
                if self.is_free(path) {
                    self.tree.insert(path.clone(), Node::File(String::new(), 0o644));
                    self.appended.extend((!view.contains_key(path)).then(|| (path.clone(), 0)));
                }
                let Some(Node::File(text, _)) = self.tree.get_mut(path) else { return };
                if self.origins.remove(path).is_some_and(|it| it == *path) {
                    self.appended.insert(path.clone(), text.len() as u64);
                }
                if let Call::Write(_) = call {
                    self.appended.remove(path);
                    text.clear();
                }
                *text += &line;
            }
            Call::MakeFolder(path) if self.is_free(path) => {
                _ = self.tree.insert(path.clone(), Node::Folder)
            }
            Call::Link(path, target) if self.is_free(path) => {
                self.tree.insert(path.clone(), Node::Link(target.to_string()));
            }
            Call::Remove(path) => self.remove(path),
            Call::Chmod(path, bits) => {
                if let Some(Node::File(_, mode)) = self.tree.get_mut(path) {
                    *mode = *bits;
                }
            }
            Call::HardLink(from, to)
                if self.is_free(to) && matches!(self.tree.get(from), Some(Node::File(..))) =>
            {
                self.tree.insert(to.clone(), self.tree[from].clone());
                self.origins.extend(self.origins.get(from).cloned().map(|it| (to.clone(), it)));
            }
            Call::Rename(from, to)
                if self.tree.contains_key(from)
                    && !to.starts_with(from)
                    && !from.starts_with(to) =>
            {
                let mut next = self.clone();
                next.remove(to);
                if next.is_free(to) {
                    for (old, node) in self.tree.iter().filter(|it| it.0.starts_with(from)) {
                        let new =
                            PathBuf::from_iter(to.iter().chain(old.strip_prefix(from).unwrap()));
                        next.origins
                            .extend(self.origins.get(old).map(|it| (new.clone(), it.clone())));
                        next.tree.insert(new, node.clone());
                    }
                    next.remove(from);
                    *self = next;
                }
            }
            _ => {}
        }
    }

    /// `bases` has what was at each path, in the working folder `top`.
    pub fn changes(
        &self,
        view: &Tree,
        bases: &BTreeMap<PathBuf, Base>,
        top: &Path,
    ) -> BTreeMap<PathBuf, Change> {
        let change = |path: &PathBuf| {
            let (node, origin) = (self.tree.get(path), self.origins.get(path));
            let (edit, mode) = match (node, origin.map(|it| (it, &bases[it]))) {
                _ if node == view.get(path) && origin == Some(path) => return None,
                (None, _) => (Edit::Removed, 0),
                (Some(Node::Folder), _) => (Edit::Folder, 0o755),
                (Some(Node::Link(target)), _) => (Edit::Link(target.clone()), 0o777),
                (Some(&Node::File(_, mode)), Some((from, &Base::File(version)))) => {
                    (Edit::Kept { from: top.join(from).display().to_string(), version }, mode)
                }
                (Some(&Node::File(_, mode)), _) => (
                    self.appended.get(path).map_or(Edit::Written, |&at| Edit::Appended { at }),
                    mode,
                ),
            };
            Some((path.clone(), Change::new(bases.get(path).cloned(), edit, mode, None)))
        };
        view.keys().chain(self.tree.keys()).filter_map(change).collect()
    }
}

pub fn read(top: &Path) -> Tree {
    let (mut tree, mut folders) = (Tree::new(), vec![top.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path()) {
            let about = path.symlink_metadata().unwrap();
            let node = match fs::read_link(&path) {
                Ok(target) => Node::Link(target.display().to_string()),
                _ if about.is_dir() => (folders.push(path.clone()), Node::Folder).1,
                _ => Node::File(
                    fs::read_to_string(&path).unwrap(),
                    about.permissions().mode() as u16 & 0o7777,
                ),
            };
            tree.insert(path.strip_prefix(top).unwrap().into(), node);
        }
    }
    tree
}

/// Changes only what differs.
pub fn write(top: &Path, tree: &Tree) {
    for (path, node) in read(top).iter().rev().filter(|(path, node)| tree.get(*path) != Some(node))
    {
        match (node, tree.get(path)) {
            (Node::File(..), Some(Node::File(..))) => {}
            (Node::Folder, _) => fs::remove_dir(top.join(path)).unwrap(),
            _ => fs::remove_file(top.join(path)).unwrap(),
        }
    }
    let now = read(top);
    for (path, node) in tree.iter().filter(|(path, node)| now.get(*path) != Some(node)) {
        let path = top.join(path);
        match node {
            Node::Folder => fs::create_dir(path).unwrap(),
            Node::Link(target) => symlink(target, path).unwrap(),
            Node::File(text, mode) => {
                fs::write(&path, text).unwrap();
                fs::set_permissions(path, PermissionsExt::from_mode((*mode).into())).unwrap();
            }
        }
    }
}
