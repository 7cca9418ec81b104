//! The thread's copy-on-write layer over the job's [view](super::view).
//!
//! Before an entry of the view is changed in any way, the thread *adopts* it: the view's is hidden, and the same node is put among the
//! thread's own names. It is then renamed or removed as any of those is. A file's bytes are *copied up* only when they are first written.
//!
//! Invariant: neither step changes anything that the program can see, so a call that blocks after one may simply be made again.

use super::tree::Node;
use super::view::unusable;
use super::{Args, fail};
use crate::thread::{Outcome, Stop, Thread};
use crate::view_files::is_viewed;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use syscalls::Sysno;
use tidewater_model::Exit;
use tidewater_model::api::STATUS_TIDEWATER_FAILED;
use tidewater_model::workspace::{child, split};
use tidewater_protocol::chunks::CHUNK_BYTES;
use tidewater_protocol::thread_io::Effects;

/// Each then takes a kilobyte of the thread's memory.
const MOST_RENAMED_NAMES: usize = 65_536;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layer {
    /// The folders that the thread has looked into, and that were not listed at submission.
    pub(super) listed: BTreeSet<String>,
    /// By the number of a file that is being copied up, its copy and how much that has.
    copies: BTreeMap<usize, (u64, u64)>,
    pub(super) changes: super::change_delivery::Changes,
    /// The paths that it has asked for one by one, since their folders cannot be listed.
    pub(super) asked: BTreeSet<String>,
    /// The identities of the files with several names that it has copied up.
    pub(super) written_links: BTreeSet<(u64, i64)>,
    pub(super) order: super::stale_reads::Order,
    pub(super) tails: super::tails::Tails,
    /// The thread has tried to remove or rename [`/job` itself](super::job_link).
    pub(super) took_job_link_for_own: bool,
    /// It has tried to remove a name below the working folder, and may not.
    pub(super) was_refused_a_removal: bool,
    /// This worker has those listings, and the contents of the open files.
    #[serde(skip)]
    pub(super) is_known_here: bool,
}

impl Thread {
    /// For a name that is about to go. Does nothing unless the view's own entry is at `path`.
    pub(super) fn adopt(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        self.adopt_entry(path, fx)?;
        if self.view().is_some()
            && let Some(node) = self.state.process.tree.made.get(path).cloned()
        {
            self.note_change_for_ranks(&node);
        }
        Ok(())
    }

    fn adopt_entry(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        let Some(view) = self.view() else { return Ok(()) };
        let node = match self.state.process.tree.find_in_view(path, view) {
            Some(Node::Withheld) => return Err(unusable(path, view)),
            Some(node) => node,
            None => return Ok(()),
        };
        let is_top = path == view.view.working_folder;
        if !self.may_change_name(path, view) && !is_top {
            return self.refuse_change(path);
        }
        self.record_files_in(path, fx)?;
        self.charge_names(fx)?;
        let (inode, times) = (self.inode_of(&node), self.times_of(&node));
        let mode = self.permissions(&node).unwrap_or(0) as u16;
        let tree = &mut self.state.process.tree;
        tree.hidden.insert(path.into());
        tree.made.insert(path.into(), node.clone());
        self.set_mode(node.clone(), mode, mode);
        self.count_name(&node);
        if !matches!(node, Node::Input(_)) {
            self.system.additions.inodes.by_node.insert(node.clone(), inode);
            self.system.file_times.by_node.insert(node, times);
        }
        self.io.note_changed_file();
        Ok(())
    }

    /// As [`Self::adopt`], for what a path or a descriptor has led to.
    pub(super) fn adopt_node(&mut self, node: &Node, fx: &mut Effects) -> Outcome<()> {
        let path = match node {
            Node::Input(id) => self.view().and_then(|it| it.file(*id)).map(|(path, _)| path),
            Node::Folder(path) => Some(&path[..]),
            Node::Link { path, .. } => Some(&path[..]),
            _ => None,
        };
        path.map_or(Ok(()), |path| self.adopt_entry(path, fx))
    }

    /// As [`Self::adopt`], with all that is inside.
    pub(super) fn adopt_all(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        if self.view().is_none() {
            return Ok(());
        }
        let (mut all, mut seen) = (vec![path.to_owned()], 0);
        while let Some(next) = all.get(seen).cloned() {
            if let Node::Folder(_) = self.find(&next)? {
                self.require_names(&next)?;
                all.extend(self.list(&next).iter().map(|name| child(&next, name)));
            }
            // On an error, `mv` would begin to copy them.
            if all.len() > MOST_RENAMED_NAMES {
                let reason = format!(
                    "it renames {path}, which has over {MOST_RENAMED_NAMES} names in it; do that on your own machine"
                );
                return Err(Stop::Exit(Exit {
                    status: STATUS_TIDEWATER_FAILED,
                    reason: Some(reason),
                }));
            }
            seen += 1;
        }
        all.iter().try_for_each(|path| self.adopt(path, fx))
    }

    /// How many more names the thread has than its view had.
    pub(super) fn added_names(&self) -> usize {
        let tree = &self.state.process.tree;
        tree.made.len().saturating_sub(self.view().map_or(0, |_| tree.hidden.len()))
    }

    pub(super) fn refuse_change<T>(&mut self, path: &str) -> Outcome<T> {
        // Interpreters try to keep what they have compiled beside installed modules, and do without.
        if !path.contains("/__pycache__") {
            self.state.process.tree.last_refused = Some(path.into());
        }
        fail(libc::EROFS)
    }

    /// Whether its user could open the view's file for writing, and what is written could come back.
    pub(super) fn check_may_write(&mut self, id: usize) -> Outcome<()> {
        let Some((view, (path, version))) = self.view().and_then(|it| Some((it, it.file(id)?)))
        else {
            return fail(libc::EACCES);
        };
        let is_protected = self.permissions(&Node::Input(id)).is_some_and(|it| it & 0o200 == 0);
        if version.is_locked || is_protected && !view.view.is_root {
            fail(libc::EACCES)
        } else if self.may_change_name(path, view) {
            Ok(())
        } else {
            self.refuse_change(path)
        }
    }

    /// Whether the folder's present mode lets names come and go in it.
    /// The working folder's always does, since its results may be fetched somewhere else.
    pub(super) fn check_mode_of_folder(&self, folder: &str) -> Outcome<()> {
        let Some(view) = self.view() else { return Ok(()) };
        let is_protected = !view.view.is_root
            && folder != view.view.working_folder
            && self.may_change(folder, view)
            && self.permissions(&Node::Folder(folder.into())).is_some_and(|it| it & 0o200 == 0);
        if is_protected { fail(libc::EACCES) } else { Ok(()) }
    }

    /// For a name that is about to come or go.
    pub(super) fn check_mode_above(&self, path: &str) -> Outcome<()> {
        split(path).map_or(Ok(()), |(folder, _)| self.check_mode_of_folder(folder))
    }

    /// [`Self::check_may_write`] as a question, which leaves no complaint behind.
    pub(super) fn may_write(&mut self, id: usize) -> bool {
        let refused = self.state.process.tree.last_refused.take();
        let outcome = self.check_may_write(id);
        self.state.process.tree.last_refused = refused;
        outcome.is_ok()
    }

    /// Opens one of the view's files. It stays the view's until it is written, since many programs ask for more than they use.
    pub(super) fn open_viewed(&mut self, id: usize, flags: i32, fx: &mut Effects) -> Outcome<Node> {
        let (access, truncates) = (flags & libc::O_ACCMODE, flags & libc::O_TRUNC != 0);
        if access != libc::O_RDONLY || truncates {
            self.check_may_write(id)?;
        }
        if truncates {
            let file = self.copy_up(id, 0, fx)?;
            return self.set_len(file, 0, fx).and(Ok(Node::Written(file)));
        } else if access != libc::O_WRONLY && flags & libc::O_PATH == 0 {
            self.require_contents(&Node::Input(id))?;
        }
        Ok(Node::Input(id))
    }

    /// Copies up the file that the call is about to change, if that is still the view's.
    pub(super) fn copy_up_for(&mut self, call: Sysno, args: Args, fx: &mut Effects) -> Outcome<()> {
        use Sysno::{fallocate, pwrite64, pwritev, pwritev2, sendfile, write, writev};
        match call {
            Sysno::read | Sysno::readv | Sysno::pread64 | Sysno::preadv | Sysno::preadv2 => {
                self.note_read_for_ranks(args[0])
            }
            Sysno::splice | Sysno::copy_file_range => self.note_read_for_ranks(args[0]),
            sendfile => self.note_read_for_ranks(args[1]),
            Sysno::mmap if args[3] as i32 & libc::MAP_ANONYMOUS == 0 => {
                self.note_read_for_ranks(args[4])
            }
            _ => {}
        }
        let (descriptor, kept_bytes) = match call {
            write | writev | pwrite64 | pwritev | pwritev2 | sendfile | fallocate => {
                (args[0], u64::MAX)
            }
            Sysno::ftruncate => (args[0], args[1]),
            Sysno::splice | Sysno::copy_file_range => (args[2], u64::MAX),
            Sysno::mmap if args[3] as i32 & libc::MAP_SHARED != 0 => (args[4], u64::MAX),
            _ => return Ok(()),
        };
        let appends = |flags| {
            flags & libc::O_APPEND != 0
                && !matches!(call, fallocate | Sysno::ftruncate | Sysno::mmap)
        };
        match self.state.process.descriptors.get(descriptor).map(|it| (&it.node, it.flags)) {
            Ok((&Node::Input(id), flags))
                if is_viewed(id) && flags & libc::O_ACCMODE != libc::O_RDONLY =>
            {
                match appends(flags) {
                    true => self.copy_up_to_append(id, fx).map(drop),
                    false => self.copy_up(id, kept_bytes, fx).map(drop),
                }
            }
            Ok((&Node::Written(file), flags))
                if flags & libc::O_ACCMODE != libc::O_RDONLY && !appends(flags) =>
            {
                if kept_bytes > 0 {
                    self.require_whole(&Node::Written(file))?;
                }
                self.note_rewriting(file);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Puts a file of the thread's own, with at most `kept_bytes` of the view's, wherever that was.
    pub(super) fn copy_up(&mut self, id: usize, kept_bytes: u64, fx: &mut Effects) -> Outcome {
        let old = Node::Input(id);
        let len = self.node_len(&old).min(kept_bytes);
        if len > 0 {
            self.require_contents(&old)?;
        }
        let twins = self.hard_links_of(id);
        self.adopt_node(&old, fx)?;
        twins.iter().try_for_each(|&twin| self.adopt_node(&Node::Input(twin), fx))?;
        let tree = &mut self.state.process.tree;
        let (file, mut done) =
            tree.layer.copies.remove(&id).unwrap_or_else(|| (tree.create_nameless(), 0));
        let new = Node::Written(file);
        loop {
            let step = match done < len {
                true => self.copy_piece_up(&old, file, done..len, fx),
                false => self.draw_for_copy(&old, file, fx).and(Ok(0)),
            };
            match step {
                Ok(_) if done == len => break,
                Ok(bytes) => done += bytes,
                Err(Stop::Errno(errno)) => {
                    return self.free_if_unreachable(&new, fx).and(fail(errno));
                }
                Err(stop) => {
                    self.state.process.tree.layer.copies.insert(id, (file, done));
                    return Err(stop);
                }
            }
        }
        let (inode, times) = (self.inode_of(&old), self.times_of(&old));
        self.system.additions.inodes.by_node.insert(new.clone(), inode);
        self.system.file_times.by_node.insert(new.clone(), times);
        self.modes.replace(&old, &new);
        if kept_bytes > 0 {
            self.note_copy_for_ranks(&old, file);
            self.note_original(file, id);
        }
        let identity = self.version_of(&old).and_then(|it| it.identity());
        self.state.process.tree.layer.written_links.extend(identity);
        for id in twins.into_iter().chain([id]) {
            let old = Node::Input(id);
            self.note_change_for_ranks(&old);
            (0..self.modes.names(&old)).for_each(|_| self.count_name(&new));
            self.forget_attributes(&old);
            self.contents(file).named |= self.state.process.tree.made.replace(&old, &new);
            self.state.process.descriptors.replace(&old, &new);
            self.system.locks.iter_mut().for_each(|lock| lock.replace(&old, &new));
            self.move_mappings(id, file);
        }
        Ok(file)
    }

    /// The file's other hard links, as far as the thread knows of them and may change them.
    fn hard_links_of(&self, id: usize) -> Vec<usize> {
        let Some(view) = self.view() else { return Vec::new() };
        let mut twins = view.twins(id, self.state.process.tree.layer.listed.iter());
        twins.retain(|&it| view.file(it).is_some_and(|(path, _)| self.may_change_name(path, view)));
        twins
    }

    fn copy_piece_up(
        &mut self,
        from: &Node,
        file: u64,
        left: std::ops::Range<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        let source = self.piece_of_file(from, left.start)?;
        let len = (source.end - source.start).min(left.end - left.start).min(CHUNK_BYTES);
        self.space.lend(source.clone());
        let written = self.write_file(file, left.start, vec![[source.start, len]], fx);
        // The call that needs the copy dates it, if it changes anything.
        self.system.file_times.forget(&Node::Written(file));
        self.list_shared_mappings();
        written
    }
}
