//! Finds commands as the user's shell would, and gives the job a `PATH` on which it finds the same.

use super::{absolute, contents, executable::Executable, python};
use crate::{Error, Launch};
use std::collections::BTreeSet;
use std::env;
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};

pub struct Commands {
    /// Each image's `bin`, and then the user's `PATH`.
    path: Vec<PathBuf>,
    /// The folders that the job's must have.
    pub used: Vec<PathBuf>,
    images: usize,
}

impl Commands {
    pub fn new(launch: &Launch) -> Result<Self, Error> {
        let bins = launch.images.iter().map(|folder| absolute(&folder.join("bin")));
        let used = bins.collect::<Result<Vec<_>, _>>()?;
        let mut path = used.clone();
        path.extend(
            env::var_os("PATH")
                .iter()
                .flat_map(env::split_paths)
                .flat_map(|it| path::absolute(Path::new(".").join(it))),
        );
        Ok(Self { path, images: used.len(), used })
    }

    /// A bare name is a file in the current folder, or else a command on the path.
    pub fn find(&mut self, name: &Path) -> Result<PathBuf, Error> {
        if is_bare(name) && !name.is_file() { self.search(name) } else { Ok(name.into()) }
    }

    pub fn search(&mut self, name: &Path) -> Result<PathBuf, Error> {
        let nth =
            self.path.iter().position(|folder| can_run(&folder.join(name))).ok_or_else(|| {
                Error::Invalid(format!(
                    "{}: no such file here, nor a command on PATH",
                    name.display()
                ))
            })?;
        let found = self.path[nth].join(name);
        // A shim, such as pyenv's, chooses an interpreter by files and variables that the job lacks.
        if python::is_named(name)
            && self.path[nth].ends_with("shims")
            && matches!(Executable::read(&found)?, Executable::Script { .. })
        {
            let real = python::behind_shim(&found)?;
            self.path.splice(nth..nth, real.parent().map(Path::to_owned));
            return Ok(real);
        }
        Ok(found)
    }

    pub fn all(&self) -> Vec<PathBuf> {
        self.path.iter().flat_map(|folder| contents(folder)).filter(|it| can_run(it)).collect()
    }

    /// The used folders in the user's order. Those that are not on the user's path come just after the images'.
    pub fn jobs_path(&self) -> Vec<PathBuf> {
        let (mut folders, mut seen) = (self.used.clone(), BTreeSet::new());
        folders.retain(|it| seen.insert(it.clone()));
        let real = Vec::from_iter(self.path.iter().map(|it| it.canonicalize().ok()));
        folders.sort_by_cached_key(|folder| {
            let folder = folder.canonicalize().ok();
            real.iter().position(|it| *it == folder).map_or((self.images, false), |nth| (nth, true))
        });
        folders
    }
}

/// Every word of a shell's text that could be a command's name, outside its comments.
pub fn words(text: &str) -> BTreeSet<&str> {
    let code = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let words =
        code.flat_map(|line| line.split(|it: char| !it.is_alphanumeric() && !"_.+-/".contains(it)));
    words.filter(|it| it.starts_with('/') || !it.contains('/')).collect()
}

pub fn is_shell(path: &Path) -> bool {
    ["sh", "bash", "dash", "ksh", "zsh"].iter().any(|name| path.ends_with(name))
}

pub fn is_bare(name: &Path) -> bool {
    !name.as_os_str().as_encoded_bytes().contains(&b'/')
}

fn can_run(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0)
}
