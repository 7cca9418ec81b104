//! The subjects of the micro benchmarks.

use anyhow::{Result, bail};
use pico_args::Arguments;
use std::{hint::black_box, time::Instant};
use tidewater::{checkpoint, peer, rank, recv_from, send};
use workloads::{clock, noise};

fn main() -> Result<()> {
    let mut args = Arguments::from_env();
    match args.subcommand()?.as_deref() {
        Some("hold") => hold(args),
        Some("ping-pong") => ping_pong(args),
        Some("checkpoints") => checkpoints(args),
        Some("saves") => saves(args),
        Some("flood") => flood(args),
        _ => bail!("say `hold`, `ping-pong`, `checkpoints`, `saves` or `flood`"),
    }
}

fn heap(args: &mut Arguments) -> Result<Vec<u64>> {
    let key = noise::fold(args.value_from_str("--seed")?, rank());
    Ok(noise::words(key, args.value_from_str::<_, usize>("--kib")? * 128).collect())
}

/// Fills a heap, reports one unit of progress, and sleeps until it is cancelled.
fn hold(mut args: Arguments) -> Result<()> {
    let heap = black_box(heap(&mut args)?);
    if args.contains("--checkpoint") {
        checkpoint();
    }
    tidewater::progress(1);
    loop {
        std::thread::sleep(std::time::Duration::from_secs(3600));
        black_box(&heap);
    }
}

/// Two ranks wait until they have been placed, and bounce eight bytes between them.
fn ping_pong(mut args: Arguments) -> Result<()> {
    let trips: u32 = args.value_from_str("--trips")?;
    clock::sleep_until(args.value_from_str("--at")?);
    let other = peer(1 - rank());
    let bounce = |trips| {
        for _ in 0..trips {
            if rank() == 0 {
                send(other, &[0; 8]);
                recv_from(other);
            } else {
                send(other, &recv_from(other));
            }
        }
    };
    bounce(trips / 10);
    // Reading the clock makes the first timed send wait for the log, which is counted.
    let began = (rank() == 0).then(Instant::now);
    bounce(trips);
    if let Some(began) = began {
        println!("round_trip_us {}", began.elapsed().as_secs_f64() * 1e6 / f64::from(trips));
    }
    Ok(())
}

/// Times checkpoints of one heap, after rewriting more and more of it.
fn checkpoints(mut args: Arguments) -> Result<()> {
    let mut heap = heap(&mut args)?;
    checkpoint();
    for changed in [0, heap.len() / 256, heap.len() / 16, heap.len()] {
        for _ in 0..5 {
            heap[..changed].iter_mut().for_each(|word| *word = noise::mix(*word));
            black_box(&mut heap);
            let began = Instant::now();
            checkpoint();
            println!("checkpoint {} {}", changed * 8, began.elapsed().as_secs_f64() * 1e3);
        }
    }
    Ok(())
}

/// Rewrites a heap and checkpoints it, with a rest between, and prints each wait in microseconds.
fn saves(mut args: Arguments) -> Result<()> {
    let (mut heap, until) = (heap(&mut args)?, args.value_from_str::<_, f64>("--until")?);
    let mut took_us = Vec::new();
    checkpoint();
    while clock::now() < until {
        heap.iter_mut().for_each(|word| *word = noise::mix(*word));
        black_box(&mut heap);
        let began = Instant::now();
        checkpoint();
        took_us.push(began.elapsed().as_micros().to_string());
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    println!("saves {}", took_us.join(","));
    Ok(())
}

/// Dirties every page of a heap and checkpoints it, which costs its node far more than itself, until
/// it is cancelled.
fn flood(mut args: Arguments) -> Result<()> {
    let mut heap = heap(&mut args)?;
    loop {
        heap.iter_mut().step_by(512).for_each(|word| *word = noise::mix(*word));
        black_box(&mut heap);
        checkpoint();
    }
}
