//! A stopped thread's registers.
//!
//! In memory the vector registers are an XSAVE area in this processor's layout. Vendors place the
//! components at different offsets, so they are serialised one by one, and only those in use.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::arch::x86_64::{__cpuid_count, _xgetbv};
use std::{ops::Index, ops::IndexMut, ops::Range, slice, sync::LazyLock};

/// Indexes [`Registers`], in the order of the kernel's signal frame.
#[derive(Clone, Copy)]
pub enum Reg {
    R8 = 0,
    R9 = 1,
    R10 = 2,
    Rdi = 8,
    Rsi = 9,
    Rbp = 10,
    Rbx = 11,
    Rdx = 12,
    Rax = 13,
    Rcx = 14,
    Rsp = 15,
    Rip = 16,
    Flags = 17,
}

pub(super) const GENERAL_COUNT: usize = 18;
/// Interrupts on, and the bit that is always set.
pub(super) const PLAIN_FLAGS: u64 = 0x202;
/// Makes the processor trap after one instruction.
pub(super) const TRAP_FLAG: u64 = 1 << 8;
/// The processor sets this when it stops before an instruction.
const RESUME_FLAG: u64 = 1 << 16;

#[repr(C)]
#[derive(Clone, Serialize, Deserialize)]
pub struct Registers {
    pub(super) general: [u64; GENERAL_COUNT],
    /// Where the thread's thread-locals are.
    pub fs_base: u64,
    pub(super) vectors: Vectors,
}

impl Registers {
    /// As the kernel leaves them for a new process.
    pub fn at_entry(entry: u64, stack: u64) -> Self {
        let mut this = Self { general: [0; GENERAL_COUNT], fs_base: 0, vectors: Vectors::new() };
        (this[Reg::Rip], this[Reg::Rsp], this[Reg::Flags]) = (entry, stack, PLAIN_FLAGS);
        this
    }

    pub fn general(&self) -> &[u64] {
        &self.general
    }

    /// The general registers, and the vector registers that are in use.
    pub fn words(&self) -> Vec<u32> {
        let general = self.general.map(u64::to_le_bytes);
        let vectors = self.vectors.used().map(|(_, place)| &self.vectors.bytes()[place]);
        let parts = [general.as_flattened()].into_iter().chain(vectors);
        parts.flat_map(|part| part.as_chunks().0).map(|&word| u32::from_le_bytes(word)).collect()
    }

    /// Takes as many as [`Self::words`] gives, and returns the rest.
    pub fn set_words<'a>(&mut self, mut words: &'a [u32]) -> &'a [u32] {
        let mut next = || *words.split_off_first().expect("there are enough");
        self.general.fill_with(|| u64::from(next()) | u64::from(next()) << 32);
        for (_, place) in self.vectors.used() {
            self.vectors.bytes_mut()[place].as_chunks_mut().0.fill_with(|| next().to_le_bytes());
        }
        words
    }
}

/// A signal's frame has each component of the vector registers at the same place on every processor. The
/// first two are where Linux has them.
const FRAME_PLACES: [(u8, usize); 7] =
    [(0, X87.start), (1, SSE.start), (2, 512), (5, 768), (6, 832), (7, 1344), (19, 2368)];
pub const FRAME_VECTOR_BYTES: usize = 2496;

impl Registers {
    /// The general and the vector registers, as a signal's frame holds them.
    pub fn to_frame(&self) -> ([u64; GENERAL_COUNT], [u8; FRAME_VECTOR_BYTES]) {
        let (mut general, mut frame) = (self.general, [0; FRAME_VECTOR_BYTES]);
        general[Reg::Flags as usize] &= !RESUME_FLAG;
        frame[..2].copy_from_slice(&DEFAULT_X87_CONTROL.to_le_bytes());
        for (bit, own, place) in frame_places() {
            if self.vectors.in_use() >> bit & 1 == 1 {
                frame[place].copy_from_slice(&self.vectors.bytes()[own]);
            }
        }
        // Processors differ in what they keep here: the last x87 instruction, and which bits MXCSR has.
        frame[5..32].fill(0);
        frame[MXCSR].copy_from_slice(&self.vectors.bytes()[MXCSR]);
        (general, frame)
    }

    /// A handler begins with the flags and the vector registers of a new process.
    pub fn begin_handler(&mut self, handler: u64, stack: u64) {
        (self[Reg::Rip], self[Reg::Rsp], self[Reg::Flags]) =
            (thread_address(handler), stack, PLAIN_FLAGS);
        self.vectors = Vectors::new();
    }

    /// Undoes [`Self::to_frame`]. The thread may have put anything there.
    pub fn return_to_frame(&mut self, general: &[u64], frame: &[u8]) {
        const PROGRAMS_FLAGS: u64 = 0x40cd5;
        self.general.copy_from_slice(&general[..GENERAL_COUNT]);
        self[Reg::Rip] = thread_address(self[Reg::Rip]);
        self[Reg::Flags] = self[Reg::Flags] & PROGRAMS_FLAGS | PLAIN_FLAGS;
        self.vectors = Vectors::new();
        self.vectors.set_in_use(SSE_IN_USE);
        for (bit, own, place) in
            frame_places().filter(|it| frame[it.2.clone()].iter().any(|&byte| byte != 0))
        {
            self.vectors.bytes_mut()[own].copy_from_slice(&frame[place]);
            self.vectors.set_in_use(self.vectors.in_use() | 1 << bit);
        }
        self.vectors.bytes_mut()[MXCSR.start + 2..MXCSR.end].fill(0);
    }
}

impl Registers {
    /// Those that `xsave` would save.
    fn components_to_save(&self) -> impl Iterator<Item = &'static (u8, Range<usize>)> {
        let wanted = self[Reg::Rax];
        FORMAT.components.iter().filter(move |(bit, _)| wanted >> bit & 1 == 1)
    }

    pub fn xsave_bytes(&self) -> usize {
        self.components_to_save().map(|(_, place)| place.end).fold(HEADER_END, usize::max)
    }

    /// Does the work of `xsavec`, but in the standard form, which `xrstor` takes as well.
    pub fn xsave(&self, area: &mut [u8]) {
        let (own, mut saved) = (self.vectors.bytes(), 0u64);
        for (bit, place) in self.components_to_save() {
            if self.vectors.in_use() >> bit & 1 == 1 {
                area[place.clone()].copy_from_slice(&own[place.clone()]);
                saved |= 1 << bit;
            }
        }
        area[MXCSR].copy_from_slice(&own[MXCSR]);
        area[IN_USE].copy_from_slice(&saved.to_le_bytes());
        area[super::xsave::WITH_ROOM].fill(0);
    }
}

/// Each component of this processor's, with its place in [`Vectors`] and in a signal's frame.
fn frame_places() -> impl Iterator<Item = (u8, Range<usize>, Range<usize>)> {
    FORMAT.components.iter().filter_map(|(bit, own)| {
        let (_, start) = FRAME_PLACES.into_iter().find(|place| place.0 == *bit)?;
        Some((*bit, own.clone(), start..start + own.len()))
    })
}

/// An address at which no thread has code becomes one that faults.
fn thread_address(address: u64) -> u64 {
    if address < tidewater_model::EXTENT_SPACE.end { address } else { 0 }
}

/// Equal in all that a program can see.
impl PartialEq for Registers {
    fn eq(&self, other: &Self) -> bool {
        let flags = Reg::Flags as usize;
        self.general[..flags] == other.general[..flags]
            && (self[Reg::Flags] ^ other[Reg::Flags]) & !RESUME_FLAG == 0
            && self.fs_base == other.fs_base
            && self.vectors.portable() == other.vectors.portable()
    }
}

impl Index<Reg> for Registers {
    type Output = u64;

    fn index(&self, reg: Reg) -> &u64 {
        &self.general[reg as usize]
    }
}

impl IndexMut<Reg> for Registers {
    fn index_mut(&mut self, reg: Reg) -> &mut u64 {
        &mut self.general[reg as usize]
    }
}

/// x87, SSE, AVX, the three of AVX-512, and APX. AMX needs a permission that threads cannot get.
const THREAD_COMPONENTS: u64 = 0b1110_0111 | 1 << 19;
const X87: Range<usize> = 0..160;
const SSE: Range<usize> = 160..416;
pub(super) const MXCSR: Range<usize> = 24..28;
pub(super) const IN_USE: Range<usize> = 512..520;
/// Without this bit, the registers have been cleared and the thread expects nothing of them.
pub(super) const SSE_IN_USE: u64 = 1 << 1;
pub const HEADER_END: usize = 576;
pub(super) const DEFAULT_X87_CONTROL: u16 = 0x037f;
pub(super) const DEFAULT_MXCSR: u32 = 0x1f80;

/// Where this processor keeps each component.
pub(super) struct Format {
    pub mask: u64,
    pub bytes: usize,
    pub zeroing: Zeroing,
    components: Vec<(u8, Range<usize>)>,
}

/// How all the vector registers are zeroed, for a thread that has none in use.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Zeroing {
    /// It is right on any processor, but takes far longer than the plain instructions.
    Xrstor,
    Avx,
    Avx512,
}

pub(super) static FORMAT: LazyLock<Format> = LazyLock::new(|| {
    // SAFETY: a worker does not start without XSAVE.
    let mask = unsafe { _xgetbv(0) } & THREAD_COMPONENTS;
    let extended = (2..64u8).filter(|bit| mask >> bit & 1 == 1).map(|bit| {
        let leaf = __cpuid_count(0xd, bit.into());
        (bit, leaf.ebx as usize..(leaf.ebx + leaf.eax) as usize)
    });
    let components: Vec<_> = [(0, X87), (1, SSE)].into_iter().chain(extended).collect();
    let bytes = components.iter().map(|(_, place)| place.end).fold(HEADER_END, usize::max);
    let zeroing = match mask {
        0b111 => Zeroing::Avx,
        0b1110_0111 if is_x86_feature_detected!("avx512vl") => Zeroing::Avx512,
        _ => Zeroing::Xrstor,
    };
    Format { mask, bytes, zeroing, components }
});

#[repr(C, align(64))]
#[derive(Clone)]
struct Line([u8; 64]);

#[derive(Clone)]
pub(super) struct Vectors(Box<[Line]>);

impl Vectors {
    fn new() -> Self {
        let mut this = Self(vec![Line([0; 64]); FORMAT.bytes.div_ceil(64)].into());
        this.bytes_mut()[MXCSR].copy_from_slice(&DEFAULT_MXCSR.to_le_bytes());
        this
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: lines are plain bytes with no padding.
        unsafe { slice::from_raw_parts(self.0.as_ptr().cast(), size_of_val(&*self.0)) }
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { slice::from_raw_parts_mut(self.0.as_mut_ptr().cast(), size_of_val(&*self.0)) }
    }

    fn in_use(&self) -> u64 {
        u64::from_le_bytes(self.bytes()[IN_USE].try_into().expect("eight bytes"))
    }

    fn set_in_use(&mut self, components: u64) {
        self.bytes_mut()[IN_USE].copy_from_slice(&components.to_le_bytes());
    }

    /// After `xsave`, or a copy from a signal frame: forgets the components that are not a thread's.
    pub fn keep_thread_components(&mut self) {
        if self.in_use() & SSE_IN_USE == 0 {
            self.bytes_mut()[SSE].fill(0);
        }
        self.set_in_use(self.in_use() & FORMAT.mask | SSE_IN_USE);
    }

    /// After a call at the gate, which stored just the control words and the x87 status word. Only
    /// they and the exception flags outlive a function call, so all else goes back to zero.
    pub fn keep_control_words(&mut self) {
        const X87_EXCEPTION_FLAGS: u8 = 0x3f;
        let bytes = self.bytes_mut();
        bytes[2] &= X87_EXCEPTION_FLAGS;
        let x87_is_default = bytes[..2] == DEFAULT_X87_CONTROL.to_le_bytes() && bytes[2] == 0;
        if !x87_is_default {
            bytes[3..MXCSR.start].fill(0);
            bytes[MXCSR.end..X87.end].fill(0);
        }
        self.set_in_use((!x87_is_default).into());
    }
}

type Portable = ([u8; 4], Vec<(u8, bytes::Bytes)>);

impl Vectors {
    fn used(&self) -> impl Iterator<Item = (u8, Range<usize>)> + use<> {
        let in_use = self.in_use();
        FORMAT.components.iter().filter(move |(bit, _)| in_use >> bit & 1 == 1).cloned()
    }

    fn portable(&self) -> Portable {
        let bytes = self.bytes();
        let used = self.used().map(|(bit, place)| (bit, bytes[place].to_vec().into()));
        (bytes[MXCSR].try_into().expect("four bytes"), used.collect())
    }
}

impl Serialize for Vectors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.portable().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Vectors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mxcsr, used) = Portable::deserialize(deserializer)?;
        let mut this = Self::new();
        for (bit, contents) in used {
            match FORMAT.components.iter().find(|(known, _)| *known == bit) {
                Some((_, place)) if place.len() == contents.len() => {
                    this.bytes_mut()[place.clone()].copy_from_slice(&contents);
                    this.set_in_use(this.in_use() | 1 << bit);
                }
                None if contents.iter().all(|&byte| byte == 0) => {}
                _ => return Err(D::Error::custom("it uses registers that this processor lacks")),
            }
        }
        this.bytes_mut()[MXCSR].copy_from_slice(&mxcsr);
        Ok(this)
    }
}
