//! One thread's address space: a serialisable [`Layout`], and the kernel's mappings kept in step.
//!
//! Invariants: free addresses hold zeros, and are writable but for their [fences]. The layout changes only by the thread's
//! own doing, so it is the same in a replay.

mod arrival;
mod backing;
mod bytes;
mod cpus;
mod families;
mod fences;
mod fixed;
mod gaps;
mod guards;
mod promotion;
mod regions;
mod tables;
mod windows;

pub use backing::Backing;
pub use bytes::BadAddress;
pub use cpus::OnCpu;
pub use families::{Family, SavedFamilies, Snapshot};
pub use fences::make_way_for;
pub use fixed::FixedRange;
pub use guards::Guards;
pub use regions::Access;
pub use windows::Window;

use crate::job_files::JobFiles;
use crate::program::USUAL_STACK_BYTES;
use arrival::Missing;
use gaps::Gaps;
use promotion::Promotion;
use regions::Regions;
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, sync::Arc};
use tables::Tables;
use tidewater_model::{Extent, PageSet};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    /// Those in use. The first is the thread's home.
    extents: Vec<Extent>,
    gaps: Gaps,
    regions: Regions,
    /// As far as it has grown. It ends where the program's image starts.
    stack: Range<u64>,
    /// The stack, the charged regions, and the blocks that hold written files.
    used_bytes: u64,
    /// A library has asked for that, or a program that the thread has executed.
    #[serde(skip)]
    pub executable_stack: bool,
    #[serde(skip)]
    families: families::Families,
    #[serde(skip)]
    pub fixed: FixedRange,
}

/// Addresses that hold part of a file, a pipe or a snapshot. The thread has not mapped them, so it cannot unmap or
/// protect them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Block(Range<u64>);

impl Block {
    pub fn append(&mut self, next: Self) {
        assert_eq!(self.0.end, next.0.start);
        self.0.end = next.0.end;
    }

    /// Takes its first `len` bytes off it.
    pub fn split_to(&mut self, len: u64) -> Self {
        assert!(len <= self.len());
        self.0.start += len;
        Self(self.0.start - len..self.0.start)
    }

    pub fn addresses(&self) -> Range<u64> {
        self.0.clone()
    }

    pub fn len(&self) -> u64 {
        self.0.end - self.0.start
    }
}

pub struct Space {
    /// It comes first, so that they are stopped before their memory is dropped.
    pub cpus: cpus::Cpus,
    files: &'static JobFiles,
    layout: Layout,
    backing: Backing,
    missing: Missing,
    tables: Tables,
    promotion: Promotion,
    guarding: guards::Guarding,
    /// A list of the regions that are windows, if there are any.
    windows: Option<Arc<[Window]>>,
}

impl Space {
    /// Maps the program's code into `home`, under a stack of `stack_bytes`. Given a `random` number, it shifts them.
    pub fn new(
        files: &'static JobFiles,
        mut backing: Backing,
        home: Extent,
        stack_bytes: u64,
        random: Option<u64>,
    ) -> io::Result<Self> {
        let image = &files.image;
        if home.len < image.footprint().home_bytes || stack_bytes > USUAL_STACK_BYTES {
            return Err(io::Error::other("the program and its arguments do not fit their extent"));
        }
        let base = image.base_in(home, random);
        let mut gaps = Gaps::default();
        gaps.give(image.heap_in(home, base));
        let (extents, stack) = (vec![home], base - stack_bytes..base);
        let layout = Layout { extents, gaps, stack, used_bytes: stack_bytes, ..Layout::default() };
        backing.add(home)?;
        let mut this = Self::assemble(files, layout, backing);
        this.shape_home()?;
        Ok(this)
    }

    fn assemble(files: &'static JobFiles, layout: Layout, backing: Backing) -> Self {
        let (cpus, missing, tables, promotion, guarding, windows) = Default::default();
        let mut this =
            Self { cpus, files, layout, backing, missing, tables, promotion, guarding, windows };
        this.list_windows();
        this
    }

    /// Gives a new thread its copy of the program's data.
    pub fn load_data(&mut self) -> io::Result<()> {
        let (base, image) = (self.image_base(), &self.files.image);
        self.map(base + image.private_from..base + image.end, Access::PLAIN)?;
        for (at, contents) in self.files.private_data() {
            let target = self.bytes_mut(base + at, contents.len() as u64);
            target.expect("it was mapped just now").copy_from_slice(contents);
        }
        for (segment, pages) in image.own_pages().filter(|_| self.files.is_loaded_exactly) {
            let access = Access::new(segment.protection());
            if pages.start >= image.private_from && !access.is_plain() {
                self.protect(base + pages.start..base + pages.end, access)?;
            }
        }
        Ok(())
    }

    /// Takes over pages that the node has put into `backing`, keeping only those in `present`.
    /// Those of them that are `missing` are yet to come. `kept` is all that [`Self::keep_free`] has given.
    pub fn land(
        files: &'static JobFiles,
        mut backing: Backing,
        mut layout: Layout,
        present: &PageSet,
        missing: &PageSet,
        kept: &PageSet,
        spare_mappings: u64,
    ) -> io::Result<Self> {
        // To try and fail would leave the other threads unable to map anything meanwhile.
        if layout.mappings(files) > spare_mappings {
            return Err(io::Error::from_raw_os_error(libc::ENOMEM));
        }
        make_way_for(
            crate::max_map_count().saturating_sub(spare_mappings) + layout.mappings(files),
        );
        backing.keep_only(&layout.extents);
        layout.extents.iter().try_for_each(|&extent| backing.add(extent))?;
        backing.trim_fixed(layout.fixed.used.clone())?;
        let all: PageSet = layout.ranges().collect();
        let filled = present.difference(missing);
        let stale = all.difference(&filled);
        stale.runs().iter().try_for_each(|run| backing.discard(run.clone()))?;
        backing.receive_huge_pages(present, &filled)?;
        let mut this = Self::assemble(files, layout, backing);
        if !missing.is_empty() {
            this.expect(present, missing, kept)?;
        }
        for (range, access) in Vec::from_iter(this.layout.regions.within(0..u64::MAX)) {
            if access.window.is_some() {
                this.reopen_window(range, access)?;
            } else if !access.is_plain() {
                this.backing.protect(range, access.protection)?;
            }
        }
        if !this.layout.extents.is_empty() {
            this.shape_home()?;
        }
        Ok(this)
    }

    fn shape_home(&mut self) -> io::Result<()> {
        let (base, stack) = (self.image_base(), self.layout.stack.clone());
        self.backing.punch(self.layout.extents[0].base..stack.start)?;
        let unused = self.heap().end..self.layout.extents[0].range().end;
        if !unused.is_empty() {
            self.backing.punch(unused)?;
        }
        self.layout.free().runs().iter().for_each(|run| self.backing.note_free(run.clone()));
        for extent in &self.layout.extents {
            let mut gaps = Vec::from_iter(
                self.layout.gaps.all().filter(|it| extent.range().contains(&it.start)),
            );
            gaps.sort_by_key(|it| it.end - it.start);
            // The longest is the one that the thread has yet to use up.
            gaps.into_iter().rev().skip(1).for_each(|it| self.backing.note_hole(it));
        }
        if self.has_executable_stack() {
            self.backing.protect(stack, Access::PLAIN.protection | libc::PROT_EXEC)?;
        }
        self.files.code_windows.iter().try_for_each(|(at, offset)| {
            let window = base + at.start..base + at.end;
            self.files.map_code(
                window.clone(),
                self.files.program_address() + offset,
                |file, offset| self.backing.map_code(window, file, offset),
            )
        })
    }

    /// The part of its home that is for data and mappings.
    fn heap(&self) -> Range<u64> {
        self.files.image.heap_in(self.layout.extents[0], self.image_base())
    }

    /// Has the addresses that are free by now fault when they are touched.
    #[inline]
    pub fn fence_freed(&mut self, is_exact: bool) -> io::Result<()> {
        self.backing.fence_freed(is_exact)
    }

    pub fn into_memory(self) -> (Backing, PageSet) {
        let charged = self.layout.regions.within(0..u64::MAX).filter(|(_, access)| access.charged);
        let pages = charged.map(|(range, _)| range).collect();
        (self.backing, pages)
    }

    /// Frees everything, for good.
    pub fn clear(&mut self) {
        (self.layout, self.windows, self.guarding) = Default::default();
        self.backing.keep_only(&[]);
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn used_bytes(&self) -> u64 {
        self.layout.used_bytes
    }

    /// About how many of the process's mappings it takes.
    pub fn mappings(&mut self) -> u64 {
        self.layout.mappings(self.files) + self.guarding.wanted.splits()
    }

    pub fn image_base(&self) -> u64 {
        self.layout.stack.end
    }

    pub fn stack(&self) -> Range<u64> {
        self.layout.stack.clone()
    }

    /// How far the stack may grow.
    pub fn stack_room_bytes(&self) -> u64 {
        self.files.image.stack_room_bytes(self.layout.extents[0].len)
    }

    pub fn grow_stack(&mut self, down_to: u64) -> io::Result<()> {
        self.backing.mend(down_to..self.layout.stack.start, self.has_executable_stack())?;
        let stack = &mut self.layout.stack;
        self.layout.used_bytes += stack.start - down_to;
        stack.start = down_to;
        Ok(())
    }

    fn has_executable_stack(&self) -> bool {
        self.files.image.executable_stack || self.layout.executable_stack
    }

    pub fn make_stack_executable(&mut self) -> io::Result<()> {
        self.layout.executable_stack = true;
        self.backing.protect(self.stack(), Access::PLAIN.protection | libc::PROT_EXEC)
    }

    /// Once a program has been unmapped, leaves a stack that reaches at least to `stack_start`.
    pub fn start_afresh(&mut self, stack_start: u64, executable_stack: bool) -> io::Result<()> {
        // The program may have strayed onto free addresses.
        self.layout.gaps.all().try_for_each(|gap| self.backing.discard(gap))?;
        if stack_start < self.layout.stack.start {
            self.grow_stack(stack_start)?;
        }
        if executable_stack { self.make_stack_executable() } else { Ok(()) }
    }

    pub fn add_extent(&mut self, extent: Extent) -> io::Result<()> {
        self.backing.add(extent)?;
        self.layout.extents.push(extent);
        self.layout.gaps.give(extent.range());
        self.backing.note_free(extent.range());
        Ok(())
    }

    /// Stops using the extents that hold nothing, and returns them.
    pub fn shed_extents(&mut self) -> Vec<Extent> {
        let Layout { extents, gaps, .. } = &mut self.layout;
        let empty: Vec<_> =
            extents.extract_if(.., |extent| gaps.contains(&extent.range())).collect();
        empty.iter().for_each(|extent| gaps.take(extent.range()));
        self.backing.keep_only(extents);
        empty
    }

    /// Maps zeros at free addresses.
    pub fn map(&mut self, range: Range<u64>, access: Access) -> io::Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        self.backing.occupy(range.clone())?;
        self.layout.take_addresses(range.clone());
        self.record(range, access, Access::PLAIN)
    }

    /// Frees whatever is mapped in `range`.
    pub fn unmap(&mut self, range: Range<u64>) -> io::Result<()> {
        for (part, access) in self.forget(range) {
            if access.window.is_some() {
                self.close_window(part.clone())?;
            } else if !access.is_plain() {
                self.backing.protect(part.clone(), Access::PLAIN.protection)?;
            }
            self.backing.discard(part.clone())?;
            self.backing.note_free(part.clone());
            self.layout.give_addresses(part);
        }
        Ok(())
    }

    /// As [`Self::unmap`], where a program has asked for it and so may still have pointers there.
    pub fn make_hole(&mut self, range: Range<u64>) -> io::Result<()> {
        self.unmap(range.clone()).map(|()| self.backing.note_hole(range))
    }

    pub fn protect(&mut self, range: Range<u64>, access: Access) -> io::Result<()> {
        if access.charged && self.windows.is_some() {
            self.copy_windows(range.clone())?;
        }
        let parts = self.forget(range);
        let has_windows = parts.iter().any(|(_, old)| old.window.is_some());
        for (part, old) in parts {
            let (charged, lasting) = (old.charged || access.charged, old.lasting || access.lasting);
            let shares_file = old.shares_file || access.shares_file;
            let new = Access { charged, lasting, shares_file, window: old.window, ..access };
            self.record(part, if old.window.is_some() { new.for_window() } else { new }, old)?;
        }
        if has_windows {
            self.list_windows();
        }
        Ok(())
    }

    /// Turns the private, anonymous memory in `range` to zeros.
    pub fn discard(&mut self, range: Range<u64>) -> io::Result<()> {
        let parts = self.layout.own_regions(range).filter(|(_, access)| !access.lasting);
        for (part, access) in Vec::from_iter(parts) {
            self.backing.discard(part.clone())?;
            if access.has_pages() {
                self.make_zeros(part)?;
            }
        }
        Ok(())
    }

    /// Moves the contents of the mapped `from` to the start of the free `to`, and swaps their roles.
    pub fn remap(&mut self, from: Range<u64>, to: Range<u64>, access: Access) -> io::Result<()> {
        if access.charged {
            self.protect(from.clone(), Access::PLAIN)?;
            self.backing.occupy(to.clone())?;
            self.make_zeros(to.clone())?;
            self.backing.transfer(from.clone(), to.start)?;
        }
        self.make_hole(from)?;
        self.map(to, access)
    }

    fn record(&mut self, range: Range<u64>, access: Access, was: Access) -> io::Result<()> {
        if access.protection != was.protection {
            self.backing.protect(range.clone(), access.protection)?;
        }
        if access.has_pages() {
            self.make_zeros(range.clone())?;
        }
        self.layout.used_bytes += u64::from(access.charged) * (range.end - range.start);
        self.layout
            .regions
            .insert(range, Access { family: self.layout.families.current, ..access });
        self.tables.note(access);
        Ok(())
    }

    fn forget(&mut self, range: Range<u64>) -> Vec<(Range<u64>, Access)> {
        self.layout.used_bytes -= self.layout.mapped_bytes(range.clone(), |access| access.charged);
        let parts = Vec::from_iter(self.layout.own_regions(range));
        for (part, _) in &parts {
            self.lift_guards(part.clone(), libc::PROT_WRITE);
            self.layout.regions.remove(part.clone());
        }
        parts
    }

    pub fn take_block(&mut self, free: Range<u64>) -> io::Result<Block> {
        self.backing.occupy(free.clone())?;
        self.make_zeros(free.clone())?;
        self.layout.gaps.take(free.clone());
        self.layout.used_bytes += free.end - free.start;
        Ok(Block(free))
    }

    /// Keeps as much of the start of `wanted` as is free from being used, at no charge.
    pub fn keep_free(&mut self, wanted: Range<u64>) -> Option<Range<u64>> {
        let gap = self.layout.gaps.around(wanted.start).filter(|_| !wanted.is_empty())?;
        let kept = wanted.start..wanted.end.min(gap.end);
        self.layout.gaps.take(kept.clone());
        Some(kept)
    }

    pub fn stop_keeping(&mut self, kept: Range<u64>) {
        self.layout.gaps.give(kept);
    }

    pub fn free_block(&mut self, block: Block) -> io::Result<()> {
        self.lift_guards(block.addresses(), libc::PROT_WRITE);
        self.layout.used_bytes -= block.len();
        self.layout.gaps.give(block.0.clone());
        self.backing.note_free(block.0.clone());
        self.backing.discard(block.0)
    }
}

impl Layout {
    fn mappings(&mut self, files: &JobFiles) -> u64 {
        let home = if self.extents.is_empty() { 0 } else { 1 + files.code_windows.len() };
        (home + self.extents.len()) as u64 + self.regions.count_splits()
    }

    pub fn extents(&self) -> &[Extent] {
        &self.extents
    }

    /// All the thread's addresses, beginning with its home.
    fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let fixed = Some(self.fixed.used.clone()).filter(|used| !used.is_empty());
        self.extents.iter().map(|extent| extent.range()).chain(fixed)
    }

    /// The addresses that hold nothing, though they may be reserved for a family.
    fn free(&self) -> PageSet {
        let reserved = self.families.reserved.values().flat_map(|set| set.runs().to_vec());
        let reserved = reserved.chain(self.ranges().skip(self.extents.len()));
        let mapped = self.regions.within(0..u64::MAX).map(|(range, _)| range).collect();
        self.gaps.all().chain(reserved).collect::<PageSet>().difference(&mapped)
    }

    /// Whether `range` is free, and reserved for nobody.
    pub fn is_gap(&self, range: &Range<u64>) -> bool {
        self.gaps.contains(range)
    }

    pub fn find_free(&self, len: u64) -> Option<Range<u64>> {
        self.gaps.find(len)
    }

    /// How many bytes of `range` are mapped with an access that passes `test`.
    pub fn mapped_bytes(&self, range: Range<u64>, test: impl Fn(Access) -> bool) -> u64 {
        let passing = self.own_regions(range).filter(|&(_, access)| test(access));
        passing.map(|(part, _)| part.end - part.start).sum()
    }

    /// The access of `range`, if it is all one region.
    pub fn access(&self, range: Range<u64>) -> Option<Access> {
        let (part, access) = self.own_regions(range.clone()).next()?;
        (part == range).then_some(access)
    }

    /// Whether all of `range` would be free once it was unmapped.
    pub fn can_replace(&self, range: Range<u64>) -> bool {
        let mut at = range.start;
        for (part, _) in self.own_regions(range.clone()) {
            if at < part.start && !self.is_free(&(at..part.start)) {
                return false;
            }
            at = part.end;
        }
        at == range.end || self.is_free(&(at..range.end))
    }
}
