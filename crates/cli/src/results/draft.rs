//! A file or link that is not yet in its place.
//!
//! It is made in the folder where it will be, so it gets that folder's group and default rights. A file has no name until
//! it is whole, if the disk allows, so that a killed fetch leaves nothing behind.

use super::disk::{Entry, set_mode, set_time};
use super::steps::Mode;
use rustix::fs::{OFlags, SeekFrom, seek};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

pub struct Draft {
    pub file: File,
    spare: Entry,
    is_named: bool,
}

/// A name beside `place` that no job can have, and that no other fetch uses.
fn spare_name(place: &Entry) -> io::Result<Entry> {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let nth = COUNT.fetch_add(1, Ordering::Relaxed);
    place.sibling(format!(".tidewater-{:x}-{now:x}-{nth}", std::process::id()).as_ref())
}

/// The name that a link or a whole file has for an instant on its way to `place`, while the folder is locked.
/// It is always the same, so a fetch that is repeated finds what a killed one left.
pub fn passing_name(place: &Entry) -> io::Result<Entry> {
    let hash = blake3::hash(place.file_name().as_encoded_bytes()).to_hex();
    place.sibling(format!(".tidewater-{}", &hash[..32]).as_ref())
}

impl Draft {
    /// Others never have more rights to it than to the finished file. Its owner can write it, whatever the mode.
    pub fn beside(place: &Entry, mode: Mode) -> io::Result<Self> {
        let (spare, bits) = (spare_name(place)?, mode.bits() | 0o600);
        Ok(match place.sibling(".".as_ref())?.open(OFlags::TMPFILE | OFlags::RDWR, bits) {
            Ok(file) => Self { file, spare: passing_name(place)?, is_named: false },
            Err(_) => {
                let file = spare.open(OFlags::CREATE | OFlags::EXCL | OFlags::RDWR, bits)?;
                Self { file, spare, is_named: true }
            }
        })
    }

    /// It keeps holes, and shares blocks on a disk that can.
    pub fn copy(&self, from: &File) -> io::Result<()> {
        let (mut to, mut end) = (&self.file, 0);
        loop {
            let start = match seek(from, SeekFrom::Data(end)) {
                Err(Errno::NXIO) => return to.set_len(from.metadata()?.len()),
                start => start?,
            };
            end = seek(from, SeekFrom::Hole(start))?;
            [from, to].into_iter().try_for_each(|it| seek(it, SeekFrom::Start(start)).map(drop))?;
            io::copy(&mut from.take(end - start), &mut to)?;
        }
    }

    pub fn finish(&self, mode: Mode, modified_ns: Option<i64>) -> io::Result<()> {
        modified_ns.into_iter().for_each(|ns| set_time(&self.file, ns));
        let now = self.file.metadata()?.mode();
        match mode {
            Mode::LessUmask(_) if mode.bits() & 0o600 == 0o600 => Ok(()),
            Mode::LessUmask(_) => set_mode(&self.file, now & mode.bits()),
            // A disk that has no modes refuses any.
            Mode::Exact(_) => set_mode(&self.file, mode.bits()).or(Ok(())),
        }
    }

    /// The caller has locked the folder.
    pub fn named(&mut self) -> io::Result<&Entry> {
        if !self.is_named {
            _ = self.spare.remove(false);
            self.spare.name(&self.file)?;
            self.is_named = true;
        }
        Ok(&self.spare)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // Once it has been renamed, another fetch may be using the name.
        let inode = |file: &File| file.metadata().map(|it| it.ino()).ok();
        let is_ours =
            || self.spare.open(OFlags::PATH, 0).is_ok_and(|it| inode(&it) == inode(&self.file));
        if self.is_named && is_ours() {
            _ = self.spare.remove(false);
        }
    }
}

/// The bytes of a file from some offset on.
pub struct Tail<'a>(pub &'a File, pub u64);

impl Read for Tail<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(into, self.1).inspect(|len| self.1 += *len as u64)
    }
}

/// For how many bytes the two agree.
pub fn common_bytes(one: impl Read, other: impl Read) -> io::Result<u64> {
    use io::BufRead;
    let buffered = |it| io::BufReader::with_capacity(1 << 16, it);
    let (mut one, mut other) =
        (buffered(Box::new(one) as Box<dyn Read>), buffered(Box::new(other)));
    let mut count = 0;
    loop {
        let (ours, theirs) = (one.fill_buf()?, other.fill_buf()?);
        let len = ours.len().min(theirs.len());
        if len == 0 || ours[..len] != theirs[..len] {
            return Ok(count + ours.iter().zip(theirs).take_while(|(a, b)| a == b).count() as u64);
        }
        count += len as u64;
        one.consume(len);
        other.consume(len);
    }
}

/// Whether `whole` has each line of `part`, as often.
pub fn has_lines_of(whole: impl Read, part: impl Read) -> io::Result<bool> {
    use io::BufRead;
    let mut lacking = std::collections::HashMap::<_, u64>::new();
    for line in io::BufReader::new(part).split(b'\n') {
        *lacking.entry(blake3::hash(&line?)).or_default() += 1;
    }
    for line in io::BufReader::new(whole).split(b'\n') {
        lacking.entry(blake3::hash(&line?)).and_modify(|it| *it = it.saturating_sub(1));
    }
    Ok(lacking.values().all(|&it| it == 0))
}

pub fn are_equal(one: &File, other: &File) -> io::Result<bool> {
    let len = one.metadata()?.len();
    Ok(len == other.metadata()?.len() && common_bytes(Tail(one, 0), Tail(other, 0))? == len)
}
