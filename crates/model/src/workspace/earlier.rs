//! What the jobs that a job runs after have changed, and its user had not fetched when it was submitted.
//!
//! The leader works this out when the last of them has succeeded, and adds it to the job as the input [`EARLIER`]. Workers lay it
//! over each listing of the [view](super::View). A file's bytes stay in the earlier job's output until a thread wants them.

use super::{Entry, Version, split};
use crate::{JobId, changes::Base};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const EARLIER: &str = "/earlier";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earlier {
    /// By each folder's path, and the name there.
    pub folders: BTreeMap<String, BTreeMap<String, Left>>,
    /// By path. What they left holds only if the user has one of these there.
    pub expected: BTreeMap<String, States>,
}

/// What a path held when the first job began, and after each. `None` stands for nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct States(pub Vec<Option<Base>>);

impl States {
    pub fn include(&self, now: Option<&Base>) -> bool {
        self.0.iter().any(|then| match (then, now) {
            (Some(then), Some(now)) => then.is_still(now),
            (then, now) => then.is_none() && now.is_none(),
        })
    }
}

/// What those jobs have left at one path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Left {
    Nothing,
    /// They changed something in this folder. It is made if the user has nothing here.
    Parent,
    /// A folder or a link.
    Other(Entry),
    /// Its version [is earlier](Version::is_earlier).
    File(Version, Bytes),
}

/// Where such a file's contents are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bytes {
    Delivered(Part),
    /// The first part is a whole file.
    Appended(Vec<Part>),
    /// It is the user's file of this path, which was renamed or only got another mode or time.
    Users(String),
    /// Several threads wrote it, in no order.
    Disputed,
}

/// A delivered file, less its first bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub job: JobId,
    pub task: Option<u32>,
    pub thread: u64,
    pub name: String,
    pub skipped_bytes: u64,
}

impl Earlier {
    pub fn get(&self, path: &str) -> Option<&Left> {
        let (folder, name) = split(path)?;
        self.folders.get(folder)?.get(name)
    }

    pub fn insert(&mut self, path: &str, left: Left) {
        let Some((folder, name)) = split(path) else { return };
        if left != Left::Nothing && matches!(self.get(folder), None | Some(Left::Nothing)) {
            self.insert(folder, Left::Parent);
        }
        self.folders.entry(folder.into()).or_default().insert(name.into(), left);
    }
}

impl Bytes {
    /// None unless the jobs delivered them.
    pub fn parts(&self) -> &[Part] {
        match self {
            Self::Delivered(part) => std::slice::from_ref(part),
            Self::Appended(parts) => parts,
            Self::Users(_) | Self::Disputed => &[],
        }
    }
}
