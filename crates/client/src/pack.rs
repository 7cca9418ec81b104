//! Reads many files as one [pack](tidewater_model::pack), without making a copy of them.

use crate::cache::{Sources, remembered};
use crate::upload::Contents;
use crate::{Error, Mappings, originals};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Cursor, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tidewater_model::workspace::Version;
use tidewater_model::{Digest, PAGE_BYTES, pack};

/// A pack is closed once it has this much, since a change to one file has its whole pack sent again.
const USUAL_BYTES: u64 = 64 << 20;
/// Packs are made larger if there would be more than this.
const MOST_PACKS: u64 = 200;

/// It is never empty.
pub struct Pack(Vec<Member>);

struct Member {
    name: String,
    /// `None` for an empty folder.
    path: Option<PathBuf>,
    bytes: u64,
}

impl Member {
    fn padded_bytes(&self) -> u64 {
        self.bytes.next_multiple_of(PAGE_BYTES)
    }

    fn open(&self) -> io::Result<impl Read + use<>> {
        let path = self.path.as_deref().unwrap_or(Path::new("/dev/null"));
        let named = |error| io::Error::other(format!("{}: {error}", path.display()));
        let file = File::open(path).map_err(named)?;
        if file.metadata().map_err(named)?.len() != self.bytes {
            return Err(named(io::Error::other("it changed while it was being sent")));
        }
        Ok(file.take(self.bytes).chain(io::repeat(0)).take(self.padded_bytes()))
    }
}

impl Pack {
    /// `files` has each path by the name that the job will know it by.
    pub fn all(files: BTreeMap<String, PathBuf>) -> Result<Vec<Self>, Error> {
        let measure = |(name, path): (String, PathBuf)| match name.ends_with('/') {
            true => Ok(Member { name, path: None, bytes: 0 }),
            false => Ok(Member { name, bytes: ordinary_file_bytes(&path)?, path: Some(path) }),
        };
        let members: Vec<_> = files.into_par_iter().map(measure).collect::<Result<_, Error>>()?;
        let total_bytes: u64 = members.iter().map(Member::padded_bytes).sum();
        let full_bytes = USUAL_BYTES.max(total_bytes / MOST_PACKS);
        let (mut packs, mut last_bytes) = (Vec::new(), full_bytes);
        for member in members {
            if last_bytes >= full_bytes {
                packs.push(Self(Vec::new()));
                last_bytes = 0;
            }
            last_bytes += member.padded_bytes();
            packs.last_mut().expect("one is open").0.push(member);
        }
        Ok(packs)
    }

    /// What messages call it.
    pub fn name(&self) -> String {
        format!("{} and the files packed with it", self.0[0].name)
    }

    /// Its hash and its length, which are remembered for as long as its files stay as they are.
    /// Their times must show that. `mapped` was read after `taken_ns`, so it may lack a file that has changed since.
    pub fn remembered_hash(
        &self,
        mapped: &Mappings,
        taken_ns: i64,
    ) -> Result<(Digest, u64), Error> {
        let files = || self.0.iter().map(|it| (&it.name, &it.path, it.bytes));
        let sources = |_: &_, sources: &mut Sources| {
            let mut in_memory = BTreeMap::new();
            for path in files().filter_map(|it| it.1.as_ref()) {
                sources.add_file_unless(path, |about| {
                    *in_memory.entry(about.dev()).or_insert_with(|| is_in_memory(path))
                        || Version::from(about).changed_ns > taken_ns
                        || mapped.has(path, about)
                });
            }
        };
        let hash = || {
            Contents::read(self.name().as_ref(), |_| Ok(self.open()))
                .map(|it| (it.digest, it.bytes))
        };
        remembered(&("pack", Vec::from_iter(files())), sources, hash)
    }

    /// Of each of its files that can be read.
    pub fn digests(&self) -> Vec<(&Path, Digest)> {
        let paths = self.0.par_iter().filter_map(|it| it.path.as_deref());
        paths
            .filter_map(|it| Some((it, originals::digest_of(&File::open(it).ok()?).ok()?)))
            .collect()
    }

    pub fn open(&self) -> impl Read {
        let index = pack::index(self.0.iter().map(|member| (member.name.as_str(), member.bytes)));
        Reader { part: Box::new(Cursor::new(index)), rest: self.0.iter() }
    }
}

struct Reader<'a> {
    part: Box<dyn Read>,
    rest: std::slice::Iter<'a, Member>,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let len = self.part.read(buffer)?;
            if len > 0 || buffer.is_empty() {
                return Ok(len);
            }
            let Some(member) = self.rest.next() else { return Ok(0) };
            self.part = Box::new(member.open()?);
        }
    }
}

/// On a tmpfs, a store to a mapped page that has been read moves no time, even if the mapping is new.
fn is_in_memory(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC)
}

pub fn ordinary_file_bytes(path: &Path) -> Result<u64, Error> {
    let about = fs::metadata(path).map_err(Error::file(path))?;
    let not_ordinary = || Error::Invalid(format!("{} is not an ordinary file", path.display()));
    about.is_file().then_some(about.len()).ok_or_else(not_ordinary)
}
