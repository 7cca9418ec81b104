//! Further names for a thread's own files: hard links, symbolic links and FIFOs.

use super::folders::{LONGEST_PATH_BYTES, PathArg, REMOVED};
use super::{fail, objects::Object, tree::Node};
use crate::thread::{Outcome, Thread};
use libc::{AT_EMPTY_PATH, AT_SYMLINK_FOLLOW, AT_SYMLINK_NOFOLLOW};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

impl Thread {
    pub(super) fn link(
        &mut self,
        from: PathArg,
        to: PathArg,
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        self.check_flags(flags, AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)?;
        let last = if flags & AT_SYMLINK_FOLLOW == 0 { AT_SYMLINK_NOFOLLOW } else { 0 };
        let node = self.lookup(from, flags & AT_EMPTY_PATH | last)?;
        let path = self.new_file_name(to, fx)?;
        self.note_use_for_ranks(&node);
        self.note_link_in_scratch(&node, &path);
        match node.clone() {
            Node::Folder(_) => fail(libc::EPERM),
            Node::Link { path: ref first, ref target } => {
                if self.view().is_some_and(|view| self.may_change_name(first, view)) {
                    self.adopt_node(&node, fx)?;
                }
                let twin = Node::Link { path: path[..].into(), target: target.clone() };
                self.share_times(&node, twin.clone());
                self.add_name(path, twin.clone()).inspect(|_| self.share_inode(&node, twin))
            }
            Node::Written(file) => {
                self.require_whole(&node)?;
                self.use_storage_for_link(file, &path, fx)?;
                self.draw_for_link(file, &path, fx)?;
                self.add_name(path, node.clone())
            }
            Node::Object(_) if self.modes.names(&node) > 0 => self.add_name(path, node.clone()),
            Node::Input(id)
                if let Some(view) = self.view()
                    && view.file(id).is_some_and(|(from, _)| self.may_change_name(from, view)) =>
            {
                if self.needs_bytes_as(id, &path) {
                    let file = self.copy_up(id, u64::MAX, fx)?;
                    self.draw_for_link(file, &path, fx)?;
                    return self.add_name(path, Node::Written(file));
                }
                self.adopt_node(&node, fx)?;
                self.add_name(path, node.clone())
            }
            // Programs then make a copy.
            _ => fail(libc::EXDEV),
        }
        .inspect(|_| self.note_changed(&node))
    }

    pub(super) fn symlink(&mut self, target: u64, path: PathArg, fx: &mut Effects) -> Outcome {
        let (target, path) = (self.read_path(target)?, self.new_file_name(path, fx)?);
        self.draw_for_target(&path, target.len(), fx)?;
        let link = Node::Link { path: path[..].into(), target: target.into() };
        self.note_modified_since_v4(link.clone());
        self.add_name(path, link)
    }

    pub(super) fn mknod(&mut self, path: PathArg, mode: u64, fx: &mut Effects) -> Outcome {
        let is_fifo = match mode as u32 & libc::S_IFMT {
            0 | libc::S_IFREG => false,
            libc::S_IFIFO => true,
            libc::S_IFCHR | libc::S_IFBLK | libc::S_IFDIR => return fail(libc::EPERM),
            libc::S_IFSOCK => return self.unsupported("a socket", libc::EPERM),
            _ => return fail(libc::EINVAL),
        };
        let path = self.new_file_name(path, fx)?;
        let node = match is_fifo {
            true => Node::Object(self.system.objects.add(Object::Pipe(Default::default()))),
            false => Node::Written(self.state.process.tree.create_nameless()),
        };
        self.set_first_mode(node.clone(), mode);
        self.add_name(path, node)
    }

    pub(super) fn renameat2(
        &mut self,
        from: PathArg,
        to: PathArg,
        flags: u32,
        fx: &mut Effects,
    ) -> Outcome {
        match flags {
            0 => {}
            libc::RENAME_EXCHANGE => return self.exchange_names(from, to, fx),
            libc::RENAME_NOREPLACE if self.behaves_as(Behaviour::V3) => {
                _ = self.names_to_move(from, to, flags)?
            }
            libc::RENAME_NOREPLACE if self.lookup(to, AT_SYMLINK_NOFOLLOW).is_err() => {}
            libc::RENAME_NOREPLACE => {
                return self.lookup(from, AT_SYMLINK_NOFOLLOW).and(fail(libc::EEXIST));
            }
            _ => return fail(libc::EINVAL),
        }
        self.rename(from, to, fx)
    }

    fn exchange_names(&mut self, one: PathArg, other: PathArg, fx: &mut Effects) -> Outcome {
        /// No path has two slashes together.
        const ASIDE: &str = "//";
        let (one, other) = self.names_to_move(one, other, libc::RENAME_EXCHANGE)?;
        for (path, second) in [(&one, &other), (&other, &one)] {
            self.find(path)?;
            self.check_mode_above(path)?;
            self.record_files_in(path, fx)?;
            self.adopt_all(path, fx)?;
            if !self.state.process.tree.made.contains_key(path) {
                return self.unsupported("renaming an input", libc::EACCES);
            } else if second.starts_with(&format!("{path}/")) {
                return fail(libc::EINVAL);
            } else if self.state.process.tree.longest_below(path) + second.len()
                >= LONGEST_PATH_BYTES
            {
                return fail(libc::ENAMETOOLONG);
            }
        }
        self.copy_up_to_rename(&one, &other, fx)?;
        self.copy_up_to_rename(&other, &one, fx)?;
        self.draw_for_renames(&[(&one, &other), (&other, &one)], fx)?;
        self.note_moves_to_scratch(&one, &other);
        self.note_moves_to_scratch(&other, &one);
        self.io.note_changed_file();
        for (from, to) in [(&one[..], ASIDE), (&other, &one), (ASIDE, &other)] {
            self.move_name(from, to);
        }
        self.note_changed_name(&one);
        self.note_changed_name(&other);
        self.note_changed_at(&one);
        self.note_changed_at(&other);
        Ok(0)
    }

    /// The absolute path, once it is known that something can be made there.
    pub(super) fn new_name(&mut self, path: PathArg, fx: &mut Effects) -> Outcome<String> {
        let (path, _) = self.resolve_name(path)?;
        let is_free =
            self.state.process.tree.is_only_a_second_name(&path, &self.program.files.inputs);
        if self.find(&path).is_ok_and(|it| !is_free || matches!(it, Node::Folder(_))) {
            return fail(libc::EEXIST);
        }
        self.check_can_make(&path, fx).and(Ok(path))
    }

    /// As [`Self::new_name`], for anything but a folder.
    fn new_file_name(&mut self, path: PathArg, fx: &mut Effects) -> Outcome<String> {
        match self.resolve_name(path)? {
            (real, true) => self.find(&real).and(fail(libc::EEXIST)),
            _ => self.new_name(path, fx),
        }
    }

    /// For a call that acts on a name itself, and so follows no link there even if a slash comes after it.
    /// Returns the absolute path, and whether one does.
    fn resolve_name(&mut self, path: PathArg) -> Outcome<(String, bool)> {
        let given = self.read_path(path.1)?;
        let bare = Some(given.trim_end_matches('/'))
            .filter(|it| !it.is_empty() && self.behaves_as(Behaviour::V3))
            .unwrap_or(&given);
        Ok((self.resolve_from(path.0, bare, false)?, bare != given))
    }

    pub(super) fn name_to_remove(&mut self, path: PathArg) -> Outcome<String> {
        match self.resolve_name(path)? {
            (real, true) if self.find(&real).is_ok_and(|it| !matches!(it, Node::Folder(_))) => {
                fail(libc::ENOTDIR)
            }
            (real, _) => Ok(real),
        }
    }

    /// Checks that all but the last part of the path leads to a folder. Says whether that part is `.` or `..`.
    pub(super) fn check_parent(&mut self, path: PathArg) -> Outcome<bool> {
        let given = self.read_path(path.1)?;
        let bare = given.trim_end_matches('/');
        let (parent, last) = bare.rsplit_once('/').unwrap_or((".", bare));
        let parent =
            self.resolve_from(path.0, if parent.is_empty() { "/" } else { parent }, true)?;
        match self.follow(&parent)? {
            Node::Folder(_) => Ok(matches!(last, "." | "..")),
            _ => fail(libc::ENOTDIR),
        }
    }

    /// The absolute paths of a renaming, after the checks that Linux makes first, in its order.
    pub(super) fn names_to_move(
        &mut self,
        from: PathArg,
        to: PathArg,
        flags: u32,
    ) -> Outcome<(String, String)> {
        if !self.behaves_as(Behaviour::V3) {
            return Ok((self.resolve(from, false)?, self.resolve(to, false)?));
        }
        let (keeps, exchanges) = (flags == libc::RENAME_NOREPLACE, flags == libc::RENAME_EXCHANGE);
        match (self.check_parent(from)?, self.check_parent(to)?) {
            (false, false) => {}
            (false, true) if keeps => return fail(libc::EEXIST),
            _ => return fail(libc::EBUSY),
        }
        let names = (self.resolve_name(from)?, self.resolve_name(to)?);
        self.check_not_job_link(from)?;
        // `mv FILE /job` first tries that name, and goes into the folder if it exists.
        if !keeps {
            self.check_not_job_link(to)?;
        }
        let ((from, has_slash), (to, needs_folder)) = names;
        let is_folder = |node| matches!(node, Node::Folder(_));
        match (self.find(&from).map(is_folder)?, self.find(&to).map(is_folder).ok()) {
            (_, Some(_)) if keeps => fail(libc::EEXIST),
            (_, None) if exchanges || to.contains(REMOVED) => fail(libc::ENOENT),
            _ if !exchanges && from.starts_with(&format!("{to}/")) => fail(libc::ENOTEMPTY),
            _ if to.starts_with(&format!("{from}/")) || from.starts_with(&format!("{to}/")) => {
                fail(libc::EINVAL)
            }
            (_, Some(false)) if exchanges && needs_folder => fail(libc::ENOTDIR),
            (false, _) if has_slash || needs_folder && !exchanges => fail(libc::ENOTDIR),
            _ => Ok((from, to)),
        }
    }

    pub(super) fn add_name(&mut self, path: String, node: Node) -> Outcome {
        self.io.note_changed_file();
        self.note_changed_name(&path);
        self.count_name(&node);
        self.give_inode(&node);
        self.hide_from_listings(&path);
        if let Node::Written(file) = node {
            self.contents(file).named = true;
        }
        self.state.process.tree.made.insert(path, node);
        Ok(0)
    }
}
