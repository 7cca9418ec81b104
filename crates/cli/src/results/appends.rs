//! Adds to a file what threads appended to it, exactly once.
//!
//! The file cannot say whether that was done, since two jobs may append the same line. So each job has a ledger for each
//! such file, in the user's state folder. A part's offset is synced there before its first byte is written:
//!
//! ```text
//! task 3 thread 0 at 1024
//! task 3 thread 0 done
//! ```

use super::apply::Applier;
use super::disk::{Entry, set_mode, set_time, sync_folder};
use super::draft::{Draft, Tail, common_bytes, has_lines_of};
use super::item::Found;
use super::mending::{self, Journal};
use super::notices::Notice;
use super::steps::Put;
use anyhow::{Context, Result};
use rustix::fs::OFlags;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use tidewater_model::PAGE_BYTES;
use tidewater_model::changes::{Base, Edit};
use tidewater_model::workspace::Version;

/// The entry that has a read-only file's mode, for as long as it is made writable.
const MODE: &str = "mode";
const PIECE_BYTES: u64 = 1 << 20;

/// It is locked while it is open.
struct Ledger {
    file: File,
    /// The last word on each part.
    entries: BTreeMap<String, Progress>,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    At(u64),
    Done,
}

impl Ledger {
    fn open(path: &Path) -> io::Result<Self> {
        let folder = path.parent().expect("it is a file's");
        fs::create_dir_all(folder)?;
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        // A network disk may have no locks.
        _ = file.lock();
        folder.canonicalize()?.ancestors().take(5).try_for_each(sync_folder)?;
        let text = io::read_to_string(&mut file)?;
        // Nothing was done on the strength of a line that was cut short.
        let whole = &text[..text.rfind('\n').map_or(0, |at| at + 1)];
        file.set_len(whole.len() as u64)?;
        let entries = whole.lines().filter_map(|line| match line.split_once(" at ") {
            Some((part, offset)) => Some((part.into(), Progress::At(offset.parse().ok()?))),
            None => Some((line.strip_suffix(" done")?.into(), Progress::Done)),
        });
        Ok(Self { entries: entries.collect(), file })
    }

    fn note(&mut self, part: &str, progress: Progress) -> io::Result<()> {
        self.entries.insert(part.into(), progress);
        match progress {
            Progress::At(offset) => {
                self.file.write_all(format!("{part} at {offset}\n").as_bytes())?
            }
            Progress::Done => self.file.write_all(format!("{part} done\n").as_bytes())?,
        }
        self.file.sync_data()
    }
}

impl Applier<'_> {
    pub(super) fn append(&mut self, path: &Path, parts: &[Put]) -> Result<()> {
        let has_old_bytes = |it: &Put| {
            it.item.change.was.is_some()
                && matches!(it.item.change.edit, Edit::Appended { at: 1.. })
        };
        // A file that has had the append is a result, which comes back like any other.
        let may_return =
            self.overwrite || parts.iter().all(|it| self.roots.done.contains(&it.item.path));
        if !may_return
            && parts.iter().any(has_old_bytes)
            && self.entry(path)?.found()? == Found::Absent
        {
            // Its user has taken those away.
            return parts.iter().try_for_each(|put| {
                let put = Put { path: self.roots.beside(&put.path), ..put.clone() };
                let mut draft = self.downloaded(&put)?;
                let place = self.put_draft(&put, &mut draft, false)?;
                self.done.notices.push(Notice::WholeCopy { path: path.into(), given: place });
                Ok(())
            });
        }
        let job = self.roots.job.job;
        let opened = self.ledgers.as_ref().context("there is no HOME").and_then(|folder| {
            let journal = Journal::new(folder, path, job);
            let ledger = Ledger::open(&journal.ledger_of(job));
            Ok((ledger.with_context(|| folder.display().to_string())?, journal))
        });
        let (mut ledger, journal) = match opened {
            Ok(both) => both,
            Err(error) => {
                if parts.len() > 1 || self.entry(path)?.found()? != Found::Absent {
                    self.done
                        .notices
                        .push(Notice::NoLedger { path: path.into(), why: format!("{error:#}") });
                }
                return parts.iter().try_for_each(|put| {
                    let mut draft = self.downloaded(put)?;
                    self.put_draft(put, &mut draft, self.overwrite).map(drop)
                });
            }
        };
        let entry = self.entry(path)?;
        if entry.found()? == Found::Absent {
            ledger.file.set_len(0)?;
            ledger.entries.clear();
        }
        let mut follows_others = false;
        for put in parts {
            let (task, thread) = put.item.author();
            let part = format!("task {} thread {thread}", task.unwrap_or(0));
            if ledger.entries.get(&part) != Some(&Progress::Done) {
                let mut draft = self.downloaded(put)?;
                match add(&entry, put, &mut draft, (&mut ledger, &journal), &part)? {
                    Addition::Made { follows_others: it } => {
                        follows_others |= it;
                        continue;
                    }
                    Addition::Torn(offset) => {
                        self.done.notices.push(Notice::Torn { path: path.into(), offset })
                    }
                    Addition::Unfit => {}
                }
                if self.put_draft(put, &mut draft, self.overwrite)? == path {
                    ledger.note(&part, Progress::Done)?
                }
            }
        }
        if let Found::File(version) = entry.found()? {
            self.done.grown.insert(version.inode);
        }
        self.done.notices.extend(follows_others.then(|| Notice::AppendedAfterOthers(path.into())));
        Ok(())
    }
}

enum Addition {
    Made {
        follows_others: bool,
    },
    /// The file does not begin as the job found it.
    Unfit,
    /// A fetch was cut short in the part that begins at this offset, something else has been added since, and it cannot be mended now.
    Torn(u64),
}

/// Each write but the last ends between two pages of a file that has so many `bytes`.
fn write_by_pages(mut part: Tail, file: &mut File, bytes: u64) -> io::Result<()> {
    let (mut piece, mut most) = (Vec::new(), PIECE_BYTES - bytes % PAGE_BYTES);
    while part.by_ref().take(most).read_to_end(&mut piece)? > 0 {
        file.write_all(&piece)?;
        piece.clear();
        most = PIECE_BYTES;
    }
    Ok(())
}

fn add(
    entry: &Entry,
    put: &Put,
    draft: &mut Draft,
    (ledger, journal): (&mut Ledger, &Journal),
    part: &str,
) -> Result<Addition> {
    let (change, whole_bytes) = (&put.item.change, draft.file.metadata()?.len());
    let Edit::Appended { at } = change.edit else { unreachable!("the plan has only appends here") };
    let (lock, found) = (entry.lock_folder(), entry.found()?);
    if found == Found::Absent {
        journal.note(draft.file.metadata()?.ino(), at, part)?;
        ledger.note(part, Progress::At(at))?;
        draft.named()?.rename_to_free(entry)?;
        entry.sync_folder()?;
        return Ok(ledger
            .note(part, Progress::Done)
            .map(|()| Addition::Made { follows_others: false })?);
    }
    let Found::File(version @ Version { bytes, mut attributes, inode, .. }) = found else {
        return Ok(Addition::Unfit);
    };
    let is_unchanged = change.was.as_ref().is_some_and(|it| found.is(it));
    let reading = entry.open(OFlags::RDONLY, 0)?;
    if let Some(&Progress::At(mode)) = ledger.entries.get(MODE) {
        if u64::from(attributes.mode) == mode | 0o200 {
            attributes.mode &= !0o200;
            set_mode(&reading, attributes.mode)?;
        }
        ledger.note(MODE, Progress::Done)?;
    }
    let agree = |theirs, ours| common_bytes(Tail(&reading, theirs), Tail(&draft.file, ours));
    let begins_alike = || common_bytes(Tail(&reading, 0).take(at), Tail(&draft.file, 0));
    // The jobs before this one may have been fetched in another order, or with other jobs' parts between theirs.
    let is_of_jobs = matches!(&change.was, Some(Base::File(it)) if it.is_earlier());
    let is_shuffled = || has_lines_of(Tail(&reading, 0), Tail(&draft.file, 0).take(at));
    if at > whole_bytes || !(is_unchanged || begins_alike()? == at || is_of_jobs && is_shuffled()?)
    {
        return Ok(Addition::Unfit);
    }
    let begun_at = match ledger.entries.get(part) {
        Some(&Progress::At(offset)) => Some(offset),
        // Another machine has added it, and has the ledger.
        _ => {
            let before = bytes.checked_sub(whole_bytes).filter(|&it| it == 0 || put.item.is_tail);
            before.filter(|_| change.modified_ns == Some(attributes.time_ns())).map(|it| it + at)
        }
    };
    let mut done = None;
    if let Some(offset) = begun_at {
        let sequel = journal.after(inode, part);
        let end = sequel.as_ref().and_then(|it| it.end).filter(|&it| it >= offset);
        let reach = (offset + agree(offset, at)?).min(end.unwrap_or(u64::MAX));
        // A write is cut only between pages, so what agrees beyond the last of those does so by chance.
        let is_exact = end == Some(reach);
        let cut = if is_exact { reach } else { reach - reach % PAGE_BYTES };
        if at + reach - offset == whole_bytes || reach == bytes {
            done = Some(reach - offset);
        } else if cut > offset {
            let may_mend =
                sequel.is_some_and(|it| !it.is_pinned) && (is_exact || cut - offset >= PAGE_BYTES);
            let rest = Tail(&draft.file, at + cut - offset);
            if !(may_mend && mending::insert(entry, (&reading, version), cut, rest)?) {
                return Ok(Addition::Torn(offset));
            }
            drop(lock);
            return add(entry, put, draft, (ledger, journal), part);
        }
    }
    let done_bytes = done.unwrap_or(0);
    if at + done_bytes < whole_bytes {
        journal.note(inode, bytes, part)?;
    }
    if done.is_none() {
        ledger.note(part, Progress::At(bytes))?;
    }
    if at + done_bytes < whole_bytes {
        // The job could write it, so if it was read-only then, the job made it writable for the while.
        let was_closed =
            |it: &Base| matches!(it, Base::File(then) if then.attributes.mode & 0o200 == 0);
        // If the job leaves it so, another of its parts may have closed it.
        let is_closed = attributes.mode & 0o200 == 0
            && (change.mode & 0o200 == 0 || change.was.as_ref().is_none_or(was_closed));
        let lend = |bit| if is_closed { set_mode(&reading, attributes.mode | bit) } else { Ok(()) };
        let mut note = |progress| if is_closed { ledger.note(MODE, progress) } else { Ok(()) };
        note(Progress::At(attributes.mode.into()))?;
        let file = lend(0o200).and_then(|()| entry.open(OFlags::WRONLY | OFlags::APPEND, 0));
        let mut file = lend(0).and_then(|()| note(Progress::Done)).and(file)?;
        write_by_pages(Tail(&draft.file, at + done_bytes), &mut file, bytes).inspect_err(|_| {
            _ = reading.metadata().and_then(|it| journal.note(inode, it.len(), ""));
        })?;
    }
    if let Some(ns) =
        change.modified_ns.filter(|&ns| bytes - done_bytes == at || ns > attributes.time_ns())
    {
        set_time(&reading, ns);
    }
    if matches!(&change.was, Some(Base::File(then)) if then.attributes.mode == attributes.mode && attributes.mode != u32::from(change.mode))
    {
        set_mode(&reading, change.mode.into())?;
    }
    reading.sync_all()?;
    ledger.note(part, Progress::Done)?;
    Ok(Addition::Made { follows_others: bytes - done_bytes > at })
}
