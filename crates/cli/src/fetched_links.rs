//! Makes a fetched link lead to what it led to in the job, even if that has been given another name here.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use tidewater_client::{JOB_FOLDER, join_path, path_from};
use tidewater_model::api::OutputFile;
use tidewater_model::image::MOST_LINKS;

/// A task, a thread, and an absolute path of that thread's.
type Name = (Option<u32>, u64, PathBuf);

/// Where the files and folders that lost their names went, as if the output folder were the job's.
#[derive(Default)]
pub struct Renames(BTreeMap<Name, PathBuf>);

impl Renames {
    /// `place` is relative to the output folder.
    pub fn note(&mut self, file: &OutputFile, place: &Path) {
        let (own, place) = (path_of(file), Path::new(JOB_FOLDER).join(place));
        for (own, place) in own.ancestors().zip(place.ancestors()).take_while(|(a, b)| a != b) {
            if own.file_name() != place.file_name() {
                self.0.insert((file.task, file.thread, own.into()), place.into());
            }
        }
    }

    /// What a link must say if it is put in `folder`, which is relative to the output folder.
    pub fn target(&self, link: &OutputFile, said: &str, folder: &Path) -> PathBuf {
        let (end, folder) = (end_of(link, said), Path::new(JOB_FOLDER).join(folder));
        let moved = end.ancestors().find_map(|it| {
            Some(join_path(
                self.0.get(&(link.task, link.thread, it.into()))?,
                end.strip_prefix(it).ok()?,
            ))
        });
        match moved.unwrap_or(end) {
            end if end.starts_with(JOB_FOLDER)
                && (said.starts_with('/') || join_path(&folder, said.as_ref()) != end) =>
            {
                path_from(&folder, &end)
            }
            _ => said.into(),
        }
    }
}

/// By thread, but with each link after whatever it leads to.
pub fn sort(files: &mut [OutputFile]) {
    let ends = BTreeMap::from_iter(files.iter().filter_map(|it| {
        let end = end_of(it, it.link.as_ref()?);
        Some(((it.task, it.thread, path_of(it)), end))
    }));
    files.sort_by_cached_key(|it| {
        let next = |path: &PathBuf| ends.get(&(it.task, it.thread, path.clone())).cloned();
        (
            std::iter::successors(next(&path_of(it)), next).take(MOST_LINKS).count(),
            it.is_folder,
            it.task,
            it.thread,
        )
    });
}

fn path_of(file: &OutputFile) -> PathBuf {
    join_path(JOB_FOLDER, file.name.as_ref())
}

fn end_of(link: &OutputFile, said: &str) -> PathBuf {
    join_path(path_of(link), &Path::new("..").join(said))
}
