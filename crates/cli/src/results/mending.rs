//! Makes a part whole that a fetch did not finish appending, after others have added to the file.
//!
//! Invariant: the file is replaced only by one with all of the others' bytes, and only if no other name or open descriptor
//! would be left with the old one.
//!
//! What follows a torn part may begin as the rest of it would. So each file has a journal, in which every job's fetch says
//! where it is about to write, and where a write failed. Any other cut lies between two pages.
//!
//! ```text
//! INODE OFFSET JOB task 3 thread 0
//! ```

use super::disk::{Entry, path_of};
use super::draft::{Draft, Tail};
use super::item::Found;
use super::ownership::Ownership;
use super::steps::Mode;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tidewater_client::Mappings;
use tidewater_model::JobId;
use tidewater_model::workspace::Version;

/// It is not synced, and a tear that it does not know of is not mended.
pub struct Journal {
    ledgers: PathBuf,
    /// Of the file's path.
    hash: blake3::Hash,
    job: JobId,
}

/// What fetches have done to a file since a part was last written to.
pub struct Sequel {
    /// The part has no byte from here on.
    pub end: Option<u64>,
    /// Another part is unfinished, and its ledger has an offset that must stay true.
    pub is_pinned: bool,
}

impl Journal {
    pub fn new(ledgers: &Path, file: &Path, job: JobId) -> Self {
        let hash = blake3::hash(file.as_os_str().as_encoded_bytes());
        Self { ledgers: ledgers.into(), hash, job }
    }

    pub fn ledger_of(&self, job: impl std::fmt::Display) -> PathBuf {
        self.ledgers.join(format!("{job}-{}", self.hash))
    }

    fn path(&self) -> PathBuf {
        self.ledgers.with_file_name("append-order").join(self.hash.to_string())
    }

    /// The caller has locked the file's folder. `part` is empty where a write has failed.
    pub fn note(&self, inode: u64, offset: u64, part: &str) -> io::Result<()> {
        let path = self.path();
        fs::create_dir_all(path.parent().expect("it lies in the state folder"))?;
        let line = format!("\n{inode} {offset} {} {part}", self.job);
        File::options().append(true).create(true).open(path)?.write_all(line.as_bytes())
    }

    pub fn after(&self, inode: u64, part: &str) -> Option<Sequel> {
        let (text, own) = (fs::read_to_string(self.path()).ok()?, self.job.to_string());
        let lines = Vec::from_iter(text.lines().filter_map(|line| {
            let mut fields = line.strip_prefix(&format!("{inode} "))?.splitn(3, ' ');
            Some((fields.next()?.parse::<u64>().ok()?, fields.next()?, fields.next()?))
        }));
        let later = &lines[lines.iter().rposition(|it| (it.1, it.2) == (&*own, part))? + 1..];
        let is_unfinished = |&(_, job, part): &(u64, &str, &str)| {
            let ledger = fs::read_to_string(self.ledger_of(job)).unwrap_or_default();
            ledger.contains(&format!("{part} at ")) && !ledger.contains(&format!("{part} done\n"))
        };
        let is_pinned = later.iter().filter(|it| !it.2.is_empty()).any(is_unfinished);
        Some(Sequel { end: later.first().map(|it| it.0), is_pinned })
    }
}

/// Puts `rest` in at the offset `cut` of a `file` that has this `version`, and says whether it did. The caller has locked the folder.
pub fn insert(
    entry: &Entry,
    (file, version): (&File, Version),
    cut: u64,
    rest: Tail,
) -> io::Result<bool> {
    if version.links > 1 {
        return Ok(false);
    }
    let mode = Mode::Exact(version.attributes.mode as u16);
    let mut draft = Draft::beside(entry, mode)?;
    let whole = Tail(file, 0).take(cut).chain(rest).chain(Tail(file, cut));
    io::copy(&mut io::BufReader::with_capacity(1 << 20, whole), &mut &draft.file)?;
    Ownership::of(file)?.give_to(&draft.file)?;
    draft.finish(mode, Some(version.attributes.time_ns()))?;
    draft.file.sync_all()?;
    let path = fs::read_link(path_of(file))?;
    if is_open_for_writing(&path)
        || Mappings::now().has(&path, &file.metadata()?)
        || entry.found()? != Found::File(version)
    {
        return Ok(false);
    }
    entry.keeping_folders_time(|| draft.named()?.rename_over(entry))?;
    entry.sync_folder().map(|()| true)
}

/// By a process that `/proc` shows to this user.
fn is_open_for_writing(path: &Path) -> bool {
    let inside = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    inside("/proc".into()).flat_map(|it| inside(it.path().join("fd"))).any(|descriptor| {
        descriptor.path().read_link().is_ok_and(|it| it == path)
            && descriptor.metadata().is_ok_and(|it| it.mode() & 0o200 != 0)
    })
}
