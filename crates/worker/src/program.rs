//! Checks that a file is a program that Tidewater can run, and lays out a thread's first extent.
//!
//! ```text
//! base                              image                                         base + len
//! │ gap │ room to grow ◀── stack    │ code, constants │ data │ brk ──▶    ◀── mmap │
//! │       unmapped     │ anonymous  │  from the file  │         anonymous          │
//! ```
//!
//! All of that is shifted up by a random amount, for which a little of the extent is left unmapped.
//!
//! The file is a tenant's, so no field of it is believed before it is checked.

use object::read::elf::{FileHeader, ProgramHeader};
use object::{LittleEndian as LE, elf};
use std::ops::Range;
use tidewater_abi::note;
use tidewater_model::{Extent, FIXED_EXTENT, HUGE_PAGE_BYTES, MIN_EXTENT_BYTES, PAGE_BYTES};

/// If a job has this variable and it is empty, its threads are given its ids as Slurm would give them.
pub const SLURM_JOB_VARIABLE: &str = "SLURM_JOB_ID";
/// How far any stack may grow. It is also the size of a pthread's, unless the program asks for another.
pub(crate) const USUAL_STACK_BYTES: u64 = 16 << 20;
/// The stack that a thread is born with.
pub(crate) const FIRST_STACK_BYTES: u64 = 64 << 10;
/// Below the stack's room lies a gap, which catches a large frame that leaps the limit.
pub(crate) const STACK_GAP_BYTES: u64 = 8 << 20;
/// A large first extent spares an eighth of itself, up to this, for the gap and a deeper stack.
const MOST_SPARED_BYTES: u64 = 1 << 30;
/// Covers glibc's first `brk`, so that a small program never has to ask for memory.
const FIRST_HEAP_BYTES: u64 = 192 << 10;
const LEAST_HEAP_ROOM_BYTES: u64 = 24 << 20;
/// What a thread is charged for having one of its worker's processes to itself.
pub const OWN_PROCESS_BYTES: u64 = 8 << 20;
const MAX_IMAGE_BYTES: u64 = 1 << 40;
const MAX_ALIGN_BYTES: u64 = 2 << 20;
const MAX_SEGMENTS: usize = 16;
/// All that is read of a program to check it, apart from [headers that lie further on](headers_place).
pub const HEAD_BYTES: usize = 256 << 10;

const HOW_TO_BUILD: &str = "build Rust with `tidewater build`, and C, C++ or Fortran with \
                            `-pie` or `-static-pie`, for x86-64 Linux";

/// What each thread of a program needs from its birth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footprint {
    /// Writable data, a first stack and a first heap.
    pub birth_bytes: u64,
    /// The least size of a first extent.
    pub home_bytes: u64,
    /// It calls MPI, and has no way to spawn.
    pub uses_mpi_alone: bool,
    /// It needs a loader and libraries.
    pub is_dynamic: bool,
    /// It is linked at fixed addresses.
    pub is_fixed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadProgram {
    #[error(
        "the program is not an ELF executable, nor a script that starts with `#!`; {HOW_TO_BUILD}"
    )]
    NotElf,
    #[error("the program is for another processor; {HOW_TO_BUILD}")]
    WrongMachine,
    #[error("the program is linked at a fixed address below 1 MiB or past 16 GiB; {HOW_TO_BUILD}")]
    OutOfReach,
    #[error("the program is corrupt or truncated ({0}); {HOW_TO_BUILD}")]
    Corrupt(&'static str),
}

pub fn inspect(file: &[u8]) -> Result<Footprint, BadProgram> {
    inspect_parts(file, headers_in(file), file.len() as u64)
}

/// Where the program headers lie in a file that starts with `head`. Linkers put them first, but `patchelf` may move them last.
pub fn headers_place(head: &[u8]) -> Range<u64> {
    let Ok(header) = read_header(head) else { return 0..0 };
    let len = u64::from(header.e_phnum(LE)) * size_of::<elf::ProgramHeader64<LE>>() as u64;
    header.e_phoff(LE)..header.e_phoff(LE).saturating_add(len)
}

fn headers_in(head: &[u8]) -> &[u8] {
    let place = headers_place(head);
    head.get(place.start as usize..place.end as usize).unwrap_or_default()
}

/// As [`inspect`], from just the start of the file and the bytes at [`headers_place`].
pub fn inspect_parts(
    head: &[u8],
    headers: &[u8],
    file_bytes: u64,
) -> Result<Footprint, BadProgram> {
    let has = |note: &[u8]| head.windows(note.len()).any(|bytes| bytes == note);
    let footprint = Image::parse_parts(head, headers, file_bytes)?.footprint();
    Ok(Footprint { uses_mpi_alone: has(&note::MPI) && !has(&note::SPAWN), ..footprint })
}

/// Where the last of the segments ends in the file, if `head` has the headers of a program.
pub(crate) fn end_of_segments(head: &[u8], file_bytes: u64) -> Option<u64> {
    Image::parse_head(head, file_bytes).ok()?.segments.iter().map(|segment| segment.file.end).max()
}

/// A checked program. Addresses count from the start of the image.
#[derive(Debug)]
pub(crate) struct Image {
    /// Where it must start, unless it is position-independent.
    pub fixed_base: Option<u64>,
    pub entry: u64,
    pub headers_at: u64,
    pub header_count: u64,
    /// In order of address.
    pub segments: Vec<Segment>,
    /// Pages below this are shared with the file, and the rest are each thread's own.
    pub private_from: u64,
    /// The program writes no page below this once it has been relocated.
    pub constant_end: u64,
    pub end: u64,
    pub align: u64,
    /// Where the file names its loader, if it is dynamically linked.
    pub loader_path: Option<Range<u64>>,
    /// The room that its stack must have, which the linker can raise.
    least_stack_bytes: u64,
    /// Fortran and C need this to pass nested procedures as arguments.
    pub executable_stack: bool,
}

#[derive(Debug)]
pub(crate) struct Segment {
    pub memory: Range<u64>,
    pub file: Range<u64>,
    pub writable: bool,
    pub executable: bool,
}

impl Image {
    pub fn parse(file: &[u8]) -> Result<Self, BadProgram> {
        Self::parse_head(file, file.len() as u64)
    }

    pub fn parse_head(head: &[u8], file_bytes: u64) -> Result<Self, BadProgram> {
        Self::parse_parts(head, headers_in(head), file_bytes)
    }

    pub fn parse_parts(head: &[u8], headers: &[u8], file_bytes: u64) -> Result<Self, BadProgram> {
        use BadProgram::Corrupt;
        let header = read_header(head)?;
        let headers = read_headers(header, headers)?;
        let loads = || headers.iter().filter(|h| h.p_type(LE) == elf::PT_LOAD && h.p_memsz(LE) > 0);
        let segments =
            loads().map(|h| Segment::parse(h, file_bytes)).collect::<Result<Vec<_>, _>>()?;
        let last = segments.last().ok_or(Corrupt("it has nothing to load"))?;
        if segments.len() > MAX_SEGMENTS
            || segments.windows(2).any(|pair| pair[0].memory.end > pair[1].memory.start)
        {
            return Err(Corrupt("its segments overlap, or are too many"));
        }
        let entry = header.e_entry(LE);
        if !segments.iter().any(|segment| segment.executable && segment.memory.contains(&entry)) {
            return Err(Corrupt("it has no entry point; is it a library?"));
        }
        let table = header.e_phoff(LE);
        let holder = segments.iter().find(|segment| segment.file.contains(&table));
        let holder = holder.ok_or(Corrupt("its headers are not loaded"))?;
        let align = loads().map(|h| h.p_align(LE)).max().unwrap_or_default().max(PAGE_BYTES);
        if !align.is_power_of_two() || align > MAX_ALIGN_BYTES {
            return Err(Corrupt("a segment's alignment is not a power of two up to 2 MiB"));
        }
        let end = last.memory.end.next_multiple_of(PAGE_BYTES);
        let private = segments.iter().find(|segment| segment.is_private());
        let loader = headers.iter().find(|h| h.p_type(LE) == elf::PT_INTERP);
        let loader_path =
            loader.map(|h| h.file_range(LE)).map(|(at, len)| at..at.saturating_add(len));
        let is_impossible =
            |it: &Range<u64>| it.end > file_bytes || it.end - it.start > libc::PATH_MAX as u64;
        if loader_path.as_ref().is_some_and(is_impossible) {
            return Err(Corrupt("the path of its loader cannot be read"));
        }
        let stack = headers.iter().find(|h| h.p_type(LE) == elf::PT_GNU_STACK);
        let stack_bytes = stack.map_or(0, |h| h.p_memsz(LE).min(MAX_IMAGE_BYTES));
        let private_from = private.map_or(end, |segment| segment.memory.start & !(PAGE_BYTES - 1));
        let relocated = headers.iter().find(|h| {
            h.p_type(LE) == elf::PT_GNU_RELRO && h.p_vaddr(LE) < private_from + PAGE_BYTES
        });
        let relocated_end = relocated.map_or(0, |h| h.p_vaddr(LE).saturating_add(h.p_memsz(LE)));
        let image = Self {
            fixed_base: None,
            entry,
            headers_at: holder.memory.start + (table - holder.file.start),
            header_count: headers.len() as u64,
            private_from,
            constant_end: (relocated_end & !(PAGE_BYTES - 1)).clamp(private_from, end),
            end,
            align,
            loader_path,
            least_stack_bytes: stack_bytes.next_multiple_of(PAGE_BYTES).max(USUAL_STACK_BYTES),
            executable_stack: stack.is_some_and(|h| h.p_flags(LE) & elf::PF_X != 0),
            segments,
        };
        if header.e_type(LE) == elf::ET_EXEC { image.into_fixed() } else { Ok(image) }
    }

    /// Makes the addresses of a program that is linked at fixed ones count from its first page.
    fn into_fixed(mut self) -> Result<Self, BadProgram> {
        let base = self.segments[0].pages().start;
        if base < FIXED_EXTENT.base || self.end > FIXED_EXTENT.range().end {
            return Err(BadProgram::OutOfReach);
        }
        let own = [
            &mut self.entry,
            &mut self.headers_at,
            &mut self.private_from,
            &mut self.constant_end,
            &mut self.end,
        ];
        let segments = self.segments.iter_mut().map(|segment| &mut segment.memory);
        segments.flat_map(|it| [&mut it.start, &mut it.end]).chain(own).for_each(|at| *at -= base);
        Ok(Self { fixed_base: Some(base), ..self })
    }

    /// Each segment with its pages. As on Linux, one that two segments share is the later one's.
    pub fn own_pages(&self) -> impl Iterator<Item = (&Segment, Range<u64>)> {
        let next_starts = self.segments.iter().skip(1).map(|it| it.pages().start).chain([self.end]);
        self.segments
            .iter()
            .zip(next_starts)
            .map(|(it, next)| (it, it.pages().start..it.pages().end.min(next)))
    }

    /// Where the image goes in `home`. A `random` number shifts it by at least a page.
    pub fn base_in(&self, home: Extent, random: Option<u64>) -> u64 {
        let places = self.most_shift_bytes(home.len) / 2 / PAGE_BYTES;
        let nth = random.filter(|_| places > 0).map_or(0, |it| 1 + it % (places - 1));
        // Each place is in the first half of what a page table covers.
        let (bytes, half) = (nth * PAGE_BYTES, HUGE_PAGE_BYTES / 2);
        let shift_bytes = bytes / half * HUGE_PAGE_BYTES + bytes % half;
        home.base + self.home_offset(home.len) + shift_bytes.next_multiple_of(self.align)
    }

    /// The part of `home` that is for data and mappings, if the image is at `base`.
    pub fn heap_in(&self, home: Extent, base: u64) -> Range<u64> {
        let unused_bytes = match base.saturating_sub(self.base_in(home, None)) {
            0 => 0,
            shift_bytes => self.most_shift_bytes(home.len).saturating_sub(shift_bytes),
        };
        base + self.private_from
            ..home.range().end - unused_bytes / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
    }

    fn most_shift_bytes(&self, home_bytes: u64) -> u64 {
        let needed_bytes = self.home_offset(home_bytes) + self.end + LEAST_HEAP_ROOM_BYTES;
        (home_bytes / 32).min(home_bytes.saturating_sub(needed_bytes)) & !(HUGE_PAGE_BYTES - 1)
    }

    /// Where the image lies in a first extent of `home_bytes`, before it is shifted.
    fn home_offset(&self, home_bytes: u64) -> u64 {
        // Just past a 2 MiB boundary, so that a small thread needs a single page table.
        (STACK_GAP_BYTES + self.stack_room_bytes(home_bytes) + 2 * FIRST_STACK_BYTES)
            .next_multiple_of(self.align)
    }

    /// How far the stack may grow in a first extent of `home_bytes`.
    pub fn stack_room_bytes(&self, home_bytes: u64) -> u64 {
        let spared_bytes = (home_bytes / 8).min(MOST_SPARED_BYTES);
        self.least_stack_bytes + spared_bytes.saturating_sub(STACK_GAP_BYTES)
    }

    pub fn footprint(&self) -> Footprint {
        let home_bytes =
            std::iter::successors(Some(MIN_EXTENT_BYTES), |class| class.checked_mul(2))
                .find(|&class| self.home_offset(class) + self.end + LEAST_HEAP_ROOM_BYTES <= class);
        Footprint {
            uses_mpi_alone: false,
            is_dynamic: self.loader_path.is_some(),
            is_fixed: self.fixed_base.is_some(),
            birth_bytes: self.end - self.private_from + FIRST_STACK_BYTES + FIRST_HEAP_BYTES,
            home_bytes: home_bytes.expect("an image's size is bounded"),
        }
    }
}

impl Segment {
    fn parse(header: &elf::ProgramHeader64<LE>, file_bytes: u64) -> Result<Self, BadProgram> {
        let (at, len) = (header.p_vaddr(LE), header.p_memsz(LE));
        let (offset, file_len) = header.file_range(LE);
        if offset.saturating_add(file_len) > file_bytes {
            return Err(BadProgram::Corrupt("a segment lies beyond the end of the file"));
        }
        if at.saturating_add(len) > MAX_IMAGE_BYTES
            || file_len > len
            || at % PAGE_BYTES != offset % PAGE_BYTES
        {
            return Err(BadProgram::Corrupt("a segment has an impossible size or address"));
        }
        Ok(Self {
            memory: at..at + len,
            file: offset..offset + file_len,
            writable: header.p_flags(LE) & elf::PF_W != 0,
            executable: header.p_flags(LE) & elf::PF_X != 0,
        })
    }

    /// Whether each thread needs its own copy.
    pub fn is_private(&self) -> bool {
        self.writable || self.memory.end - self.memory.start > self.file_bytes()
    }

    pub fn pages(&self) -> Range<u64> {
        self.memory.start & !(PAGE_BYTES - 1)..self.memory.end.next_multiple_of(PAGE_BYTES)
    }

    /// The part of the file that Linux shows from the first of its pages on. That is whole pages, unless zeros follow.
    pub fn shown(&self, file_bytes: u64) -> Range<u64> {
        let start = self.file.start & !(PAGE_BYTES - 1);
        match self.memory.end - self.memory.start > self.file_bytes() {
            true if self.file.is_empty() => start..start,
            true => start..self.file.end,
            false => start..self.file.end.next_multiple_of(PAGE_BYTES).min(file_bytes),
        }
    }

    pub fn protection(&self) -> i32 {
        let bit = |is_set, bit| if is_set { bit } else { 0 };
        libc::PROT_READ
            | bit(self.writable, libc::PROT_WRITE)
            | bit(self.executable, libc::PROT_EXEC)
    }

    pub fn file_bytes(&self) -> u64 {
        self.file.end - self.file.start
    }
}

const UNREADABLE: BadProgram = BadProgram::Corrupt("its headers cannot be read");

fn read_header(file: &[u8]) -> Result<&elf::FileHeader64<LE>, BadProgram> {
    match file.strip_prefix(&elf::ELFMAG) {
        None => return Err(BadProgram::NotElf),
        Some([elf::ELFCLASS32, ..] | [_, elf::ELFDATA2MSB, ..]) => {
            return Err(BadProgram::WrongMachine);
        }
        Some(_) => {}
    }
    let header = elf::FileHeader64::<LE>::parse(file).or(Err(UNREADABLE))?;
    if header.e_machine(LE) == elf::EM_X86_64 { Ok(header) } else { Err(BadProgram::WrongMachine) }
}

fn read_headers<'a>(
    header: &elf::FileHeader64<LE>,
    bytes: &'a [u8],
) -> Result<&'a [elf::ProgramHeader64<LE>], BadProgram> {
    let count = if header.e_phoff(LE) == 0 { 0 } else { header.e_phnum(LE).into() };
    let (headers, _) = object::pod::slice_from_bytes(bytes, count).or(Err(UNREADABLE))?;
    match header.e_type(LE) {
        _ if count > 0
            && usize::from(header.e_phentsize(LE)) != size_of::<elf::ProgramHeader64<LE>>() =>
        {
            Err(UNREADABLE)
        }
        elf::ET_DYN | elf::ET_EXEC => Ok(headers),
        _ => Err(BadProgram::NotElf),
    }
}
