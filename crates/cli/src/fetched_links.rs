//! Decides what a job's link may lead to on this machine.
//!
//! Invariant: what a link says is never used here. It is resolved among its thread's files, as in the job, and a new link is made
//! to the local place of what it reached: something delivered with it, an input, or a free name in the output folder.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use std::{cmp::Reverse, fs};
use tidewater_client::{InputPaths, JOB_FOLDER, join_path};
use tidewater_model::api::OutputFile;
use tidewater_model::image::MOST_LINKS;

/// An absolute path as one thread saw it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    task: Option<u32>,
    thread: u64,
    path: PathBuf,
}

impl Name {
    pub fn of(file: &OutputFile) -> Self {
        let path = join_path(JOB_FOLDER, file.name.as_ref());
        Self { task: file.task, thread: file.thread, path }
    }

    pub fn join(&self, name: &str) -> Self {
        self.at(&self.path.join(name))
    }

    fn at(&self, path: &Path) -> Self {
        Self { path: path.into(), ..*self }
    }
}

/// Every place is relative to the output folder.
pub struct Links<'a> {
    said: BTreeMap<Name, PathBuf>,
    /// Where each file, folder and link has been put.
    places: BTreeMap<Name, PathBuf>,
    /// The first of those for each task and path.
    first_places: BTreeMap<(Option<u32>, PathBuf), PathBuf>,
    /// Folders in which, at any depth, something has got another name.
    altered: BTreeSet<Name>,
    inputs: &'a InputPaths,
    /// What each input folder in which the job wrote held before this fetch, which may add to it.
    listings: BTreeMap<PathBuf, Vec<OsString>>,
}

impl<'a> Links<'a> {
    pub fn new(files: &[OutputFile], inputs: &'a InputPaths) -> Self {
        let said = files.iter().filter_map(|it| Some((Name::of(it), it.link.as_ref()?.into())));
        let (places, first_places, altered, listings) = Default::default();
        let mut this =
            Self { said: said.collect(), places, first_places, altered, inputs, listings };
        for file in files.iter().filter(|_| !this.said.is_empty()) {
            for folder in Name::of(file).path.ancestors().skip(1) {
                if let Some(input) = this.input_at(folder) {
                    this.listings.entry(input).or_insert_with_key(|it| names_in(it));
                }
            }
        }
        this
    }

    /// Sorts a link after the link that it names, and one to a folder after those to what is in it.
    pub fn order(&self, link: &OutputFile) -> impl Ord + use<> {
        let mut followed = 0;
        let end = self.follow(Name::of(link), &mut followed);
        (Reverse(end.map(|it| it.path.iter().count())), followed)
    }

    /// `place` is that of the file itself, or of its folder that many `levels` up.
    pub fn note(&mut self, file: &OutputFile, levels: usize, place: &Path) {
        if self.said.is_empty() {
            return;
        }
        let name = Name::of(file);
        for (own, place) in name.path.ancestors().skip(levels).zip(place.ancestors()) {
            self.places.insert(name.at(own), place.into());
            self.first_places.entry((name.task, own.into())).or_insert_with(|| place.into());
            if own.file_name() != place.file_name() {
                self.note_renamed(&name.at(own));
            }
        }
    }

    pub fn note_renamed(&mut self, name: &Name) {
        self.altered.extend(name.path.ancestors().skip(1).map(|it| name.at(it)));
    }

    /// What the link names, which may be another link.
    pub fn target(&self, link: &OutputFile) -> Option<Name> {
        self.step(&Name::of(link), &mut 0)
    }

    pub fn place(&self, name: &Name) -> Option<&PathBuf> {
        self.places.get(name)
    }

    /// Whichever of the task's threads made it.
    pub fn place_in_task(&self, name: &Name) -> Option<&PathBuf> {
        let place = self.first_places.get(&(name.task, name.path.clone()));
        place.filter(|_| !self.said.contains_key(name))
    }

    /// The absolute path of the input that the thread had there.
    pub fn input(&self, name: &Name) -> Option<PathBuf> {
        self.input_at(&name.path).filter(|it| !self.said.contains_key(name) && it.exists())
    }

    pub fn is_link(&self, name: &Name) -> bool {
        self.said.contains_key(name)
    }

    /// Whether an input may have been named by way of this local link or mirror.
    pub fn leads_to_input(&self, link: &Path) -> bool {
        let mut ways = self.inputs.values().flat_map(|it| it.ancestors());
        ways.any(|it| {
            it.file_name() == link.file_name() && it.canonicalize().ok() == link.canonicalize().ok()
        })
    }

    /// For a name that led nowhere: the place of the nearest folder above it, and the way from there.
    pub fn vacancy<'n>(&self, name: &'n Name) -> Option<(&PathBuf, &'n Path)> {
        if self.said.contains_key(name) && self.follow(name.clone(), &mut 0).is_some() {
            return None;
        }
        let mut folders = name.path.ancestors().skip(1);
        folders.find_map(|it| Some((self.place(&name.at(it))?, name.path.strip_prefix(it).ok()?)))
    }

    /// Whether all that the thread had below `name` is below `local`, by the same names.
    pub fn is_all_in(&self, name: &Name, local: &Path, output_folder: &Path) -> bool {
        let is_at = |path: &Path, other: &Path| {
            path.canonicalize().ok().is_none_or(|it| other.canonicalize().ok() == Some(it))
        };
        !self.altered.contains(name)
            && self.place(name).is_none_or(|it| is_at(&output_folder.join(it), local))
            && self.input(name).is_none_or(|it| !it.is_dir() || is_at(&it, local))
            && self.inputs_below(name).all(|(rest, source)| is_at(source, &local.join(rest)))
    }

    /// What the thread had in a folder among its results or inputs. For anything else, nothing.
    pub fn entries(&self, folder: &Name) -> BTreeSet<String> {
        if self.said.contains_key(folder) {
            return BTreeSet::new();
        }
        let results = [&self.places, &self.said].into_iter().flat_map(|names| {
            let own = names.range(folder..).take_while(|(it, _)| it.at(&folder.path) == *folder);
            own.map_while(|(it, _)| it.path.strip_prefix(&folder.path).ok())
        });
        let given = self.inputs_below(folder).filter(|_| folder.path.starts_with(JOB_FOLDER));
        let paths = results.chain(given.map(|(rest, _)| rest));
        let listed = self
            .input(folder)
            .map(|it| self.listings.get(&it).cloned().unwrap_or_else(|| names_in(&it)));
        let names = paths.filter_map(|it| it.iter().next().map(OsString::from));
        names.chain(listed.into_iter().flatten()).flat_map(OsString::into_string).collect()
    }

    fn inputs_below(&self, folder: &Name) -> impl Iterator<Item = (&Path, &PathBuf)> {
        let inputs = self
            .inputs
            .range(folder.path.clone()..)
            .filter(|it| Some(it.1) != self.inputs.get(&folder.path));
        inputs.map_while(|(path, source)| Some((path.strip_prefix(&folder.path).ok()?, source)))
    }

    fn step(&self, link: &Name, followed: &mut usize) -> Option<Name> {
        *followed += 1;
        let said = self.said.get(link).filter(|_| *followed <= MOST_LINKS)?;
        said.components().try_fold(link.at(link.path.parent()?), |reached, part| {
            let folder = self.follow(reached, followed)?;
            let is_unknown = part == Component::ParentDir
                && !self.inputs.contains_key(&folder.path)
                && !self.places.contains_key(&folder)
                && self.input_at(&folder.path).is_some_and(|it| it.is_symlink());
            (!is_unknown).then(|| link.at(&join_path(folder.path, part.as_ref())))
        })
    }

    fn follow(&self, mut name: Name, followed: &mut usize) -> Option<Name> {
        while self.said.contains_key(&name) {
            name = self.step(&name, followed)?;
        }
        Some(name)
    }

    fn input_at(&self, path: &Path) -> Option<PathBuf> {
        path.ancestors().find_map(|it| {
            Some(self.inputs.get(it)?.iter().chain(path.strip_prefix(it).ok()?).collect())
        })
    }
}

fn names_in(folder: &Path) -> Vec<OsString> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.file_name()).collect()
}
