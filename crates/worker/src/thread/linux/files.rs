//! Descriptors, and the calls that take one but move no bytes.

use super::tree::{self, Node};
use super::{USER_ID, fail};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::STDIN_PIPE_NAME;
use tidewater_model::image::Attributes;
use tidewater_protocol::thread_io::Effects;

pub const MOST_DESCRIPTORS: u32 = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct Descriptors {
    /// Each leads to a key of `open`. Duplicates lead to the same one, and so share its position.
    numbers: BTreeMap<u32, u64>,
    open: BTreeMap<u64, OpenFile>,
    /// The numbers that have `FD_CLOEXEC`.
    close_on_exec: BTreeSet<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct OpenFile {
    pub node: Node,
    pub position: u64,
    pub flags: i32,
    /// `LOCK_SH` or `LOCK_EX`, if it holds an `flock`.
    lock: Option<i32>,
}

impl Descriptors {
    pub fn standard(stdin: Node) -> Self {
        let mut this = Self::default();
        let streams = [
            (stdin, libc::O_RDONLY),
            (Node::Stdout, libc::O_WRONLY),
            (Node::Stderr, libc::O_WRONLY),
        ];
        for (number, (node, flags)) in (0..).zip(streams) {
            this.install(number, node, flags);
        }
        this
    }

    pub(in crate::thread) fn lowest_free(&self, from: u32) -> Outcome<u32> {
        (from..MOST_DESCRIPTORS)
            .find(|number| !self.numbers.contains_key(number))
            .ok_or(Stop::Errno(libc::EMFILE))
    }

    pub fn install(&mut self, number: u32, node: Node, flags: i32) {
        let key = self.open.last_key_value().map_or(0, |(last, _)| last + 1);
        self.open.insert(key, OpenFile { node, position: 0, flags, lock: None });
        self.numbers.insert(number, key);
    }

    pub fn set_close_on_exec(&mut self, number: u32, is_set: bool) {
        match is_set {
            true => self.close_on_exec.insert(number),
            false => self.close_on_exec.remove(&number),
        };
    }

    pub fn closing_on_exec(&self) -> BTreeSet<u32> {
        self.close_on_exec.clone()
    }

    pub fn follow_rename(&mut self, from: &str, to: &str) {
        for file in self.open.values_mut() {
            if let Node::Folder(path) = &mut file.node
                && let Some(new) = tree::renamed(path, from, to)
            {
                *path = new;
            }
        }
    }

    fn key(&self, descriptor: u64) -> Outcome {
        self.numbers.get(&(descriptor as u32)).copied().ok_or(Stop::Errno(libc::EBADF))
    }
}

impl Thread {
    pub(super) fn open_file(&mut self, descriptor: u64) -> Outcome<&mut OpenFile> {
        let descriptors = &mut self.state.process.descriptors;
        let key = descriptors.key(descriptor)?;
        Ok(descriptors.open.get_mut(&key).expect("every number leads to an open file"))
    }

    pub(super) fn close(&mut self, descriptor: u64, fx: &mut Effects) -> Outcome {
        let descriptors = &mut self.state.process.descriptors;
        let key = descriptors.key(descriptor)?;
        descriptors.numbers.remove(&(descriptor as u32));
        descriptors.set_close_on_exec(descriptor as u32, false);
        if !descriptors.numbers.values().any(|&other| other == key)
            && let Some(file) = descriptors.open.remove(&key)
        {
            if file.lock.is_some() {
                self.state.process.fibres.wake_for_file_lock();
            }
            self.free_if_unreachable(&file.node, fx)?;
        }
        Ok(0)
    }

    /// Frees a written file that has neither a name nor a descriptor.
    pub(super) fn free_if_unreachable(&mut self, node: &Node, fx: &mut Effects) -> Outcome<()> {
        let process = &self.state.process;
        if let Node::Written(file) = *node
            && !process.tree.contents[&file].named
            && !process.descriptors.open.values().any(|open| open.node == *node)
        {
            self.resize(file, 0, fx)?;
            self.state.process.tree.contents.remove(&file);
            self.modes.forget(node);
        }
        Ok(())
    }

    pub(super) fn dup2(&mut self, old: u64, new: u64, fx: &mut Effects) -> Outcome {
        let (key, number) = (self.state.process.descriptors.key(old)?, new as u32);
        if number >= MOST_DESCRIPTORS {
            return fail(libc::EBADF);
        }
        if number != old as u32 && self.open_file(new).is_ok() {
            self.close(new, fx)?;
        }
        self.state.process.descriptors.numbers.insert(number, key);
        Ok(number.into())
    }

    pub(super) fn dup3(&mut self, old: u64, new: u64, flags: i32, fx: &mut Effects) -> Outcome {
        if old as u32 == new as u32 || flags & !libc::O_CLOEXEC != 0 {
            return fail(libc::EINVAL);
        }
        let number = self.dup2(old, new, fx)?;
        self.state.process.descriptors.set_close_on_exec(number as u32, flags != 0);
        Ok(number)
    }

    /// The lock belongs to the open file, so it keeps the thread's own fibres apart.
    pub(super) fn flock(&mut self, descriptor: u64, operation: i32) -> Outcome {
        let wanted = match operation & !libc::LOCK_NB {
            lock @ (libc::LOCK_SH | libc::LOCK_EX) => Some(lock),
            libc::LOCK_UN => None,
            _ => return fail(libc::EINVAL),
        };
        let file = self.open_file(descriptor)?;
        if file.lock == wanted {
            return Ok(0);
        }
        // As on Linux, a lock that changes its kind is given up first.
        let node = file.node.clone();
        if file.lock.take().is_some() {
            self.state.process.fibres.wake_for_file_lock();
        }
        let open = self.state.process.descriptors.open.values();
        let mut held = open.filter(|other| other.node == node).filter_map(|other| other.lock);
        if !wanted.is_some_and(|ours| held.any(|theirs| [ours, theirs].contains(&libc::LOCK_EX))) {
            self.open_file(descriptor)?.lock = wanted;
            Ok(0)
        } else if operation & libc::LOCK_NB != 0 {
            fail(libc::EWOULDBLOCK)
        } else {
            self.wait_for_file_lock()
        }
    }

    pub(super) fn fcntl(&mut self, descriptor: u64, command: i32, value: u64) -> Outcome {
        let flags = &mut self.open_file(descriptor)?.flags;
        match command {
            libc::F_GETFL => return Ok(*flags as u64),
            libc::F_SETFL => {
                *flags =
                    *flags & libc::O_ACCMODE | value as i32 & (libc::O_APPEND | libc::O_NONBLOCK)
            }
            libc::F_GETFD => {
                let close_on_exec = &self.state.process.descriptors.close_on_exec;
                return Ok(close_on_exec.contains(&(descriptor as u32)).into());
            }
            libc::F_SETFD => {
                let is_set = value as i32 & libc::FD_CLOEXEC != 0;
                self.state.process.descriptors.set_close_on_exec(descriptor as u32, is_set);
            }
            // Nobody else can hold a lock.
            libc::F_SETLK | libc::F_SETLKW => {}
            libc::F_GETLK => self.space.put(value, &(libc::F_UNLCK as i16).to_le_bytes())?,
            libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => {
                let descriptors = &mut self.state.process.descriptors;
                let number = descriptors.lowest_free(value as u32)?;
                descriptors.numbers.insert(number, descriptors.key(descriptor)?);
                descriptors.set_close_on_exec(number, command == libc::F_DUPFD_CLOEXEC);
                return Ok(number.into());
            }
            _ => return self.unsupported(&format!("`fcntl` command {command}"), libc::EINVAL),
        }
        Ok(0)
    }

    pub(super) fn lseek(&mut self, descriptor: u64, offset: i64, whence: i32) -> Outcome {
        let node = self.open_file(descriptor)?.node.clone();
        if self.is_pipe(&node) {
            return fail(libc::ESPIPE);
        }
        let len = self.node_len(&node);
        let position = &mut self.open_file(descriptor)?.position;
        let from = match whence {
            libc::SEEK_SET => 0,
            libc::SEEK_CUR => *position,
            libc::SEEK_END => len,
            _ => return fail(libc::EINVAL),
        };
        *position = from
            .checked_add_signed(offset)
            .filter(|&to| to >> 63 == 0)
            .ok_or(Stop::Errno(libc::EINVAL))?;
        Ok(*position)
    }

    pub(super) fn fstat(&mut self, descriptor: u64, into: u64) -> Outcome {
        let node = self.open_file(descriptor)?.node.clone();
        self.describe(&node, into)
    }

    /// Writes a `stat`.
    pub(super) fn describe(&mut self, node: &Node, into: u64) -> Outcome {
        const BLOCK_BYTES: u64 = 4096;
        let node = if self.is_piped_input(node) { &Node::Stdin } else { node };
        let ((inode, mode), len) = (identify(node), self.node_len(node));
        let mode = self.permissions(node).map_or(mode, |shown| mode & libc::S_IFMT | shown);
        let mut stat = [0; size_of::<libc::stat>() / 8];
        let (device, links, mode_and_user) = (1, 1, u64::from(mode) | USER_ID << 32);
        let known =
            [device, inode, links, mode_and_user, USER_ID, 0, len, BLOCK_BYTES, len.div_ceil(512)];
        stat[..known.len()].copy_from_slice(&known);
        if let Some(Attributes { modified_s, modified_ns, .. }) = self.attributes(node) {
            let times = [[modified_s as u64, modified_ns.into()]; 3];
            stat[known.len()..][..6].copy_from_slice(times.as_flattened());
        }
        self.space.put_words(into, &stat)?;
        Ok(0)
    }

    /// `None` unless it is an input, or a file of the job's image.
    pub(super) fn attributes(&self, node: &Node) -> Option<Attributes> {
        let inputs = &self.program.files.inputs;
        match node {
            Node::Input(nth) => inputs.attributes(*nth),
            Node::Folder(path) => {
                inputs.folder_attributes.get(path.strip_prefix(tree::JOB_FOLDER)?).copied()
            }
            _ => None,
        }
    }

    fn permissions(&self, node: &Node) -> Option<u32> {
        self.modes.shown(node).or_else(|| Some(self.attributes(node)?.mode))
    }

    /// An input that came with no permissions may be.
    pub(super) fn may_execute(&self, node: &Node) -> bool {
        self.permissions(node).is_none_or(|mode| mode & 0o111 != 0)
    }

    pub(super) fn is_pipe(&self, node: &Node) -> bool {
        matches!(node, Node::Stdin | Node::UnsentStdin | Node::Stdout | Node::Stderr)
            || self.is_piped_input(node)
    }

    /// Whether it is the copy of what was piped into the job.
    pub(super) fn is_piped_input(&self, node: &Node) -> bool {
        let Node::Input(nth) = *node else { return false };
        self.program.job.spec.inputs.get(nth).is_some_and(|it| it.name == STDIN_PIPE_NAME)
    }

    pub(super) fn node_len(&self, node: &Node) -> u64 {
        match node {
            Node::Input(nth) => self.program.files.inputs.contents(*nth).len() as u64,
            Node::Written(file) => self.state.process.tree.contents[file].len,
            Node::Link { target, .. } => target.len() as u64,
            _ => 0,
        }
    }

    /// Nothing here can block, so whatever is asked about is ready.
    pub(super) fn poll(
        &mut self,
        list: u64,
        count: u64,
        timeout_ns: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        if count > MOST_DESCRIPTORS.into() {
            return fail(libc::EINVAL);
        }
        let mut ready = 0;
        for address in (0..count).map(|nth| list.wrapping_add(8 * nth)) {
            let [entry] = self.space.words(address)?;
            let events = match self.open_file(entry) {
                _ if (entry as i32) < 0 => 0,
                Ok(_) => (entry >> 32) as i16 & (libc::POLLIN | libc::POLLOUT),
                Err(_) => libc::POLLNVAL,
            };
            self.space.put(address + 6, &events.to_le_bytes())?;
            ready += u64::from(events != 0);
        }
        if ready == 0 { self.sleep_for(timeout_ns, fx) } else { Ok(ready) }
    }
}

/// A node's inode number and mode. Fortran tells its units apart by the former.
pub fn identify(node: &Node) -> (u64, u32) {
    let (pipe, device) = (libc::S_IFIFO | 0o600, libc::S_IFCHR | 0o666);
    let by_path = |path: &str| 1 << 62 | xxhash_rust::xxh3::xxh3_64(path.as_bytes()) >> 2;
    match node {
        Node::Stdin | Node::UnsentStdin => (1, pipe),
        Node::Stdout => (2, pipe),
        Node::Stderr => (3, pipe),
        Node::Null => (4, device),
        Node::Zero => (5, device),
        Node::Random => (6, device),
        Node::Input(nth) => (1 << 32 | *nth as u64, libc::S_IFREG | 0o444),
        Node::Written(file) => (1 << 48 | file, libc::S_IFREG | 0o644),
        Node::Folder(path) => (by_path(path), libc::S_IFDIR | 0o755),
        Node::Link { path, .. } => (by_path(path), libc::S_IFLNK | 0o777),
    }
}
