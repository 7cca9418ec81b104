//! Seeded test data: a random genome with repeats, and reads of it with a sequencer's errors.

use crate::dna;
use fastrand::Rng;

const CHROMOSOMES: usize = 3;

/// A tenth of the genome is copies of other parts, which differ from them in one base of thirty.
const REPEAT_BASES: usize = 500;
const REPEAT_EVERY_BASES: usize = 5000;

/// A read, and the truth about it.
pub struct Read {
    pub bases: Vec<u8>,
    pub qualities: Vec<u8>,
    pub sequence: usize,
    pub position: usize,
    pub is_reverse: bool,
}

/// The names and bases of three chromosomes, of `bases` in all.
pub fn genome(seed: u64, bases: usize) -> Vec<(String, Vec<u8>)> {
    let mut random = Rng::with_seed(seed);
    let mut text: Vec<u8> = (0..bases).map(|_| any_base(&mut random)).collect();
    for _ in 0..bases / REPEAT_EVERY_BASES {
        let [from, to] = [(); 2].map(|()| random.usize(..bases - REPEAT_BASES));
        for at in 0..REPEAT_BASES {
            text[to + at] =
                if random.u8(..30) == 0 { any_base(&mut random) } else { text[from + at] };
        }
    }
    let chromosomes = text.chunks(bases.div_ceil(CHROMOSOMES).max(1)).zip(1..);
    chromosomes.map(|(bases, nth)| (format!("chr{nth}"), bases.to_vec())).collect()
}

/// Endless reads of `len` bases, about 2% of them wrong.
///
/// # Panics
/// If a sequence is not twice as long as a read.
pub fn reads(seed: u64, genome: &[(String, Vec<u8>)], len: usize) -> impl Iterator<Item = Read> {
    let mut random = Rng::with_seed(!seed);
    std::iter::repeat_with(move || {
        let sequence = random.usize(..genome.len());
        let position = random.usize(..=genome[sequence].1.len() - 2 * len);
        let mut source = genome[sequence].1[position..].iter().copied();
        let mut bases = Vec::with_capacity(len);
        while bases.len() < len {
            let base = match random.u32(..1000) {
                0 => None,
                1 => source.nth(1),
                2..26 => source.next().and(None),
                _ => source.next(),
            };
            bases.push(base.unwrap_or_else(|| any_base(&mut random)));
        }
        let is_reverse = random.bool();
        Read {
            bases: if is_reverse { dna::reverse_complement(&bases) } else { bases },
            qualities: (0..len).map(|_| b'!' + random.u8(10..41)).collect(),
            sequence,
            position,
            is_reverse,
        }
    })
}

fn any_base(random: &mut Rng) -> u8 {
    b"ACGT"[random.usize(..4)]
}
