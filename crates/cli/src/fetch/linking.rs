//! Makes a job's links, once its files and folders are in place.
//!
//! No folder here may be what a thread saw: its files may have been renamed, or lie apart from its inputs or among
//! the user's own. A link to such a folder becomes a mirror, which is a folder with a link to each thing that the thread had there.

use super::{DRAFT, Fetch};
use crate::fetched_links::Name;
use rustix::fs::{XattrFlags, lgetxattr, lsetxattr};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};
use tidewater_client::path_from;
use tidewater_model::{api::OutputFile, output_names::OutputNames};

/// A mirror's extended attribute, which names its job. Mirrors are never merged.
const MIRROR_MARK: &str = "user.tidewater.mirror";

impl Fetch<'_> {
    /// Makes `name` in `folder` lead to `end`. Returns `None` if it is left out.
    pub(super) fn link(
        &mut self,
        end: &Name,
        is_absolute: bool,
        folder: &Path,
        name: &str,
    ) -> io::Result<Option<PathBuf>> {
        let here = folder.strip_prefix(self.dir).map_err(io::Error::other)?;
        let is_whole = |local: &Path| self.is_staged || self.links.is_all_in(end, local, self.dir);
        let delivered = self.links.place(end).filter(|place| {
            let path = self.dir.join(".").join(place);
            path.is_symlink() || path.is_file() || !self.is_users(place) && is_whole(&path)
        });
        let target = if let Some(place) = delivered.or(self.mirrors.get(end)) {
            path_from(here, place)
        } else if let Some(input) = self.links.input(end).filter(|it| is_whole(it)) {
            // The way to the input may be through the link that this one replaces.
            let input = if folder.join(name).is_symlink() { input.canonicalize()? } else { input };
            if is_absolute { input } else { path_from(&folder.canonicalize()?, &input) }
        } else if self.is_staged {
            return Ok(None);
        } else if !self.links.entries(end).is_empty() {
            return self.mirror(end, is_absolute, folder, name).map(Some);
        } else if let Some(place) = self.place_of_absent(end, here) {
            path_from(here, &place)
        } else {
            return Ok(None);
        };
        let wanted = folder.join(name);
        if maker_of_mirror(&wanted).is_some() && self.may_replace(&wanted) {
            fs::remove_dir_all(&wanted)?;
        }
        let link =
            tempfile::Builder::new().prefix(DRAFT).make_in(folder, |it| symlink(&target, it));
        self.place(link?.into_temp_path(), folder, name).map(Some)
    }

    fn mirror(
        &mut self,
        end: &Name,
        is_absolute: bool,
        folder: &Path,
        name: &str,
    ) -> io::Result<PathBuf> {
        let wanted = folder.join(name);
        let (job, maker) = (self.job.to_string(), maker_of_mirror(&wanted));
        if wanted.is_symlink() && wanted.is_dir() && self.links.is_all_in(end, &wanted, self.dir) {
            return Ok(wanted);
        } else if (wanted.is_symlink() || maker.is_some()) && self.may_replace(&wanted) {
            // It follows no link.
            fs::remove_dir_all(&wanted)?;
        } else if fs::symlink_metadata(&wanted).is_ok() && maker.as_deref() != Some(job.as_bytes())
        {
            return self.mirror(end, is_absolute, folder, &self.beside(name));
        }
        let path = self.enter(folder, name, OutputFile::USUAL_FOLDER_MODE)?;
        // On a disk without such attributes, a later mirror goes beside this one.
        _ = lsetxattr(&path, MIRROR_MARK, job.as_bytes(), XattrFlags::empty());
        let place = path.strip_prefix(self.dir).map_err(io::Error::other)?;
        self.all_mirrors.push(self.dir.join(place));
        let is_outermost = self.mirrors.is_empty();
        self.mirrors.insert(end.clone(), place.into());
        let (mut names, is_users) = (OutputNames::default(), self.folders.is_users(&path));
        for entry in self.links.entries(end) {
            if let Some([name]) = names.choose(&entry, "link", |_| is_users).as_deref() {
                self.link(&end.join(&entry), is_absolute, &path, name)?;
            }
        }
        // A later fetch may replace one mirror, so no other link leads through it.
        if is_outermost {
            self.mirrors.clear();
        }
        Ok(path)
    }

    fn may_replace(&self, path: &Path) -> bool {
        self.overwrite && has_only_links(path) && !self.links.leads_to_input(path)
    }

    /// Where a link in the folder `here` may lead, if its thread had nothing at its end.
    fn place_of_absent(&self, end: &Name, here: &Path) -> Option<PathBuf> {
        if let Some(place) = self.links.place_in_task(end) {
            return (!self.is_users(place)).then(|| place.clone());
        }
        let (folder, rest) = self.links.vacancy(end)?;
        let first = folder.join(rest.iter().next()?);
        let path = self.dir.join(&first);
        let loops = rustix::fs::stat(&path).is_err_and(|it| it == rustix::io::Errno::LOOP);
        let is_absent =
            fs::symlink_metadata(&path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        let is_promised = self.names.first_taken_part(first.to_str()?).is_some();
        // What the user makes there later must not be laid open to whoever is sent the link's folder.
        let is_private = rest.iter().any(|it| it.as_encoded_bytes().starts_with(b"."))
            || self.is_users(folder) && !folder.starts_with(here);
        let is_free = is_absent && (!is_promised || self.links.is_link(end));
        (!is_private && (loops || is_free)).then(|| folder.join(rest))
    }

    /// Such a folder holds more than the job's files.
    fn is_users(&self, place: &Path) -> bool {
        self.folders.is_users(&self.dir.join(".").join(place))
    }
}

fn maker_of_mirror(path: &Path) -> Option<Vec<u8>> {
    let mut job = [0; 64];
    lgetxattr(path, MIRROR_MARK, &mut job).ok().map(|len| job[..len].into())
}

fn has_only_links(path: &Path) -> bool {
    path.is_symlink()
        || fs::read_dir(path)
            .is_ok_and(|mut all| all.all(|it| it.is_ok_and(|it| has_only_links(&it.path()))))
}
