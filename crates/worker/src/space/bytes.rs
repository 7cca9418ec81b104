//! The only way in which the worker reads or writes a thread's memory.
//!
//! Invariant: every address is checked against the thread's layout first, so a bad pointer gets the
//! thread an error and cannot fault the worker.
//!
//! In a thread of several cores, other fibres run while bytes are on loan. None can unmap them, but they may change. So
//! callers copy what they mean to check or use twice, and a futex is read and changed only by atomic instructions.

use super::{Block, Space};
use crate::kernel::tracker::touched_parts;
use std::{arch::asm, ops::Range, ptr, slice};
use tidewater_model::PAGE_BYTES;

/// Why a thread's pointer cannot be followed.
#[derive(Debug)]
pub enum BadAddress {
    /// The thread could not itself use it in that way.
    Forbidden,
    /// The first of these bytes has not arrived yet, and perhaps others.
    Missing(Range<u64>),
}

impl Space {
    pub fn block_mut(&mut self, block: &Block) -> &mut [u8] {
        self.lift_guards(block.addresses(), libc::PROT_WRITE);
        // SAFETY: a block stays mapped until `free_block` consumes it, its guards were lifted, and the thread
        // cannot run while `self` is borrowed.
        unsafe { slice::from_raw_parts_mut(block.0.start as *mut u8, block.len() as usize) }
    }

    /// Points to `len` bytes from `offset` in a block, which can be used in that way until the thread runs.
    fn part_of(&mut self, block: &Block, offset: u64, len: u64, need: i32) -> *mut u8 {
        assert!(offset <= block.len() && len <= block.len() - offset);
        let start = block.0.start + offset;
        self.lift_guards(start..start + len, need);
        start as *mut u8
    }

    /// A hash of the pages at these addresses in a block. Which of its zeros have been touched makes no difference.
    pub fn fingerprint(&mut self, block: &Block, part: Range<u64>) -> u64 {
        self.pages_with_data(block, part)
            .fold(0, |all, (at, page)| all ^ xxhash_rust::xxh3::xxh3_64_with_seed(page, at))
    }

    /// Whether the pages at these offsets in a block hold nothing else.
    pub fn is_zeros(&mut self, block: &Block, offsets: Range<u64>) -> bool {
        let end = block.0.start + offsets.end.next_multiple_of(PAGE_BYTES);
        self.pages_with_data(block, block.0.start + offsets.start..end).next().is_none()
    }

    /// With their addresses.
    pub fn pages_with_data(
        &mut self,
        block: &Block,
        part: Range<u64>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        const ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
        let pages = touched_parts(part).into_iter().flat_map(|it| it.step_by(ZEROS.len()));
        let start = self.part_of(block, 0, block.len(), libc::PROT_READ);
        // SAFETY: it is readable, and the thread cannot run while `self` is borrowed.
        let bytes = unsafe { slice::from_raw_parts(start, block.len() as usize) };
        pages
            .map(move |at| (at, &bytes[(at - block.0.start) as usize..][..ZEROS.len()]))
            .filter(|(_, page)| **page != ZEROS)
    }

    /// Copies `len` bytes from `offset` in a block to `address`.
    pub fn copy_from_block(
        &mut self,
        block: &Block,
        offset: u64,
        address: u64,
        len: u64,
    ) -> Result<(), BadAddress> {
        let source = self.part_of(block, offset, len, libc::PROT_READ);
        let target = self.bytes_mut(address, len)?;
        // SAFETY: both were checked.
        unsafe { ptr::copy(source, target.as_mut_ptr(), target.len()) };
        Ok(())
    }

    /// Copies `len` bytes from `address` to `offset` in a block.
    pub fn copy_to_block(
        &mut self,
        block: &Block,
        offset: u64,
        address: u64,
        len: u64,
    ) -> Result<(), BadAddress> {
        let source = self.bytes(address, len)?.as_ptr();
        let target = self.part_of(block, offset, len, libc::PROT_WRITE);
        // SAFETY: both were checked.
        unsafe { ptr::copy(source, target, len as usize) };
        Ok(())
    }

    pub fn bytes(&self, address: u64, len: u64) -> Result<&[u8], BadAddress> {
        if len == 0 {
            return Ok(&[]);
        }
        self.check(address, len, libc::PROT_READ)?;
        self.files.take_in_hand(self.image_base(), self.windows.as_ref());
        // SAFETY: it is mapped and readable, and the thread cannot run while `self` is borrowed.
        Ok(unsafe { slice::from_raw_parts(address as *const u8, len as usize) })
    }

    pub fn bytes_mut(&mut self, address: u64, len: u64) -> Result<&mut [u8], BadAddress> {
        if len == 0 {
            return Ok(&mut []);
        }
        self.check(address, len, libc::PROT_WRITE)?;
        self.prepare_write(address..address + len);
        // SAFETY: as above, and it is writable.
        Ok(unsafe { slice::from_raw_parts_mut(address as *mut u8, len as usize) })
    }

    pub fn words<const N: usize>(&self, address: u64) -> Result<[u64; N], BadAddress> {
        let (words, _) = self.bytes(address, N as u64 * 8)?.as_chunks();
        Ok(std::array::from_fn(|nth| u64::from_le_bytes(words[nth])))
    }

    pub fn put_words(&mut self, address: u64, words: &[u64]) -> Result<(), BadAddress> {
        let (places, _) = self.bytes_mut(address, words.len() as u64 * 8)?.as_chunks_mut();
        places.iter_mut().zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
        Ok(())
    }

    pub fn put(&mut self, address: u64, bytes: &[u8]) -> Result<(), BadAddress> {
        self.bytes_mut(address, bytes.len() as u64)?.copy_from_slice(bytes);
        Ok(())
    }

    pub fn load_u32(&self, address: u64) -> Result<u32, BadAddress> {
        let (place, value) = (self.bytes(address, 4)?.as_ptr(), &mut 0);
        // SAFETY: it is readable. Rust's atomics would need it to be aligned.
        unsafe { asm!("mov {:e}, [{}]", out(reg) *value, in(reg) place, options(nostack)) };
        Ok(*value)
    }

    /// Says whether the word held `old`, and so has been changed.
    pub fn swap_u32_if(&mut self, address: u64, old: u32, new: u32) -> Result<bool, BadAddress> {
        let (place, mut found) = (self.bytes_mut(address, 4)?.as_mut_ptr(), old);
        // SAFETY: it is writable.
        unsafe {
            asm!("lock cmpxchg [{}], {:e}", in(reg) place, in(reg) new, inout("eax") found, options(nostack))
        };
        Ok(found == old)
    }

    pub fn update_u32(&mut self, address: u64, new: impl Fn(u32) -> u32) -> Result<(), BadAddress> {
        loop {
            let old = self.load_u32(address)?;
            if self.swap_u32_if(address, old, new(old))? {
                return Ok(());
            }
        }
    }

    /// Whether the running process could itself use all of `range` in that way.
    pub fn allows(&self, range: Range<u64>, need: i32) -> bool {
        let len = range.end - range.start;
        let Range { start, mut end } = self.stack();
        if need == libc::PROT_READ {
            end += self.files.image.private_from;
        }
        let fixed = range.end.min(end).saturating_sub(range.start.max(start));
        fixed == len
            || fixed + self.layout.mapped_bytes(range.clone(), |a| a.protection & need != 0) == len
                && self.guarding.wanted.allows(&range, libc::PROT_READ)
            || need == libc::PROT_READ && self.files.inputs.hold(&range)
            || self
                .layout
                .families
                .shared
                .iter()
                .any(|it| it.start <= range.start && range.end <= it.end)
                && self.guards_allow(&range, need)
    }

    fn check(&self, address: u64, len: u64, need: i32) -> Result<(), BadAddress> {
        let range = address..address.checked_add(len).ok_or(BadAddress::Forbidden)?;
        match self.missing_in(range.clone()) {
            _ if !self.allows(range.clone(), need) => Err(BadAddress::Forbidden),
            Some(wanted) => Err(BadAddress::Missing(wanted)),
            None => {
                self.make_uncharged_zeros(range)
                    .expect("the worker is out of memory for page tables");
                Ok(())
            }
        }
    }
}
