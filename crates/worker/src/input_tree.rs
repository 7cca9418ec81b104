//! The job's inputs, as a tree in which its threads look them up by absolute path.
//!
//! A second name opens its input, but a walk of the job's folder must find that only once. So there it is
//! listed only inside a folder that is itself nothing but a second name.

use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::Behaviour;
use tidewater_model::image::{Attributes, InputAttributes, OUTSIDE};

/// Added to an input's place under its second name. That gives it another inode, or `cp data/in .` would refuse.
pub const BY_SECOND_NAME: usize = 1 << 31;

#[derive(Clone)]
pub enum Given {
    /// By its place among the job's inputs. If its path ends in `/`, it stands for an empty folder.
    File(usize),
    Link(String),
}

#[derive(Default)]
pub struct InputTree {
    pub first: BTreeMap<String, Given>,
    pub second: BTreeMap<String, Given>,
    pub folder_attributes: BTreeMap<String, Attributes>,
    /// The names of the folders in each that is slow to list, once a thread has asked.
    pub crowded_folders: Mutex<BTreeMap<String, Arc<BTreeSet<String>>>>,
}

impl InputTree {
    /// `sent` has only the attributes of folders left in it.
    pub fn new(
        files: impl Iterator<Item = (String, usize)>,
        sent: InputAttributes,
        behaviour: Behaviour,
    ) -> Self {
        let path = |name: &str| match name.strip_prefix(OUTSIDE) {
            Some(path) if behaviour >= Behaviour::V3 => path.to_owned(),
            _ if name.is_empty() => "/job".into(),
            _ => format!("/job/{name}"),
        };
        let files = files.map(|(name, nth)| (path(&name), Given::File(nth)));
        let links = sent.links.into_iter().map(|(name, target)| (path(&name), Given::Link(target)));
        let (mut first, mut second) = (BTreeMap::from_iter(files.chain(links)), BTreeMap::new());
        let mut folders =
            BTreeMap::from_iter(sent.by_name.iter().map(|(name, it)| (path(name), *it)));
        for (names, is_listed) in [(sent.aliases, true), (sent.second_names, false)] {
            for (other, name) in names.iter().map(|(other, name)| (path(other), path(name))) {
                let mut copies = under_another_name(&first, &name, &other);
                for (path, copy) in &mut copies {
                    if let Given::File(nth) = copy
                        && !is_listed
                        && behaviour >= Behaviour::V3
                    {
                        *nth |= BY_SECOND_NAME;
                    }
                    // From its other place, it could lead elsewhere.
                    if let Given::Link(target) = copy
                        && leaves_its_input(&path[other.len()..], target)
                    {
                        *target = format!("{name}{}", &path[other.len()..]);
                    }
                }
                if is_listed { &mut first } else { &mut second }.extend(copies);
                folders.extend(under_another_name(&folders, &name, &other));
            }
        }
        Self { first, second, folder_attributes: folders, crowded_folders: Mutex::default() }
    }

    pub fn get(&self, path: &str) -> Option<&Given> {
        let hides_no_folder = |_: &_| below(&self.first, &format!("{path}/")).next().is_none();
        self.first.get(path).or_else(|| self.second.get(path).filter(hides_no_folder))
    }

    pub fn is_only_a_second_name(&self, path: &str) -> bool {
        let has = |names: &BTreeMap<_, _>| {
            names.contains_key(path) || below(names, &format!("{path}/")).next().is_some()
        };
        path.starts_with("/job/") && has(&self.second) && !has(&self.first)
    }
}

/// `inner` is the link's path after its input's name. A client puts `..` only at the start of a target.
fn leaves_its_input(inner: &str, target: &str) -> bool {
    target.split('/').filter(|part| *part == "..").count() >= inner.matches('/').count()
}

/// What follows `prefix` in each path that starts with it.
pub fn below<'a, T>(
    paths: &'a BTreeMap<String, T>,
    prefix: &'a str,
) -> impl Iterator<Item = &'a str> {
    paths.range(prefix.to_string()..).map_while(move |(path, _)| path.strip_prefix(prefix))
}

/// The file `name`, or all that is in the folder `name`.
fn under_another_name<T: Clone>(
    paths: &BTreeMap<String, T>,
    name: &str,
    other: &str,
) -> Vec<(String, T)> {
    // `0` is the character after `/`.
    let named =
        paths.range(format!("{name}/")..format!("{name}0")).chain(paths.get_key_value(name));
    named.map(|(path, it)| (format!("{other}{}", &path[name.len()..]), it.clone())).collect()
}
