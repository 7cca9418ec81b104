//! What a plan asks of the disk. Every path is a real one on this machine.
//!
//! Invariant: a step that replaces or removes names what it expects to find, and does nothing to anything else.

use super::item::{Author, Found, Item};
use super::notices::Notice;
use super::ownership::Ownership;
use std::collections::BTreeMap;
use std::path::PathBuf;
use tidewater_model::workspace::Version;

#[derive(Default)]
pub struct Plan<'a> {
    /// In order. They can be cut short anywhere, and a later plan does the rest.
    pub steps: Vec<Step<'a>>,
    pub notices: Vec<Notice>,
    /// Changes that cannot be applied, each with the reason.
    pub failures: Vec<String>,
    pub places: Places,
}

/// Where each thread's files, links and folders go, by the paths that they had in the job.
pub type Places = BTreeMap<(Author, PathBuf), PathBuf>;

#[derive(Debug)]
pub enum Step<'a> {
    /// Takes a file that the job renamed out of the way. It is never hidden meanwhile.
    Park {
        from: PathBuf,
        to: PathBuf,
        expected: Found,
    },
    /// `is_last` if no other step waits for it. Then it is left undone if any has failed.
    Remove {
        path: PathBuf,
        expected: Found,
        is_last: bool,
    },
    MakeFolder {
        path: PathBuf,
        mode: Mode,
    },
    /// For a folder that stands for one which the job renamed.
    Inherit {
        path: PathBuf,
        ownership: Ownership,
    },
    Put(Put<'a>, Contents),
    /// What a link may say depends on where the files have gone.
    Link(Put<'a>),
    /// Each item has the place for its whole file, in case `path` no longer begins as the job found it.
    Append {
        path: PathBuf,
        parts: Vec<Put<'a>>,
    },
    /// Makes hard links of the copies of one file, as far as they are still equal. The `original` keeps its inode, or else the first.
    Join {
        original: Option<PathBuf>,
        names: Vec<&'a Item>,
    },
    Stamp {
        path: PathBuf,
        inode: Option<u64>,
        mode: Option<u16>,
        modified_ns: Option<i64>,
    },
}

#[derive(Clone, Debug)]
pub struct Put<'a> {
    pub item: &'a Item,
    pub path: PathBuf,
    /// What may give way to it.
    pub replaces: Option<Found>,
    pub mode: Mode,
    /// Where an earlier fetch has put it, if that did not know of another task's file of its name.
    pub unshared_path: Option<PathBuf>,
}

#[derive(Debug)]
pub enum Contents {
    Delivered,
    CopyOf(PathBuf, Version),
    Parked(PathBuf, Version),
}

#[derive(Clone, Copy, Debug)]
pub enum Mode {
    /// The user's own job set it, and knew their umask.
    Exact(u16),
    LessUmask(u16),
}

impl Mode {
    pub fn bits(self) -> u32 {
        let (Self::Exact(bits) | Self::LessUmask(bits)) = self;
        u32::from(bits) & 0o1777
    }
}
