//! Remembers in which folders each job's changes have been applied.
//!
//! A job that runs after it sees those folders themselves. Elsewhere it is shown that job's changes, and fetching it applies those first.
//! Each job has a file in the user's state folder. A zero ends each of its records, whose times are nanoseconds since 1970:
//!
//! ```text
//! applied TIME FOLDER     where `/` says that the job changed nothing elsewhere
//! withheld TIME FOLDER    the same, but the user was told that some changes were not applied, or fetched it task by task
//! task-INDEX TIME FOLDER  that task has been fetched there by itself
//! superseded TIME PATH    a later job has changed it again
//! done TIME PATH          it has had the job's change, so whatever else is there came afterwards
//! blocked-ID TIME PATH    a fetch of that later job said that something was in this one's way there
//! publishes TIME FOLDER   it publishes in its own working folder
//! left CTIME PATH         a fetch has left a file there, with this time of change, or 0 if that tells nothing
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tidewater_model::JobId;

pub(crate) const KEPT_FOR: Duration = Duration::from_secs(180 * 24 * 3600);
/// One job in so many looks for old files.
const SWEEP_EVERY: u64 = 256;
const APPLIED: &str = "applied";
const WITHHELD: &str = "withheld";
const BLOCKED: &str = "blocked-";
const DONE: &str = "done";
const TASK: &str = "task-";
const LEFT: &str = "left";
const PUBLISHES: &str = "publishes";
const SUPERSEDED: &str = "superseded";

/// No other process applies the job while this is held.
pub struct FetchRecord {
    file: File,
    records: Vec<u8>,
}

impl FetchRecord {
    pub fn lock(job: JobId) -> io::Result<Self> {
        let path = path_of(job).ok_or_else(|| io::Error::other("there is no HOME"))?;
        let folder = path.parent().expect("it lies in the state folder");
        fs::create_dir_all(folder)?;
        if job.0.is_multiple_of(SWEEP_EVERY) {
            crate::cache::remove_old_files(folder, KEPT_FOR);
        }
        let file = File::options().append(true).create(true).open(&path)?;
        // A network disk may have no locks.
        _ = file.lock();
        let mut records = fs::read(path)?;
        records.truncate(records.iter().rposition(|&byte| byte == 0).map_or(0, |at| at + 1));
        file.set_len(records.len() as u64)?;
        Ok(Self { file, records })
    }

    /// The folders in which the job had been fetched before that time.
    pub fn folders_of(job: JobId, before_ns: i64) -> BTreeSet<PathBuf> {
        let records = path_of(job).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let fetches = Self::parse(&records)
            .filter(|it| [APPLIED, WITHHELD].contains(&it.0) && it.1 < before_ns);
        fetches.map(|it| it.2.into()).collect()
    }

    /// By their paths, the times of change with which the job's files were last left.
    pub fn files_of(job: JobId) -> BTreeMap<PathBuf, i64> {
        let records = path_of(job).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        Self::parse(&records).filter(|it| it.0 == LEFT).map(|it| (it.2.into(), it.1)).collect()
    }

    pub fn note_files(&mut self, files: &BTreeMap<&Path, i64>) -> io::Result<()> {
        let record = |(path, ns): (&&Path, &i64)| {
            [format!("{LEFT} {ns} ").as_bytes(), path.as_os_str().as_bytes(), &[0]].concat()
        };
        self.file.write_all(&Vec::from_iter(files.iter().flat_map(record)))
    }

    /// The folders that have had all of the job's changes.
    pub fn applied(&self) -> BTreeSet<&Path> {
        self.paths(APPLIED)
    }

    /// The paths at which applying the job again would undo a later one's work.
    pub fn superseded(&self) -> BTreeSet<&Path> {
        self.paths(SUPERSEDED)
    }

    /// The paths at which the job's change must not be made a second time.
    pub fn done(&self) -> BTreeSet<&Path> {
        self.paths(DONE)
    }

    /// The paths at which a fetch of the `later` job has found this one's files blocked.
    pub fn blocked_of(job: JobId, later: JobId) -> BTreeSet<PathBuf> {
        let records = path_of(job).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let kind = format!("{BLOCKED}{later}");
        Self::parse(&records).filter(|it| it.0 == kind).map(|it| it.2.into()).collect()
    }

    pub fn note_blocked(&mut self, later: JobId, paths: &[PathBuf]) -> io::Result<()> {
        self.add(&format!("{BLOCKED}{later}"), paths)
    }

    pub fn note_publishing(&mut self, folder: PathBuf) -> io::Result<()> {
        self.add(PUBLISHES, &[folder])
    }

    /// The folder that has the job's files once it has succeeded, with no fetch.
    pub fn published_in(&self) -> BTreeSet<&Path> {
        self.paths(PUBLISHES)
    }

    pub fn finish(
        &mut self,
        folders: &[PathBuf],
        done: &[PathBuf],
        is_any_withheld: bool,
    ) -> io::Result<()> {
        self.add(DONE, done)?;
        self.add(if is_any_withheld { WITHHELD } else { APPLIED }, folders)?;
        self.file.sync_data()
    }

    pub fn finish_task(&mut self, task: u32, folders: &[PathBuf]) -> io::Result<()> {
        self.add(&format!("{TASK}{task}"), folders)
    }

    /// Counts an array as fetched wherever each of the tasks that changed something has been. `list` gives those, if it has ended.
    pub(crate) fn sum_up_tasks<E>(
        job: JobId,
        list: impl FnOnce() -> Result<Option<BTreeSet<u32>>, E>,
    ) -> Result<(), E> {
        let records = path_of(job).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let mut fetched = BTreeMap::<&Path, BTreeMap<u32, i64>>::new();
        for (kind, time_ns, folder) in Self::parse(&records) {
            if let Some(task) = kind.strip_prefix(TASK).and_then(|it| it.parse().ok()) {
                fetched.entry(folder).or_default().insert(task, time_ns);
            }
        }
        let known = Self::folders_of(job, i64::MAX);
        fetched.retain(|folder, _| !known.iter().any(|it| folder.starts_with(it)));
        let Some(tasks) = (if fetched.is_empty() { None } else { list()? }) else { return Ok(()) };
        for (folder, times) in fetched {
            let times: Option<Vec<_>> = tasks.iter().map(|it| times.get(it)).collect();
            if let Some(last_ns) = times.into_iter().flatten().max() {
                let head = format!("{WITHHELD} {last_ns} ");
                let record = [head.as_bytes(), folder.as_os_str().as_bytes(), &[0]].concat();
                _ = Self::lock(job).and_then(|mut it| it.file.write_all(&record));
            }
        }
        Ok(())
    }

    pub fn supersede(&mut self, paths: &[PathBuf]) -> io::Result<()> {
        self.add(SUPERSEDED, if self.records.is_empty() { &[] } else { paths })
    }

    fn paths(&self, kind: &str) -> BTreeSet<&Path> {
        Self::parse(&self.records).filter(|it| it.0 == kind).map(|it| it.2).collect()
    }

    fn add(&mut self, kind: &str, paths: &[PathBuf]) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let (known, head) = (self.paths(kind), format!("{kind} {now} "));
        let new = paths.iter().filter(|it| !known.contains(it.as_path()));
        let new = new.flat_map(|it| [head.as_bytes(), it.as_os_str().as_bytes(), &[0]].concat());
        let new = Vec::from_iter(new);
        self.file.write_all(&new)
    }

    /// Each whole record's kind, number and path.
    pub fn parse(records: &[u8]) -> impl Iterator<Item = (&str, i64, &Path)> {
        records.split_inclusive(|&byte| byte == 0).filter_map(|record| {
            let mut fields = record.strip_suffix(&[0])?.splitn(3, |&byte| byte == b' ');
            let mut word = || str::from_utf8(fields.next()?).ok();
            let (kind, time) = (word()?, word()?.parse().ok()?);
            Some((kind, time, Path::new(OsStr::from_bytes(fields.next()?))))
        })
    }
}

fn path_of(job: JobId) -> Option<PathBuf> {
    Some(state_folder("applied")?.join(job.to_string()))
}

/// A folder of `~/.local/state/tidewater`. `None` if the user has no home.
pub fn state_folder(name: &str) -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = named.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state.join("tidewater").join(name))
}
