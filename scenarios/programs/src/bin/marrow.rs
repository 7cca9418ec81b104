//! The borrower: aligns reads to a shared genome with `examples/align`'s aligner.
//!
//! Uploading 15 GB of FASTQ for each run would take longer than the run, so each rank keeps its
//! reads in reference-based form, as noise that says where each lies and how it differs.
//!
//! `marrow index --seed S --bases N` writes the index that `marrow --seed S …` then maps.

use align::Index;
use anyhow::{Result, anyhow};
use std::{
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
};
use workloads::{
    driver::{self, Options, Work},
    noise,
};

const INDEX_FILE: &str = "genome.index";
const READ_BASES: usize = 150;
const BASES: [u8; 4] = *b"ACGT";

struct Aligner<'a>(Index<'a>);

impl Work for Aligner<'_> {
    const BATCH: u64 = 128;

    fn result(&self, &[place, ref errors @ ..]: &[u64; 8]) -> u64 {
        let genome = self.0.sequence(0);
        let start = place as usize % (genome.len() - READ_BASES);
        let mut read = [0; READ_BASES];
        read.copy_from_slice(&genome[start..][..READ_BASES]);
        // Three of these four change their base, on average: an error rate of 2%.
        for error in &errors[..4] {
            read[(error >> 2) as usize % READ_BASES] = BASES[(error & 3) as usize];
        }
        let mut hasher = DefaultHasher::new();
        self.0.align(&read).hash(&mut hasher);
        hasher.finish()
    }
}

fn main() -> Result<()> {
    let mut args = pico_args::Arguments::from_env();
    if args.subcommand()?.as_deref() == Some("index") {
        let words = noise::words(args.value_from_str("--seed")?, args.value_from_str("--bases")?);
        let genome = words.map(|word| BASES[(word & 3) as usize]).collect();
        return Ok(fs::write(INDEX_FILE, Index::build(&[("chr1".into(), genome)]))?);
    }
    let options = Options::parse(args)?;
    // SAFETY: the mapping would change under us if the file did. Input files are immutable.
    let bytes = unsafe { memmap2::Mmap::map(&File::open(INDEX_FILE)?)? };
    let index = Index::open(&bytes).map_err(|error| anyhow!("{INDEX_FILE}: {error}"))?;
    driver::run(&options, &Aligner(index))
}
