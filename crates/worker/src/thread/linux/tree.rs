//! The files that a thread can name.
//!
//! ```text
//! /job   where it starts: the job's inputs, and what it writes, which leaves when it exits
//! /tmp   scratch, which does not
//! /dev   null, zero, random, urandom, shm, and the standard streams
//! /proc  descriptions of the machine and of the thread's processes
//! /…     the job's image, and inputs that were named from outside, wherever none of those has the name
//! ```
//!
//! A written file's bytes lie in blocks of the thread's own extents, so they move and roll back
//! with it. A [large one](super::large_files) goes on in chunks. Folders are implied by the paths of what they hold, and an input whose name ends in `/`
//! implies one that is empty.

use super::view::Obstacle;
use crate::input_tree::{Given, below};
use crate::job_files::Inputs;
use crate::space::Block;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::image::{Entry, MOST_LINKS};

/// Bounds the work for a path that was made to be slow.
const MOST_CHECKED_FOLDERS: usize = 256;
pub const JOB_FOLDER: &str = "/job/";
pub const PROGRAM_PATH: &str = "/proc/self/exe";
pub const SCRATCH_FOLDER: &str = "/tmp/";
/// It is scratch too.
pub const SHARED_MEMORY_FOLDER: &str = "/dev/shm/";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Node {
    Stdin,
    Stdout,
    Stderr,
    Null,
    Zero,
    Random,
    /// By its place among the job's inputs.
    Input(usize),
    /// By its key in [`Tree::contents`].
    Written(u64),
    /// By its absolute path.
    Folder(String),
    /// The user has a standard input that was not sent, so it must not be shown as empty.
    UnsentStdin,
    /// A symbolic link.
    Link {
        path: Box<str>,
        target: Box<str>,
    },
    /// By its id among the [objects](super::objects).
    Object(u64),
    /// One of the [files of `/proc`](super::proc_files). Only a copy of it is ever open.
    ProcFile,
    /// An [`Entry::Withheld`], which is never open.
    Withheld,
}

#[derive(Serialize, Deserialize)]
pub struct Tree {
    pub current_folder: String,
    /// The files and folders that the thread has made, by absolute path.
    pub made: super::names::Names,
    /// The inputs that it has removed, replaced or [adopted](super::layer), by absolute path. They never come back.
    pub hidden: BTreeSet<String>,
    pub contents: BTreeMap<u64, Contents>,
    pub files_made: u64,
    /// The last path in a folder of its own that the thread could not open.
    pub last_missed: Option<String>,
    /// The last path among its inputs that it could not open for writing, and has not opened since.
    pub last_refused: Option<String>,
    /// How much of the first output file has left, once the thread is exiting.
    pub handed_over_bytes: u64,
    #[serde(skip)]
    pub layer: super::layer::Layer,
}

/// Bytes beyond `len` are zeros.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    pub len: u64,
    pub blocks: Vec<Block>,
    /// Whether a path leads to it.
    pub named: bool,
    /// A mapping of it is a copy, so the program must be told if it expects one to follow a write.
    pub was_mapped: bool,
}

impl Node {
    /// What it is once `from` has been renamed.
    fn renamed(self, from: &str, to: &str) -> Self {
        match self {
            Self::Folder(path) => Self::Folder(renamed(&path, from, to).unwrap_or(path)),
            Self::Link { path, target } => {
                Self::Link { path: renamed(&path, from, to).map_or(path, Box::from), target }
            }
            other => other,
        }
    }
}

impl Contents {
    pub fn capacity(&self) -> u64 {
        self.blocks.iter().map(Block::len).sum()
    }

    /// Where in the file an address of one of its blocks lies.
    pub fn offset_of(&self, address: u64) -> Option<u64> {
        let nth = self.blocks.iter().position(|it| it.addresses().contains(&address))?;
        let before_bytes: u64 = self.blocks[..nth].iter().map(Block::len).sum();
        Some(before_bytes + (address - self.blocks[nth].addresses().start))
    }

    /// The parts of the blocks that hold `range` of the file.
    pub fn pieces(&self, range: Range<u64>) -> impl Iterator<Item = (&Block, Range<u64>)> {
        let mut end = 0;
        self.blocks.iter().filter_map(move |block| {
            let start = end;
            end += block.len();
            let (from, to) = (range.start.max(start), range.end.min(end));
            (from < to).then(|| (block, from - start..to - start))
        })
    }
}

/// The name under which a file that the thread leaves at `path` reaches its user, if it does. With a view, it is
/// absolute outside the working folder.
pub fn delivered_name(path: &str, inputs: &Inputs) -> Option<String> {
    if let Some(view) = &inputs.view {
        let working = &view.view.working_folder;
        let name =
            path.strip_prefix(&tidewater_model::workspace::child(working, "")).unwrap_or(path);
        return (path != working && !super::view::is_scratch(path, inputs)).then(|| name.into());
    }
    let delivers_scratch = inputs.image.as_ref().is_some_and(|it| it.manifest.delivers_scratch);
    let as_scratch = || delivers_scratch.then(|| format!("tidewater-scratch{path}"));
    path.strip_prefix(JOB_FOLDER).map(String::from).or_else(as_scratch)
}

impl Tree {
    pub fn new() -> Self {
        let (made, hidden, contents, last_missed, last_refused) = Default::default();
        Self {
            current_folder: "/job".into(),
            made,
            hidden,
            contents,
            files_made: 0,
            last_missed,
            last_refused,
            handed_over_bytes: 0,
            layer: Default::default(),
        }
    }

    /// `path` must have come from [`join`].
    pub fn find(&self, path: &str, inputs: &Inputs) -> Option<Node> {
        if let Some(node) = self.made.get(path) {
            return Some(node.clone());
        }
        if let Some(given) = inputs.tree.get(path) {
            return (!self.hidden.contains(path)).then(|| match given {
                Given::File(nth) => Node::Input(*nth),
                Given::Link(target) => Node::Link { path: path.into(), target: target[..].into() },
            });
        }
        Some(match path {
            PROGRAM_PATH => Node::Input(inputs.program()),
            "/dev/null" => Node::Null,
            "/dev/zero" => Node::Zero,
            "/dev/random" | "/dev/urandom" => Node::Random,
            "/dev/stdin" => Node::Stdin,
            "/dev/stdout" => Node::Stdout,
            "/dev/stderr" => Node::Stderr,
            "/" | "/tmp" | "/dev" => Node::Folder(path.into()),
            _ if let Some(view) = &inputs.view => return self.find_in_view(path, view),
            "/job" => Node::Folder(path.into()),
            _ if self.hidden.contains(path) => return None,
            _ if self.below(&format!("{path}/"), inputs, true).next().is_some() => {
                Node::Folder(path.into())
            }
            _ => match inputs.image.as_ref()?.manifest.entry(path)? {
                Entry::Folder => Node::Folder(path.into()),
                Entry::Link(target) => Node::Link { path: path.into(), target: target[..].into() },
                Entry::Withheld => Node::Withheld,
                Entry::File(_) => Node::Input(inputs.in_image(path)?),
            },
        })
    }

    /// The absolute path that `path` means in `folder`, with no link before its last part. If
    /// `follows_last`, that is none either. `None` if links go round in a circle. Adds to `folders` the
    /// paths that must be ones, since a `.`, a `..` or a last slash follows them after a link. Adds to `links` the view's that it meets.
    pub fn real_path(
        &self,
        folder: &str,
        path: &str,
        follows_last: bool,
        inputs: &Inputs,
        (folders, links): (&mut Vec<String>, &mut Vec<Node>),
    ) -> Result<Option<String>, Obstacle> {
        let mut obstacle = None;
        let link_at = |real: &str| match self.made.get(real) {
            Some(Node::Link { target, .. }) => Some(&target[..]),
            Some(_) => None,
            None if let Some(view) = &inputs.view => {
                let found = self.link_in_view(real, view).unwrap_or_else(|it| {
                    obstacle.get_or_insert(it);
                    None
                });
                links.extend(found.map(|it| Node::Link { path: real.into(), target: it.into() }));
                found
            }
            None => match inputs.tree.get(real) {
                Some(Given::Link(target)) if !self.hidden.contains(real) => Some(&target[..]),
                Some(_) => None,
                None => inputs.image.as_ref()?.link_at(real),
            },
        };
        let real = follow_links(folder, path, follows_last, folders, link_at);
        obstacle.map_or(Ok(real), Err)
    }

    /// One of the paths that lead to the node.
    pub fn path_of(&self, node: &Node, inputs: &Inputs) -> Option<String> {
        match node {
            Node::Folder(path) => Some(path.clone()),
            Node::Link { path, .. } => Some(path.to_string()),
            Node::Null => Some("/dev/null".into()),
            Node::Zero => Some("/dev/zero".into()),
            Node::Random => Some("/dev/urandom".into()),
            Node::Input(nth)
                if inputs.path_of(*nth).is_none_or(|it| self.hidden.contains(it))
                    && inputs.view.is_some() =>
            {
                self.made.iter().find(|(_, it)| *it == node).map(|(path, _)| path.clone())
            }
            Node::Input(nth) => inputs.path_of(*nth).map(String::from),
            _ => self.made.iter().find(|(_, it)| *it == node).map(|(path, _)| path.clone()),
        }
    }

    /// The names in a folder, in order.
    pub fn list(&self, folder: &str, inputs: &Inputs) -> BTreeSet<String> {
        if let Some(view) = &inputs.view {
            return self.list_in_view(folder, view);
        }
        let prefix = format!("{}/", folder.trim_end_matches('/'));
        let shows_second_names =
            !prefix.starts_with(JOB_FOLDER) || inputs.tree.is_only_a_second_name(folder);
        self.below(&prefix, inputs, shows_second_names)
            .filter_map(|rest| rest.split('/').next().filter(|name| !name.is_empty()))
            .chain(inputs.image.iter().flat_map(|image| image.names_in(folder)))
            .filter(|name| self.find(&format!("{prefix}{name}"), inputs).is_some())
            .filter(|name| {
                shows_second_names
                    || !self.is_only_a_second_name(&format!("{prefix}{name}"), inputs)
            })
            .map(String::from)
            .collect()
    }

    /// Two, and one for each folder in it. The top has 1, which on Linux too means "unknown".
    pub fn links_of_folder(&self, folder: &str, inputs: &Inputs) -> u32 {
        let prefix = format!("{}/", folder.trim_end_matches('/'));
        if prefix == "/" {
            return 1;
        } else if let Some(view) = &inputs.view {
            return self.links_in_view(folder, view);
        }
        let given = given_subfolders(folder, &prefix, inputs);
        let own = self.made.range(inside(folder)).filter_map(|(path, node)| {
            let rest = &path[prefix.len()..];
            let name = rest.split_once('/').map(|(name, _)| name);
            name.or(matches!(node, Node::Folder(_)).then_some(rest))
        });
        let own = BTreeSet::from_iter(own.filter(|name| !given.contains(*name)));
        (2 + given.len() + own.len()) as u32
    }

    pub fn is_withheld_input(&self, path: &str, inputs: &Inputs) -> bool {
        let entry = || inputs.image.as_ref()?.manifest.entry(path);
        path.starts_with(JOB_FOLDER)
            && matches!(entry(), Some(Entry::Withheld | Entry::Link(_)))
            && !self.made.contains_key(path)
            && inputs.tree.get(path).is_none()
    }

    /// Such a name is not listed. If it is a file's, it is free for whatever the thread makes.
    pub fn is_only_a_second_name(&self, path: &str, inputs: &Inputs) -> bool {
        inputs.tree.is_only_a_second_name(path)
            && !self.made.contains_key(path)
            && below(&self.made, &format!("{path}/")).next().is_none()
    }

    /// What follows `prefix` in each path that starts with it.
    fn below<'a>(
        &'a self,
        prefix: &'a str,
        inputs: &'a Inputs,
        with_second_names: bool,
    ) -> impl Iterator<Item = &'a str> {
        let names = [&inputs.tree.first]
            .into_iter()
            .chain(with_second_names.then_some(&inputs.tree.second));
        // Inputs alone do not put `job` in the top folder's listing.
        let given = names
            .flat_map(move |it| below(it, prefix))
            .filter(move |rest| prefix != "/" || !rest.starts_with("job/"));
        below(&self.made, prefix).chain(given)
    }

    /// How much the longest path that the thread has made inside `folder` adds to it.
    pub fn longest_below(&self, folder: &str) -> usize {
        let inside = self.made.range(inside(folder));
        inside.map(|(path, _)| path.len() - folder.len()).max().unwrap_or(0)
    }

    /// Renames something that the thread has made, and all that is inside it.
    pub fn rename(&mut self, from: &str, to: &str) {
        for (old, node) in self.made.remove_with_contents(from) {
            let path = renamed(&old, from, to).expect("it lies in what is renamed");
            let node = node.renamed(from, to);
            self.made.insert(path, node);
        }
        if let Some(path) = renamed(&self.current_folder, from, to) {
            self.current_folder = path;
        }
    }

    /// To be called before something of the thread's own takes the place of `path`.
    pub fn hide_input(&mut self, path: &str, inputs: &Inputs) {
        if inputs.tree.get(path).is_some()
            || inputs.image.is_some() && inputs.view.is_none() && inputs.in_image(path).is_some()
        {
            self.hidden.insert(path.into());
        }
    }

    /// For an input folder in which nothing is left.
    pub fn hide_folder(&mut self, path: &str) {
        self.hidden.insert(path.into());
    }

    pub fn create_nameless(&mut self) -> u64 {
        self.files_made += 1;
        self.contents.insert(self.files_made, Contents::default());
        self.files_made
    }
}

/// The folders that are listed in `folder` as a thread begins. It can remove none of them.
fn given_subfolders(folder: &str, prefix: &str, inputs: &Inputs) -> Arc<BTreeSet<String>> {
    /// With fewer paths below it, a folder is quickly listed again.
    const CROWDED_PATHS: usize = 64;
    if let Some(known) = inputs.tree.crowded_folders.lock().get(folder) {
        return known.clone();
    }
    let tree = Tree::new();
    let mut names = tree.list(folder, inputs);
    names.retain(|it| matches!(tree.find(&format!("{prefix}{it}"), inputs), Some(Node::Folder(_))));
    let names = Arc::new(names);
    let shipped = inputs.image.iter().flat_map(|image| image.names_in(folder));
    if tree.below(prefix, inputs, true).chain(shipped).nth(CROWDED_PATHS).is_some() {
        inputs.tree.crowded_folders.lock().insert(folder.into(), names.clone());
    }
    names
}

/// What becomes of `path` when `from` is renamed, if it is `from` or lies inside it.
pub fn renamed(path: &str, from: &str, to: &str) -> Option<String> {
    let rest = path.strip_prefix(from).filter(|rest| rest.is_empty() || rest.starts_with('/'))?;
    Some(format!("{to}{rest}"))
}

pub fn rename_keys<T>(map: &mut BTreeMap<Node, T>, from: &str, to: &str) {
    let link = |path: &str| Node::Link { path: path.into(), target: "".into() };
    let end = inside(from).end;
    for near in [Node::Folder(from.into())..Node::Folder(end.clone()), link(from)..link(&end)] {
        let moving = map.extract_if(near, |node, _| node.clone().renamed(from, to) != *node);
        let moved = Vec::from_iter(moving.map(|(node, value)| (node.renamed(from, to), value)));
        map.extend(moved);
    }
}

/// Every path inside a folder, since `0` is the character after `/`.
pub fn inside(folder: &str) -> Range<String> {
    format!("{folder}/")..format!("{folder}0")
}

/// The absolute path, with no `.`, `..` or empty part, that `path` means in `folder`.
pub fn join(folder: &str, path: &str) -> String {
    let mut parts = Vec::new();
    let start = if path.starts_with('/') { "" } else { folder };
    for part in start.split('/').chain(path.split('/')) {
        match part {
            "" | "." => {}
            ".." => drop(parts.pop()),
            name => parts.push(name),
        }
    }
    format!("/{}", parts.join("/"))
}

fn follow_links<'a>(
    folder: &'a str,
    path: &'a str,
    follows_last: bool,
    folders: &mut Vec<String>,
    mut link_at: impl FnMut(&str) -> Option<&'a str>,
) -> Option<String> {
    let start = if path.starts_with('/') { "" } else { folder };
    let mut ahead = Vec::from_iter(path.rsplit('/').chain(start.rsplit('/')));
    let (mut real, mut links) = (String::new(), 0);
    while let Some(part) = ahead.pop() {
        let folder_len = real.len();
        if links > 0
            && folder_len > 0
            && matches!(part, "" | "." | "..")
            && folders.len() < MOST_CHECKED_FOLDERS
        {
            folders.push(real.clone());
        }
        match part {
            "" | "." => continue,
            ".." => real.truncate(real.rfind('/').unwrap_or(0)),
            name => real.extend(["/", name]),
        }
        if let Some(target) = link_at(&real)
            && (follows_last || !ahead.is_empty())
        {
            links += 1;
            if links > MOST_LINKS || target.len() > libc::PATH_MAX as usize {
                return None;
            }
            real.truncate(if target.starts_with('/') { 0 } else { folder_len });
            ahead.extend(target.rsplit('/'));
        }
    }
    Some(if real.is_empty() { "/".into() } else { real })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_followed_as_linux_follows_them() {
        let links = BTreeMap::from([("/lib", "usr/lib"), ("/top", "/"), ("/loop", "./loop")]);
        for (path, follows_last, real) in [
            ("../lib/a", false, Some("/usr/lib/a")),
            ("/lib/../a", true, Some("/usr/a")),
            ("/top/top/lib", false, Some("/lib")),
            ("/lib/", false, Some("/usr/lib")),
            ("/top/..", true, Some("/")),
            ("/loop", true, None),
        ] {
            assert_eq!(
                follow_links("/job", path, follows_last, &mut Vec::new(), |at| links
                    .get(at)
                    .copied())
                .as_deref(),
                real,
                "{path}"
            );
        }
    }

    #[test]
    fn every_spelling_of_a_path_comes_to_one() {
        for path in ["a/b", "./a//b/", "a/c/../b", "/job/a/b", "../../../job/a/b"] {
            assert_eq!(join("/job", path), "/job/a/b");
        }
        assert_eq!(join("/job", ".."), "/");
    }
}
