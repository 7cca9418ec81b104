//! Lists files of this machine in a manifest, with every folder and link on the way to each.

use super::{Files, executable::Executable};
use crate::{Error, JOB_FOLDER, join_path};
use std::fs;
use std::path::{Component, Path, PathBuf};
use tidewater_model::image::{Attributes, CODE, DATA, Entry, Manifest};

/// What these hold describes this machine, and is not made of files.
const KERNEL_FOLDERS: [&str; 2] = ["/proc", "/sys"];

#[derive(Default)]
pub struct Tree {
    pub manifest: Manifest,
    /// Those that have been listed since this was last emptied.
    pub files: Files,
}

impl Tree {
    /// Lists whatever the absolute `path` leads to, and returns its real path.
    pub fn add(&mut self, path: &Path) -> Result<PathBuf, Error> {
        // This fails if links go round in a circle.
        fs::metadata(path).map_err(Error::file(path))?;
        let mut real = PathBuf::from("/");
        for part in path.components() {
            match part {
                Component::ParentDir => _ = real.pop(),
                Component::Normal(name) => {
                    real.push(name);
                    if let Some(Entry::Link(target)) = self.list(&real)? {
                        real = self.add(&real.with_file_name(target))?;
                    }
                }
                _ => {}
            }
        }
        Ok(real)
    }

    /// Lists all that a folder holds, and the files outside it that its links lead to.
    pub fn add_folder(&mut self, path: &Path) -> Result<(), Error> {
        let mut folders = vec![self.add(path)?];
        while let Some(folder) = folders.pop() {
            let about = fs::metadata(&folder).map_err(Error::file(&folder))?;
            self.manifest.folder_attributes.insert(text(&folder)?.into(), (&about).into());
            for inner in fs::read_dir(&folder).map_err(Error::file(&folder))? {
                let inner = inner.map_err(Error::file(&folder))?.path();
                match self.list(&inner)? {
                    Some(Entry::Folder) => folders.push(inner),
                    Some(Entry::Link(_)) if inner.is_file() => _ = self.add(&inner)?,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    pub fn has_all_of(&self, folder: &Path) -> bool {
        let is_whole = |real: &str| self.manifest.folder_attributes.contains_key(real);
        folder.canonicalize().is_ok_and(|it| it.to_str().is_some_and(is_whole))
    }

    /// Marks a file as withheld, unless it is listed. Nothing may be added afterwards.
    pub fn withhold(&mut self, path: &Path) -> Result<(), Error> {
        let Some((folder, name)) = path.to_str().and_then(|it| it.rsplit_once('/')) else {
            return Ok(());
        };
        let folder = match self.manifest.folders.contains_key(folder) {
            true => folder.into(),
            false => text(&self.add(folder.as_ref())?)?.into(),
        };
        self.manifest
            .folders
            .entry(folder)
            .or_default()
            .entry(name.into())
            .or_insert(Entry::Withheld);
        Ok(())
    }

    /// Lists the names in `path` at `place`, if that is in the job's folder. Every file is withheld.
    pub fn withhold_input(&mut self, path: &Path, place: &Path) {
        self.withhold_below(path, place, &[]);
    }

    /// As in an input, a link stays one if it leads into one of the `roots`, which are real paths with their places.
    fn withhold_below(&mut self, path: &Path, place: &Path, roots: &[(&Path, &Path)]) {
        let real =
            (roots.is_empty() || path.is_symlink()).then(|| path.canonicalize().ok()).flatten();
        let target = roots
            .iter()
            .find_map(|(root, at)| Some(join_path(at, real.as_ref()?.strip_prefix(root).ok()?)));
        let mut entry = match &target {
            Some(target) => Entry::Link(target.to_string_lossy().into()),
            None if path.is_dir() => Entry::Folder,
            None => Entry::Withheld,
        };
        for place in place
            .ancestors()
            .take_while(|it| it.parent().is_some_and(|it| it.starts_with(JOB_FOLDER)))
        {
            let spelling = place.to_string_lossy();
            let (folder, name) = spelling.rsplit_once('/').expect("it is absolute");
            self.manifest.folders.entry(folder.into()).or_default().insert(name.into(), entry);
            entry = Entry::Folder;
        }
        if target.is_none()
            && let Ok(entries) = fs::read_dir(path)
        {
            let roots =
                Vec::from_iter(roots.iter().copied().chain(real.as_deref().map(|it| (it, place))));
            for inner in entries.flatten() {
                self.withhold_below(&inner.path(), &place.join(inner.file_name()), &roots);
            }
        }
    }

    /// Lists the links on the way to `path` if what it leads to is listed, and says whether that is so.
    pub fn connect(&mut self, path: &Path) -> bool {
        let is_listed =
            |real: PathBuf| real.to_str().is_some_and(|it| self.manifest.entry(it).is_some());
        path.canonicalize().is_ok_and(is_listed) && self.add(path).is_ok()
    }

    /// Lists one name in a folder that is listed. Devices, pipes and sockets are left out.
    fn list(&mut self, path: &Path) -> Result<Option<Entry>, Error> {
        let spelling = text(path)?;
        let known = self.manifest.entry(spelling);
        if known.is_some() || KERNEL_FOLDERS.iter().any(|folder| path.starts_with(folder)) {
            return Ok(known.cloned());
        }
        let about = fs::symlink_metadata(path).map_err(Error::file(path))?;
        let entry = if about.is_dir() {
            Entry::Folder
        } else if about.is_symlink() {
            Entry::Link(text(&fs::read_link(path).map_err(Error::file(path))?)?.into())
        } else if about.is_file() {
            let kind = if Executable::read(path)?.is_code() { CODE } else { DATA };
            self.files.insert(format!("{kind}{spelling}"), path.into());
            Entry::File(Attributes::from(&about))
        } else {
            return Ok(None);
        };
        let (folder, name) = spelling.rsplit_once('/').expect("it is absolute");
        self.manifest.folders.entry(folder.into()).or_default().insert(name.into(), entry.clone());
        Ok(Some(entry))
    }
}

pub fn text(path: &Path) -> Result<&str, Error> {
    path.to_str().ok_or_else(|| Error::Invalid(format!("{} needs a name in UTF-8", path.display())))
}
