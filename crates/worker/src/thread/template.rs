//! Spares a new thread the dozens of CPUID traps with which glibc begins, which are most of the cost of a start.
//!
//! What glibc does between the first and the last of them is the same in each thread of a static program, but for its
//! address. So a few threads are watched, and later ones are given the same changes to their registers and memory.
//!
//! Invariant: a thread cannot tell, so a replay may run what was skipped. A word is taken to follow one half of the image's
//! base only if samples in which that half differed have shown it, and any other difference between samples ends the skipping.

use super::Thread;
use crate::cpu::{Reg, Registers};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::{Behaviour, PAGE_BYTES};

/// Watching a thread costs a copy of its data.
const MOST_WATCHED_BYTES: u64 = 1 << 20;
/// The head of the note that glibc leaves in a program.
const ABI_TAG: &[u8] = b"\x04\0\0\0\x10\0\0\0\x01\0\0\0GNU\0";

/// By the number of digits in a thread's rank, since the stack's layout depends on that.
#[derive(Default)]
pub struct Templates(Mutex<BTreeMap<Option<u32>, Template>>);

struct Template {
    /// How many traps come before the first system call.
    traps: u32,
    /// `None` if the samples have disagreed.
    pattern: Option<Pattern>,
    registers: Option<Registers>,
}

/// How far a thread has got with its first CPUIDs. It is no part of its record.
#[derive(Default)]
pub struct Prelude {
    traps: u32,
    /// Its registers and its memory at the first, if it is watched.
    before: Option<(Vec<u32>, Vec<u8>)>,
}

/// The registers before, the registers after, and the words of memory that changed.
#[derive(Default)]
struct Pattern {
    base: u64,
    words: Vec<u32>,
    /// Where those last words lie, from the start of the stack.
    offsets: Vec<u64>,
    /// For each half of the base, once it has been seen to differ, which words follow it.
    follow: [Option<Vec<bool>>; 2],
}

impl Pattern {
    fn shifts(&self, base: u64) -> [u32; 2] {
        [0, 32].map(|bit| ((base >> bit) as u32).wrapping_sub((self.base >> bit) as u32))
    }

    fn at(&self, base: u64) -> Option<Vec<u32>> {
        let mut words = Some(self.words.clone()).filter(|words| !words.is_empty())?;
        for (shift, follow) in
            self.shifts(base).into_iter().zip(&self.follow).filter(|it| it.0 != 0)
        {
            for (word, &follows) in words.iter_mut().zip(follow.as_ref()?) {
                *word = word.wrapping_add(shift * u32::from(follows));
            }
        }
        Some(words)
    }

    fn with_sample(mut self, sample: Self) -> Option<Self> {
        if self.words.is_empty() {
            return Some(sample);
        }
        for (shift, follow) in
            self.shifts(sample.base).into_iter().zip(&mut self.follow).filter(|it| it.0 != 0)
        {
            let pairs = self.words.iter().zip(&sample.words);
            follow.get_or_insert_with(|| {
                pairs.map(|(old, new)| new.wrapping_sub(*old) == shift).collect()
            });
        }
        (self.offsets == sample.offsets && self.at(sample.base)? == sample.words).then_some(self)
    }
}

impl Thread {
    /// For a thread of a static program, which is newly born.
    pub(super) fn begin_prelude(&mut self) {
        let (memory, image) = (self.first_memory(), &self.program.files.image);
        let fits = memory[0].start >> 32 == memory[1].end >> 32
            && image.end - image.private_from <= MOST_WATCHED_BYTES;
        self.prelude = (fits && self.behaves_as(Behaviour::V2)).then(Box::default);
    }

    /// The thread is at a CPUID. It may be taken on to a later one.
    pub(super) fn skip_prelude(&mut self) {
        let Some(mut prelude) = self.prelude.take() else { return };
        prelude.traps += 1;
        let (base, mut templates) = (self.space.image_base(), self.program.templates.0.lock());
        if let Some(template @ Template { pattern: Some(_), .. }) =
            templates.get_mut(&self.rank_digits())
        {
            if prelude.traps == 1 {
                if self.follow_template(template).is_some() {
                    return;
                }
                prelude.before = Some((self.state.registers.words(), self.copy_first_memory()));
            }
            if let Some((mut words, before)) =
                prelude.before.take_if(|_| prelude.traps == template.traps)
            {
                words.extend(self.state.registers.words());
                let (after, mut offsets) = (self.copy_first_memory(), Vec::new());
                let addresses = self.first_memory().into_iter().flat_map(|range| range.step_by(4));
                for ((old, new), address) in
                    before.as_chunks().0.iter().zip(after.as_chunks().0).zip(addresses)
                {
                    if <[u8; 4]>::ne(old, new) {
                        words.push(u32::from_le_bytes(*new));
                        offsets.push(address - self.space.stack().start);
                    }
                }
                let sample = Pattern { base, words, offsets, ..Pattern::default() };
                template.pattern = template.pattern.take().and_then(|it| it.with_sample(sample));
                return template.registers = Some(self.state.registers.clone());
            }
        }
        self.prelude = Some(prelude);
    }

    /// The thread has asked for something else.
    #[cold]
    pub(super) fn end_prelude(&mut self) {
        let Some(Prelude { traps, .. }) = self.prelude.take().map(|it| *it) else { return };
        self.program.templates.0.lock().entry(self.rank_digits()).or_insert_with(|| {
            let head = self.space.bytes(self.space.image_base(), PAGE_BYTES).unwrap_or_default();
            let is_glibcs = head.windows(ABI_TAG.len()).any(|it| it == ABI_TAG)
                && self.state.registers[Reg::Rax] == libc::SYS_brk as u64;
            Template { traps, pattern: is_glibcs.then(Pattern::default), registers: None }
        });
    }

    fn follow_template(&mut self, template: &Template) -> Option<()> {
        let (pattern, mut registers) = (template.pattern.as_ref()?, template.registers.clone()?);
        let words = pattern.at(self.space.image_base())?;
        let memory = registers.set_words(words.strip_prefix(&self.state.registers.words()[..])?);
        for (offset, word) in pattern.offsets.iter().zip(memory) {
            let put = self.space.put(self.space.stack().start + offset, &word.to_le_bytes());
            put.expect("it is laid out as the samples were");
        }
        self.state.registers = registers;
        Some(())
    }

    fn rank_digits(&self) -> Option<u32> {
        self.io.me().rank().map(|rank| rank.max(1).ilog10() + 1)
    }

    fn first_memory(&self) -> [Range<u64>; 2] {
        let (base, image) = (self.space.image_base(), &self.program.files.image);
        [self.space.stack(), base + image.private_from..base + image.end]
    }

    fn copy_first_memory(&self) -> Vec<u8> {
        let read = |it: Range<u64>| self.space.bytes(it.start, it.end - it.start);
        self.first_memory().map(|it| read(it).expect("it has made no call")).concat()
    }
}

#[test]
fn a_pattern_holds_only_as_far_as_its_samples_have_shown() {
    let words = |base: u64, other| vec![7, base as u32 + 8, (base >> 32) as u32, other];
    let sample = |base, other| Pattern { base, words: words(base, other), ..Pattern::default() };
    let (first, above, beside, third) = (4 << 32, 6 << 32, 6 << 32 | 1 << 26, 9 << 32 | 1 << 28);
    let pattern = sample(first, 4).with_sample(sample(above, 4)).unwrap();
    assert_eq!([pattern.at(8 << 32), pattern.at(beside)], [Some(words(8 << 32, 4)), None]);
    assert_eq!(pattern.with_sample(sample(beside, 4)).unwrap().at(third), Some(words(third, 4)));
    assert!(sample(first, 4).with_sample(sample(above, 5)).is_none());
}
