//! Finds where a read belongs: its seeds vote for places, and the best few are aligned in full.

use crate::{
    Index,
    dna::{self, SEED_BASES},
    extend::{self, BAND, Operation},
};
use std::cmp::Reverse;

/// A seed from a repeat is followed to only so many of its copies.
const MOST_HITS_A_SEED: usize = 32;
const MOST_CANDIDATES: usize = 4;
const LEAST_SCORE: i32 = 30;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Alignment {
    pub sequence: usize,
    /// Of the first aligned base, counted from 0.
    pub position: usize,
    /// Whether it is the read's reverse complement that matches.
    pub is_reverse: bool,
    pub score: i32,
    /// From 0, when another place is as good, to 60.
    pub quality: u8,
    pub cigar: Vec<(u32, Operation)>,
}

/// A seed that matches. Hits of one alignment lie on nearly the same diagonal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hit {
    is_reverse: bool,
    sequence: usize,
    /// Where in the sequence the read would start, which may be before the sequence does.
    diagonal: isize,
}

impl Index<'_> {
    /// The best place for a read of upper-case bases, if it has one.
    pub fn align(&self, read: &[u8]) -> Option<Alignment> {
        let strands = [read, &dna::reverse_complement(read)];
        let mut hits: Vec<Hit> = self.hits(strands[0], false).collect();
        hits.extend(self.hits(strands[1], true));
        hits.sort_unstable();
        let mut candidates: Vec<&[Hit]> = hits.chunk_by(Hit::is_near).collect();
        candidates.sort_by_key(|votes| Reverse(votes.len()));
        let most_votes = candidates.first()?.len();

        let likely = candidates.iter().take_while(|votes| 3 * votes.len() >= most_votes);
        let extend = |votes: &&[Hit]| {
            let Hit { is_reverse, sequence, diagonal } = votes[votes.len() / 2];
            let read = strands[usize::from(is_reverse)];
            let (score, position, cigar) = extend::extend(read, self.sequence(sequence), diagonal);
            Alignment { sequence, position, is_reverse, score, quality: 0, cigar }
        };
        let mut found: Vec<Alignment> = likely.take(MOST_CANDIDATES).map(extend).collect();
        found.sort_by_key(|alignment| Reverse(alignment.score));
        let runner_up = found.get(1).map_or(0, |alignment| alignment.score);
        let best = found.into_iter().next().filter(|best| best.score >= LEAST_SCORE)?;
        Some(Alignment { quality: (4 * (best.score - runner_up)).min(60) as u8, ..best })
    }

    fn hits(&self, read: &[u8], is_reverse: bool) -> impl Iterator<Item = Hit> {
        dna::seeds(read).flat_map(move |(offset, hash)| {
            let seed = &read[offset..][..SEED_BASES];
            let places = self.positions(hash).take(MOST_HITS_A_SEED);
            places.filter(move |at| self.text[*at..].starts_with(seed)).map(move |at| {
                let (sequence, start) = self.locate(at);
                Hit { is_reverse, sequence, diagonal: (at - start) as isize - offset as isize }
            })
        })
    }
}

impl Hit {
    fn is_near(&self, next: &Self) -> bool {
        (self.is_reverse, self.sequence) == (next.is_reverse, next.sequence)
            && self.diagonal.abs_diff(next.diagonal) <= BAND
    }
}

#[cfg(test)]
mod tests {
    use crate::{Index, simulate};

    #[test]
    fn reads_with_errors_go_back_where_they_came_from() {
        let genome = simulate::genome(7, 300_000);
        let file = Index::build(&genome);
        let index = Index::open(&file).unwrap();
        let (mut right, mut confidently_wrong) = (0, 0);
        for read in simulate::reads(8, &genome, 150).take(2000) {
            let Some(found) = index.align(&read.bases) else { continue };
            let is_right = (found.sequence, found.is_reverse) == (read.sequence, read.is_reverse)
                && found.position.abs_diff(read.position) < 30;
            right += usize::from(is_right);
            confidently_wrong += usize::from(!is_right && found.quality >= 30);
        }
        assert!(
            right >= 1960 && confidently_wrong <= 2,
            "{right} right, {confidently_wrong} wrong"
        );
    }

    #[test]
    fn foreign_and_degenerate_reads_are_unaligned() {
        let file = Index::build(&simulate::genome(7, 50_000));
        let index = Index::open(&file).unwrap();
        let foreign = &simulate::genome(9, 50_000)[0].1[..150];
        for read in [foreign, b"", b"ACGT", &[b'N'; 150]] {
            assert_eq!(index.align(read), None);
        }
        assert!(Index::open(&file[..file.len() - 1]).is_err());
    }
}
