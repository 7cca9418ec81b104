//! Descriptors, and the calls that take one but move no bytes.

use super::fail;
use super::locks::Owner;
use super::objects::Object;
use super::processes::Member;
use super::socket_pairs::Socket;
use super::tree::{self, Node};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Behaviour, STDIN_PIPE_NAME};
use tidewater_protocol::thread_io::Effects;

/// For each process.
pub const MOST_DESCRIPTORS: u32 = 4096;
/// For all of a thread's. They are in the record.
const MOST_OPEN_FILES: usize = 8192;

#[derive(Default, Serialize, Deserialize)]
pub struct Descriptors {
    /// The running process's. Each leads to a key of `open`. Duplicates lead to the same one, and so share
    /// its position.
    numbers: BTreeMap<u32, u64>,
    /// Every process's.
    open: BTreeMap<u64, OpenFile>,
    /// The numbers that have `FD_CLOEXEC`.
    close_on_exec: BTreeSet<u32>,
    /// These stand in for `numbers` during a try at a call that [has waited](super::held_files).
    #[serde(skip)]
    pub held: Option<BTreeMap<u32, u64>>,
}

/// What a process has of its own in [`Descriptors`].
#[derive(Default, Serialize, Deserialize)]
pub struct Numbers(BTreeMap<u32, u64>, BTreeSet<u32>);

#[derive(Clone, Serialize, Deserialize)]
pub struct OpenFile {
    pub node: Node,
    pub position: u64,
    pub flags: i32,
    /// `LOCK_SH` or `LOCK_EX`, if it holds an `flock`.
    pub lock: Option<i32>,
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

    /// `flags` may have `O_CLOEXEC`.
    pub fn install(&mut self, number: u32, node: Node, flags: i32) {
        let key = self.open.last_key_value().map_or(0, |(last, _)| last + 1);
        self.open.insert(
            key,
            OpenFile { node, position: 0, flags: flags & !libc::O_CLOEXEC, lock: None },
        );
        self.numbers.insert(number, key);
        self.set_close_on_exec(number, flags & libc::O_CLOEXEC != 0);
    }

    pub fn copy_numbers(&self) -> Numbers {
        Numbers(self.numbers.clone(), self.close_on_exec.clone())
    }

    pub fn swap_numbers(&mut self, other: &mut Numbers) {
        std::mem::swap(&mut self.numbers, &mut other.0);
        std::mem::swap(&mut self.close_on_exec, &mut other.1);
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

    pub fn replace(&mut self, old: &Node, new: &Node) {
        self.open.values_mut().filter(|it| it.node == *old).for_each(|it| it.node = new.clone());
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

    pub(in crate::thread) fn key(&self, descriptor: u64) -> Outcome {
        let numbers = self.held.as_ref().unwrap_or(&self.numbers);
        numbers.get(&(descriptor as u32)).copied().ok_or(Stop::Errno(libc::EBADF))
    }

    /// Whether it has been closed while the call in hand waited.
    pub fn is_closed(&self, descriptor: u64) -> bool {
        self.key(descriptor).ok() != self.numbers.get(&(descriptor as u32)).copied()
    }

    pub(in crate::thread) fn get(&self, descriptor: u64) -> Outcome<&OpenFile> {
        Ok(self.by_key(self.key(descriptor)?))
    }

    pub fn by_key(&self, key: u64) -> &OpenFile {
        &self.open[&key]
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.numbers.keys().copied()
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.open.keys().copied()
    }

    pub fn files(&self) -> impl Iterator<Item = &OpenFile> {
        self.open.values()
    }
}

impl Thread {
    /// The lowest from `from` on.
    pub(super) fn free_descriptor(&mut self, from: u32) -> Outcome<u32> {
        let (descriptors, limit) = (&self.state.process.descriptors, self.descriptor_limit());
        if descriptors.open.len() >= MOST_OPEN_FILES {
            return self.too_many(MOST_OPEN_FILES, "open files in all processes", libc::ENFILE);
        }
        match (from..limit).find(|number| !descriptors.numbers.contains_key(number)) {
            Some(number) => Ok(number),
            None if limit < MOST_DESCRIPTORS => fail(libc::EMFILE),
            None => self.too_many(limit as usize, "descriptors", libc::EMFILE),
        }
    }

    /// The key that each of its numbers leads to.
    pub(super) fn descriptors_of<'a>(&'a self, process: &'a Member) -> &'a BTreeMap<u32, u64> {
        let is_running = process.number == self.system.processes.running.number;
        if is_running {
            &self.state.process.descriptors.numbers
        } else {
            &process.context.descriptors.0
        }
    }

    fn descriptor_limit(&self) -> u32 {
        self.limits(libc::RLIMIT_NOFILE)[0] as u32
    }

    pub(super) fn open_file(&mut self, descriptor: u64) -> Outcome<&mut OpenFile> {
        let descriptors = &mut self.state.process.descriptors;
        let key = descriptors.key(descriptor)?;
        Ok(descriptors.open.get_mut(&key).expect("every number leads to an open file"))
    }

    /// As [`Self::open_file`], for a call that needs more than `O_PATH` gives.
    pub(super) fn usable_file(&mut self, descriptor: u64) -> Outcome<&mut OpenFile> {
        let file = self.open_file(descriptor)?;
        if file.flags & libc::O_PATH == 0 { Ok(file) } else { fail(libc::EBADF) }
    }

    pub(super) fn close(&mut self, descriptor: u64, fx: &mut Effects) -> Outcome {
        let (descriptors, processes) =
            (&mut self.state.process.descriptors, &self.system.processes);
        let key = descriptors.key(descriptor)?;
        descriptors.numbers.remove(&(descriptor as u32));
        descriptors.set_close_on_exec(descriptor as u32, false);
        let node = descriptors.open[&key].node.clone();
        self.release_locks(&node, Owner::Process(processes.running.number));
        self.close_if_unused(key, fx).and(Ok(0))
    }

    pub(super) fn close_if_unused(&mut self, key: u64, fx: &mut Effects) -> Outcome<()> {
        let descriptors = &mut self.state.process.descriptors;
        let others = self.system.processes.others.values().map(|it| &it.context.descriptors.0);
        let users = [&descriptors.numbers]
            .into_iter()
            .chain(others)
            .chain(self.system.additions.held_files.all());
        if users.flatten().any(|(_, other)| *other == key) {
            return Ok(());
        }
        let file = descriptors.open.remove(&key).expect("it was in use until now");
        self.release_locks(&file.node, Owner::OpenFile(key));
        self.stop_watching(key);
        self.system.additions.listings.end(key);
        if let Node::Written(file) = file.node {
            self.close_chunks(file, fx)?;
        }
        if file.lock.is_some() {
            self.state.process.fibres.wake_for_file_lock();
        }
        if let (Node::Object(id), 0) = (&file.node, file.flags & libc::O_PATH) {
            self.close_end(*id, file.flags, fx)?;
            self.close_socket(*id, fx)?;
        }
        self.free_if_unreachable(&file.node, fx)
    }

    pub(super) fn close_range(
        &mut self,
        first: u32,
        last: u32,
        flags: u32,
        fx: &mut Effects,
    ) -> Outcome {
        if first > last || flags & !(libc::CLOSE_RANGE_CLOEXEC | libc::CLOSE_RANGE_UNSHARE) != 0 {
            return fail(libc::EINVAL);
        }
        let numbers = self.state.process.descriptors.numbers.range(first..=last);
        for number in Vec::from_iter(numbers.map(|(number, _)| *number)) {
            match flags & libc::CLOSE_RANGE_CLOEXEC {
                0 => _ = self.close(number.into(), fx)?,
                _ => self.state.process.descriptors.set_close_on_exec(number, true),
            }
        }
        Ok(0)
    }

    /// Frees a written file or an object that has no name, descriptor or mapping.
    pub(super) fn free_if_unreachable(&mut self, node: &Node, fx: &mut Effects) -> Outcome<()> {
        let process = &self.state.process;
        let is_nameless = match node {
            Node::Written(file) => (process.tree.contents.get(file)).is_some_and(|it| {
                !it.named
                    && !self.system.additions.private_views.all.show(*file, &(0..u64::MAX))
                    && !it.blocks.iter().any(|block| self.system.has_mapped(block))
            }),
            Node::Object(_) => self.modes.names(node) == 0,
            _ => false,
        };
        if !is_nameless || process.descriptors.files().any(|open| open.node == *node) {
            return Ok(());
        } else if let Node::Written(file) = *node {
            self.end_chunks(file, fx)?;
            self.free_blocks(file, 0, fx)?;
            self.io.note_changed_file();
            let removed = self.state.process.tree.contents.remove(&file);
            self.return_storage(removed.map_or(0, |it| it.len), fx);
            self.forget_holes(file);
            self.forget_storage_of(file);
            self.system.v4.proc_copies.remove(&file);
        } else if let Node::Object(id) = *node {
            self.free_object(id)?;
        }
        self.forget_attributes(node);
        Ok(())
    }

    pub(super) fn duplicate(
        &mut self,
        descriptor: u64,
        from: u32,
        closes_on_exec: bool,
    ) -> Outcome {
        let key = self.state.process.descriptors.key(descriptor)?;
        let (number, descriptors) =
            (self.free_descriptor(from)?, &mut self.state.process.descriptors);
        descriptors.numbers.insert(number, key);
        descriptors.set_close_on_exec(number, closes_on_exec);
        Ok(number.into())
    }

    pub(super) fn dup2(&mut self, old: u64, new: u64, fx: &mut Effects) -> Outcome {
        let (key, number) = (self.state.process.descriptors.key(old)?, new as u32);
        if number >= self.descriptor_limit() {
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

    pub(super) fn fcntl(
        &mut self,
        descriptor: u64,
        command: i32,
        value: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let flags = &mut self.open_file(descriptor)?.flags;
        match command {
            libc::F_GETFL => return Ok(*flags as u64),
            libc::F_SETFL => {
                *flags = *flags & (libc::O_ACCMODE | libc::O_PATH)
                    | value as i32 & (libc::O_APPEND | libc::O_NONBLOCK)
            }
            libc::F_GETFD => {
                let close_on_exec = &self.state.process.descriptors.close_on_exec;
                return Ok(close_on_exec.contains(&(descriptor as u32)).into());
            }
            libc::F_SETFD => {
                let is_set = value as i32 & libc::FD_CLOEXEC != 0;
                self.state.process.descriptors.set_close_on_exec(descriptor as u32, is_set);
            }
            libc::F_GETLK..=libc::F_SETLKW | libc::F_OFD_GETLK..=libc::F_OFD_SETLKW => {
                return self.lock_range(descriptor, command, value, fx);
            }
            libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => {
                if value as u32 >= self.descriptor_limit() && self.behaves_as(Behaviour::V2) {
                    return fail(libc::EINVAL);
                }
                return self.duplicate(descriptor, value as u32, command == libc::F_DUPFD_CLOEXEC);
            }
            libc::F_GETPIPE_SZ => {
                return self.pipe_of(descriptor).map(|id| self.pipe(id).capacity());
            }
            libc::F_SETPIPE_SZ => {
                return self
                    .pipe_of(descriptor)
                    .and_then(|id| self.resize_pipe(id, value as u32, fx));
            }
            _ => return self.unsupported(&format!("`fcntl` command {command}"), libc::EINVAL),
        }
        Ok(0)
    }

    /// Nothing is a terminal.
    pub(super) fn ioctl(&mut self, descriptor: u64, request: u32, address: u64) -> Outcome {
        let OpenFile { node, position, flags, .. } = self.usable_file(descriptor)?.clone();
        match request.into() {
            request @ (libc::FIOCLEX | libc::FIONCLEX) => {
                self.state
                    .process
                    .descriptors
                    .set_close_on_exec(descriptor as u32, request == libc::FIOCLEX);
            }
            libc::FIONBIO => {
                let flag =
                    if self.space.bytes(address, 4)? == [0; 4] { 0 } else { libc::O_NONBLOCK };
                self.open_file(descriptor)?.flags = flags & !libc::O_NONBLOCK | flag;
            }
            libc::FIONREAD if self.is_event_source(&node) => return fail(libc::ENOTTY),
            libc::FIONREAD => {
                let unread_bytes = match self.pipe_of(descriptor) {
                    Ok(id) => self.pipe(id).unread_bytes(),
                    Err(_)
                        if let Ok((_, Socket { incoming: Some(id), .. })) =
                            self.socket_of(descriptor)
                            && self.behaves_as(Behaviour::V3) =>
                    {
                        self.pipe(id).unread_bytes()
                    }
                    Err(_)
                        if self.behaves_as(Behaviour::V3)
                            && matches!(node, Node::Written(_) | Node::Input(_)) =>
                    {
                        self.node_len(&node).wrapping_sub(position)
                    }
                    Err(_) => self.node_len(&node).saturating_sub(position),
                };
                self.space.put(
                    address,
                    &i32::try_from(unread_bytes as i64).unwrap_or(i32::MAX).to_le_bytes(),
                )?;
            }
            _ => return fail(libc::ENOTTY),
        }
        Ok(0)
    }

    pub(super) fn lseek(
        &mut self,
        descriptor: u64,
        offset: i64,
        whence: i32,
        fx: &mut Effects,
    ) -> Outcome {
        let OpenFile { node, flags, .. } = self.usable_file(descriptor)?.clone();
        if self.is_event_source(&node) {
            return Ok(0);
        } else if self.is_pipe(&node) {
            return fail(libc::ESPIPE);
        }
        if (offset, whence) == (0, libc::SEEK_SET) {
            self.renew_proc_file(&node, fx)?;
        }
        // `fopen` seeks to the end of each file that it opens to append, even if nothing is then written.
        let only_appends = flags & libc::O_ACCMODE == libc::O_WRONLY && flags & libc::O_APPEND != 0;
        if matches!(whence, libc::SEEK_END | libc::SEEK_DATA | libc::SEEK_HOLE) && !only_appends {
            self.note_look_for_ranks(&node);
        }
        let (from, offset) = match whence {
            libc::SEEK_SET => (0, offset),
            libc::SEEK_CUR => (self.open_file(descriptor)?.position, offset),
            libc::SEEK_END => (self.node_len(&node), offset),
            libc::SEEK_DATA | libc::SEEK_HOLE if self.behaves_as(Behaviour::V2) => {
                (self.seek_by_holes(&node, offset as u64, whence)?, 0)
            }
            _ => return fail(libc::EINVAL),
        };
        let position = &mut self.open_file(descriptor)?.position;
        *position = from
            .checked_add_signed(offset)
            .filter(|&to| to >> 63 == 0)
            .ok_or(Stop::Errno(libc::EINVAL))?;
        Ok(*position)
    }

    /// Whether it is an object that carries no stream of bytes. Before [`Behaviour::V3`], all passed for pipes.
    fn is_event_source(&self, node: &Node) -> bool {
        let Node::Object(id) = *node else { return false };
        !matches!(self.system.objects.get(id), Object::Pipe(_) | Object::Socket(_))
            && self.behaves_as(Behaviour::V3)
    }

    /// Whether it has no position.
    pub(super) fn is_pipe(&self, node: &Node) -> bool {
        matches!(
            node,
            Node::Stdin | Node::UnsentStdin | Node::Stdout | Node::Stderr | Node::Object(_)
        ) || self.is_piped_input(node)
    }

    /// Whether it is the copy of what was piped into the job.
    pub(super) fn is_piped_input(&self, node: &Node) -> bool {
        let Node::Input(nth) = *node else { return false };
        self.program.job.spec.inputs.get(nth).is_some_and(|it| it.name == STDIN_PIPE_NAME)
    }

    pub(super) fn node_len(&self, node: &Node) -> u64 {
        match node {
            Node::Input(nth) => self.program.files.inputs.len(*nth),
            Node::Written(file) => {
                self.bytes_before_tail(*file) + self.state.process.tree.contents[file].len
            }
            Node::Link { target, .. } => target.len() as u64,
            _ => 0,
        }
    }
}
