//! Copies a job's files to this machine.
//!
//! Invariants: a local file is replaced only if the user asked for that, and then only by a whole one.
//! No link inside the output folder is followed, and no link replaces an ordinary file. A file that cannot be copied costs no other.
//! Nothing gets a permission that the user's umask withholds, or a set-id bit.
//! A fetch succeeds only once every file, and the name that leads to it, is safe on the disk.

mod linking;

use crate::fetched_links::{Links, Name};
use crate::own_folders::OwnFolders;
use crate::show;
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use tempfile::TempPath;
use tidewater_client::{Client, Error, InputPaths};
use tidewater_model::JobRef;
use tidewater_model::api::{JobInfo, OutputFile};
use tidewater_model::output_names::{OutputNames, with_suffix};

const STATUS_LOST: u16 = 410;

const DRAFT: &str = ".tidewater-";

#[derive(Clone, Copy)]
pub struct Options {
    pub overwrite: bool,
    /// The caller will move the files in among the inputs. So a link to a folder stays a link, and one that dangles is left out.
    pub is_staged: bool,
}

/// Copies the job's files into `dir`, and adds each one's path to `paths`. Where threads chose the
/// same name, the lowest keeps it and the others get `NAME.thread-ID`, or in an array `NAME.task-INDEX`.
pub fn files(
    client: &Client,
    job: JobRef,
    dir: &Path,
    Options { overwrite, is_staged }: Options,
    inputs: &InputPaths,
    paths: &mut Vec<PathBuf>,
) -> Result<()> {
    let (mut files, whole) = match client.all_files(job) {
        Err(loss @ Error::Refused { status: STATUS_LOST, .. }) => {
            (client.files_of_intact_tasks(job)?, Err(loss))
        }
        files => (files?, Ok(())),
    };
    let links = Links::new(&files, inputs);
    files.sort_by_key(|it| (it.task, it.thread, it.link.is_some(), it.is_folder));
    let (names, folders, mirrors, all_mirrors) = Default::default();
    let mut fetch = Fetch {
        client,
        job,
        dir,
        overwrite,
        is_staged,
        names,
        folders,
        links,
        mirrors,
        all_mirrors,
    };
    let new_levels = dir.ancestors().take_while(|it| !it.exists()).count();
    let (mut renamed, mut failures) = (Vec::new(), 0);
    let (mut unnamed, mut unmade) = (files.iter().map(|file| (file, None)), BTreeMap::new());
    while let Some((file, way)) = unnamed.next().or_else(|| Some(unmade.pop_first()?.1)) {
        // A link takes its name in its turn, but is made once every folder is there.
        if file.link.is_some() && way.is_none() {
            let turn = (fetch.links.order(file), unmade.len());
            unmade.insert(turn, (file, Some(fetch.make_way(file))));
            continue;
        }
        match way.unwrap_or_else(|| fetch.make_way(file)).and_then(|way| fetch.file(file, way)) {
            Ok(None) => show::note(format_args!(
                "the link {:?} is left out, since {:?} is not among the job's results",
                file.name,
                file.link.as_deref().unwrap_or_default()
            )),
            Ok(Some(Placed { path, is_renamed })) => {
                renamed.extend(is_renamed.then(|| path.clone()));
                paths.push(path);
            }
            // Every other file would wait as long.
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unreachable { .. })) => {
                return Err(error);
            }
            Err(error) => {
                failures += 1;
                show::note(format_args!("{:?} of thread {}: {error:#}", file.name, file.thread));
            }
        }
    }
    let inner =
        paths.iter().flat_map(|it| it.ancestors().skip(1).take_while(|it| it.starts_with(dir)));
    let outer = dir.ancestors().take(new_levels + 1).filter(|_| !paths.is_empty());
    for folder in BTreeSet::from_iter(
        inner.chain(outer).chain(fetch.all_mirrors.iter().map(PathBuf::as_path)),
    ) {
        sync_folder(folder).with_context(|| folder.display().to_string())?;
    }
    if let Some(example) = renamed.first() {
        show::note(format_args!(
            "{} files had names that were taken or unusable, and got others, such as {}",
            renamed.len(),
            example.display()
        ));
    }
    whole?;
    ensure!(failures == 0, "{failures} of the job's {} files could not be copied", files.len());
    Ok(())
}

struct Fetch<'a> {
    client: &'a Client,
    job: JobRef,
    dir: &'a Path,
    overwrite: bool,
    is_staged: bool,
    names: OutputNames,
    folders: OwnFolders,
    links: Links<'a>,
    /// The place of each folder's [mirror](linking).
    mirrors: BTreeMap<Name, PathBuf>,
    all_mirrors: Vec<PathBuf>,
}

struct Way {
    folder: PathBuf,
    name: String,
    /// The file's path, if nothing of the user's is in the way.
    wanted: PathBuf,
}

struct Placed {
    path: PathBuf,
    /// It could not have its own name among the job's files.
    is_renamed: bool,
}

impl Fetch<'_> {
    /// Chooses the file's name, and makes its folder.
    fn make_way(&mut self, file: &OutputFile) -> Result<Way> {
        // The `.` leads through the output folder itself, which may be a link.
        let is_users = |folder: &Path| self.folders.is_users(&self.dir.join(".").join(folder));
        let author = tidewater_model::output_names::author(
            file.task.filter(|_| self.job.task.is_none()),
            file.thread,
        );
        let parts = self.names.choose_for(&file.name, file.is_folder, &author, is_users);
        let parts = parts.context("its name leads out of the folder")?;
        let (name, folders) = parts.split_last().expect("a path has a part");
        let wanted = self.dir.join(parts.join("/"));
        self.make_output_folder().with_context(|| self.dir.display().to_string())?;
        let mut modes = file.folder_modes.iter().copied();
        let folder = folders.iter().try_fold(self.dir.to_owned(), |parent, name| {
            let mode = modes.next().unwrap_or(OutputFile::USUAL_FOLDER_MODE);
            self.enter(&parent, name, mode).with_context(|| parent.join(name).display().to_string())
        })?;
        self.links.note(file, 1, folder.strip_prefix(self.dir)?);
        if file.link.is_some() && !Path::new(&file.name).ends_with(name) {
            self.links.note_renamed(&Name::of(file));
        }
        Ok(Way { folder, name: name.clone(), wanted })
    }

    /// Returns `None` for a link that is left out.
    fn file(&mut self, file: &OutputFile, way: Way) -> Result<Option<Placed>> {
        let Way { folder, ref name, wanted } = way;
        let path = if file.is_folder {
            self.enter(&folder, name, file.mode)
        } else if let Some(said) = &file.link {
            let Some(end) = self.links.target(file) else { return Ok(None) };
            let made = self.link(&end, said.starts_with('/'), &folder, name);
            let Some(path) = made.transpose() else { return Ok(None) };
            path
        } else {
            self.place(self.draft(file, &folder)?, &folder, name)
        };
        let path = path.with_context(|| wanted.display().to_string())?;
        self.links.note(file, 0, path.strip_prefix(self.dir)?);
        if file.link.is_some() && !path.exists() {
            show::note(format_args!("the link {} leads to nothing here", path.display()));
        }
        if path != wanted {
            let advice = if self.overwrite { "" } else { "; --overwrite replaces files" };
            show::note(format_args!(
                "something else is in the way of {} and was kept, so the job's is {}{advice}",
                wanted.display(),
                path.display()
            ));
            self.names.take(path.strip_prefix(self.dir)?);
        }
        Ok(Some(Placed { path, is_renamed: wanted != self.dir.join(&file.name) }))
    }

    /// The whole file, under a name of its own.
    fn draft(&self, file: &OutputFile, folder: &Path) -> Result<TempPath> {
        let in_folder = || folder.display().to_string();
        let draft = draft_in(folder, file.mode).with_context(in_folder)?;
        self.client.download(self.job, file, &draft)?;
        if let Some(ns) = file.modified_ns {
            let span = Duration::from_nanos(ns.unsigned_abs());
            let time = if ns < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span };
            // Some network disks keep no times, which is no reason to go without the file.
            _ = File::open(&draft).and_then(|it| it.set_modified(time));
        }
        restrict_owner(&draft, file.mode).with_context(in_folder)?;
        Ok(draft)
    }

    fn make_output_folder(&mut self) -> io::Result<()> {
        let dir = PathBuf::from_iter(self.dir);
        let Some(parent) = dir.parent() else { return Ok(()) };
        fs::create_dir_all(parent)?;
        self.folders.make(&dir, OutputFile::USUAL_FOLDER_MODE.into())
    }

    /// Finds or makes a folder, under the first name that no file or link has. Its owner can always fill it.
    fn enter(&mut self, parent: &Path, name: &str, mode: u16) -> io::Result<PathBuf> {
        let path = parent.join(name);
        self.folders.make(&path, u32::from(mode) & 0o777 | 0o700)?;
        match fs::symlink_metadata(&path)?.is_dir() {
            true => Ok(path),
            false => self.enter(parent, &self.beside(name), mode),
        }
    }

    /// Gives the draft the first name that is free, has the same contents, or may be replaced.
    fn place(&self, draft: TempPath, folder: &Path, name: &str) -> io::Result<PathBuf> {
        let path = folder.join(name);
        let draft = match draft.persist_noclobber(&path) {
            Ok(()) => return Ok(path),
            Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => failed.path,
            Err(failed) => return Err(failed.error),
        };
        let (found, is_link) = (fs::symlink_metadata(&path)?, draft.is_symlink());
        if self.overwrite && !found.is_dir() && (found.is_symlink() || !is_link) {
            draft.persist(&path)?;
        } else if is_link {
            let has_same_end =
                draft.canonicalize().is_ok_and(|it| path.canonicalize().ok() == Some(it));
            if !has_same_end && path.read_link().ok() != Some(draft.read_link()?) {
                return self.place(draft, folder, &self.beside(name));
            }
        } else if path.is_file() && are_equal(&draft, &path).unwrap_or(false) {
            let kept = File::open(&path)?;
            if found.is_file() {
                // It may be another user's, or on a disk that keeps no times.
                _ = kept.set_modified(draft.metadata()?.modified()?);
            }
            kept.sync_all()?;
        } else {
            return self.place(draft, folder, &self.beside(name));
        }
        Ok(path)
    }

    fn beside(&self, name: &str) -> String {
        with_suffix(name, &format!(".job-{}", self.job))
    }
}

/// Catches a folder that can never be made, before a job is run for nothing. One that is only
/// read-only passes, since the job may write no file.
pub fn check_folder(dir: &Path) -> Result<()> {
    if let Some(found) = dir.ancestors().find(|path| path.exists()) {
        ensure!(found.is_dir(), "{} is not a folder; give another --output-dir", found.display());
    }
    Ok(())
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

/// Others never have more rights to it than to the finished file. Its owner can write it, whatever the mode.
fn draft_in(folder: &Path, mode: u16) -> io::Result<TempPath> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(DRAFT).permissions(Permissions::from_mode(u32::from(mode) & 0o777 | 0o600));
    Ok(builder.tempfile_in(folder)?.into_temp_path())
}

/// Takes from a finished draft the rights that its owner had only in order to write it.
fn restrict_owner(draft: &Path, mode: u16) -> io::Result<()> {
    let lent = 0o600 & !u32::from(mode);
    if lent == 0 {
        return Ok(());
    }
    let mode = fs::metadata(draft)?.permissions().mode() & !lent;
    fs::set_permissions(draft, Permissions::from_mode(mode))
}

/// Passes over a folder that may be written but not read, or whose file system has no such call.
fn sync_folder(folder: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(folder.join(".")).and_then(|it| it.sync_all()) {
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => {
            Ok(())
        }
        outcome => outcome,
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
