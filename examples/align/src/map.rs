//! Each rank aligns a part of the reads, and rank 0 writes the results in the reads' order.
//!
//! This file holds all that concerns Tidewater. The index and the reads are input files, mapped
//! read-only: a node keeps one copy for all the job's threads, and a move carries neither.

use align::{Index, formats};
use anyhow::Context;
use memmap2::Mmap;
use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_64;

/// Results go to rank 0 in pieces, so it never holds more of another rank's than this.
const PIECE_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Args {
    index: PathBuf,
    fastq: PathBuf,
    /// Write the alignments to this file. Without it, only the answer is printed.
    #[arg(long, value_name = "FILE")]
    sam: Option<PathBuf>,
    /// Rank r takes a part of the reads, and so of the time and memory, in proportion to
    /// (r + 1) ^ -SKEW. At 0 the parts are equal.
    #[arg(long, default_value_t = 0.5)]
    skew: f64,
    /// Align everything this many times, to make a long job of a small file.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    passes: u32,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (index, fastq) = (map_file(&args.index)?, map_file(&args.fastq)?);
    let index = Index::open(&index)?;
    let mut sam = Vec::new();
    for _ in 0..args.passes {
        sam.clear();
        for read in formats::parse_fastq(my_part(&fastq, args.skew)) {
            let read = read?;
            let found = index.align(&read.bases.to_ascii_uppercase());
            formats::write_sam_record(&mut sam, &index, &read, found.as_ref())?;
            tidewater::progress(1);
        }
    }

    if let Some(path) = &args.sam {
        gather_sam(&sam, &index, path)?;
    }
    // A sum over lines, which is the same however they are divided among the ranks.
    let digest = sam.split_inclusive(|byte| *byte == b'\n').map(xxh3_64).fold(0, u64::wrapping_add);
    if tidewater::rank() > 0 {
        tidewater::send(tidewater::peer(0), &digest.to_le_bytes());
    } else {
        let digests: Vec<u8> = other_ranks().flat_map(tidewater::recv_from).collect();
        let digests = digests.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        println!("answer {:016x}", digests.fold(digest, u64::wrapping_add));
    }
    Ok(())
}

/// This rank's whole records.
fn my_part(fastq: &[u8], skew: f64) -> &[u8] {
    // Whole numbers, so that neighbours agree exactly on the cut between them.
    let weight = |rank: u64| 1 + (1e6 * ((rank + 1) as f64).powf(-skew.max(0.0))) as u128;
    let weight_before = |rank: u64| (0..rank).map(weight).sum::<u128>();
    let total = weight_before(tidewater::size());
    let cut = |rank: u64| {
        formats::fastq_boundary(fastq, (fastq.len() as u128 * weight_before(rank) / total) as usize)
    };
    &fastq[cut(tidewater::rank())..cut(tidewater::rank() + 1)]
}

fn gather_sam(mine: &[u8], index: &Index, path: &Path) -> anyhow::Result<()> {
    if tidewater::rank() > 0 {
        // An empty message marks the end.
        for piece in mine.chunks(PIECE_BYTES).chain([&[][..]]) {
            tidewater::send(tidewater::peer(0), piece);
        }
        return Ok(());
    }
    let mut out = crate::create(path)?;
    formats::write_sam_header(&mut out, index)?;
    out.write_all(mine)?;
    for rank in other_ranks() {
        let pieces = std::iter::repeat_with(|| tidewater::recv_from(rank));
        pieces.take_while(|piece| !piece.is_empty()).try_for_each(|piece| out.write_all(&piece))?;
    }
    Ok(out.flush()?)
}

fn other_ranks() -> impl Iterator<Item = tidewater::ThreadId> {
    (1..tidewater::size()).map(tidewater::peer)
}

fn map_file(path: &Path) -> anyhow::Result<Mmap> {
    // SAFETY: a mapping is unsound if its file changes. A job's input files never do.
    let mapped = File::open(path).and_then(|file| unsafe { Mmap::map(&file) });
    mapped.with_context(|| format!("cannot read {}", path.display()))
}
