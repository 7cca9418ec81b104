//! Decides what a job's link may lead to on this machine.
//!
//! Invariant: what a link says is never used here. It is resolved among its thread's files, as in the job, and a new
//! link is made to the local place of what it reached: something delivered with it, or an input. Any other is left out.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use tidewater_client::{InputPaths, JOB_FOLDER, join_path};
use tidewater_model::api::OutputFile;
use tidewater_model::image::MOST_LINKS;

/// A task, a thread, and an absolute path of that thread's.
type Name = (Option<u32>, u64, PathBuf);

pub struct Links<'a> {
    said: BTreeMap<Name, PathBuf>,
    /// Where each file, folder and link has been put, relative to the output folder.
    places: BTreeMap<Name, PathBuf>,
    inputs: &'a InputPaths,
}

pub enum Target {
    /// Relative to the output folder.
    Delivered(PathBuf),
    Input(PathBuf),
}

impl<'a> Links<'a> {
    pub fn new(files: &[OutputFile], inputs: &'a InputPaths) -> Self {
        let said =
            files.iter().filter_map(|it| Some((name(it, &path_of(it)), it.link.as_ref()?.into())));
        Self { said: said.collect(), places: BTreeMap::new(), inputs }
    }

    /// By thread, and with each link after whatever it leads to.
    pub fn sort(&self, files: &mut [OutputFile]) {
        files.sort_by_cached_key(|it| {
            let mut followed = 0;
            self.follow(it, path_of(it), &mut followed);
            (it.task, it.thread, followed, it.is_folder)
        });
    }

    /// `place` is relative to the output folder. It is that of the file itself, or of its folder that many `levels` up.
    pub fn note(&mut self, file: &OutputFile, levels: usize, place: &Path) {
        if !self.said.is_empty() {
            for (own, place) in path_of(file).ancestors().skip(levels).zip(place.ancestors()) {
                self.places.insert(name(file, own), place.into());
            }
        }
    }

    /// The places here of what the link led to. A folder of inputs in which the job wrote has two.
    pub fn targets(&self, link: &OutputFile) -> Vec<Target> {
        let Some(end) = self.step(link, &path_of(link), &mut 0) else { return Vec::new() };
        let delivered = self.places.get(&name(link, &end)).cloned().map(Target::Delivered);
        let input = self.input_at(&end).filter(|_| !self.said.contains_key(&name(link, &end)));
        delivered.into_iter().chain(input.map(Target::Input)).collect()
    }

    /// What the link at `path` names, which may be another link.
    fn step(&self, owner: &OutputFile, path: &Path, followed: &mut usize) -> Option<PathBuf> {
        *followed += 1;
        let said = self.said.get(&name(owner, path)).filter(|_| *followed <= MOST_LINKS)?;
        said.components().try_fold(path.parent()?.to_owned(), |reached, part| {
            let folder = self.follow(owner, reached, followed)?;
            let is_unknown = part == Component::ParentDir
                && !self.inputs.contains_key(&folder)
                && !self.places.contains_key(&name(owner, &folder))
                && self.input_at(&folder).is_some_and(|it| it.is_symlink());
            (!is_unknown).then(|| join_path(folder, part.as_ref()))
        })
    }

    fn follow(
        &self,
        owner: &OutputFile,
        mut path: PathBuf,
        followed: &mut usize,
    ) -> Option<PathBuf> {
        while self.said.contains_key(&name(owner, &path)) {
            path = self.step(owner, &path, followed)?;
        }
        Some(path)
    }

    fn input_at(&self, path: &Path) -> Option<PathBuf> {
        path.ancestors().find_map(|it| {
            Some(self.inputs.get(it)?.iter().chain(path.strip_prefix(it).ok()?).collect())
        })
    }
}

fn name(owner: &OutputFile, path: &Path) -> Name {
    (owner.task, owner.thread, path.into())
}

fn path_of(file: &OutputFile) -> PathBuf {
    join_path(JOB_FOLDER, file.name.as_ref())
}
