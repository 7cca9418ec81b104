//! Copies a job's files to this machine.
//!
//! Invariant: a local file is replaced only if the user asked for that, and then only by a whole one.

use crate::show;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};
use tempfile::TempPath;
use tidewater_client::Client;
use tidewater_model::{JobId, api::JobInfo};

/// Copies the job's files into `dir`, and returns their paths. Where threads chose the same name,
/// the lowest keeps it and the others get `NAME.thread-ID`.
pub fn files(client: &Client, job: JobId, dir: &Path, overwrite: bool) -> Result<Vec<PathBuf>> {
    let mut files = client.files(job)?;
    files.sort_by_key(|file| file.thread);
    let (mut taken, mut paths) = (BTreeSet::new(), Vec::new());
    for file in &files {
        ensure!(stays_inside(&file.name), "the job's file {:?} leads out of the folder", file.name);
        let mut path = dir.join(&file.name);
        while !taken.insert(path.clone()) {
            path.as_mut_os_string().push(format!(".thread-{}", file.thread));
        }
        let parent = path.parent().unwrap_or(dir);
        let draft = draft_in(parent).with_context(|| parent.display().to_string())?;
        client.download(job, file, &draft)?;
        let placed = match overwrite {
            true => draft.persist(&path).map(|()| path.clone()).map_err(io::Error::from),
            false => place_without_replacing(draft, path.clone(), job),
        };
        let placed = placed.with_context(|| path.display().to_string())?;
        if placed != path {
            show::note(format_args!(
                "{} exists and was kept, so the job's is {}; --overwrite replaces files",
                path.display(),
                placed.display()
            ));
        }
        taken.insert(placed.clone());
        paths.push(placed);
    }
    paths.sort();
    Ok(paths)
}

pub fn check_complete(job: &JobInfo) -> Result<()> {
    ensure!(
        job.undelivered_threads == 0,
        "{} threads of job {} had files that could not be delivered, so those are missing or cut short",
        job.undelivered_threads,
        job.id
    );
    Ok(())
}

fn draft_in(folder: &Path) -> io::Result<TempPath> {
    fs::create_dir_all(folder)?;
    let mut builder = tempfile::Builder::new();
    builder.prefix(".tidewater-").permissions(Permissions::from_mode(0o666));
    Ok(builder.tempfile_in(folder)?.into_temp_path())
}

/// Gives the draft the first name that is free, or that has the same contents already.
fn place_without_replacing(
    mut draft: TempPath,
    mut path: PathBuf,
    job: JobId,
) -> io::Result<PathBuf> {
    loop {
        match draft.persist_noclobber(&path) {
            Ok(()) => return Ok(path),
            Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => draft = failed.path,
            Err(failed) => return Err(failed.error),
        }
        if path.is_file() && are_equal(&draft, &path).unwrap_or(false) {
            return Ok(path);
        }
        path.as_mut_os_string().push(format!(".job-{job}"));
    }
}

fn are_equal(one: &Path, other: &Path) -> io::Result<bool> {
    let (mut one, mut other) =
        (BufReader::new(File::open(one)?), BufReader::new(File::open(other)?));
    loop {
        let (ours, theirs) = (one.fill_buf()?, other.fill_buf()?);
        let len = ours.len().min(theirs.len());
        if len == 0 || ours[..len] != theirs[..len] {
            return Ok(ours == theirs);
        }
        one.consume(len);
        other.consume(len);
    }
}

fn stays_inside(name: &str) -> bool {
    let name = Path::new(name);
    name.file_name().is_some()
        && name.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_cannot_name_a_file_outside_the_folder() {
        assert!(["out.sam", "./a/b.png"].into_iter().all(stays_inside));
        assert!(!["", ".", "/etc/passwd", "../x", "a/../../x"].into_iter().any(stays_inside));
    }
}
