//! The times of the files and folders that a thread changes.
//!
//! Reading the clock is logged. So a change gets its time only at the next call that does more than move
//! bytes, which any call that could show it does. So each time is one that Linux could have given, had the
//! process been paused just before the change. Reading is no access, as on a file system mounted `noatime`.

use super::fail;
use super::folders::PathArg;
use super::timers::SECOND_NS;
use super::tree::{self, Node};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use syscalls::Sysno;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// Seconds and nanoseconds.
pub(super) type Time = [u64; 2];

const NOW: Time = [0, libc::UTIME_NOW as u64];

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FileTimes {
    /// Of the last access, modification and change. Reading is not counted as an access.
    pub by_node: BTreeMap<Node, [Time; 3]>,
    untimed: BTreeSet<Node>,
}

/// What [`FileTimes`] has no place for.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Changes {
    /// Those whose time of change alone is yet to be given.
    untimed: BTreeSet<Node>,
}

impl Changes {
    pub fn forget(&mut self, node: &Node) {
        self.untimed.remove(node);
    }
}

impl FileTimes {
    /// `None` if its last change has no time yet.
    pub fn modified_ns(&self, node: &Node) -> Option<i64> {
        let [_, [seconds, ns], _] =
            *self.by_node.get(node).filter(|_| !self.untimed.contains(node))?;
        (seconds as i64).checked_mul(SECOND_NS as i64)?.checked_add(ns as i64)
    }

    pub fn forget(&mut self, node: &Node) {
        self.by_node.remove(node);
        self.untimed.remove(node);
    }
}

impl Thread {
    pub(super) fn note_modified(&mut self, node: Node) {
        if self.behaves_as(Behaviour::V2) {
            self.system.file_times.untimed.insert(node);
        }
    }

    /// As [`Self::note_modified`], for a call that dated nothing before [`Behaviour::V4`].
    pub(super) fn note_modified_since_v4(&mut self, node: Node) {
        if self.behaves_as(Behaviour::V4) {
            self.note_modified(node);
        }
    }

    /// Its mode, its owner or its names have changed. Must come before it is freed.
    pub(super) fn note_changed(&mut self, node: &Node) {
        if self.behaves_as(Behaviour::V4) {
            let all = self.twins_of(node);
            self.system.v4.changes.untimed.extend(all);
        }
    }

    /// As [`Self::note_changed`], for whatever has this name.
    pub(super) fn note_changed_at(&mut self, path: &str) {
        if let Ok(node) = self.find(path) {
            self.note_changed(&node);
        }
    }

    /// `twin` is a new hard link to a symbolic one.
    pub(super) fn share_times(&mut self, link: &Node, twin: Node) {
        if self.behaves_as(Behaviour::V4) {
            let times = self.times_of(link);
            self.system.file_times.by_node.insert(twin, times);
        }
    }

    /// The time of modification that it is delivered with. `None` is now.
    pub(super) fn delivered_time_ns(&self, node: &Node) -> Option<i64> {
        self.system.file_times.modified_ns(node)
    }

    /// It has been made or removed.
    pub(super) fn note_changed_name(&mut self, path: &str) {
        self.note_modified(Node::Folder(tree::join(path, "..")));
    }

    pub(super) fn time_changes_before(&mut self, call: Sysno, fx: &mut Effects) -> Outcome<()> {
        use Sysno::{
            copy_file_range, lseek, pread64, pwrite64, read, readv, sendfile, splice, write, writev,
        };
        if matches!(call, read | readv | pread64 | write | writev | pwrite64 | lseek)
            || matches!(call, copy_file_range | sendfile | splice)
        {
            return Ok(());
        }
        self.time_changes(fx)
    }

    pub(super) fn time_changes(&mut self, fx: &mut Effects) -> Outcome<()> {
        if self.system.file_times.untimed.is_empty() && self.system.v4.changes.untimed.is_empty() {
            return Ok(());
        }
        let now = super::timers::timespec(self.wall_ns(fx)?);
        for node in std::mem::take(&mut self.system.v4.changes.untimed) {
            if !self.system.file_times.untimed.contains(&node) {
                let [accessed, modified, _] = self.times_of(&node);
                self.system.file_times.by_node.insert(node, [accessed, modified, now]);
            }
        }
        for node in std::mem::take(&mut self.system.file_times.untimed) {
            // What the thread did not make has been accessed before.
            let is_given = self.behaves_as(Behaviour::V4) && self.modes.shown(&node).is_none();
            let first = if is_given && matches!(node, Node::Folder(_)) {
                self.times_of(&node)
            } else {
                [now; 3]
            };
            self.system.file_times.by_node.entry(node).or_insert(first)[1..].fill(now);
        }
        Ok(())
    }

    pub(super) fn utime(&mut self, path: PathArg, given: u64, fx: &mut Effects) -> Outcome {
        let times = if given == 0 {
            [NOW; 2]
        } else {
            self.space.words(given)?.map(|seconds| [seconds, 0])
        };
        self.set_times(path, times, 0, fx)
    }

    pub(super) fn utimes(&mut self, path: PathArg, given: u64, fx: &mut Effects) -> Outcome {
        self.set_times(path, self.read_times(given, 1000)?, 0, fx)
    }

    pub(super) fn utimensat(
        &mut self,
        path: PathArg,
        given: u64,
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        self.set_times(path, self.read_times(given, 1)?, flags, fx)
    }

    fn read_times(&self, address: u64, unit_ns: u64) -> Outcome<[Time; 2]> {
        if address == 0 {
            return Ok([NOW; 2]);
        }
        let [a, b, c, d] = self.space.words(address)?;
        Ok([[a, b], [c, d]].map(|[seconds, part]| [seconds, part.saturating_mul(unit_ns)]))
    }

    fn set_times(
        &mut self,
        path: PathArg,
        wanted: [Time; 2],
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        let is_special = |ns| [libc::UTIME_NOW, libc::UTIME_OMIT].contains(&(ns as i64));
        if wanted.iter().any(|&[_, ns]| ns >= SECOND_NS && !is_special(ns)) {
            return fail(libc::EINVAL);
        }
        let [keeps_accessed, keeps_modified] = wanted.map(|[_, ns]| ns as i64 == libc::UTIME_OMIT);
        if keeps_accessed && keeps_modified && self.behaves_as(Behaviour::V4) {
            return Ok(0);
        }
        let is_descriptor = path.1 == 0 && path.0 as i32 != libc::AT_FDCWD;
        let node =
            self.lookup(path, flags | if is_descriptor { libc::AT_EMPTY_PATH } else { 0 })?;
        self.adopt_node(&node, fx)?;
        self.date_stores(&node, fx)?;
        let (now, mut times) = (super::timers::timespec(self.wall_ns(fx)?), self.times_of(&node));
        for (time, wanted) in times.iter_mut().zip(wanted.into_iter().chain([NOW])) {
            match wanted[1] as i64 {
                libc::UTIME_OMIT => {}
                libc::UTIME_NOW => *time = now,
                _ => *time = wanted,
            }
        }
        if self.behaves_as(Behaviour::V4) {
            let twins = self.twins_of(&node).into_iter().map(|it| (it, times));
            self.system.file_times.by_node.extend(twins);
        }
        self.system.file_times.by_node.insert(node, times);
        Ok(0)
    }

    pub(super) fn times_of(&self, node: &Node) -> [Time; 3] {
        let given = || {
            let modified =
                self.attributes(node).map(|it| [it.modified_s as u64, it.modified_ns.into()])?;
            let changed = self.version_of(node).and_then(|it| it.time_of_change_ns());
            Some([
                modified,
                modified,
                changed.map_or(modified, |ns| [ns / 1_000_000_000, ns % 1_000_000_000]),
            ])
        };
        let is_dated = matches!(node, Node::Folder(_) | Node::Link { .. })
            && self.behaves_as(tidewater_model::Behaviour::V3);
        let implied =
            [[if is_dated { self.program.files.inputs.newest_s as u64 } else { 0 }, 0]; 3];
        self.system.file_times.by_node.get(node).copied().or_else(given).unwrap_or(implied)
    }
}
