//! What a thread has changed in its user's files, path by path.
//!
//! A [`Change`] says what the [view](crate::workspace) had at a path, and what the thread left there. The order in
//! which it got there is not kept. It is stored among the job's output, in the form of [`crate::stored`].
//!
//! A path is relative to the working folder if it lies there, and otherwise absolute. All of this comes from a worker,
//! so none of it is to be trusted.

use crate::image::Attributes;
use crate::workspace::Version;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub was: Option<Base>,
    pub edit: Edit,
    /// The nine permission bits, and a folder's sticky bit, as the thread saw them.
    pub mode: u16,
    /// In nanoseconds since 1970.
    pub modified_ns: Option<i64>,
    /// An absolute path. For a folder, the one that it had in the view, if that was another. For a written file that has
    /// several names, the first of them.
    #[serde(default)]
    pub first_name: Option<String>,
    /// The thread was stopped from outside while one of its processes handled `SIGTERM`. Natively that would have had the
    /// chance to clean up, as `make` deletes a half-made target. Or it was stopped after it had tried to remove `/job`.
    #[serde(default)]
    pub is_interrupted: bool,
}

/// What a change began from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Base {
    File(Version),
    Folder(Attributes),
    Link(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    Removed,
    /// A file, whose bytes are delivered under the same name.
    Written,
    /// The same, but the thread only added to what was there. The first `at` bytes that are delivered were there before.
    /// That is all that was there, or nothing if the file had changed before it could be sent.
    Appended {
        at: u64,
    },
    /// A file of the view that was renamed or linked, or only got another mode or time. No bytes are delivered.
    Kept {
        /// Its absolute path in the view.
        from: String,
        version: Version,
    },
    Link(String),
    Folder,
}

impl Base {
    /// Whether `now` is still this. A folder always is, since its names are judged one by one.
    pub fn is_still(&self, now: &Self) -> bool {
        match (self, now) {
            (Self::File(then), Self::File(now)) => {
                let marks = |it: &Version| (it.inode, it.bytes, it.attributes, it.changed_ns);
                now.is_copy_of(then) || marks(now) == marks(then)
            }
            (Self::Link(then), Self::Link(now)) => now == then,
            (Self::Folder(_), Self::Folder(_)) => true,
            _ => false,
        }
    }
}

impl Change {
    /// Enough for two paths and the rest.
    pub const MOST_BYTES: usize = 9 << 10;

    pub fn new(was: Option<Base>, edit: Edit, mode: u16, modified_ns: Option<i64>) -> Self {
        Self { was, edit, mode, modified_ns, first_name: None, is_interrupted: false }
    }

    /// Its mode, if it began from a file that had another.
    pub fn new_mode(&self) -> Option<u16> {
        let Some(Base::File(then)) = &self.was else { return None };
        Some(self.mode).filter(|&it| u32::from(it) != then.attributes.mode & 0o777)
    }
}

/// Where a job with a view was submitted. Its submitter says this, and no worker can change it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Origin {
    /// The real path of its working folder.
    pub folder: String,
    /// The real paths of the inputs and images that lie outside it.
    pub inputs: Vec<String>,
    /// The ids of the jobs that it runs after, directly or not, whose changes had not all been applied. Each follows those that it ran after.
    #[serde(default)]
    pub earlier: Vec<String>,
    /// By the ids of some of those, the folders in which their changes had been applied.
    #[serde(default)]
    pub applied_in: BTreeMap<String, Vec<String>>,
    /// The paths of the files that it was given copies of, such as its standard input, and of the links on the way to them.
    #[serde(default)]
    pub copied: Vec<String>,
    /// When its view was taken, in nanoseconds since 1970 by its submitter's clock.
    #[serde(default)]
    pub taken_ns: i64,
}

impl Origin {
    /// About what it takes of the catalog.
    pub fn record_bytes(&self) -> u64 {
        self.inputs
            .iter()
            .chain(&self.earlier)
            .chain(self.applied_in.iter().flat_map(|(id, folders)| folders.iter().chain([id])))
            .chain(&self.copied)
            .chain([&self.folder])
            .map(|it| (it.len() + size_of_val(it)) as u64)
            .sum()
    }
}
