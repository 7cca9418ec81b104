//! A member's folder.
//!
//! ```text
//! data/        etcd's own
//! data/alone   where the log ended before a rebuild, until another member has what came after
//! data/unsound there once the database has been found damaged, so that nothing is rebuilt from it
//! joining      there while the member may not resume: until it, or its successor, votes with others
//! replaced/    the best of its former data, kept until then
//! replaced/ended-at  where its log ended, if the rest was given up for want of room
//! damaged/     data that etcd could not start from, kept for an operator
//! probe/       for a moment, an empty etcd's data
//! voting       the supervisor's pid, once its member has caught up and votes
//! etcd.pid     the process that was last started
//! ```

use super::admission::{Holding, Position};
use super::wal;
use anyhow::Context;
use parking_lot::Mutex;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io, io::Write, sync::Arc};

const ALONE: &str = "alone";
const UNSOUND: &str = "unsound";
const ENDED_AT: &str = "ended-at";
/// etcd allocates a file for its log, and the next one ahead of time.
const NEW_LOG_BYTES: u64 = 2 * 64_000_000;

/// The lock keeps a report from missing a log that is being moved.
#[derive(Clone)]
pub(super) struct Disk(PathBuf, Arc<Mutex<()>>);

impl Disk {
    /// The folder is this process's alone for as long as it keeps the file.
    pub fn open(dir: &Path) -> anyhow::Result<(Self, fs::File)> {
        let disk = Self(dir.into(), Arc::default());
        disk.make_folder()?;
        let lock = fs::File::open(dir)?;
        lock.try_lock().with_context(|| format!("another member is using {}", dir.display()))?;
        Ok((disk, lock))
    }

    /// One that exists keeps its mode, since others may use it. etcd closes its own files.
    pub fn make_folder(&self) -> anyhow::Result<()> {
        (fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0))
            .with_context(|| format!("cannot make {}", self.0.display()))
    }

    /// The device and inode of the log's folder, if there are a log and a database.
    pub fn data_identity(&self) -> Option<(u64, u64)> {
        let member = self.data_dir().join("member");
        let (log, _) =
            (fs::metadata(member.join("wal")).ok()?, fs::metadata(member.join("snap/db")).ok()?);
        files_of_log(&self.data_dir(), "wal").next().map(|_| (log.dev(), log.ino()))
    }

    /// Frees what etcd needs to join, if the disk is short of it. The former data goes only if a majority holds it
    /// `without_us`. Its position stays, so that this still counts as a disk that was not lost.
    pub fn make_room(&self, without_us: bool) -> io::Result<()> {
        let (_moving, former) = (self.1.lock(), self.0.join("replaced"));
        files_of_log(&former, "tmp").try_for_each(fs::remove_file)?;
        let Ok(database) = fs::metadata(former.join("member/snap/db")) else { return Ok(()) };
        let disk = rustix::fs::statvfs(&self.0)?;
        let is_short = disk.f_bavail.saturating_mul(disk.f_frsize) < database.len() + NEW_LOG_BYTES;
        if is_short
            && without_us
            && let Some(last) = position(&former)?
        {
            fs::File::create(former.join(UNSOUND))?.sync_all()?;
            self.write_position(&former, ENDED_AT, last)?;
            fs::remove_dir_all(former.join("member"))?;
        }
        Ok(())
    }

    pub fn data_dir(&self) -> PathBuf {
        self.0.join("data")
    }

    /// Removes what the last probe left.
    pub fn empty_probe_dir(&self) -> io::Result<PathBuf> {
        unless_absent(fs::remove_dir_all(self.0.join("probe")))?;
        Ok(self.0.join("probe"))
    }

    pub fn holding(&self) -> io::Result<Holding> {
        let _still = self.1.lock();
        let last = position(&self.data_dir())?;
        if self.0.join("joining").try_exists()? {
            return Ok(Holding::Joining(last.max(position(&self.0.join("replaced"))?)));
        }
        Ok(last.map_or(Holding::Nothing, Holding::Log))
    }

    pub fn note_pid(&self, pid: u32) -> io::Result<()> {
        fs::write(self.0.join("etcd.pid"), pid.to_string())
    }

    pub fn note_voting(&self, voting: bool) -> io::Result<()> {
        let note = if voting { std::process::id().to_string() } else { String::new() };
        fs::write(self.0.join("voting"), note)
    }

    pub fn forbid_resuming(&self) -> io::Result<()> {
        fs::File::create(self.0.join("joining"))?.sync_all()?;
        self.sync()
    }

    /// Leaves no `data/`. Call it only once the others hold everything in this member's log.
    pub fn begin_joining(&self) -> io::Result<()> {
        self.keep_the_better_log(&self.data_dir(), &self.0.join("replaced"))
    }

    /// Leaves this member's best log in `data/`. What is added to it does not count for now.
    pub fn begin_rebuilding(&self) -> io::Result<()> {
        self.keep_the_better_log(&self.0.join("replaced"), &self.data_dir())?;
        let last = position(&self.data_dir())?.ok_or(io::ErrorKind::NotFound)?;
        self.write_position(&self.data_dir(), ALONE, last)
    }

    fn write_position(&self, folder: &Path, name: &str, last: Position) -> io::Result<()> {
        let draft = self.0.join("position.new");
        let mut file = fs::File::create(&draft)?;
        file.write_all(&postcard::to_stdvec(&last).map_err(io::Error::other)?)?;
        file.sync_all()?;
        fs::rename(draft, folder.join(name))?;
        fs::File::open(folder)?.sync_all()
    }

    pub fn is_alone(&self) -> io::Result<bool> {
        self.data_dir().join(ALONE).try_exists()
    }

    /// Lets the whole log count again, if `witness`, another member's log, has reached its term.
    pub fn end_solitude(&self, witness: Position) -> io::Result<()> {
        if wal::last_position(&self.data_dir())?.is_some_and(|last| witness.term >= last.term) {
            fs::remove_file(self.data_dir().join(ALONE))?;
            fs::File::open(self.data_dir())?.sync_all()?;
        }
        Ok(())
    }

    fn keep_the_better_log(&self, from: &Path, to: &Path) -> io::Result<()> {
        let _moving = self.1.lock();
        self.forbid_resuming()?;
        if position(from)? > position(to)? {
            unless_absent(fs::remove_dir_all(to))?;
            fs::rename(from, to)?;
        } else {
            unless_absent(fs::remove_dir_all(from))?;
        }
        self.sync()
    }

    /// etcd keeps a database that it is sent beside its snapshot, until it has taken it up.
    pub fn has_taken_up_a_snapshot(&self) -> bool {
        let files = fs::read_dir(self.data_dir().join("member/snap")).into_iter().flatten();
        let names = Vec::from_iter(files.flatten().map(|file| file.file_name()));
        let has = |ending| names.iter().any(|name| name.to_string_lossy().ends_with(ending));
        has(".snap") && !has(".snap.db")
    }

    pub fn note_unsound(&self) -> io::Result<()> {
        fs::File::create(self.data_dir().join(UNSOUND))?.sync_all()?;
        fs::File::open(self.data_dir())?.sync_all()
    }

    pub fn is_unsound(&self) -> bool {
        self.data_dir().join(UNSOUND).exists()
    }

    /// Only for a learner's data, on which no write was ever confirmed.
    pub fn discard_data(&self) -> io::Result<()> {
        let _moving = self.1.lock();
        fs::remove_dir_all(self.data_dir())?;
        self.sync()
    }

    /// Its log no longer counts. Returns where it went.
    pub fn set_aside_as_damaged(&self) -> io::Result<PathBuf> {
        let (_moving, damaged) = (self.1.lock(), self.0.join("damaged"));
        unless_absent(fs::remove_dir_all(&damaged))?;
        fs::rename(self.data_dir(), &damaged)?;
        self.sync().map(|()| damaged)
    }

    pub fn end_joining(&self) -> io::Result<()> {
        let _moving = self.1.lock();
        fs::remove_file(self.0.join("joining"))?;
        self.sync()?;
        unless_absent(fs::remove_dir_all(self.0.join("replaced")))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }
}

/// Whether the member that the process `supervisor_pid` runs in `dir` has caught up and votes. Until
/// it does, the cluster cannot spare another.
pub fn is_voting(dir: &Path, supervisor_pid: u32) -> bool {
    fs::read_to_string(dir.join("voting")).is_ok_and(|pid| pid == supervisor_pid.to_string())
}

/// How much of a log counts. A member that is alone elects itself, in terms that nobody else knows.
/// If an image of it came back after the others had gone on, those could outrank confirmed writes.
fn position(data_dir: &Path) -> io::Result<Option<Position>> {
    if let Ok(noted) = fs::read(data_dir.join(ENDED_AT)) {
        return Ok(postcard::from_bytes(&noted).ok());
    }
    let last = wal::last_position(data_dir)?;
    match fs::read(data_dir.join(ALONE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(last),
        before => Ok(last.min(postcard::from_bytes(&before?).ok())),
    }
}

fn files_of_log(data_dir: &Path, extension: &'static str) -> impl Iterator<Item = PathBuf> + use<> {
    let files = fs::read_dir(data_dir.join("member/wal")).into_iter().flatten().flatten();
    files
        .map(|file| file.path())
        .filter(move |path| path.extension().is_some_and(|it| it == extension))
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .root::<Position>("alone")
        .assert_reads_released("etcd-folder");
}
