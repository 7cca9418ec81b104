//! Finds the files that this machine's processes have mapped for writing.
//!
//! A store through such a mapping moves a file's times only if it faults, so those times prove nothing.
//! It sees the processes that `/proc` shows to this user. See journal/edits-without-times.md.

use rayon::prelude::*;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::Path;

/// Tidewater's processes write no file of the user's in this way, and a worker can have 65,000 mappings.
const OWN_NAME: &str = "tidewater";
/// Shared memory that is no file.
const ANONYMOUS: [&[u8]; 3] = [b"/memfd:", b"/dev/zero", b"/SYSV"];

/// The first half of a hash.
pub(crate) type Key = [u8; 16];

#[derive(Default)]
pub struct Mappings(pub(crate) BTreeSet<Key>);

impl Mappings {
    pub fn now() -> Self {
        let all = fs::read_dir("/proc").into_iter().flatten().flatten();
        let processes = all.filter(|it| it.file_name().as_bytes().iter().all(u8::is_ascii_digit));
        let keys = Vec::from_iter(processes).into_par_iter().flat_map_iter(|process| {
            let program = process.path().join("exe").read_link().ok();
            let other = program.filter(|it| !it.ends_with(OWN_NAME));
            let table = other.and_then(|_| fs::read(process.path().join("maps")).ok());
            let table = table.unwrap_or_default();
            Vec::from_iter(table.split(|&byte| byte == b'\n').filter_map(keys_in).flatten())
        });
        Self(keys.collect())
    }

    pub fn has(&self, path: &Path, about: &Metadata) -> bool {
        keys_of(about.ino(), about.dev(), path).iter().any(|it| self.0.contains(it))
    }
}

/// A line has the addresses, the rights, an offset, the device, the inode and the path.
fn keys_in(line: &[u8]) -> Option<[Key; 2]> {
    let mut fields = line.splitn(6, |&byte| byte == b' ');
    let [_, b'w', _, b's'] = fields.nth(1)? else { return None };
    let (major, minor) = str::from_utf8(fields.nth(1)?).ok()?.split_once(':')?;
    let number = |digits| u32::from_str_radix(digits, 16).ok();
    let inode = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
    let path = fields.next()?.trim_ascii_start();
    let is_file = path.starts_with(b"/") && !ANONYMOUS.iter().any(|it| path.starts_with(it));
    let device = rustix::fs::makedev(number(major)?, number(minor)?);
    is_file.then(|| keys_of(inode, device, OsStr::from_bytes(path).as_ref()))
}

/// On btrfs and overlayfs `stat` tells another device, so the inode and the name are enough too.
fn keys_of(inode: u64, device: u64, path: &Path) -> [Key; 2] {
    let name = path.file_name().unwrap_or_default().as_bytes();
    [&device.to_le_bytes(), name].map(|it| key(&[&inode.to_le_bytes(), it].concat()))
}

pub(crate) fn key(bytes: &[u8]) -> Key {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

#[test]
fn only_a_shared_writable_mapping_of_a_file_counts() {
    let line = |rights, path| format!("1000-2000 {rights} 00000000 fe:01 77      {path}");
    let keys = |rights, path| keys_in(line(rights, path).as_bytes());
    let device = rustix::fs::makedev(0xfe, 1);
    assert_eq!(keys("rw-s", "/a/b c"), Some(keys_of(77, device, "/other/b c".as_ref())));
    assert_eq!([keys("r--s", "/a"), keys("rw-p", "/a"), keys("rw-s", "/memfd:a")], [None; 3]);
}
