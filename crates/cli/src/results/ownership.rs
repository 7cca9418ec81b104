//! What a file or a folder keeps when it is written or renamed, and so must be given to the new one that takes its place.
//!
//! All of it is read from the user's own file, and none from the job.

use super::disk::path_of;
use rustix::fs::{self, Mode, XattrFlags};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, chown};

/// Linux allows no longer value, nor list of names.
const LONGEST_BYTES: usize = 64 << 10;
const ACLS: [&[u8]; 2] = [b"system.posix_acl_access", b"system.posix_acl_default"];
/// They vouch for the old bytes, or give those rights.
const NEVER_KEPT: [&[u8]; 3] = [b"security.capability", b"security.evm", b"security.ima"];

#[derive(Debug)]
pub struct Ownership {
    user: u32,
    group: u32,
    /// A folder's set-gid bit, or 0.
    passes_on_group: u32,
    /// The extended ones, which include ACLs.
    attributes: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Ownership {
    pub fn of(file: &File) -> io::Result<Self> {
        let (about, path) = (file.metadata()?, path_of(file));
        let mut buffer = vec![0u8; LONGEST_BYTES];
        let len = fs::listxattr(&path, &mut buffer[..]).unwrap_or(0);
        let names = buffer[..len].to_vec();
        let names =
            names.split(|&it| it == 0).filter(|it| !it.is_empty() && !NEVER_KEPT.contains(it));
        let attributes = names.filter_map(|name| {
            let len = fs::getxattr(&path, name, &mut buffer[..]).ok()?;
            Some((name.to_vec(), buffer[..len].to_vec()))
        });
        Ok(Self {
            user: about.uid(),
            group: about.gid(),
            passes_on_group: if about.is_dir() { about.mode() & Mode::SGID.bits() } else { 0 },
            attributes: attributes.collect(),
        })
    }

    /// As far as the user and the disk allow. Its permission bits stay as they are.
    pub fn give_to(&self, file: &File) -> io::Result<()> {
        let (own, mode, path) = (Self::of(file)?, file.metadata()?.mode() & 0o1777, path_of(file));
        if own.group != self.group {
            _ = chown(&path, None, Some(self.group));
        }
        if own.attributes != self.attributes || own.passes_on_group != self.passes_on_group {
            // Only one who may write a file can set its attributes, so an ACL, which sets its mode, comes last.
            _ = fs::chmod(&path, Mode::from(mode | 0o600));
            for (name, value) in self.attributes.iter().rev() {
                _ = fs::setxattr(&path, &name[..], value, XattrFlags::empty());
            }
            for inherited in ACLS.into_iter().filter(|it| !self.attributes.contains_key(*it)) {
                _ = fs::removexattr(&path, inherited);
            }
            _ = fs::chmod(&path, Mode::from(mode | self.passes_on_group));
        }
        if own.user != self.user {
            _ = chown(&path, Some(self.user), None);
        }
        Ok(())
    }
}
