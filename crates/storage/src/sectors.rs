//! The journal's format, which can tell a torn write from damage.
//!
//! ```text
//! file     header │ batch │ batch │ … │ mark │ blank │ … │ tally │ tally    each a whole number of pages
//! header   magic: 8 │ version: u32 │ disk id: u64 │ salt: u64 │ block: u32 │ zeros │ checksum: u64
//! sector   payload: 496 │ batch's first sector: u32 │ length: u16 │ kind: u16 │ checksum: u64
//! ```
//!
//! A loss of power may leave garbage in the whole 4 KiB page that the disk was writing. So the header and
//! each batch have pages of their own, filled up with blanks, and no confirmed page is written again. On a disk
//! with larger blocks, the header gives their size, and each page lies in a block of its own.
//!
//! The file is filled with checksummed blanks before it is used, and a batch with a blank in it was never
//! synced. Once a batch is synced, a mark is written in the page after it, until the next batch takes its
//! place. One stretch of rot could take both, so the file's last two pages say in turn how far it is synced.
//! These *tallies* are blanks that have that sector in place of a batch's first. Garbage past them is a torn
//! write if no mark follows, and any other is damage. In a file that has no tally yet, only one page may be torn.
//!
//! The mark and the tally have no sync of their own. If power fails before they are written and that batch rots
//! too, the disk is one write old, and no holder that has restarted is believed alone. A store that may be the only
//! copy therefore syncs a *spare* with each batch: a copy of it, in the payloads of the blanks after its mark.
//!
//! Checksums are seeded with the file's salt and the sector's position.

use crate::DiskBlock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SECTOR: usize = 512;
pub const PAGE_SECTORS: usize = crate::PAGE / SECTOR;
pub const TALLY_SECTORS: usize = 2 * PAGE_SECTORS;
const PAYLOAD: usize = 496;
const CHECKSUM_AT: usize = SECTOR - 8;
const MAGIC: &[u8; 8] = b"TWCHAINS";

/// Covers the heap's layout and the encoding of the table and its changes too.
pub const VERSION: u32 = 9;
/// It differs only in that its pages lie apart.
pub const SPACED_VERSION: u32 = 10;
/// It differs only in that its batches share pages, and have no marks.
pub const OLDEST_VERSION: u32 = 8;

const BLANK: u16 = 0;
const MORE: u16 = 1;
const LAST: u16 = 2;
const MARK: u16 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub disk_id: u64,
    /// Differs from file to file, so that no sector of an older one passes for this one's.
    pub salt: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Contents {
    pub version: u32,
    pub header: Header,
    /// At least one, since a file gets its name only when its first batch is synced.
    pub batches: Vec<Vec<u8>>,
    /// The sector after the last whole batch.
    pub end: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged { sector: usize },
    Version(u32),
}

/// How many sectors a batch takes.
pub fn count(batch_bytes: usize) -> usize {
    batch_bytes.div_ceil(PAYLOAD).next_multiple_of(PAGE_SECTORS)
}

impl Header {
    pub fn encode(self, block: DiskBlock) -> Vec<u8> {
        let (version, block_bytes) = match block {
            DiskBlock::PAGE => (VERSION, 0),
            block => (SPACED_VERSION, block.bytes() as u32),
        };
        let (disk_id, salt) = (self.disk_id.to_le_bytes(), self.salt.to_le_bytes());
        let mut sector =
            [&MAGIC[..], &version.to_le_bytes(), &disk_id, &salt, &block_bytes.to_le_bytes()]
                .concat();
        sector.resize(SECTOR, 0);
        sign(&mut sector, 0);
        [sector, self.blanks(1..PAGE_SECTORS)].concat()
    }

    /// The sectors of a batch that starts at sector `first`.
    pub fn batch(self, first: usize, bytes: &[u8]) -> Vec<u8> {
        let end = first + bytes.len().div_ceil(PAYLOAD);
        let mut sectors = Vec::with_capacity(count(bytes.len()) * SECTOR);
        for (position, payload) in (first..).zip(bytes.chunks(PAYLOAD)) {
            let kind = if position + 1 == end { LAST } else { MORE };
            sectors.extend_from_slice(&self.sector(position, first, kind, payload));
        }
        sectors.extend(self.blanks(end..first + count(bytes.len())));
        sectors
    }

    /// A page that says that all before the sector `first` has been synced.
    pub fn mark(self, first: usize) -> Vec<u8> {
        (first..first + PAGE_SECTORS).flat_map(|at| self.sector(at, first, MARK, &[])).collect()
    }

    /// A page at the sector `first`, which says that all before the sector `synced` has been synced.
    pub fn tally(self, first: usize, synced: usize) -> Vec<u8> {
        (first..first + PAGE_SECTORS).flat_map(|at| self.sector(at, synced, BLANK, &[])).collect()
    }

    /// Pages from the sector `first` on, with a checksum and then the `bytes` of the batch that starts at `of`.
    pub fn spare(self, first: usize, of: usize, bytes: &[u8]) -> Vec<u8> {
        let bytes = [&xxh3_64_with_seed(bytes, self.salt).to_le_bytes(), bytes].concat();
        let payloads = bytes.chunks(PAYLOAD).chain(std::iter::repeat(&[][..]));
        let sectors = (first..first + count(bytes.len())).zip(payloads);
        Vec::from_iter(sectors.map(|(at, it)| self.sector(at, of, BLANK, it))).into_flattened()
    }

    /// The batch that starts at the sector `of`, if the file has a whole spare of it.
    pub fn find_spare(self, file: &[u8], of: usize) -> Option<Vec<u8>> {
        let later = file.as_chunks().0.iter().enumerate().skip(of);
        let sound = later.filter_map(|(at, sector)| self.parse(at, sector));
        let parts = sound.filter(|&(first, kind, _)| (first, kind) == (of, BLANK));
        let bytes = Vec::from_iter(parts.map(|(.., payload)| payload)).concat();
        let (checksum, batch) = bytes.split_first_chunk()?;
        (*checksum == xxh3_64_with_seed(batch, self.salt).to_le_bytes()).then(|| batch.to_vec())
    }

    pub fn blanks(self, positions: std::ops::Range<usize>) -> Vec<u8> {
        let sectors: Vec<_> = positions.map(|at| self.sector(at, 0, BLANK, &[])).collect();
        sectors.into_flattened()
    }

    fn sector(self, position: usize, first: usize, kind: u16, payload: &[u8]) -> [u8; SECTOR] {
        let mut sector = [0; SECTOR];
        sector[..payload.len()].copy_from_slice(payload);
        let first = u32::try_from(first).expect("a journal is far smaller than 2 TiB");
        let trailer = u64::from(first) | (payload.len() as u64) << 32 | u64::from(kind) << 48;
        sector[PAYLOAD..CHECKSUM_AT].copy_from_slice(&trailer.to_le_bytes());
        sign(&mut sector, self.salt ^ position as u64);
        sector
    }

    /// A sound sector's batch, kind and payload.
    fn parse(self, position: usize, sector: &[u8; SECTOR]) -> Option<(usize, u16, &[u8])> {
        let trailer = word(sector, PAYLOAD);
        let payload = sector[..PAYLOAD].get(..usize::from((trailer >> 32) as u16))?;
        is_signed(sector, self.salt ^ position as u64).then_some((
            trailer as u32 as usize,
            (trailer >> 48) as u16,
            payload,
        ))
    }
}

/// How far apart the pages lie in a file that begins so. [`decode`] finds any damage to that.
pub fn block_of(header: &[u8; SECTOR]) -> DiskBlock {
    DiskBlock::of_bytes(word(header, 28)).unwrap_or(DiskBlock::PAGE)
}

pub fn decode(file: &[u8]) -> Result<Contents, Unreadable> {
    let sectors = file.as_chunks::<SECTOR>().0;
    let first = sectors.first().filter(|first| first.starts_with(MAGIC) && is_signed(first, 0));
    let first = first.ok_or(Unreadable::Damaged { sector: 0 })?;
    let version = word(first, 8) as u32;
    if !(OLDEST_VERSION..=SPACED_VERSION).contains(&version) {
        return Err(Unreadable::Version(version));
    }
    let header = Header { disk_id: word(first, 12), salt: word(first, 20) };
    let parse = |position| header.parse(position, sectors.get(position)?);

    let alignment = if version == OLDEST_VERSION { 1 } else { PAGE_SECTORS };
    let tallies = (sectors.len().saturating_sub(TALLY_SECTORS)..sectors.len()).filter_map(parse);
    let synced = tallies.filter(|(_, kind, _)| *kind == BLANK).map(|it| it.0).max().unwrap_or(0);
    // A file that is cut short, or whose end is damaged, may have lost its mark.
    let may_be_torn = |position: usize| {
        let mut later = (position + 1).next_multiple_of(PAGE_SECTORS)..sectors.len();
        synced > 0
            || version > OLDEST_VERSION && !later.is_empty() && later.all(|at| parse(at).is_some())
    };

    let (mut batches, mut batch) = (Vec::new(), Vec::new());
    let (mut end, mut position) = (alignment, alignment);
    loop {
        match parse(position) {
            Some((_, BLANK | MARK, _)) if !batches.is_empty() => break,
            None if !batches.is_empty() && may_be_torn(position) => break,
            Some((first, kind @ (MORE | LAST), payload)) if first == end => {
                batch.extend_from_slice(payload);
                if kind == LAST {
                    batches.push(std::mem::take(&mut batch));
                    end = (position + 1).next_multiple_of(alignment);
                }
            }
            _ => return Err(Unreadable::Damaged { sector: position }),
        }
        position = end.max(position + 1);
    }
    // Batches are synced one at a time, so a later one, or its mark, proves that this one was confirmed.
    let is_later = |(first, kind, _): (usize, u16, &[u8])| kind != BLANK && first != end;
    if end < synced || (position..sectors.len()).filter_map(parse).any(is_later) {
        return Err(Unreadable::Damaged { sector: position });
    }
    Ok(Contents { version, header, batches, end })
}

fn sign(sector: &mut [u8], seed: u64) {
    let checksum = xxh3_64_with_seed(&sector[..CHECKSUM_AT], seed);
    sector[CHECKSUM_AT..].copy_from_slice(&checksum.to_le_bytes());
}

fn is_signed(sector: &[u8; SECTOR], seed: u64) -> bool {
    word(sector, CHECKSUM_AT) == xxh3_64_with_seed(&sector[..CHECKSUM_AT], seed)
}

fn word(sector: &[u8; SECTOR], at: usize) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|byte| sector[at + byte]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: Header = Header { disk_id: 7, salt: 0x5eed };

    /// Batches in sectors 8, 16 to 17, and 24 to 27, then the mark and a page of blanks.
    fn sample() -> (Vec<u8>, Vec<Vec<u8>>) {
        let batches = vec![vec![1; 10], vec![2; 600], vec![3; 4 * PAYLOAD]];
        let mut file = HEADER.encode(DiskBlock::PAGE);
        for batch in &batches {
            file.extend(HEADER.batch(file.len() / SECTOR, batch));
        }
        file.extend([HEADER.mark(32), HEADER.blanks(40..48)].concat());
        (file, batches)
    }

    fn blank_out(file: &mut [u8], sector: usize) {
        file[sector * SECTOR..][..SECTOR].copy_from_slice(&HEADER.blanks(sector..sector + 1));
    }

    #[test]
    fn a_batch_torn_in_any_way_is_dropped_whole() {
        for missing in 0..16 {
            let (mut file, batches) = sample();
            (32..40).for_each(|mark| blank_out(&mut file, mark));
            (0..4).filter(|n| missing >> n & 1 == 1).for_each(|n| blank_out(&mut file, 24 + n));
            let whole = if missing == 0 { 3 } else { 2 };
            assert_eq!(decode(&file).unwrap().batches, batches[..whole]);
        }
    }

    #[test]
    fn no_flipped_bit_or_truncation_passes_for_a_shorter_journal() {
        let (file, batches) = sample();
        let is_honest = |file: &[u8]| decode(file).map_or(true, |read| read.batches == batches);
        for bit in 0..8 * file.len() {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(is_honest(&flipped), "bit {bit}");
        }
        for len in 0..file.len() {
            let mut zeroed = file.clone();
            zeroed[len..].fill(0);
            assert!(is_honest(&file[..len]) && is_honest(&zeroed), "cut at {len}");
        }
    }

    #[test]
    fn garbage_of_any_length_is_a_torn_write_only_past_the_tallies() {
        let (mut sound, batches) = sample();
        sound.extend([HEADER.tally(48, 24), HEADER.tally(56, 32)].concat());
        for first in (8..48).step_by(PAGE_SECTORS) {
            let mut file = sound.clone();
            file[first * SECTOR..56 * SECTOR].fill(0xa5);
            let read = decode(&file).ok().map(|it| it.batches);
            assert_eq!(read, (first >= 32).then(|| batches.clone()));
        }
    }

    #[test]
    fn a_write_that_the_disk_lost_is_damage() {
        for sector in [8, 16, 17, 24, 27] {
            let (mut file, _) = sample();
            blank_out(&mut file, sector);
            assert_eq!(decode(&file), Err(Unreadable::Damaged { sector }));
        }
    }

    #[test]
    fn another_version_is_not_mistaken_for_damage() {
        let (mut file, _) = sample();
        file[8] = SPACED_VERSION as u8 + 1;
        sign(&mut file[..SECTOR], 0);
        assert_eq!(decode(&file), Err(Unreadable::Version(SPACED_VERSION + 1)));
    }
}
