//! One small value in a file of its own, which is replaced whole.
//!
//! ```text
//! | postcard of the value | xxh3 of that:8 |
//! ```

use crate::folder;
use serde::{Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// `None` if the file is absent or damaged.
pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let sound = bytes.split_last_chunk().filter(|(it, sum)| xxh3_64(it).to_le_bytes() == **sum);
    Ok(sound.and_then(|(value, _)| postcard::from_bytes(value).ok()))
}

/// After a crash the file has the old value or the new one. Only one may write it at a time.
pub fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let (draft, bytes) = (path.with_extension("new"), crate::encode(value));
    let mut file = File::create(&draft)?;
    file.write_all(&[&bytes[..], &xxh3_64(&bytes).to_le_bytes()].concat())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    folder::sync(std::path::absolute(path)?.parent().unwrap_or(path))
}
