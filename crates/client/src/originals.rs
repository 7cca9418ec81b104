//! Remembers what a submission knew of its user's files besides their times, so that a fetch can tell an edit that moved none.
//!
//! Each submission has a file in the user's state folder, named by the time at which its view was taken. It holds pairs of
//! [`Key`]s: of a file's inode or path and of the bytes that were sent, or of a file that was [mapped](Mappings) and zeros.

use crate::mappings::{Key, Mappings, key};
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use tidewater_model::Digest;

const MAPPED: Key = [0; 16];

pub struct Originals {
    sent: BTreeMap<Key, Key>,
    mapped: Mappings,
}

impl Originals {
    /// It is empty unless the job was submitted here.
    pub fn of(taken_ns: i64) -> Self {
        let bytes = path_of(taken_ns).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let (mut sent, mut mapped) = (BTreeMap::new(), Mappings::default());
        for &[file, contents] in bytes.as_chunks().0.as_chunks().0 {
            match contents {
                MAPPED => _ = mapped.0.insert(file),
                _ => _ = sent.entry(file).or_insert(contents),
            }
        }
        Self { sent, mapped }
    }

    /// For a file whose times are as the job knew them. One that was sent is read whole.
    /// `path` is `None` if an earlier job put the file there, since the name then says nothing of it.
    pub fn may_have_changed(&self, path: Option<&Path>, file: &File) -> io::Result<bool> {
        let about = file.metadata()?;
        let Some(sent) = keys_of(path, Some(&about)).find_map(|it| self.sent.get(&it)) else {
            return Ok(path.is_some_and(|it| self.mapped.has(it, &about)));
        };
        Ok(!digest_of(file)?.0.starts_with(sent))
    }
}

pub(crate) fn digest_of(file: &File) -> io::Result<Digest> {
    Ok(Digest(blake3::Hasher::new().update_reader(file)?.finalize().into()))
}

/// A user who has no state folder can still submit.
pub(crate) fn note(taken_ns: i64, sent: &[(&Path, Digest)], mapped: &Mappings) {
    let half = |digest: &Digest| *digest.0.first_chunk().expect("a hash is longer");
    let sent = sent.iter().flat_map(|(path, digest)| {
        keys_of(Some(path), path.metadata().ok().as_ref()).map(|it| [it, half(digest)])
    });
    let pairs = Vec::from_iter(sent.chain(mapped.0.iter().map(|&it| [it, MAPPED])));
    _ = path_of(taken_ns).map(|it| append(&it, pairs.as_flattened().as_flattened()));
}

fn append(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().expect("it lies in the state folder");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if rand::random_ratio(1, 256) && !path.exists() {
        crate::cache::remove_old_files(folder, crate::fetch_record::KEPT_FOR);
    }
    File::options().append(true).create(true).open(path)?.write_all(bytes)
}

/// The first outlasts a rename, and the second a new mount. The size and time tell an inode from its number's next use.
fn keys_of(path: Option<&Path>, about: Option<&Metadata>) -> impl Iterator<Item = Key> + use<> {
    let inode =
        about.map(|it| [it.ino(), it.dev(), it.len(), it.mtime() as u64, it.mtime_nsec() as u64]);
    let inode = inode.map(|it| key(it.map(u64::to_le_bytes).as_flattened()));
    inode.into_iter().chain(path.map(|it| key(it.as_os_str().as_encoded_bytes())))
}

fn path_of(taken_ns: i64) -> Option<PathBuf> {
    Some(crate::state_folder("originals")?.join(taken_ns.to_string()))
}
