//! `brk`, `mmap` and their kin, served from the thread's own extents.
//!
//! Each call first gets the memory and the addresses that it needs, which may block, and only then
//! changes anything.

use super::file_copies::{FileCopy, Stores};
use super::{fail, tree::Node};
use crate::space::Access;
use crate::thread::{Outcome, Stop, Thread};
use std::ops::Range;
use tidewater_model::{Behaviour, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;

const SHARED_AND_WRITABLE: &str = "a shared, writable mapping of a file";

fn whole_pages(len: u64) -> Outcome {
    len.checked_next_multiple_of(PAGE_BYTES)
        .filter(|len| len >> 47 == 0)
        .ok_or(Stop::Errno(libc::ENOMEM))
}

pub(super) fn page_range(address: u64, len: u64) -> Outcome<Range<u64>> {
    if !address.is_multiple_of(PAGE_BYTES) || address >> 47 != 0 {
        return fail(libc::EINVAL);
    }
    Ok(address..address + whole_pages(len)?)
}

impl Thread {
    /// As on Linux, failure is told by returning the old break.
    pub(super) fn brk(&mut self, wanted: u64, fx: &mut Effects) -> Outcome {
        let heap = self.state.process.heap.clone();
        let (Ok(old), Ok(new), true) =
            (whole_pages(heap.end), whole_pages(wanted), wanted >= heap.start)
        else {
            return Ok(heap.end);
        };
        if new > old {
            if !self.space.layout().is_free(&(old..new)) {
                return Ok(heap.end);
            }
            match self.afford_mapping(new - old, fx) {
                Err(Stop::Errno(_)) => return Ok(heap.end),
                other => other?,
            }
            self.space.map(old..new, Access::PLAIN)?;
        } else if new < old {
            self.note_own_peak();
            self.space.make_hole(new..old)?;
            self.settle(fx);
        }
        self.state.process.heap.end = wanted;
        Ok(wanted)
    }

    /// Must come before `mmap` or `mprotect`.
    pub(super) fn prepare_protection(&mut self, protection: i32, fx: &mut Effects) -> Outcome<()> {
        if protection & libc::PROT_EXEC != 0 {
            self.watch_counter();
        }
        if Access::new(protection).is_plain() { Ok(()) } else { self.require_mappings(fx) }
    }

    pub(super) fn mmap(
        &mut self,
        address: u64,
        len: u64,
        protection: i32,
        flags: i32,
        (descriptor, offset): (u64, u64),
        fx: &mut Effects,
    ) -> Outcome {
        if len == 0 || !offset.is_multiple_of(PAGE_BYTES) {
            return fail(libc::EINVAL);
        }
        let (asked_len, len, mut access) = (len, whole_pages(len)?, Access::new(protection));
        self.note_populating(flags & (libc::MAP_POPULATE | libc::MAP_LOCKED) != 0);
        let is_shared = flags & libc::MAP_SHARED != 0;
        let fixed = flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0;
        if flags & libc::MAP_32BIT != 0 && !fixed {
            return self.unsupported("`MAP_32BIT`", libc::ENOMEM);
        }
        let (source, opened_for) = match flags & libc::MAP_ANONYMOUS {
            0 => self
                .usable_file(descriptor)
                .map(|it| (it.node.clone(), it.flags & libc::O_ACCMODE))?,
            _ => (Node::Zero, libc::O_RDWR),
        };
        match source {
            // A store that came between copying a file and guarding it would go unseen.
            Node::Written(_) => self.space.cpus.stop_all(),
            // What it replaces holds zeros for a moment.
            Node::Input(_) if fixed => {
                self.space.cpus.stop(|it| it.address_space == self.system.address_spaces.running.id)
            }
            _ => {}
        }
        if self.behaves_as(Behaviour::V2) {
            let may_write = opened_for == libc::O_RDWR;
            let can_be_block = is_shared && !fixed && protection & libc::PROT_EXEC == 0;
            let mapped = match source {
                _ if flags & (libc::MAP_SHARED | libc::MAP_PRIVATE) == 0 => {
                    return fail(libc::EINVAL);
                }
                _ if opened_for == libc::O_WRONLY || is_shared && access.charged && !may_write => {
                    return fail(libc::EACCES);
                }
                Node::Zero if can_be_block && access.charged => {
                    self.map_shared(None, 0..len, true, fx)?
                }
                Node::Written(file) if can_be_block => {
                    let part = page_range(offset, len)?;
                    if !self.is_protected_otherwise(file, part.clone(), access.protection) {
                        self.map_shared_file(file, part, may_write, access.charged, fx)?
                    } else if let Some(start) =
                        self.map_mirror(file, part, may_write, access, fx)?
                    {
                        return Ok(start);
                    } else {
                        None
                    }
                }
                _ => None,
            };
            match mapped {
                Some(address) => {
                    self.guard_shared(address..address + len, access.protection);
                    return Ok(address);
                }
                None => {
                    self.system.address_spaces.running.has_unshareable |=
                        is_shared && source == Node::Zero
                }
            }
        }
        let is_copy = fixed || access.protection != libc::PROT_READ;
        self.require_remote_part(&source, offset, if is_copy { len } else { 0 })?;
        let code = self.shared_code(&source).filter(|_| !access.charged);
        match source {
            Node::Zero => {}
            _ if self.is_pipe(&source) => return fail(libc::ENODEV),
            Node::Input(_) | Node::Written(_) if access.charged && is_shared => {
                return self.unsupported(SHARED_AND_WRITABLE, libc::ENODEV);
            }
            Node::Written(file)
                if is_shared && self.may_be_stored_to(file, offset..offset.saturating_add(len)) =>
            {
                return self.refuse_stale_copy();
            }
            _ if code.is_some() => {}
            // A loader maps over parts of what it is given, so that must be the thread's own.
            Node::Input(_) if self.may_be_library(&source) => access.charged = true,
            Node::Input(nth)
                if access.protection == libc::PROT_READ
                    && !fixed
                    && opened_for == libc::O_RDONLY
                    && !self.should_copy_input(nth) =>
            {
                let pages = self.program.files.inputs.range(nth);
                if offset.saturating_add(len) <= pages.end - pages.start {
                    let start = pages.start + offset;
                    self.note_mapped_input(nth, pages.start, start..start + asked_len);
                    return Ok(start);
                }
                access.charged = true;
            }
            Node::Input(_) | Node::Written(_) => access.charged = true,
            _ => return fail(libc::ENODEV),
        }
        access.lasting = is_shared || source != Node::Zero;
        access.shares_file = is_shared && source != Node::Zero;
        let (charged_bytes, is_window) = (u64::from(access.charged) * len, code.is_some());
        let range = if let Some(range) = self.mapping_in_hand() {
            range
        } else if fixed {
            self.clear_for_mapping(page_range(address, len)?, flags, charged_bytes, fx)?
        } else {
            self.afford_mapping(charged_bytes, fx)?;
            self.find_room(len, fx)?
        };
        if source == Node::Zero {
            self.space.map(range.clone(), access)?;
        } else if let Some(pages) = code {
            let start = pages.start.saturating_add(offset).min(pages.end);
            let end = range.start + len.min(pages.end - start);
            self.space.map_window(range.start..end, start, access)?;
            self.space.map(end..range.end, access)?;
        } else if let Node::Written(file) = source
            && self.has_chunks(file)
        {
            self.map_copy_of_large(file, offset, range.clone(), access, fx)?;
        } else {
            self.space.map(range.clone(), Access::PLAIN)?;
            self.read_node(&source, offset, range.start, len)?;
            self.space.protect(range.clone(), access)?;
        }
        if source != Node::Zero && !is_window {
            self.note_copy(source, offset, range.clone(), access);
        }
        Ok(range.start)
    }

    /// The file has been copied to `range`, from `offset` on.
    pub(super) fn note_copy(&mut self, node: Node, offset: u64, range: Range<u64>, access: Access) {
        let offset = offset.min(i64::MAX as u64);
        match node {
            Node::Written(file) if !self.behaves_as(Behaviour::V3) => {
                return self.contents(file).was_mapped = true;
            }
            _ if !self.behaves_as(Behaviour::V3) => return,
            Node::Written(file)
                if self.may_be_stored_to(file, offset..offset + (range.end - range.start)) =>
            {
                self.warn_of_stale_view()
            }
            _ => {}
        }
        // A file of the view that is shared has a read-only descriptor, or it would have been copied up.
        let is_viewed = matches!(node, Node::Input(id) if crate::view_files::is_viewed(id));
        let (address_space, additions) =
            (self.system.address_spaces.running.id, &mut self.system.additions);
        let copy =
            FileCopy { address_space, range, stores: Stores::under(access, &node), node, offset };
        if access.shares_file && !is_viewed {
            additions.copies.add(copy.clone());
        }
        additions.private_views.all.add(copy.clone());
        self.update_guards_within(copy.range);
    }

    /// Where the file lies among the inputs, if threads can share its pages as code.
    pub(super) fn shared_code(&self, node: &Node) -> Option<Range<u64>> {
        let (inputs, &Node::Input(nth)) = (&self.program.files.inputs, node) else { return None };
        inputs.is_code(nth).then(|| inputs.range(nth))
    }

    fn may_be_library(&mut self, node: &Node) -> bool {
        self.executable.is_some() && self.copy_of(node, 0..4) == object::elf::ELFMAG
    }

    /// Whether `range` holds only what the static program never writes, or begins the data that follow some shared code.
    fn may_be_relocated_data(&self, range: &Range<u64>) -> bool {
        let (base, layout) = (self.space.image_base(), self.space.layout());
        let (image, is_exact) = (&self.program.files.image, self.behaves_as(Behaviour::V3));
        if self.executable.is_none() {
            let end = if is_exact { image.constant_end } else { image.end };
            return base <= range.start
                && range.end <= base + end
                && (!is_exact || layout.mapped_bytes(range.clone(), |it| !it.is_plain()) == 0);
        } else if is_exact && self.handles_faults() {
            // This is only a guess, and a program that handles faults could tell.
            return false;
        }
        let before = layout.access(range.start.saturating_sub(1)..range.start);
        before.is_some_and(|it| it.window.is_some())
            && layout.access(range.clone()).is_some_and(|it| it.lasting && it.is_plain())
    }

    fn clear_for_mapping(
        &mut self,
        range: Range<u64>,
        flags: i32,
        charged_bytes: u64,
        fx: &mut Effects,
    ) -> Outcome<Range<u64>> {
        let layout = self.space.layout();
        if !layout.can_replace(range.clone()) {
            return self
                .unsupported("a fixed mapping outside the thread's own memory", libc::ENOMEM);
        }
        if flags & libc::MAP_FIXED_NOREPLACE != 0 && !layout.is_free(&range) {
            return fail(libc::EEXIST);
        }
        let freed_bytes = layout.mapped_bytes(range.clone(), |access| access.charged);
        self.afford_mapping(charged_bytes.saturating_sub(freed_bytes), fx)?;
        self.unmap_mirrors(&range, fx)?;
        self.space.unmap(range.clone())?;
        self.forget_copies(&range);
        Ok(range)
    }

    pub(super) fn munmap(&mut self, address: u64, len: u64, fx: &mut Effects) -> Outcome {
        self.unmap_shared(page_range(address, len)?, fx)?;
        self.unmap_mirrors(&page_range(address, len)?, fx)?;
        self.note_own_peak();
        self.space.make_hole(page_range(address, len)?)?;
        self.forget_copies(&page_range(address, len)?);
        self.settle(fx);
        Ok(0)
    }

    pub(super) fn mremap(
        &mut self,
        address: u64,
        old_len: u64,
        new_len: u64,
        flags: i32,
        fx: &mut Effects,
    ) -> Outcome {
        if flags & !libc::MREMAP_MAYMOVE != 0 {
            return self.unsupported("`mremap` to a fixed address", libc::EINVAL);
        }
        let (old, new) = (page_range(address, old_len)?, page_range(address, new_len)?);
        if old.is_empty() || new.is_empty() {
            return fail(libc::EINVAL);
        }
        let shared = self.shared_mapping(&old).map(|_| Access { lasting: true, ..Access::PLAIN });
        let access =
            shared.or(self.space.layout().access(old.clone())).ok_or(Stop::Errno(libc::EFAULT))?;
        if new.end <= old.end {
            return self.munmap(new.end, old.end - new.end, fx).and(Ok(address));
        }
        if access.lasting {
            return self.unsupported("growing a shared mapping, or one of a file,", libc::ENOMEM);
        }
        let in_place = self.space.layout().is_free(&(old.end..new.end));
        if !in_place && flags == 0 {
            return fail(libc::ENOMEM);
        }
        self.afford_mapping(u64::from(access.charged) * (new.end - old.end), fx)?;
        if in_place {
            self.space.map(old.end..new.end, access)?;
            return Ok(address);
        }
        let len = new.end - new.start;
        let room = self.find_room(len, fx)?;
        // What has grown once will grow again, so it goes where there is space after it.
        let start = self.space.layout().find_free(2 * len).unwrap_or(room).start;
        self.space.remap(old, start..start + len, access)?;
        self.settle(fx);
        Ok(start)
    }

    pub(super) fn mprotect(
        &mut self,
        address: u64,
        len: u64,
        protection: i32,
        fx: &mut Effects,
    ) -> Outcome {
        let (range, access) = (page_range(address, len)?, Access::new(protection));
        let has_mirrors = self.prepare_to_protect_mirrors(&range, access)?;
        // glibc write-protects part of the data once it is relocated. Doing so would cost each
        // thread one more mapping.
        if range.is_empty()
            || access.protection == libc::PROT_READ
                && !has_mirrors
                && (self.may_be_relocated_data(&range) || self.program.files.inputs.hold(&range))
        {
            return Ok(0);
        }
        match self.shared_mapping(&range) {
            Some(mapping) if access.charged && !mapping.may_write => return fail(libc::EACCES),
            _ if access.protection & libc::PROT_EXEC != 0 => {}
            Some(mapping) if self.behaves_as(Behaviour::V3) => {
                let mapping = mapping.clone();
                self.check_can_guard(&range, access.protection)?;
                if access.charged {
                    self.allow_stores(mapping)?;
                }
                self.guard_shared(range, access.protection);
                return Ok(0);
            }
            Some(_) => return Ok(0),
            None => {}
        }
        // A loader asks for this when a library has nested procedures.
        if self.executable.is_some()
            && access.protection == Access::PLAIN.protection | libc::PROT_EXEC
            && self.stack().contains(&range.start)
        {
            match self.system.address_spaces.running.rooms {
                Some(_) => self.space.protect(self.stack(), access)?,
                None => self.space.make_stack_executable()?,
            }
            return Ok(0);
        }
        let layout = self.space.layout();
        if layout.mapped_bytes(range.clone(), |_| true) != range.end - range.start {
            return self.unsupported(
                "`mprotect` on code, a stack, an input or unmapped memory",
                libc::ENOMEM,
            );
        }
        if access.charged && layout.mapped_bytes(range.clone(), |old| old.shares_file) > 0 {
            return self.unsupported(SHARED_AND_WRITABLE, libc::EACCES);
        }
        let newly_charged =
            layout.mapped_bytes(range.clone(), |old| access.charged && !old.charged);
        self.afford_mapping(newly_charged, fx)?;
        self.protect_views(&range, access);
        self.space.protect(range, access)?;
        Ok(0)
    }

    pub(super) fn madvise(&mut self, address: u64, len: u64, advice: i32) -> Outcome {
        let range = page_range(address, len)?;
        match advice {
            // When a lazily freed page goes would differ from run to run, so it goes now.
            libc::MADV_DONTNEED | libc::MADV_FREE => {
                if advice == libc::MADV_DONTNEED {
                    self.reset_views(&range)?;
                }
                self.space.discard(range.clone())?;
                if self.executable.is_none() {
                    self.reload_data(range)?;
                }
            }
            // Generators of random numbers count on this to notice a fork, unless it is refused.
            libc::MADV_WIPEONFORK if self.behaves_as(Behaviour::V2) => return fail(libc::EINVAL),
            libc::MADV_REMOVE => return self.unsupported("`MADV_REMOVE`", libc::EOPNOTSUPP),
            libc::MADV_POPULATE_READ | libc::MADV_POPULATE_WRITE => _ = self.note_populating(true),
            libc::MADV_NORMAL..libc::MADV_POPULATE_READ => {}
            _ => return fail(libc::EINVAL),
        }
        Ok(0)
    }

    /// No page is ever swapped out or written back, so many calls have only this to do.
    pub(super) fn check_mapped(&self, address: u64, len: u64) -> Outcome {
        let range = address..address.saturating_add(len);
        let is_mapped = self.space.layout().mapped_bytes(range.clone(), |_| true) == len;
        if is_mapped
            || self.shared_mapping(&range).is_some()
            || self.space.allows(range, libc::PROT_READ)
        {
            Ok(0)
        } else {
            fail(libc::ENOMEM)
        }
    }

    pub(super) fn msync(&mut self, address: u64, len: u64, flags: i32) -> Outcome {
        let range = address..address.saturating_add(len);
        if let Some(mapping) = self.shared_mapping(&range) {
            self.presume_stores(mapping.file, &range);
        }
        match flags & !libc::MS_INVALIDATE {
            0 | libc::MS_SYNC | libc::MS_ASYNC => {
                page_range(address, 0).and(self.check_mapped(address, len))
            }
            _ => fail(libc::EINVAL),
        }
    }

    /// Linux reads the program's initialised data from its file again after they are discarded.
    fn reload_data(&mut self, range: Range<u64>) -> Outcome<()> {
        let end = range.end.min(self.space.image_base() + self.program.files.image.end);
        let regions =
            self.space.layout().own_regions(range.start.max(self.space.image_base())..end);
        let protected = Vec::from_iter(
            regions
                .filter(|(_, it)| it.charged && !it.is_plain() && self.behaves_as(Behaviour::V3)),
        );
        protected
            .iter()
            .try_for_each(|(part, _)| self.space.protect(part.clone(), Access::PLAIN))?;
        for (offset, contents) in self.program.files.private_data() {
            let at = self.space.image_base() + offset;
            let (from, to) = (range.start.max(at), range.end.min(at + contents.len() as u64));
            if from < to {
                // It fails only if the program has unmapped or protected its own data.
                let _ = self.space.put(from, &contents[(from - at) as usize..(to - at) as usize]);
            }
        }
        Ok(protected.into_iter().try_for_each(|(part, access)| self.space.protect(part, access))?)
    }
}
