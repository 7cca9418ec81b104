//! The reference and a hash table of its seeds, in one file that is used where it is mapped.
//!
//! ```text
//! magic │ five lengths: u64 │ sequence starts │ name starts │ buckets │ positions │ text │ names
//! ```
//!
//! The four tables are of little-endian `u32`. Bucket `b` lists
//! `positions[buckets[b]..buckets[b + 1]]`.

use crate::dna::{self, SAMPLING};
use anyhow::{Context, ensure};
use std::ops::Range;

const MAGIC: &[u8; 8] = b"ALIGNIX1";

#[derive(Clone, Copy)]
pub struct Index<'a> {
    sequence_starts: Table<'a>,
    name_starts: Table<'a>,
    buckets: Table<'a>,
    positions: Table<'a>,
    /// All the sequences, end to end.
    pub(crate) text: &'a [u8],
    names: &'a [u8],
}

#[derive(Clone, Copy)]
struct Table<'a>(&'a [[u8; 4]]);

impl<'a> Index<'a> {
    /// The most bases that an index can hold.
    pub const MOST_BASES: usize = u32::MAX as usize;

    /// The bytes of an index file for these names and sequences.
    ///
    /// # Panics
    /// If there are more than [`Index::MOST_BASES`].
    pub fn build(sequences: &[(String, Vec<u8>)]) -> Vec<u8> {
        let (mut text, mut names) = (Vec::new(), Vec::new());
        let (mut sequence_starts, mut name_starts) = (vec![0], vec![0]);
        for (name, bases) in sequences {
            text.extend(bases.iter().map(u8::to_ascii_uppercase));
            names.extend_from_slice(name.as_bytes());
            sequence_starts.push(u32::try_from(text.len()).expect("too many bases"));
            name_starts.push(names.len() as u32);
        }

        // A counting sort of the seeds by bucket.
        let bucket_count = text.len() / SAMPLING as usize + 1;
        let mut buckets = vec![0_u32; bucket_count + 1];
        dna::seeds(&text).for_each(|(_, hash)| buckets[bucket_of(hash, bucket_count)] += 1);
        (1..buckets.len()).for_each(|bucket| buckets[bucket] += buckets[bucket - 1]);
        let mut positions = vec![0; buckets[bucket_count] as usize];
        for (position, hash) in dna::seeds(&text) {
            let start = &mut buckets[bucket_of(hash, bucket_count)];
            *start -= 1;
            positions[*start as usize] = position as u32;
        }

        let lengths = [name_starts.len(), buckets.len(), positions.len(), text.len(), names.len()];
        let mut file = MAGIC.to_vec();
        file.extend(lengths.iter().flat_map(|len| (*len as u64).to_le_bytes()));
        for table in [sequence_starts, name_starts, buckets, positions] {
            file.extend(table.into_iter().flat_map(u32::to_le_bytes));
        }
        file.extend(text);
        file.extend(names);
        file
    }

    /// Reads only the header, and copies nothing.
    pub fn open(file: &'a [u8]) -> anyhow::Result<Self> {
        let mut rest = file.strip_prefix(MAGIC).context("not an index; run `align index`")?;
        let mut take = |len: usize| rest.split_off(..len).context("the index is cut short");
        let lengths = take(5 * 8)?.as_chunks().0;
        let [starts, buckets, positions, text, names] =
            std::array::from_fn(|nth| u64::from_le_bytes(lengths[nth]) as usize);
        ensure!(starts >= 1 && buckets >= 2, "the index is damaged");
        let mut table =
            |len: usize| take(len.saturating_mul(4)).map(|raw| Table(raw.as_chunks().0));
        Ok(Self {
            sequence_starts: table(starts)?,
            name_starts: table(starts)?,
            buckets: table(buckets)?,
            positions: table(positions)?,
            text: take(text)?,
            names: take(names)?,
        })
    }

    pub fn sequence_count(&self) -> usize {
        self.sequence_starts.0.len() - 1
    }

    pub fn sequence(&self, nth: usize) -> &'a [u8] {
        &self.text[self.sequence_starts.range(nth)]
    }

    pub fn name(&self, nth: usize) -> &'a str {
        str::from_utf8(&self.names[self.name_starts.range(nth)]).unwrap_or("*")
    }

    /// Which sequence a position of the text is in, and where that sequence starts.
    pub(crate) fn locate(&self, position: usize) -> (usize, usize) {
        let starts = self.sequence_starts.0;
        let nth =
            starts.partition_point(|start| u32::from_le_bytes(*start) as usize <= position) - 1;
        (nth, self.sequence_starts.range(nth).start)
    }

    /// Where in the text seeds with this hash may be.
    pub(crate) fn positions(&self, hash: u32) -> impl Iterator<Item = usize> + 'a {
        let bucket = self.buckets.range(bucket_of(hash, self.buckets.0.len() - 1));
        self.positions.0[bucket].iter().map(|position| u32::from_le_bytes(*position) as usize)
    }
}

impl Table<'_> {
    /// From one entry to the next.
    fn range(self, nth: usize) -> Range<usize> {
        u32::from_le_bytes(self.0[nth]) as usize..u32::from_le_bytes(self.0[nth + 1]) as usize
    }
}

fn bucket_of(hash: u32, bucket_count: usize) -> usize {
    (hash as usize * bucket_count) >> 32
}
