//! What `stat` and its kin tell of a file.

use super::file_times::Time;
use super::folders::{PathArg, REMOVED};
use super::objects::Object;
use super::tree::Node;
use super::{USER_ID, fail, machine::keep_user};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::{Behaviour, image::Attributes, workspace::Entry};
use tidewater_protocol::thread_io::Effects;

const DEVICE: u64 = 1;
const BLOCK_BYTES: u64 = 4096;

/// The numbers of the folders and links that the thread has made, which they keep when they are renamed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Inodes {
    pub by_node: BTreeMap<Node, u64>,
    made: u64,
}

struct Status {
    /// The major and the minor number, if it is a device.
    device: [u64; 2],
    inode: u64,
    mode: u64,
    links: u64,
    len: u64,
    times: [Time; 3],
}

impl Thread {
    pub(super) fn stat(
        &mut self,
        path: PathArg,
        into: u64,
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        let node = self.lookup(path, flags & !libc::AT_NO_AUTOMOUNT)?;
        self.note_look_for_ranks(&node);
        self.put_stat(&node, into, fx)
    }

    pub(super) fn fstat(&mut self, descriptor: u64, into: u64, fx: &mut Effects) -> Outcome {
        let node = self.open_file(descriptor)?.node.clone();
        self.note_look_for_ranks(&node);
        self.put_stat(&node, into, fx)
    }

    fn put_stat(&mut self, node: &Node, into: u64, fx: &mut Effects) -> Outcome {
        self.date_stores(node, fx)?;
        let Status { device: [major, minor], inode, mode, links, len, times } = self.status(node);
        let mut stat = [0; size_of::<libc::stat>() / 8];
        let head = [
            DEVICE,
            inode,
            links,
            mode | USER_ID << 32,
            USER_ID,
            major << 8 | minor,
            len,
            BLOCK_BYTES,
            self.data_bytes(node).div_ceil(512),
        ];
        stat[..head.len()].copy_from_slice(&head);
        stat[head.len()..][..6].copy_from_slice(times.as_flattened());
        self.space.put_words(into, &stat)?;
        Ok(0)
    }

    pub(super) fn statx(
        &mut self,
        path: PathArg,
        flags: i32,
        mask: u32,
        into: u64,
        fx: &mut Effects,
    ) -> Outcome {
        if mask & libc::STATX__RESERVED as u32 != 0 {
            return fail(libc::EINVAL);
        }
        let node =
            self.lookup(path, flags & !(libc::AT_NO_AUTOMOUNT | libc::AT_STATX_SYNC_TYPE))?;
        self.note_look_for_ranks(&node);
        self.date_stores(&node, fx)?;
        let Status {
            device: [major, minor],
            inode,
            mode,
            links,
            len,
            times: [accessed, modified, changed],
        } = self.status(&node);
        let mut statx = [0; size_of::<libc::statx>() / 8];
        let known = [
            [u64::from(libc::STATX_BASIC_STATS) | BLOCK_BYTES << 32, 0],
            [links | USER_ID << 32, USER_ID | mode << 32],
            [inode, len],
            [self.data_bytes(&node).div_ceil(512), 0],
            accessed,
            [0, 0],
            changed,
            modified,
            [major | minor << 32, DEVICE << 32],
        ];
        statx[..2 * known.len()].copy_from_slice(known.as_flattened());
        self.space.put_words(into, &statx)?;
        Ok(0)
    }

    fn status(&self, node: &Node) -> Status {
        let node = if self.is_piped_input(node) { &Node::Stdin } else { node };
        let (inode, (_, mut mode)) = (self.inode_of(node), identify(node));
        if let Node::Object(id) = node {
            mode = mode & !libc::S_IFMT
                | match self.system.objects.get(*id) {
                    Object::Pipe(_) => libc::S_IFIFO,
                    Object::Socket(_) => libc::S_IFSOCK,
                    _ => 0,
                };
        }
        let mode = self.permissions(node).map_or(mode, |shown| mode & libc::S_IFMT | shown).into();
        let links = match node {
            Node::Written(_) if self.behaves_as(Behaviour::V2) => self.modes.names(node),
            Node::Folder(path) if path.ends_with(REMOVED) => 0,
            Node::Folder(path) if self.behaves_as(Behaviour::V3) && !path.starts_with("/proc") => {
                self.state.process.tree.links_of_folder(path, &self.program.files.inputs)
            }
            Node::Link { .. }
                if let Some(inode) = self.system.additions.inodes.by_node.get(node) =>
            {
                self.system.additions.inodes.by_node.values().filter(|it| *it == inode).count()
                    as u32
            }
            _ if let Some(version) = self.version_of(node) => {
                self.modes.names(node).max(1) + version.links.saturating_sub(1)
            }
            _ => self.modes.names(node).max(1),
        };
        let device = match node {
            _ if !self.behaves_as(Behaviour::V3) => [0, 0],
            Node::Null => [1, 3],
            Node::Zero => [1, 5],
            Node::Random => [1, 9],
            _ => [0, 0],
        };
        Status {
            device,
            inode,
            mode,
            links: links.into(),
            len: self.node_len(node),
            times: self.times_of(node),
        }
    }

    /// What `statfs` calls the node's, if that stores nothing.
    pub(super) fn special_file_system(&self, node: &Node) -> Option<u64> {
        let spelt = |word: &[u8; 4]| Some(u32::from_be_bytes(*word).into());
        match (node, self.status(node).mode as u32 & libc::S_IFMT) {
            (Node::ProcFile, _) => Some(libc::PROC_SUPER_MAGIC as u64),
            (Node::Folder(path), _) if path.split('/').nth(1) == Some("proc") => {
                Some(libc::PROC_SUPER_MAGIC as u64)
            }
            (_, libc::S_IFIFO) if self.modes.names(node) == 0 => spelt(b"PIPE"),
            (_, libc::S_IFSOCK) => spelt(b"SOCK"),
            _ => None,
        }
    }

    pub(super) fn inode_of(&self, node: &Node) -> u64 {
        let shared = self.version_of(node).and_then(|it| it.identity()).map(|(inode, ns)| {
            1 << 61 | xxhash_rust::xxh3::xxh3_64_with_seed(&inode.to_le_bytes(), ns as u64) >> 3
        });
        let kept = self.system.additions.inodes.by_node.get(node).copied();
        kept.or(shared).unwrap_or_else(|| identify(node).0)
    }

    /// The node is new.
    pub(super) fn give_inode(&mut self, node: &Node) {
        if matches!(node, Node::Folder(_) | Node::Link { .. }) && self.behaves_as(Behaviour::V3) {
            let inodes = &mut self.system.additions.inodes;
            inodes.made += 1;
            inodes.by_node.insert(node.clone(), 1 << 49 | inodes.made);
        }
    }

    /// `twin` is a new hard link to a symbolic one.
    pub(super) fn share_inode(&mut self, link: &Node, twin: Node) {
        let inodes = &mut self.system.additions.inodes.by_node;
        inodes.extend(inodes.get(link).map(|&inode| (twin, inode)));
    }

    /// The node, and the other hard links to it if it is a symbolic link.
    pub(super) fn twins_of(&self, node: &Node) -> Vec<Node> {
        let inodes = &self.system.additions.inodes.by_node;
        match inodes.get(node).filter(|_| matches!(node, Node::Link { .. })) {
            Some(inode) => {
                inodes.iter().filter(|it| it.1 == inode).map(|it| it.0.clone()).collect()
            }
            None => vec![node.clone()],
        }
    }

    pub(super) fn are_twins(&self, one: &Node, other: &Node) -> bool {
        let inodes = &self.system.additions.inodes.by_node;
        one == other || inodes.get(one).is_some_and(|it| inodes.get(other) == Some(it))
    }

    pub(super) fn access(&mut self, path: PathArg, mode: i32, flags: i32) -> Outcome {
        self.check_flags(mode, libc::R_OK | libc::W_OK | libc::X_OK)?;
        let node = self.lookup(path, flags & !libc::AT_EACCESS)?;
        self.note_look_for_ranks(&node);
        match node {
            Node::Input(id) if mode & libc::W_OK != 0 && !self.may_write(id) => fail(libc::EACCES),
            Node::Input(id)
                if mode & libc::R_OK != 0
                    && self
                        .view()
                        .and_then(|it| it.file(id))
                        .is_some_and(|it| !it.1.is_readable) =>
            {
                fail(libc::EACCES)
            }
            Node::Folder(path)
                if mode & libc::W_OK != 0
                    && let Some(view) = self.view() =>
            {
                self.require_listing(&path)?;
                self.check_mode_of_folder(&path)?;
                if self.may_change(&path, view) { Ok(0) } else { fail(libc::EROFS) }
            }
            node @ (Node::Input(_) | Node::Written(_))
                if mode & libc::X_OK != 0 && !self.may_execute(&node) =>
            {
                fail(libc::EACCES)
            }
            node @ Node::Object(_)
                if mode & libc::X_OK != 0
                    && !self.may_execute(&node)
                    && self.behaves_as(Behaviour::V3) =>
            {
                fail(libc::EACCES)
            }
            _ => Ok(0),
        }
    }

    pub(super) fn chmod(
        &mut self,
        path: PathArg,
        mode: u64,
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        match self.lookup(path, flags)? {
            Node::Input(_) if !self.behaves_as(Behaviour::V2) => fail(libc::EACCES),
            Node::Link { .. } => fail(libc::EOPNOTSUPP),
            node => self.chmod_node(node, mode, fx),
        }
    }

    /// Every file is the one user's.
    pub(super) fn chown(&mut self, path: PathArg, ids: [u64; 2], flags: i32) -> Outcome {
        let node = self.lookup(path, flags)?;
        keep_user(&ids).inspect(|_| self.note_changed(&node))
    }

    /// `None` unless it is an input, or a file of the job's image.
    pub(super) fn attributes(&self, node: &Node) -> Option<Attributes> {
        let inputs = &self.program.files.inputs;
        match node {
            Node::Input(nth) => inputs.attributes(*nth),
            Node::Folder(path) => inputs.folder_attributes(path),
            Node::Link { path, target } => match self.view()?.entry(path)? {
                Entry::Link(said, attributes) if said[..] == target[..] => Some(*attributes),
                _ => None,
            },
            _ => None,
        }
    }

    pub(super) fn permissions(&self, node: &Node) -> Option<u32> {
        self.modes.shown(node).or_else(|| Some(self.attributes(node)?.mode))
    }

    /// An input that came with no permissions may be.
    pub(super) fn may_execute(&self, node: &Node) -> bool {
        self.permissions(node).is_none_or(|mode| mode & 0o111 != 0)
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
        Node::ProcFile => (7, libc::S_IFREG | 0o444),
        Node::Withheld => (8, libc::S_IFREG | 0o555),
        Node::Input(nth) => (1 << 32 | *nth as u64, libc::S_IFREG | 0o444),
        Node::Written(file) => (1 << 48 | file, libc::S_IFREG | 0o644),
        Node::Object(id) => (1 << 56 | id, pipe),
        Node::Folder(path) => (by_path(path), libc::S_IFDIR | 0o755),
        Node::Link { path, .. } => (by_path(path), libc::S_IFLNK | 0o777),
    }
}
