//! Finds commands as the user's shell would, and gives the job a `PATH` on which it finds the same.

use super::{Variables, absolute, executable::Executable, python, text};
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
}

impl Commands {
    pub fn new(launch: &Launch) -> Result<Self, Error> {
        let bins = launch.images.iter().map(|folder| absolute(&folder.join("bin")));
        let used = bins.collect::<Result<Vec<_>, _>>()?;
        let mut path = used.clone();
        path.extend(env::var_os("PATH").iter().flat_map(env::split_paths).flat_map(|it| {
            if it.is_absolute() { Ok(it) } else { path::absolute(Path::new(".").join(it)) }
        }));
        Ok(Self { path, used })
    }

    /// A bare name is a file in the current folder, or else a command on the path.
    pub fn find(&mut self, name: &Path) -> Result<PathBuf, Error> {
        if is_bare(name) && !name.is_file() { self.search(name) } else { Ok(name.into()) }
    }

    pub fn search(&mut self, name: &Path) -> Result<PathBuf, Error> {
        let found = self.on_path(name).ok_or_else(|| {
            Error::Invalid(format!("{}: no such file here, nor a command on PATH", name.display()))
        })?;
        // A shim, such as pyenv's, chooses an interpreter by files and variables that the job lacks.
        if python::is_named(name)
            && found.parent().is_some_and(|it| it.ends_with("shims"))
            && matches!(Executable::read(&found)?, Executable::Script { .. })
        {
            let real = python::behind_shim(&found)?;
            let nth = self.path.iter().position(|it| Some(&**it) == found.parent()).unwrap_or(0);
            self.path.splice(nth..nth, real.parent().map(Path::to_owned));
            return Ok(real);
        }
        Ok(found)
    }

    pub fn on_path(&self, name: &Path) -> Option<PathBuf> {
        self.path.iter().map(|folder| folder.join(name)).find(|it| can_run(it))
    }

    /// The job's is its user's, after the images' folders and before those of any commands that were named by their paths.
    /// If the job was given one, that takes the place of its user's.
    pub fn set_path(&self, env: &mut Variables) -> Result<(), Error> {
        let mut folders = match env.get("PATH") {
            Some(given) => Vec::from_iter(env::split_paths(given)),
            None => self.path.clone(),
        };
        for folder in &self.used {
            if !folders.contains(folder) {
                folders.push(folder.clone());
            }
        }
        let folders = folders.iter().map(|it| text(it)).collect::<Result<Vec<_>, _>>()?;
        env.insert("PATH".into(), folders.join(":"));
        Ok(())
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
