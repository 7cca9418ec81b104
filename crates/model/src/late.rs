//! *Late files*: the parts of a job's [view](crate::workspace) that its client sends only once a thread wants them.
//!
//! Invariant: the leader binds a want to its contents and its address once, and durably, before any thread reads it.
//! So every worker and every replay sees the same, and no wait for one is logged.

use crate::Digest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Linux opens no longer path.
pub const LONGEST_PATH_BYTES: usize = 4096;
/// Every late file begins at a multiple of this.
pub const ALIGNMENT_BYTES: u64 = 64 << 10;

/// A part of the job's view that was not sent with it, by its real path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Want {
    /// Its contents are empty if it has changed since the job was submitted.
    File(String),
    /// Its contents are a `workspace::Folder`, in the form of `stored`.
    Listing(String),
    /// What is at a path whose folder cannot be listed. Its contents are an `Option<workspace::Entry>`.
    Name(String),
    /// A file that a job before this one delivered. The leader has that, so no client is asked.
    Earlier(String),
}

/// A want that has been answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateFile {
    pub want: Want,
    pub digest: Digest,
    pub bytes: u64,
    /// Where it lies in [`crate::LATE_SPACE`].
    pub address: u64,
    /// It is an executable or a library, whose pages threads share.
    pub is_code: bool,
}

/// What a late file is looked up by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LateKey {
    Want(Want),
    /// A thread that has moved may point into a file that its new worker has yet to hear of.
    Address(u64),
}

impl Want {
    pub fn path(&self) -> &str {
        let (Self::File(path) | Self::Listing(path) | Self::Name(path) | Self::Earlier(path)) =
            self;
        path
    }

    /// What to add to `tidewater run`, so that this is sent with the job.
    pub fn remedy(&self) -> String {
        let (Self::File(path) | Self::Name(path)) = self else {
            // To name the folder itself would send all of it.
            return "give `--input` something that is in there".into();
        };
        let folder = crate::workspace::split(path).map_or("", |(folder, _)| folder);
        let is_command = ["/bin", "/sbin"].iter().any(|bin| folder.ends_with(bin));
        let flag = if is_command { "--with" } else { "--input" };
        match path.chars().all(|it| it.is_alphanumeric() || "/._-+@".contains(it)) {
            true => format!("add `{flag} {path}`"),
            false => format!("add `{flag} '{}'`", path.replace('\'', r"'\''")),
        }
    }
}

impl std::fmt::Display for Want {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::File(path) | Self::Name(path) | Self::Earlier(path) => write!(to, "{path}"),
            Self::Listing(path) => write!(to, "the listing of {path}"),
        }
    }
}

impl LateFile {
    /// The addresses that no other file has. They go on past its last page.
    pub fn addresses(&self) -> std::ops::Range<u64> {
        let len = (self.bytes + crate::PAGE_BYTES).next_multiple_of(ALIGNMENT_BYTES);
        self.address..self.address + len
    }
}

#[test]
fn the_flag_can_be_pasted_into_a_shell() {
    assert_eq!(Want::File("/usr/bin/grep".into()).remedy(), "add `--with /usr/bin/grep`");
    assert_eq!(Want::File("/a/it's $x".into()).remedy(), r"add `--input '/a/it'\''s $x'`");
}
