//! One small value in a file of its own, which is replaced whole.
//!
//! ```text
//! | the value | "version" | version:1 | xxh3 of all that:8 |
//! ```
//!
//! The first release wrote no version, and its files are read as version 1.

use crate::folder;
use serde::{Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use tidewater_model::stored;
use xxhash_rust::xxh3::xxh3_64;

const VERSION_TAG: &[u8] = b"version";
const VERSION: u8 = 1;

/// `None` if the file is absent or damaged. One that is sound and cannot be understood is an error.
pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let sound = bytes.split_last_chunk().filter(|(it, sum)| xxh3_64(it).to_le_bytes() == **sum);
    let value = sound.map(|(contents, _)| match contents.split_last() {
        Some((&VERSION, rest)) if let Some(value) = rest.strip_suffix(VERSION_TAG) => {
            stored::decode(value)
        }
        Some((_, rest)) if rest.ends_with(VERSION_TAG) => Err(stored::Error::Newer),
        _ => stored::decode(contents),
    });
    value
        .transpose()
        .map_err(|why| io::Error::other(format!("cannot read {}: {why}", path.display())))
}

/// After a crash the file has the old value or the new one. Only one may write it at a time.
pub fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("new");
    let bytes = [&stored::encode(value), VERSION_TAG, &[VERSION]].concat();
    let mut file = File::create(&draft)?;
    file.write_all(&[&bytes[..], &xxh3_64(&bytes).to_le_bytes()].concat())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    folder::sync(std::path::absolute(path)?.parent().unwrap_or(path))
}

#[test]
fn a_file_with_no_version_is_read_and_one_that_is_not_understood_does_not_pass_for_absent() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cluster");
    write(&path, &300_u64).unwrap();
    assert_eq!(read(&path).unwrap(), Some(300_u64));
    let read_as_sound = |bytes: &[u8]| {
        fs::write(&path, [bytes, &xxh3_64(bytes).to_le_bytes()].concat()).unwrap();
        read::<u64>(&path)
    };
    assert_eq!(read_as_sound(b"\x07").unwrap(), Some(7));
    for bytes in [&b"\x07version\x02"[..], b"\x80"] {
        assert!(read_as_sound(bytes).unwrap_err().to_string().contains("later release"));
    }
}
