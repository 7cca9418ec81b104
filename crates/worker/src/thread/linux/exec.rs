//! `execve`, which is also how a thread of a job with an image begins.
//!
//! The new program and its loader go wherever there is room, and the loader maps the libraries itself.
//! The stack and the heap begin afresh where they were, unless another process needs those addresses. Then all is new:
//!
//! ```text
//! │ guard │ room to grow ◀── stack │ program │ loader │ brk ──▶ room to grow │
//! ```
//!
//! A program that is linked at [fixed addresses](super::fixed_programs) goes there instead, and what it evicts gets its room.
//! Files, mail and the log are the thread's, and stay.
//!
//! Invariant: the old program is untouched until nothing can fail or block.

use super::address_spaces::Rooms;
use super::folders::PathArg;
use super::proc_files::Command;
use super::shared_mappings::SharedMapping;
use super::{fail, tree::Node};
use crate::cpu::Registers;
use crate::program::{BadProgram, HEAD_BYTES, Image, STACK_GAP_BYTES, Segment, headers_place};
use crate::space::{Access, FixedRange};
use crate::thread::{Next, Outcome, Stop, Thread, start::Start};
use std::io;
use tidewater_model::image::{MOST_NESTED_SCRIPTS, SHEBANG_BYTES, shebang};
use tidewater_model::{Behaviour, Exit, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;

/// For all arguments and variables, with their pointers. It is what glibc works out from the stack's limit.
const MOST_ARGUMENT_BYTES: u64 = crate::program::USUAL_STACK_BYTES / 4;
const STATUS_CANNOT_EXECUTE: u8 = 126;

/// The room of a stack at fresh addresses, unless the thread's first has less or the process's limit is more.
const STACK_ROOM_BYTES: u64 = 256 << 20;

/// What a program and its loader take.
struct Needs {
    private_bytes: u64,
    room_bytes: u64,
    stack_bytes: u64,
    executable_stack: bool,
}

/// A checked ELF file.
struct Executable {
    /// With no link in it.
    path: String,
    node: Node,
    image: Image,
    /// Where the file lies among the inputs, if threads can share its pages.
    shared_at: Option<u64>,
}

impl Executable {
    /// Where the segment's first page lies among the inputs, unless the thread needs a copy.
    fn source(&self, segment: &Segment) -> Option<u64> {
        let offset = segment.file.start & !(PAGE_BYTES - 1);
        self.shared_at.filter(|_| !segment.is_private()).map(|start| start + offset)
    }

    fn private_bytes(&self) -> u64 {
        let copied = self.image.segments.iter().filter(|segment| self.source(segment).is_none());
        copied.map(|segment| segment.pages().end - segment.pages().start).sum()
    }

    fn room_bytes(&self) -> u64 {
        self.image.end + self.image.align - PAGE_BYTES
    }
}

impl Thread {
    pub(in crate::thread) fn execute_command(&mut self, fx: &mut Effects) -> Outcome<()> {
        let image = self.program.files.inputs.image.as_ref();
        let manifest = &image.expect("only a job with an image begins so").manifest;
        let mut start = Start::of_job(self.program, self.io.me());
        start.args[0] = manifest.first_argument.clone().into();
        let (name, path, mut start) = match self.inherited_command(fx)? {
            Some((path, start)) => (path.clone(), path, start),
            None => (self.program.job.spec.name.clone(), manifest.command.clone(), start),
        };
        match self.execute(&path, &mut start, fx) {
            Err(Stop::Errno(errno)) => {
                let error = io::Error::from_raw_os_error(errno);
                let reason = format!("cannot execute {name}: {error}");
                Err(Stop::Exit(Exit { status: STATUS_CANNOT_EXECUTE, reason: Some(reason) }))
            }
            outcome => outcome.map(|()| self.state.next = Next::Resume),
        }
    }

    pub(super) fn execve(
        &mut self,
        at: PathArg,
        args: u64,
        env: u64,
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        let path = match self.read_path(at.1) {
            given if at.0 as i32 == libc::AT_FDCWD && flags == 0 => {
                self.resolve(at, true).and(given)?
            }
            _ if matches!(self.lookup(at, flags)?, Node::Link { .. }) => return fail(libc::ELOOP),
            Ok(_) => self.resolve(at, false)?,
            Err(_) => format!("/dev/fd/{}", at.0 as i32),
        };
        let mut left_bytes = MOST_ARGUMENT_BYTES;
        let mut args = self.read_strings(args, &mut left_bytes)?;
        args.resize(args.len().max(1), Vec::new());
        let env = self.read_strings(env, &mut left_bytes)?;
        let mut start = Start { args, env, path: None, has_vdso: true };
        self.execute(&path, &mut start, fx)?;
        self.note_launch(start);
        Ok(0)
    }

    fn execute(&mut self, path: &str, start: &mut Start, fx: &mut Effects) -> Outcome<()> {
        self.require(0, u64::MAX)?;
        start.path = Some(path.into());
        let (real, node) = self.follow_scripts(path, &mut start.args, fx)?;
        let program = self.check_executable(real, node)?;
        let loader = self.find_loader(&program, fx)?;

        let fixed = program.image.fixed_base.map(|base| base..base + program.image.end);
        let (eviction_bytes, program_room_bytes) = match fixed {
            Some(_) => (FixedRange::EVICTION_BYTES, self.space.fixed_eviction_bytes()),
            None => (0, program.room_bytes()),
        };
        let both = loader.iter().chain([&program]);
        let needs = Needs {
            private_bytes: eviction_bytes + both.map(Executable::private_bytes).sum::<u64>(),
            room_bytes: program_room_bytes + loader.as_ref().map_or(0, Executable::room_bytes),
            stack_bytes: start.stack_bytes(),
            executable_stack: program.image.executable_stack,
        };
        let (room_start, unmapped) = match self.has_home_to_itself() {
            true => self.clear_home(needs, fx)?,
            false => self.take_fresh_addresses(needs, fx)?,
        };
        if let Some(needed) = fixed {
            self.take_fixed_range(needed, room_start)?;
        }
        let base = self.load(&program, room_start)?;
        let (mut entry, mut loader_base) = (base + program.image.entry, 0);
        if let Some(loader) = &loader {
            loader_base = self.load(loader, room_start + program_room_bytes)?;
            entry = loader_base + loader.image.entry;
        }
        self.free_unmapped_files(unmapped, fx)?;
        self.reset_process(fx)?;
        if self.behaves_as(Behaviour::V3) {
            self.system.additions.commands.insert(
                self.system.processes.running.number,
                Command::new(path, &start.args, program.node),
            );
        }
        let stack_end = self.stack().end - crate::thread::start::padding_bytes(&self.program.job);
        let (space, process) = (&mut self.space, &mut self.state.process);
        let stack_pointer =
            start.write(space, stack_end, process, (&program.image, base), loader_base);
        self.state.registers = Registers::at_entry(entry, stack_pointer);
        self.executable = Some(program.path);
        self.watch_counter();
        self.settle(fx);
        Ok(())
    }

    /// Frees the old program, and returns where the new one goes, with the shared mappings that are gone.
    fn clear_home(&mut self, needs: Needs, fx: &mut Effects) -> Outcome<(u64, Vec<SharedMapping>)> {
        let stack = self.space.stack();
        let stack_start = stack.start.min(stack.end - needs.stack_bytes);
        self.afford_instead(needs.private_bytes + (stack.start - stack_start), fx)?;
        let room = self.find_room(needs.room_bytes, fx)?;
        self.end_other_fibres()?;
        let unmapped = self.release_memory()?;
        self.space.start_afresh(stack_start, needs.executable_stack)?;
        self.start_address_space(None);
        Ok((room.start, unmapped))
    }

    /// As [`Self::clear_home`].
    fn take_fresh_addresses(
        &mut self,
        needs: Needs,
        fx: &mut Effects,
    ) -> Outcome<(u64, Vec<SharedMapping>)> {
        let most_bytes = self.space.stack_room_bytes();
        let stack_room_bytes = self.limits(libc::RLIMIT_STACK)[0]
            .max(STACK_ROOM_BYTES)
            .min(most_bytes)
            .next_multiple_of(PAGE_BYTES);
        let (below, heap_bytes) =
            (STACK_GAP_BYTES + stack_room_bytes, most_bytes.min(STACK_ROOM_BYTES));
        self.require_mappings(fx)?;
        self.afford_instead(needs.private_bytes + needs.stack_bytes, fx)?;
        let room = self.find_room(below + needs.room_bytes + heap_bytes, fx)?;

        self.end_other_fibres()?;
        let unmapped = self.release_memory()?;
        let stack = room.start + below - needs.stack_bytes..room.start + below;
        let heap = room.end - heap_bytes..room.end;
        self.start_address_space(Some(Rooms { stack: stack.clone(), stack_room_bytes, heap }));
        let executable = if needs.executable_stack { libc::PROT_EXEC } else { 0 };
        self.space.map(room.start..stack.start, Access::new(libc::PROT_NONE))?;
        self.space.map(stack.clone(), Access::new(Access::PLAIN.protection | executable))?;
        Ok((stack.end, unmapped))
    }

    /// Makes sure that the process may have so much once it has given up what it has now.
    fn afford_instead(&mut self, bytes: u64, fx: &mut Effects) -> Outcome<()> {
        let is_freed = |access: Access| access.charged && !self.shares_address_space();
        self.afford(
            bytes.saturating_sub(self.space.layout().mapped_bytes(0..u64::MAX, is_freed)),
            fx,
        )
    }

    /// Finds the ELF file that runs `path`, and puts each interpreter on the way before the arguments.
    fn follow_scripts(
        &mut self,
        path: &str,
        args: &mut Vec<Vec<u8>>,
        fx: &mut Effects,
    ) -> Outcome<(String, Node)> {
        let mut path = path.to_string();
        for _ in 0..=MOST_NESTED_SCRIPTS {
            let (real, node) = self.find_executable(&path, fx)?;
            let head = self.copy_of(&node, 0..SHEBANG_BYTES as u64);
            let Some((interpreter, argument)) = shebang(&head) else { return Ok((real, node)) };
            let words = [Some(interpreter), argument, Some(&path)];
            args.splice(..1, words.into_iter().flatten().map(Vec::from));
            path = interpreter.into();
        }
        fail(libc::ELOOP)
    }

    fn find_executable(&mut self, path: &str, fx: &mut Effects) -> Outcome<(String, Node)> {
        let folder = self.state.process.tree.current_folder.clone();
        let real = self.real_path(&folder, path, true)?;
        let found = self.follow(&real);
        self.note_search(path, found.is_ok());
        let node = found?;
        if node == Node::Withheld {
            return Err(super::folders::withheld(path));
        }
        let is_file = matches!(node, Node::Input(_) | Node::Written(_)) && !self.is_pipe(&node);
        if !is_file || !self.may_execute(&node) {
            return fail(libc::EACCES);
        } else if let Node::Written(file) = node {
            self.check_not_being_written(file)?;
            self.make_resident(file, u64::MAX, fx)?;
        }
        self.require_contents(&node)?;
        Ok((real, node))
    }

    fn check_executable(&mut self, path: String, node: Node) -> Outcome<Executable> {
        let file_bytes = self.node_len(&node);
        let head = self.copy_of(&node, 0..PAGE_BYTES);
        let place = Some(headers_place(&head))
            .filter(|it| it.end <= HEAD_BYTES as u64 || self.behaves_as(Behaviour::V4));
        match Image::parse_parts(&head, &self.copy_of(&node, place.unwrap_or_default()), file_bytes)
        {
            // A shell would go on as if the command had failed.
            Ok(Image { fixed_base: Some(_), .. })
                if !self.program.job.spec.has_fixed_programs() && self.view().is_some() =>
            {
                let reason = format!(
                    "it executes {path}, which is linked at a fixed address; name that with --with"
                );
                Err(Stop::Exit(Exit { status: STATUS_CANNOT_EXECUTE, reason: Some(reason) }))
            }
            Ok(Image { fixed_base: Some(_), .. })
                if !self.program.job.spec.has_fixed_programs() =>
            {
                self.notice("execve", || {
                    format!(
                        "it cannot execute {path}, which is linked at a fixed address; name it, or \
                     any such program, with --with"
                    )
                });
                fail(libc::ENOEXEC)
            }
            Ok(image) => {
                let shared_at = self.shared_code(&node).map(|pages| pages.start);
                Ok(Executable { path, node, image, shared_at })
            }
            // A shell then takes it for a script.
            Err(BadProgram::NotElf) => fail(libc::ENOEXEC),
            Err(bad) => {
                self.notice("execve", || format!("it cannot execute {path}: {bad}"));
                fail(libc::ENOEXEC)
            }
        }
    }

    fn find_loader(
        &mut self,
        program: &Executable,
        fx: &mut Effects,
    ) -> Outcome<Option<Executable>> {
        let Some(place) = program.image.loader_path.clone() else { return Ok(None) };
        let bytes = self.copy_of(&program.node, place);
        let path = std::ffi::CStr::from_bytes_until_nul(&bytes).ok().map(|path| path.to_str());
        let Some(Ok(path)) = path else { return fail(libc::ENOEXEC) };
        let found = self.find_executable(path, fx);
        if self.view().is_some() && matches!(found, Err(Stop::Errno(libc::ENOENT))) {
            let program = &program.path;
            self.notice("execve", || format!("it cannot execute {program}: there is no {path}"));
        }
        let (real, node) = found?;
        match self.check_executable(real, node) {
            Ok(loader) if loader.image.fixed_base.is_none() => Ok(Some(loader)),
            _ => fail(libc::ELIBBAD),
        }
    }

    /// Maps the segments at the free addresses from `room_start` on, and returns the image's base.
    fn load(&mut self, file: &Executable, room_start: u64) -> Outcome {
        let base = file.image.fixed_base.unwrap_or(room_start.next_multiple_of(file.image.align));
        for segment in &file.image.segments {
            let pages = base + segment.pages().start..base + segment.pages().end;
            let access = Access::new(segment.protection());
            if let Some(source) = file.source(segment) {
                self.space.map_window(pages, source, access)?;
                continue;
            }
            // As on Linux, a page that two segments share is the later one's.
            self.space.unmap(pages.clone())?;
            self.space.map(pages.clone(), Access::PLAIN)?;
            let lead = segment.memory.start % PAGE_BYTES;
            let shown = segment.shown(self.node_len(&file.node));
            let len = if self.behaves_as(Behaviour::V4) {
                shown.end - shown.start
            } else {
                lead + segment.file_bytes()
            };
            self.read_node(&file.node, segment.file.start - lead, pages.start, len)?;
            let zeros_start = pages.start + len.next_multiple_of(PAGE_BYTES);
            self.space.protect(pages.start..zeros_start, Access { lasting: true, ..access })?;
            self.space.protect(zeros_start..pages.end, access)?;
            self.forget_copies(&pages);
            if segment.writable && self.behaves_as(tidewater_model::Behaviour::V3) {
                self.note_copy(
                    file.node.clone(),
                    segment.file.start - lead,
                    pages.start..zeros_start,
                    access,
                );
            }
        }
        Ok(base)
    }

    fn reset_process(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.reset_fibres();
        self.release_abandoned_files(fx)?;
        self.delete_timers(false);
        self.system.processes.running.has_executed = true;
        let process = &mut self.state.process;
        process.signals.forget_handlers();
        self.spins = Default::default();
        let closing = process.descriptors.closing_on_exec();
        closing.into_iter().try_for_each(|number| self.close(number.into(), fx).map(drop))
    }

    /// Reads a list of strings that ends in a null pointer.
    fn read_strings(&self, list: u64, left_bytes: &mut u64) -> Outcome<Vec<Vec<u8>>> {
        let mut spend = |bytes| {
            left_bytes.checked_sub(bytes).map(|it| *left_bytes = it).ok_or(Stop::Errno(libc::E2BIG))
        };
        let mut strings = Vec::new();
        while list != 0
            && let [mut at @ 1..=u64::MAX] = self.space.words(list + 8 * strings.len() as u64)?
        {
            spend(8 + 1)?;
            let mut string = Vec::new();
            loop {
                let page = self.space.bytes(at, PAGE_BYTES - at % PAGE_BYTES)?;
                let len = memchr::memchr(0, page).unwrap_or(page.len());
                spend(len as u64)?;
                string.extend(&page[..len]);
                at += len as u64;
                if len < page.len() {
                    break;
                }
            }
            strings.push(string);
        }
        Ok(strings)
    }
}
