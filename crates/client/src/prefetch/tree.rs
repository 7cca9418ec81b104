//! Collects files to send ahead, and the folders that a job must be able to look into to reach them.

use super::{Files, executable::Executable};
use crate::Error;
use crate::sharing::Policy;
use rayon::prelude::*;
use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs;
use std::path::{Component, Path, PathBuf};
use tidewater_model::image::{CODE, DATA, MOST_LINKS};

/// A larger folder is looked at on several cores.
const FILES_FOR_A_CORE: usize = 32;

/// Every path in it is real.
pub struct Tree {
    /// Those that have been added since this was last emptied.
    pub files: Files,
    pub listed: BTreeSet<PathBuf>,
    /// What each path that was added has led to.
    pub roots: BTreeSet<PathBuf>,
    /// What is added now is its user's own. Threads share no pages of it as code, and its links are followed to folders too.
    pub takes_inputs: bool,
    /// What is added now is what Python needs. Its standard library's folder holds every installed package too, and those stay.
    pub skips_packages: bool,
    /// Where the links in input folders lead.
    pub linked_inputs: BTreeSet<PathBuf>,
    whole: BTreeSet<PathBuf>,
    seen: HashSet<OsString>,
    policy: Policy,
}

impl Tree {
    /// A walk stays out of what `policy` keeps private.
    pub fn new(policy: Policy) -> Self {
        let (files, listed, roots, linked_inputs, whole, seen) = Default::default();
        Self {
            files,
            listed,
            roots,
            takes_inputs: false,
            skips_packages: false,
            linked_inputs,
            whole,
            seen,
            policy,
        }
    }

    /// Lists each folder in which a lookup of the absolute `path` looks. Returns where it ends, if something is there.
    pub fn probe(&mut self, path: &Path) -> Option<PathBuf> {
        self.follow(path, &mut 0)
    }

    fn follow(&mut self, path: &Path, links: &mut usize) -> Option<PathBuf> {
        let mut real = PathBuf::from("/");
        for part in path.components() {
            match part {
                Component::ParentDir => _ = real.pop(),
                Component::Normal(name) => {
                    self.listed.insert(real.clone());
                    real.push(name);
                    if fs::symlink_metadata(&real).ok()?.is_symlink() {
                        *links = Some(*links + 1).filter(|it| *it <= MOST_LINKS)?;
                        real = self.follow(&real.with_file_name(real.read_link().ok()?), links)?;
                    }
                }
                _ => {}
            }
        }
        Some(real)
    }

    /// As [`Self::probe`], and lists the folder that it ends in too.
    pub fn list(&mut self, path: &Path) {
        let real = self.probe(path);
        self.listed.extend(real.filter(|it| it.is_dir()));
    }

    /// Adds the file that the absolute `path` leads to, or only the way to a folder. Returns its real path.
    pub fn add(&mut self, path: &Path) -> Result<PathBuf, Error> {
        let real = path.canonicalize().map_err(Error::file(path))?;
        text(&real)?;
        self.probe(path);
        self.add_file(&real);
        self.roots.insert(real.clone());
        Ok(real)
    }

    /// As [`Self::add`], but it gives the job no right to the file.
    pub fn add_if_present(&mut self, path: &Path) {
        match self.probe(path) {
            Some(real) if real.is_dir() => _ = self.listed.insert(real),
            Some(real) => self.add_file(&real),
            None => {}
        }
    }

    /// Adds all that a folder holds, and what its links lead to.
    pub fn add_folder(&mut self, path: &Path) -> Result<(), Error> {
        let mut folders = vec![self.add(path)?];
        fs::read_dir(path).map_err(Error::file(path))?;
        while !folders.is_empty() {
            folders.retain(|it| self.whole.insert(it.clone()));
            let level: Vec<_> = folders.par_drain(..).map(|it| (self.read(&it), it)).collect();
            for (entries, folder) in level {
                for entry in entries {
                    match entry {
                        Inner::File(name, real) => self.insert(name, real),
                        Inner::Folder(real) => folders.push(real),
                        Inner::Link(link) => folders.extend(self.add_link(&link, &folder)),
                    }
                }
                self.listed.insert(folder);
            }
        }
        Ok(())
    }

    /// What a walk takes of a folder.
    fn read(&self, folder: &Path) -> Vec<Inner> {
        let is_open = self.policy.is_private(folder);
        let entries = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten());
        let inner = entries.par_iter().with_min_len(FILES_FOR_A_CORE).filter_map(|entry| {
            let (path, kind) = (entry.path(), entry.file_type().ok()?);
            let is_skipped = self.skips_packages
                && entry.file_name() == "site-packages"
                && folder.join("os.py").exists();
            match () {
                _ if is_skipped => None,
                _ if kind.is_symlink() => Some(Inner::Link(path)),
                _ if path.to_str().is_none() || !is_open && self.policy.is_private(&path) => None,
                _ if kind.is_dir() => Some(Inner::Folder(path)),
                _ if kind.is_file() => Some(Inner::File(self.name_of(&path)?, path)),
                _ => None,
            }
        });
        inner.collect()
    }

    /// Returns the folder that it leads to, if that is to be added too.
    fn add_link(&mut self, link: &Path, folder: &Path) -> Option<PathBuf> {
        let real = self.probe(link).filter(|it| it.to_str().is_some())?;
        let is_folder = real.is_dir();
        if self.policy.is_private(&real) && !self.policy.is_private(folder)
            || is_folder && (!self.takes_inputs || folder.starts_with(&real))
        {
            return None;
        }
        self.add_file(&real);
        self.roots.insert(real.clone());
        if self.takes_inputs && !self.policy.is_private(&real) {
            self.linked_inputs.insert(real.clone());
        }
        is_folder.then_some(real)
    }

    pub fn has_all_of(&self, folder: &Path) -> bool {
        folder.canonicalize().is_ok_and(|it| self.whole.contains(&it))
    }

    fn add_file(&mut self, real: &Path) {
        if !self.seen.contains(real.as_os_str())
            && real.is_file()
            && let Some(name) = self.name_of(real)
        {
            self.insert(name, real.into());
        }
    }

    fn insert(&mut self, name: String, real: PathBuf) {
        if self.seen.insert(real.clone().into()) {
            self.files.insert(name, real);
        }
    }

    /// Of the input that a file becomes.
    fn name_of(&self, real: &Path) -> Option<String> {
        let is_python = real.extension().is_some_and(|it| it == "py" || it == "pyc");
        let is_code =
            !self.takes_inputs && !is_python && Executable::read(real).is_ok_and(|it| it.is_code());
        Some(format!("{}{}", if is_code { CODE } else { DATA }, real.to_str()?))
    }
}

/// What a walk finds in a folder.
enum Inner {
    /// With the name of its input.
    File(String, PathBuf),
    Folder(PathBuf),
    Link(PathBuf),
}

pub fn text(path: &Path) -> Result<&str, Error> {
    path.to_str().ok_or_else(|| Error::Invalid(format!("{} needs a name in UTF-8", path.display())))
}
