//! The command line. `map` is the part that runs on Tidewater; the rest prepares its inputs.

mod map;

use align::{Index, formats, simulate};
use anyhow::{Context, ensure};
use clap::Parser;
use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

/// Aligns short DNA reads to a reference genome.
#[derive(Parser)]
enum Command {
    /// Makes up a genome and reads of it. Each read is named for where it came from.
    Simulate(Simulate),
    /// Builds the index of a reference.
    Index { fasta: PathBuf, index: PathBuf },
    /// Aligns reads. Gives the same result for any number of ranks.
    Map(map::Args),
}

#[derive(clap::Args)]
struct Simulate {
    fasta: PathBuf,
    fastq: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The length of the genome.
    #[arg(long, default_value_t = 4_000_000)]
    bases: usize,
    #[arg(long, default_value_t = 200_000)]
    reads: usize,
    #[arg(long, default_value_t = 150)]
    read_length: usize,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Simulate(args) => simulate(&args),
        Command::Index { fasta, index } => {
            let text =
                fs::read(&fasta).with_context(|| format!("cannot read {}", fasta.display()))?;
            let sequences = formats::parse_fasta(&text)?;
            let (bases, most) = (sequences.iter().map(|(_, bases)| bases.len()), Index::MOST_BASES);
            ensure!(
                bases.sum::<usize>() <= most,
                "an index holds {most} bases; split the reference"
            );
            let mut out = create(&index)?;
            out.write_all(&Index::build(&sequences))?;
            Ok(out.flush()?)
        }
        Command::Map(args) => map::run(&args),
    }
}

fn simulate(args: &Simulate) -> anyhow::Result<()> {
    let least = 10 * args.read_length.max(1);
    ensure!(args.bases >= least, "reads of this length need --bases of at least {least}");
    let genome = simulate::genome(args.seed, args.bases);
    let mut fasta = create(&args.fasta)?;
    for (name, bases) in &genome {
        writeln!(fasta, ">{name}")?;
        bases.chunks(80).try_for_each(|line| fasta.write_all(&[line, b"\n"].concat()))?;
    }
    fasta.flush()?;

    let mut fastq = create(&args.fastq)?;
    for (nth, read) in (0..args.reads).zip(simulate::reads(args.seed, &genome, args.read_length)) {
        writeln!(fastq, "@read{nth}:{}:{}", genome[read.sequence].0, read.position + 1)?;
        fastq.write_all(&[&read.bases[..], b"+", &read.qualities, b""].join(&b'\n'))?;
    }
    Ok(fastq.flush()?)
}

fn create(path: &Path) -> anyhow::Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(BufWriter::new(file))
}
