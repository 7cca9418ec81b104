//! Aligns a read along one diagonal of the reference: Smith-Waterman with affine gaps, in a band.
//!
//! Cell (`row`, `lane`) pairs base `row` of the read with base `diagonal + row + lane - BAND` of
//! the reference. So a match stays in its lane, a deletion moves one lane up within a row, and an
//! insertion one lane down into the next row.

/// The longest net insertion or deletion that is found.
pub const BAND: usize = 8;
const LANES: usize = 2 * BAND + 1;

const MATCH: i32 = 1;
const MISMATCH: i32 = -4;
const GAP_OPEN: i32 = -7;
const GAP_EXTEND: i32 = -1;
/// For leaving either end of the read unaligned.
const CLIP: i32 = -5;
const IMPOSSIBLE: i32 = i32::MIN / 2;

/// One letter of a CIGAR string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Operation {
    Match = b'M',
    Insert = b'I',
    Delete = b'D',
    Clip = b'S',
}

/// How the best paths came to a cell.
#[derive(Clone, Copy)]
struct Trace {
    best_ends_with: Operation,
    match_is_first: bool,
    insert_goes_on: bool,
    delete_goes_on: bool,
}

/// The best alignment's score, its first position in `reference`, and its CIGAR.
pub fn extend(
    read: &[u8],
    reference: &[u8],
    diagonal: isize,
) -> (i32, usize, Vec<(u32, Operation)>) {
    let position =
        |row: usize, lane: usize| (row + lane).wrapping_add_signed(diagonal - BAND as isize);
    let (mut best, mut inserting) = ([IMPOSSIBLE; LANES + 1], [IMPOSSIBLE; LANES + 1]);
    let mut traces = Vec::with_capacity(read.len() * LANES);
    let (mut score, mut end) = (IMPOSSIBLE, (0, 0));

    for (row, base) in read.iter().enumerate() {
        let start_here = if row == 0 { 0 } else { CLIP };
        let end_here = if row + 1 == read.len() { 0 } else { CLIP };
        let (mut deleting, mut beside) = (IMPOSSIBLE, IMPOSSIBLE);
        // Each lane's scores are still the previous row's when they are read.
        for lane in 0..LANES {
            let before = best[lane];
            let matching = match reference.get(position(row, lane)) {
                Some(other) if other == base && *base != b'N' => before.max(start_here) + MATCH,
                Some(_) => before.max(start_here) + MISMATCH,
                None => IMPOSSIBLE,
            };
            let (insert_goes_on, delete_goes_on);
            (inserting[lane], insert_goes_on) = gap(best[lane + 1], inserting[lane + 1]);
            (deleting, delete_goes_on) = gap(beside, deleting);
            beside = matching.max(inserting[lane]).max(deleting);
            best[lane] = beside;
            let best_ends_with = match beside {
                _ if beside == matching => Operation::Match,
                _ if beside == deleting => Operation::Delete,
                _ => Operation::Insert,
            };
            let match_is_first = before < start_here;
            traces.push(Trace { best_ends_with, match_is_first, insert_goes_on, delete_goes_on });
            if matching + end_here > score {
                (score, end) = (matching + end_here, (row, lane));
            }
        }
    }
    let (start, cigar) = trace_back(&traces, end, read.len());
    (score, position(start.0, start.1), cigar)
}

/// The score of one more base of gap, and whether that is best had by lengthening a gap.
fn gap(best: i32, in_gap: i32) -> (i32, bool) {
    let (opened, lengthened) = (best + GAP_OPEN, in_gap + GAP_EXTEND);
    (opened.max(lengthened), lengthened > opened)
}

/// Follows the path that ends with a match at `end`, and gives its first cell and its CIGAR.
fn trace_back(
    traces: &[Trace],
    end: (usize, usize),
    read_len: usize,
) -> ((usize, usize), Vec<(u32, Operation)>) {
    let (mut row, mut lane) = end;
    let mut backwards = vec![Operation::Clip; read_len - 1 - row];
    let mut operation = Operation::Match;
    loop {
        backwards.push(operation);
        let trace = traces[row * LANES + lane];
        let goes_on;
        (row, lane, goes_on) = match operation {
            Operation::Insert => (row - 1, lane + 1, trace.insert_goes_on),
            Operation::Delete => (row, lane - 1, trace.delete_goes_on),
            _ if trace.match_is_first => break,
            _ => (row - 1, lane, false),
        };
        if !goes_on {
            operation = traces[row * LANES + lane].best_ends_with;
        }
    }
    backwards.extend(std::iter::repeat_n(Operation::Clip, row));
    let runs = backwards.chunk_by(Operation::eq).rev();
    ((row, lane), runs.map(|run| (run.len() as u32, run[0])).collect())
}

#[cfg(test)]
mod tests {
    use super::{Operation::*, *};

    const LEFT: &[u8] = b"GATTACAGGCTTAACCGTAGCATCGGATCA";
    const RIGHT: &[u8] = b"TGCCAATGTCGAGTTCACGGTATCCAGTAC";

    #[test]
    fn gaps_and_clips_are_found_and_scored() {
        let (plain, longer) = ([LEFT, RIGHT].concat(), [LEFT, b"CCC", RIGHT].concat());
        let gapped = |gap| (60 - 9, 0, vec![(30, Match), (3, gap), (30, Match)]);
        assert_eq!(extend(&plain, &plain, 2), (60, 0, vec![(60, Match)]));
        assert_eq!(extend(&longer, &plain, 0), gapped(Insert));
        assert_eq!(extend(&plain, &longer, 3), gapped(Delete));
        assert_eq!(extend(&plain, RIGHT, -30), (30 - 5, 0, vec![(30, Clip), (30, Match)]));
        assert_eq!(extend(&plain, LEFT, 0), (30 - 5, 0, vec![(30, Match), (30, Clip)]));
    }
}
