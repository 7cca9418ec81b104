//! The calls that take a path.

use super::fail;
use super::tree::{self, JOB_FOLDER, Node, PROGRAM_PATH, SCRATCH_FOLDER, SHARED_MEMORY_FOLDER};
use super::view::{Obstacle, is_scratch};
use crate::thread::{Outcome, Stop, Thread, ready};
use crate::view_files::is_viewed;
use tidewater_model::Behaviour;
use tidewater_model::api::OutputFile;
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::control::Stream;

/// A folder's descriptor or `AT_FDCWD`, and the address of a path that starts there.
pub(super) type PathArg = (u64, u64);

/// Bounds a whole path too, however it was reached, so that any file can be delivered.
pub(super) const LONGEST_PATH_BYTES: usize = Stream::LONGEST_NAME_BYTES;
/// Ends the path of a folder that was removed while it was open or current. No name can have it.
pub(super) const REMOVED: char = '\0';
const LONGEST_PART_BYTES: usize = 255;
const CHANGING_AN_INPUT: &str = "changing an input in place, or appending to one,";
/// Those of `open` that last.
const KEPT_FLAGS: i32 =
    libc::O_ACCMODE | libc::O_APPEND | libc::O_CLOEXEC | libc::O_NONBLOCK | libc::O_PATH;
/// Runtimes look for settings under these, and do without.
const SYSTEM_FOLDERS: [&str; 7] = ["/proc/", "/sys/", "/etc/", "/usr/", "/dev/", "/lib", "/var/"];

impl Thread {
    pub(super) fn open(
        &mut self,
        path: PathArg,
        flags: i32,
        mode: u64,
        fx: &mut Effects,
    ) -> Outcome {
        if let Some(fifo) = self.call_progress() {
            return self.await_other_end(fifo, fx);
        }
        let flags = match flags & libc::O_PATH {
            _ if !self.behaves_as(Behaviour::V2) => flags & !(libc::O_PATH | libc::O_NONBLOCK),
            0 => flags,
            _ => flags & (libc::O_PATH | libc::O_CLOEXEC | libc::O_DIRECTORY | libc::O_NOFOLLOW),
        };
        let (has, writes) =
            (|flag| flags & flag == flag, flags & libc::O_ACCMODE != libc::O_RDONLY);
        if has(libc::O_TMPFILE) && !self.behaves_as(Behaviour::V2) {
            return fail(libc::EOPNOTSUPP);
        } else if has(libc::O_TMPFILE) {
            return match self.lookup(path, 0)? {
                Node::Folder(_) if writes => self.open_nameless(flags, mode),
                Node::Folder(_) => fail(libc::EINVAL),
                _ => fail(libc::ENOTDIR),
            };
        }
        let asked = self.read_path(path.1)?;
        if flags & libc::O_CREAT != 0 && asked.ends_with('/') {
            if self.behaves_as(Behaviour::V3) {
                self.check_parent(path)?;
            }
            return fail(libc::EISDIR);
        }
        let path = self.resolve_from(
            path.0,
            &asked,
            !has(libc::O_NOFOLLOW) && !has(libc::O_CREAT | libc::O_EXCL),
        )?;
        let number = self.free_descriptor(0)?;
        if let Some(descriptor) = self.linked_descriptor(&path).filter(|_| !writes)
            && self.follow(&path).is_ok_and(|node| self.is_piped_input(&node))
        {
            // What has been read from a pipe is gone, however the pipe is reached.
            return self.duplicate(descriptor, 0, has(libc::O_CLOEXEC));
        }
        let truncates = has(libc::O_TRUNC) && (writes || self.behaves_as(Behaviour::V3));
        let found = self.follow(&path);
        // With `O_CREAT` alone, it does not learn whether the file was there.
        if let Ok(node) = &found
            && (!has(libc::O_CREAT) || has(libc::O_EXCL))
        {
            self.note_look_for_ranks(node);
        }
        let node = match found {
            Ok(_) if has(libc::O_CREAT | libc::O_EXCL) => {
                if !self.state.process.tree.is_only_a_second_name(&path, &self.program.files.inputs)
                {
                    return fail(libc::EEXIST);
                }
                self.check_can_make(&path, fx)?;
                self.create(path.clone(), mode)?
            }
            Ok(Node::Withheld) => return Err(withheld(&path)),
            Ok(Node::Link { .. }) if !has(libc::O_PATH) && !has(libc::O_DIRECTORY) => {
                return fail(libc::ELOOP);
            }
            Ok(Node::Folder(_))
                if writes || truncates || has(libc::O_CREAT) && self.behaves_as(Behaviour::V3) =>
            {
                return fail(libc::EISDIR);
            }
            Ok(folder @ Node::Folder(_)) => folder,
            Ok(_) if has(libc::O_DIRECTORY) => return fail(libc::ENOTDIR),
            Ok(node) if (writes || truncates) && self.is_busy_at(&node, &path) => {
                return fail(libc::ETXTBSY);
            }
            Ok(Node::Input(id)) if is_viewed(id) => self.open_viewed(id, flags, fx)?,
            // The thread's own file then hides the input, as when a case's folder has old results.
            Ok(input @ Node::Input(_)) if truncates => {
                self.check_can_make(&path, fx)?;
                if self.io.ranks() > 1 {
                    let text =
                        || format!("it has replaced {path}, but other ranks still read the input");
                    self.notice("replace", text);
                }
                self.state.process.tree.hide_input(&path, &self.program.files.inputs);
                self.create_in_place_of(&input, &path, mode)?
            }
            // Fortran tries to update every file that it opens, and then settles for reading it.
            Ok(Node::Input(_)) if has(libc::O_RDWR) && !has(libc::O_APPEND) => {
                self.state.process.tree.last_refused = Some(path);
                return fail(libc::EACCES);
            }
            Ok(Node::Input(_)) if writes => {
                return self.unsupported(CHANGING_AN_INPUT, libc::EACCES);
            }
            Ok(Node::Written(file)) if truncates => {
                self.set_len(file, 0, fx)?;
                Node::Written(file)
            }
            Ok(node @ Node::Written(_))
                if flags & libc::O_ACCMODE != libc::O_WRONLY && !has(libc::O_PATH) =>
            {
                self.require_whole(&node).and(Ok(node))?
            }
            Ok(Node::Object(id)) if !has(libc::O_PATH) => return self.open_pipe(id, flags, fx),
            Ok(Node::ProcFile) if writes => return fail(libc::EACCES),
            Ok(Node::ProcFile) => self.copy_proc_file(&path, fx)?,
            Ok(node) => node,
            Err(_) if has(libc::O_CREAT) => {
                self.check_can_make(&path, fx)?;
                let node = self.create(path.clone(), mode)?;
                if let Node::Written(file) = node
                    && flags & (libc::O_APPEND | libc::O_TRUNC | libc::O_EXCL) == libc::O_APPEND
                {
                    self.note_new_for_appending(file, &path);
                }
                node
            }
            Err(missing) if self.view().is_some() && !self.is_writable(&path) => {
                return Err(missing);
            }
            Err(missing) => {
                if self.is_writable(&path) {
                    self.state.process.tree.last_missed = Some(path);
                } else if let Some((topic, text)) =
                    missing_system_data(&path, self.program.job.behaviour)
                {
                    self.notice(topic, || text.into());
                } else if SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder)) {
                    return Err(missing);
                } else if self.executable.is_some() {
                    self.note_search(&path, false);
                } else {
                    self.notice("path", || {
                        format!(
                            "there is no {path}: a thread sees only the job's \
                                                    --input files, by their relative names"
                        )
                    });
                }
                return Err(missing);
            }
        };
        if self.executable.is_some() {
            self.note_search(&asked, true);
        }
        self.state.process.tree.last_refused.take_if(|refused| *refused == path);
        self.state.process.descriptors.install(number, node, flags & KEPT_FLAGS);
        Ok(number.into())
    }

    /// An input's second name is free for another file, and one in a read-only folder has another error.
    fn is_busy_at(&self, node: &Node, path: &str) -> bool {
        self.is_being_run(node)
            && (matches!(node, Node::Written(_))
                || self.is_writable(path)
                    && !self.program.files.inputs.tree.is_only_a_second_name(path))
    }

    fn create(&mut self, path: String, mode: u64) -> Outcome<Node> {
        let node = Node::Written(self.state.process.tree.create_nameless());
        self.set_first_mode(node.clone(), mode);
        self.add_name(path, node.clone()).and(Ok(node))
    }

    /// To the program it is the same file, so it keeps its mode and its place in a listing.
    fn create_in_place_of(&mut self, input: &Node, path: &str, mode: u64) -> Outcome<Node> {
        if !self.behaves_as(Behaviour::V3) {
            return self.create(path.into(), mode);
        }
        let node = self.create(path.into(), OutputFile::USUAL_MODE.into())?;
        if let Some(kept) = self.permissions(input) {
            self.change_mode(node.clone(), kept.into())?;
        }
        self.stop_hiding_from_listings(path);
        Ok(node)
    }

    fn open_nameless(&mut self, flags: i32, mode: u64) -> Outcome {
        let number = self.free_descriptor(0)?;
        let node = Node::Written(self.state.process.tree.create_nameless());
        self.set_first_mode(node.clone(), mode);
        self.state.process.descriptors.install(number, node, flags & KEPT_FLAGS);
        Ok(number.into())
    }

    pub(super) fn memfd_create(&mut self, name: u64, flags: u32) -> Outcome {
        self.space.bytes(name, 1)?;
        self.check_flags(flags as i32, (libc::MFD_CLOEXEC | libc::MFD_ALLOW_SEALING) as i32)?;
        let closing = if flags & libc::MFD_CLOEXEC == 0 { 0 } else { libc::O_CLOEXEC };
        self.open_nameless(libc::O_RDWR | closing, 0o777)
    }

    /// A loader or a shell tries one folder after another, so a name that it finds in the end was not missed.
    pub(super) fn note_search(&mut self, path: &str, is_found: bool) {
        if self.view().is_some() {
            return;
        }
        let missed = &mut self.state.process.tree.last_missed;
        if is_found {
            missed.take_if(|missed| missed.rsplit('/').next() == path.rsplit('/').next());
        } else {
            *missed = Some(path.into());
        }
    }

    /// Programs look for many files that they can do without, so this is said only on a failure.
    pub(in crate::thread) fn explain_missed_file(&mut self) {
        let missed = self.state.process.tree.last_missed.take();
        if let Some(path) = missed.filter(|path| self.find(path).is_err()) {
            let name = path.strip_prefix(JOB_FOLDER).unwrap_or(&path);
            let others = match self.io.ranks() {
                1 => "",
                _ => ", and never one that another rank wrote: send that in a message",
            };
            if self.view().is_some() {
                if let Some(why) = self.why_missed(&path) {
                    self.notice_at_once("missed", || {
                        format!("before it failed, it could not find {path:?}. {why}")
                    });
                }
                return;
            }
            let shipped = match self.executable {
                Some(_) => ", what --with and --image ship,",
                None => "",
            };
            self.notice_at_once("missed", || {
                format!(
                    "before it failed, it could not find {name:?}. It sees only --input \
                     files{shipped} and its own{others}"
                )
            });
        }
    }

    /// Programs often try another way after such a refusal, so this is said only at the end.
    pub(in crate::thread) fn explain_refused_file(&mut self) {
        if let Some(path) = self.state.process.tree.last_refused.take() {
            let has_view = self.view().is_some();
            self.notice_at_once("refused", || match has_view {
                true => format!("it could not change {path}, since that folder is read-only to a job"),
                false => format!("it could not open {path} for writing, since an input cannot be changed in place"),
            });
        }
    }

    /// Where the job's static program lies. If it has no view, that is only [`PROGRAM_PATH`], which then leads to itself.
    pub(super) fn lone_program_path(&self) -> &'static str {
        self.program.files.inputs.lone_program().map_or(PROGRAM_PATH, |it| &it.path)
    }

    pub(super) fn readlink(&mut self, path: PathArg, into: u64, capacity: u64) -> Outcome {
        if capacity as i32 <= 0 && self.behaves_as(Behaviour::V2) {
            return fail(libc::EINVAL);
        }
        let asked = self.read_path(path.1)?;
        let (start, path) = (path.0, self.resolve_from(path.0, &asked, false)?);
        let target = match self.find(&path) {
            // No other call takes it for a link, but `realpath` goes by this one.
            _ if self.names_job_link(start, &asked) => path,
            _ if path == PROGRAM_PATH => {
                let executed = self.executable.as_deref().filter(|it| *it != PROGRAM_PATH);
                executed.unwrap_or(self.lone_program_path()).into()
            }
            _ if let Some(target) = self.read_proc_link(&path) => target,
            Ok(Node::Link { target, .. }) => target.into(),
            found => return found.and(fail(libc::EINVAL)),
        };
        let len = capacity.min(target.len() as u64);
        self.space.put(into, &target.as_bytes()[..len as usize])?;
        Ok(len)
    }

    pub(super) fn mkdir(&mut self, path: PathArg, mode: u64, fx: &mut Effects) -> Outcome {
        let path = self.new_name(path, fx)?;
        self.note_changed_name(&path);
        self.state.process.tree.made.insert(path.clone(), Node::Folder(path.clone()));
        self.give_inode(&Node::Folder(path.clone()));
        self.hide_from_listings(&path);
        self.set_first_mode(Node::Folder(path), mode);
        Ok(0)
    }

    pub(super) fn unlink(&mut self, path: PathArg, flags: i32, fx: &mut Effects) -> Outcome {
        self.remove_name(path, flags, fx).inspect_err(|stop| self.note_failed_removal(path, stop))
    }

    fn remove_name(&mut self, path: PathArg, flags: i32, fx: &mut Effects) -> Outcome {
        self.check_flags(flags, libc::AT_REMOVEDIR)?;
        let given = path;
        let is_dot = self.read_path(path.1)?.trim_end_matches('/').rsplit('/').next() == Some(".");
        let (path, tree) = (self.name_to_remove(path)?, flags & libc::AT_REMOVEDIR != 0);
        let node = self.find(&path)?;
        if matches!(node, Node::Folder(_)) == tree && !is_dot {
            self.check_removal_of_job_link(given, &path)?;
            self.check_mode_above(&path)?;
            self.require_names(&path)?;
            if !tree || self.list(&path).is_empty() {
                self.adopt(&path, fx)?;
            }
        }
        let is_own = self.state.process.tree.made.contains_key(&path);
        match (node, tree) {
            (Node::Folder(_), false) => fail(libc::EISDIR),
            (Node::Folder(_), true) if is_dot => fail(libc::EINVAL),
            (Node::Folder(_), true) if !self.list(&path).is_empty() => fail(libc::ENOTEMPTY),
            (Node::Folder(_), true) | (_, false) if is_own => {
                self.stop_hiding_from_listings(&path);
                self.forget_name(&path, fx).inspect(|_| self.refund_names())
            }
            (Node::Written(_) | Node::Input(_) | Node::Link { .. } | Node::Object(_), true) => {
                fail(libc::ENOTDIR)
            }
            (Node::Link { .. }, false) if self.program.files.inputs.tree.get(&path).is_some() => {
                self.state.process.tree.hide_input(&path, &self.program.files.inputs);
                self.note_modified_since_v4(Node::Folder(tree::join(&path, "..")));
                Ok(0)
            }
            (Node::Folder(_), true)
                if path.starts_with(JOB_FOLDER) && self.behaves_as(Behaviour::V3) =>
            {
                self.state.process.tree.hide_folder(&path);
                self.note_changed_name(&path);
                Ok(0)
            }
            // As a compressor does once it has finished.
            (Node::Input(_), false)
                if self.is_writable(&path) && self.behaves_as(Behaviour::V2) =>
            {
                self.note_changed_at(&path);
                self.state.process.tree.hide_input(&path, &self.program.files.inputs);
                if self.behaves_as(Behaviour::V3) {
                    self.note_changed_name(&path);
                }
                Ok(0)
            }
            _ if self.is_writable(&path) => self.unsupported("removing an input", libc::EACCES),
            _ => fail(libc::EACCES),
        }
    }

    pub(super) fn rename(&mut self, from: PathArg, to: PathArg, fx: &mut Effects) -> Outcome {
        let must_be_folder = self.read_path(to.1)?.ends_with('/');
        let (from, to) = self.names_to_move(from, to, 0)?;
        let is_folder = matches!(self.find(&from)?, Node::Folder(_));
        if !self.state.process.tree.made.contains_key(&from) && self.view().is_none() {
            return self.unsupported("renaming an input", libc::EACCES);
        } else if is_folder && matches!(self.find(&to), Ok(Node::Folder(_))) {
            self.require_names(&to)?;
        }
        match (self.find(&to), is_folder) {
            (_, false) if must_be_folder => return fail(libc::ENOTDIR),
            _ if from == to => return Ok(0),
            _ if to.starts_with(&format!("{from}/")) => return fail(libc::EINVAL),
            (Ok(Node::Folder(_)), false) => return fail(libc::EISDIR),
            (Ok(Node::Folder(_)), true) if !self.list(&to).is_empty() => {
                return fail(libc::ENOTEMPTY);
            }
            (Ok(Node::Written(_) | Node::Input(_) | Node::Link { .. } | Node::Object(_)), true) => {
                return fail(libc::ENOTDIR);
            }
            (Ok(other), false) if self.are_twins(&self.find(&from)?, &other) => {
                return Ok(0);
            }
            (Ok(_), false) if self.state.process.tree.made.contains_key(&to) => {}
            (Ok(Node::Link { .. }), _) if !to.starts_with(JOB_FOLDER) && self.view().is_none() => {
                return fail(libc::EROFS);
            }
            _ => self.check_can_name(&to, fx)?,
        }
        [&from, &to].into_iter().try_for_each(|it| self.check_mode_above(it))?;
        self.adopt_all(&from, fx)?;
        self.adopt(&to, fx)?;
        let tree = &self.state.process.tree;
        if !tree.made.contains_key(&from) {
            return fail(libc::EACCES);
        } else if tree.longest_below(&from) + to.len() >= LONGEST_PATH_BYTES {
            return fail(libc::ENAMETOOLONG);
        }
        self.copy_up_to_rename(&from, &to, fx)?;
        self.charge_rename(&from, &to, fx)?;
        self.draw_for_renames(&[(&from, &to)], fx)?;
        self.note_moves_to_scratch(&from, &to);
        self.stop_hiding_from_listings(&from);
        if self.find(&to).is_err() {
            self.hide_from_listings(&to);
        }
        self.forget_name(&to, fx)?;
        self.state.process.tree.hide_input(&to, &self.program.files.inputs);
        self.move_name(&from, &to);
        self.note_changed_name(&from);
        self.note_changed_at(&to);
        Ok(0)
    }

    pub(super) fn truncate(&mut self, path: PathArg, len: u64, fx: &mut Effects) -> Outcome {
        match self.lookup(path, 0)? {
            node @ Node::Written(_) if self.is_being_run(&node) => fail(libc::ETXTBSY),
            Node::Written(file) => self.set_len(file, len, fx),
            Node::Input(id) if is_viewed(id) => {
                self.check_may_write(id)?;
                let file = self.copy_up(id, len, fx)?;
                self.set_len(file, len, fx)
            }
            Node::Input(_) => self.unsupported(CHANGING_AN_INPUT, libc::EACCES),
            Node::Folder(_) if self.behaves_as(Behaviour::V3) => fail(libc::EISDIR),
            _ if self.behaves_as(Behaviour::V3) => fail(libc::EINVAL),
            _ => fail(libc::EACCES),
        }
    }

    pub(super) fn fchdir(&mut self, descriptor: u64) -> Outcome {
        let Node::Folder(path) = &self.open_file(descriptor)?.node else {
            return fail(libc::ENOTDIR);
        };
        self.state.process.tree.current_folder = path.clone();
        Ok(0)
    }

    pub(super) fn getcwd(&mut self, into: u64, capacity: u64) -> Outcome {
        let path = format!("{}\0", self.state.process.tree.current_folder);
        if self.state.process.tree.current_folder.ends_with(REMOVED) {
            return fail(libc::ENOENT);
        } else if path.len() as u64 > capacity {
            return fail(libc::ERANGE);
        }
        self.space.put(into, path.as_bytes())?;
        Ok(path.len() as u64)
    }

    pub(super) fn chdir(&mut self, path: PathArg) -> Outcome {
        let Node::Folder(path) = self.lookup(path, 0)? else { return fail(libc::ENOTDIR) };
        self.state.process.tree.current_folder = path;
        Ok(0)
    }

    pub(super) fn move_name(&mut self, from: &str, to: &str) {
        self.state.process.tree.rename(from, to);
        self.state.process.descriptors.follow_rename(from, to);
        self.system.processes.follow_rename(from, to);
        self.modes.follow_rename(from, to);
        tree::rename_keys(&mut self.system.additions.inodes.by_node, from, to);
        tree::rename_keys(&mut self.system.file_times.by_node, from, to);
    }

    fn forget_name(&mut self, path: &str, fx: &mut Effects) -> Outcome {
        self.io.note_changed_file();
        self.note_changed_name(path);
        self.note_changed_at(path);
        match self.state.process.tree.made.remove(path) {
            Some(node @ (Node::Written(_) | Node::Object(_))) => {
                let has_another = self.discount_name(&node);
                if let Node::Written(file) = node {
                    self.contents(file).named = has_another;
                }
                self.free_if_unreachable(&node, fx)?;
            }
            // It may still be open.
            Some(node @ Node::Input(_)) => _ = self.discount_name(&node),
            Some(node) => {
                self.forget_attributes(&node);
                if matches!(node, Node::Folder(_)) && self.behaves_as(Behaviour::V3) {
                    self.move_name(path, &format!("{path}{REMOVED}"));
                }
            }
            None => {}
        }
        Ok(0)
    }

    /// Must come before anything is put at `path`.
    pub(super) fn record_files_in(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        let inputs = &self.program.files.inputs;
        let is_delivered = match inputs.view {
            Some(_) => !is_scratch(path, inputs),
            None => tree::delivered_name(path, inputs).is_some(),
        };
        if is_delivered { ready(self.io.try_record_files(fx)) } else { Ok(()) }
    }

    fn is_writable(&self, path: &str) -> bool {
        if let Some(view) = self.view() {
            return self.may_change_name(path, view);
        }
        path.starts_with(JOB_FOLDER)
            || path.starts_with(SCRATCH_FOLDER)
            || path.starts_with(SHARED_MEMORY_FOLDER) && self.behaves_as(Behaviour::V2)
    }

    /// A result that was written in such a folder would pass for scratch, and be dropped.
    fn is_shipped_into_scratch(&self, folder: &str) -> bool {
        [SCRATCH_FOLDER, SHARED_MEMORY_FOLDER].iter().any(|top| folder.starts_with(top))
            && !self.state.process.tree.made.contains_key(folder)
            && self.behaves_as(Behaviour::V3)
            && self.view().is_none()
    }

    pub(super) fn check_can_make(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        self.check_can_name(path, fx)?;
        self.draw_for_name(path, fx)
    }

    fn check_can_name(&mut self, path: &str, fx: &mut Effects) -> Outcome<()> {
        self.record_files_in(path, fx)?;
        if self.view().is_some() && !self.is_writable(path) {
            let Node::Folder(_) = self.find(&tree::join(path, ".."))? else {
                return fail(libc::ENOTDIR);
            };
            return self.refuse_change(path);
        } else if !self.is_writable(path) {
            self.notice("write", || {
                format!("it cannot write {path}: give a relative path, or one in /tmp")
            });
            return fail(libc::EROFS);
        }
        let above = self.find(&tree::join(path, ".."))?;
        if let Node::Folder(folder) = &above {
            self.check_mode_of_folder(folder)?;
        }
        match above {
            Node::Folder(folder) if self.is_shipped_into_scratch(&folder) => {
                self.notice("write", || {
                    format!("it cannot write {path}, since {folder} came with the job and is read-only: give a relative path")
                });
                fail(libc::EROFS)
            }
            Node::Folder(_) if self.added_names() < self.most_names() => self.charge_names(fx),
            Node::Folder(_) => {
                self.unsupported(&format!("making over {} files", self.most_names()), libc::ENOSPC)
            }
            _ => fail(libc::ENOTDIR),
        }
    }

    pub(super) fn list(&self, folder: &str) -> std::collections::BTreeSet<String> {
        if self.is_descriptor_folder(folder) {
            return self.state.process.descriptors.numbers().map(|it| it.to_string()).collect();
        }
        self.list_proc_folder(folder)
            .unwrap_or_else(|| self.state.process.tree.list(folder, &self.program.files.inputs))
    }

    /// `flags` may have `AT_EMPTY_PATH` and `AT_SYMLINK_NOFOLLOW`.
    pub(super) fn lookup(&mut self, (folder, path): PathArg, flags: i32) -> Outcome<Node> {
        self.check_flags(flags, libc::AT_EMPTY_PATH | libc::AT_SYMLINK_NOFOLLOW)?;
        if flags & libc::AT_EMPTY_PATH == 0 || path != 0 && self.space.bytes(path, 1)? != [0] {
            let path = self.resolve((folder, path), flags & libc::AT_SYMLINK_NOFOLLOW == 0)?;
            self.follow(&path)
        } else if folder as i32 == libc::AT_FDCWD && self.behaves_as(Behaviour::V2) {
            Ok(Node::Folder(self.state.process.tree.current_folder.clone()))
        } else {
            Ok(self.open_file(folder)?.node.clone())
        }
    }

    /// Refuses any that is not `known`.
    pub(super) fn check_flags(&self, flags: i32, known: i32) -> Outcome<()> {
        if flags & !known != 0 && self.behaves_as(Behaviour::V2) {
            fail(libc::EINVAL)
        } else {
            Ok(())
        }
    }

    pub(super) fn follow(&mut self, path: &str) -> Outcome<Node> {
        if path.ends_with(REMOVED) {
            return Ok(Node::Folder(path.into()));
        }
        let Some(descriptor) = self.linked_descriptor(path) else {
            return self.node_behind(path).cloned().map_or_else(|| self.find(path), Ok);
        };
        self.open_file(descriptor).map(|file| file.node.clone()).or(fail(libc::ENOENT))
    }

    /// As on Linux, `/dev/stdin` and its like are links to whatever their descriptors are now.
    fn linked_descriptor(&self, path: &str) -> Option<u64> {
        match self.find(path) {
            Ok(Node::Stdin) => Some(0),
            Ok(Node::Stdout) => Some(1),
            Ok(Node::Stderr) => Some(2),
            _ => {
                let number =
                    path.strip_prefix("/dev/fd/").or(path.strip_prefix("/proc/self/fd/"))?;
                number.parse::<u32>().ok().map(u64::from)
            }
        }
    }

    pub(super) fn find(&self, path: &str) -> Outcome<Node> {
        let find = |path| self.state.process.tree.find(path, &self.program.files.inputs);
        let mut folders = path.rmatch_indices('/').map(|(at, _)| &path[..at.max(1)]);
        match find(path) {
            Some(node) => Ok(node),
            None if !self.behaves_as(Behaviour::V2) => fail(libc::ENOENT),
            None if SHARED_MEMORY_FOLDER.strip_suffix('/') == Some(path)
                || self.is_descriptor_folder(path)
                || self.list_proc_folder(path).is_some() =>
            {
                Ok(Node::Folder(path.into()))
            }
            None if self.proc_text(path).is_some() => Ok(Node::ProcFile),
            None if matches!(folders.find_map(find), None | Some(Node::Folder(_))) => {
                fail(libc::ENOENT)
            }
            None => fail(libc::ENOTDIR),
        }
    }

    /// The absolute path that `path` means in `folder`, through any links before its last part, and
    /// through that too if `follows_last`.
    pub(super) fn real_path(
        &mut self,
        folder: &str,
        path: &str,
        follows_last: bool,
    ) -> Outcome<String> {
        let (mut folders, mut links) = (Vec::new(), Vec::new());
        let real = loop {
            let (tree, inputs) = (&self.state.process.tree, &self.program.files.inputs);
            match tree.real_path(folder, path, follows_last, inputs, (&mut folders, &mut links)) {
                Ok(Some(real)) if self.is_job_link(&real) => {
                    break self.view().map(|it| it.view.working_folder.clone());
                }
                Ok(real) => break real,
                Err(Obstacle::Denied) => return fail(libc::EACCES),
                Err(Obstacle::Unasked(path)) => self.require_name(&path)?,
                Err(Obstacle::Unlisted(folder)) => self.require_listing(&folder)?,
            }
            folders.clear();
        };
        real.iter().try_for_each(|it| self.check_not_hidden(it))?;
        links.iter().for_each(|it| self.note_look_for_ranks(it));
        for folder in
            folders.iter().filter(|it| self.behaves_as(Behaviour::V3) && !it.ends_with(REMOVED))
        {
            let Node::Folder(_) = self.find(folder)? else { return fail(libc::ENOTDIR) };
        }
        let real = real.ok_or(Stop::Errno(libc::ELOOP))?;
        self.check_usable(&real)?;
        if follows_last
            && real.ends_with("/exe")
            && let Some(executable) = self.read_proc_link(&real)
        {
            return Ok(executable);
        }
        let executable = self.executable.as_ref().filter(|_| follows_last && real == PROGRAM_PATH);
        Ok(executable.cloned().unwrap_or(real))
    }

    pub(super) fn resolve(
        &mut self,
        (folder, address): PathArg,
        follows_last: bool,
    ) -> Outcome<String> {
        let path = self.read_path(address)?;
        self.resolve_from(folder, &path, follows_last)
    }

    pub(super) fn resolve_from(
        &mut self,
        folder: u64,
        path: &str,
        follows_last: bool,
    ) -> Outcome<String> {
        let start = if path.starts_with('/') || folder as i32 == libc::AT_FDCWD {
            self.state.process.tree.current_folder.clone()
        } else if let Node::Folder(folder) = &self.open_file(folder)?.node {
            folder.clone()
        } else {
            return fail(libc::ENOTDIR);
        };
        self.check_folders(&start, path)?;
        let path = self.real_path(&start, path, follows_last)?;
        // Even the size of a user's own file may decide an answer.
        if self.state.process.tree.is_withheld_input(&path, &self.program.files.inputs) {
            return Err(withheld(&path));
        }
        if path.split('/').any(|part| part.len() > LONGEST_PART_BYTES) {
            return fail(libc::ENAMETOOLONG);
        }
        if path.len() >= LONGEST_PATH_BYTES {
            let what = format!("a path of {LONGEST_PATH_BYTES} bytes or more from the top");
            return self.unsupported(&what, libc::ENAMETOOLONG);
        }
        Ok(path)
    }

    /// [`tree::join`] drops each `.` and `..` and a last `/`, though they say that a name is a folder.
    fn check_folders(&mut self, start: &str, path: &str) -> Outcome<()> {
        for (at, _) in path.match_indices('/').filter(|&(at, _)| at > 0) {
            let is_dots = matches!(path[at + 1..].split('/').next(), Some("." | ".."));
            if is_dots || at + 1 == path.len() {
                let real = self.real_path(start, &path[..at], true)?;
                match self.find(&real) {
                    Ok(Node::Folder(_)) => {}
                    Ok(_) => return fail(libc::ENOTDIR),
                    Err(missing) if is_dots => return Err(missing),
                    Err(_) => {}
                }
            }
        }
        Ok(())
    }

    pub(super) fn read_path(&mut self, address: u64) -> Outcome<String> {
        for len in 0..LONGEST_PATH_BYTES as u64 {
            if self.space.bytes(address.wrapping_add(len), 1)? == [0] {
                let path = self.space.bytes(address, len)?.to_vec();
                return match str::from_utf8(&path) {
                    Ok("") => fail(libc::ENOENT),
                    Ok(path) => Ok(path.into()),
                    Err(_) => {
                        self.check_not_in_view(&path)?;
                        self.unsupported("a path that is not UTF-8", libc::EILSEQ)
                    }
                };
            }
        }
        fail(libc::ENAMETOOLONG)
    }
}

/// An error would let the program take the file for absent, and give another answer than it does natively.
pub(super) fn withheld(path: &str) -> Stop {
    let reason = format!(
        "it needs {path}, which was not shipped; name a command or library with --with, or a package's folder with --image"
    );
    Stop::Exit(tidewater_model::Exit { status: 127, reason: Some(reason) })
}

/// A topic and a line, if the C library gives other answers in silence when it lacks this file.
fn missing_system_data(path: &str, level: Behaviour) -> Option<(&'static str, &'static str)> {
    // A name with an offset in it is a rule, which needs no file.
    let is_named = |zone: &str| {
        !matches!(zone, "UTC" | "GMT" | "Etc/UTC" | "Universal" | "posixrules")
            && (zone.starts_with("Etc/") || !zone.contains(|it: char| it.is_ascii_digit()))
    };
    if path.strip_prefix("/usr/share/zoneinfo/").is_some_and(is_named) {
        let text = "there are no files of time zones, so a named zone is taken for UTC; give a rule such as TZ=JST-9";
        return Some(("zone", text));
    }
    let text = "there are no files of locales, so the only one is \"C\"";
    // Python asks for C.UTF-8 as it starts, and uses UTF-8 without it.
    let name = path.strip_prefix("/usr/lib/locale/")?;
    let is_plain = ["locale-archive", "C.", "C/", "UTF-8/"].iter().any(|it| name.starts_with(it));
    (!is_plain || level < Behaviour::V2).then_some(("locale", text))
}
