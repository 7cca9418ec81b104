//! Sends sound through a slice of the earth, and draws the echoes.
//!
//! Each rank owns a slab of rows, and trades its edges with its neighbours at every step. This
//! file holds all that concerns Tidewater. Nothing in it deals with moves or crashes: a thread that
//! is moved or restored simply carries on.

mod earth;
mod picture;
mod slab;

use anyhow::{Context, ensure};
use clap::Parser;
use earth::Earth;
use picture::Picture;
use slab::{Edge, Slab};
use std::path::PathBuf;
use tidewater::ThreadId;

/// Solves the acoustic wave equation. Prints the same answer for any number of ranks.
#[derive(Parser)]
struct Args {
    /// Decides the rock's layers and the background noise.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Cells across. Each cell takes 12 bytes.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(16..))]
    width: u32,
    /// Cells down, which are divided among the ranks.
    #[arg(long, default_value_t = 640)]
    height: u32,
    /// Steps in time.
    #[arg(long, default_value_t = 1900)]
    steps: u64,
    /// Checkpoint after every so many steps, besides when the runtime chooses to.
    #[arg(long, value_name = "STEPS", value_parser = clap::value_parser!(u64).range(1..))]
    checkpoint_every: Option<u64>,
    /// Draw the final wavefield to this PNG file.
    #[arg(long, value_name = "FILE")]
    image: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let earth = Earth::new(args.seed, args.width as usize, args.height as usize);
    let (rank, size) = (tidewater::rank() as usize, tidewater::size() as usize);
    ensure!(
        earth.height >= size * slab::LEAST_ROWS,
        "{size} ranks need a --height of at least {}",
        size * slab::LEAST_ROWS
    );
    let mut slab = Slab::new(&earth, earth.height * rank / size..earth.height * (rank + 1) / size);

    let neighbours = neighbours();
    for step in 0..args.steps {
        // The edges go first, so that they travel while the interior is computed.
        slab.advance_edges(step);
        for &(edge, neighbour) in &neighbours {
            tidewater::send(neighbour, &slab.edge(edge));
        }
        slab.advance_interior(step);
        // Naming the sender leaves nothing to chance, so these receives need no logging.
        for &(edge, neighbour) in &neighbours {
            slab.set_halo(edge, &tidewater::recv_from(neighbour));
        }
        slab.finish_step();
        tidewater::progress(slab.cells() as u64);
        if args.checkpoint_every.is_some_and(|every| (step + 1) % every == 0) {
            tidewater::checkpoint();
        }
    }

    if let Some(path) = &args.image {
        let picture = Picture::of(&earth);
        if let Some(strips) = gather(picture.draw(&slab)) {
            let saved = picture.save(&strips.concat(), path);
            saved.with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    if let Some(digests) = gather(slab.digest().to_le_bytes().into()) {
        let digests = digests.concat();
        let digests = digests.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        println!("answer {:016x}", digests.fold(0, u64::wrapping_add));
    }
    Ok(())
}

fn neighbours() -> Vec<(Edge, ThreadId)> {
    let rank = tidewater::rank();
    let above = (rank > 0).then(|| (Edge::Top, tidewater::peer(rank - 1)));
    let below = (rank + 1 < tidewater::size()).then(|| (Edge::Bottom, tidewater::peer(rank + 1)));
    above.into_iter().chain(below).collect()
}

/// Gives rank 0 every rank's bytes, in order.
fn gather(mine: Vec<u8>) -> Option<Vec<Vec<u8>>> {
    if tidewater::rank() > 0 {
        tidewater::send(tidewater::peer(0), &mine);
        return None;
    }
    let others = (1..tidewater::size()).map(|rank| tidewater::recv_from(tidewater::peer(rank)));
    Some(std::iter::once(mine).chain(others).collect())
}
