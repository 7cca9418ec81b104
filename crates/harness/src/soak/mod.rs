//! `cargo xtask soak`: the same cycle of spikes, spawns and faults again and again, to show that
//! nothing that the cluster holds keeps growing.
//!
//! Invariant: most nodes, and the leader, are never killed, and two jobs last from start to end.
//! A restart would hide a leak, and so would the end of a job.

mod gauges;
mod level;
mod load;

use crate::{interrupt, places};
use anyhow::{Result, ensure};
use level::Samples;
use load::Load;
use std::io::Write;
use std::time::{Duration, Instant};
use std::{fs, thread};
use tidewater_local::{Cluster, Layout, NodeOptions};

const NODES: usize = 8;
const NODE_MEMORY_BYTES: u64 = 2 << 30;
/// These take turns to be killed, and to be paused until their threads are given away.
const VICTIMS: [&str; 2] = ["node-6", "node-7"];
const CYCLE_S: u64 = 40;
const SAMPLE_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// How long to go on. In much under an hour, etcd's log is still growing to its limit.
    #[arg(long, default_value_t = 60)]
    minutes: u64,
}

pub fn main(args: Args) -> Result<()> {
    let (folder, results) = (places::scratch()?, places::results()?.join("soak"));
    let _ = fs::remove_dir_all(&results);
    fs::create_dir_all(&results)?;
    std::os::unix::fs::symlink(&results, folder.path().join("logs"))?;
    let mut layout = Layout::new(places::tidewater_in(folder.path())?, folder.path(), 0);
    let cpus = thread::available_parallelism()?.get().min(NODES) as f64 / 2.0 / NODES as f64;
    layout.nodes.extend((0..NODES).map(|index| NodeOptions::new(index, cpus, NODE_MEMORY_BYTES)));
    (layout.controllers, layout.controller_args) = (3, vec!["--cell-nodes=3".into()]);
    let cluster = Cluster::start(layout)?;

    let cycles = (args.minutes * 60 / CYCLE_S).max(3);
    let mut load = Load::start(cluster.client(), cycles * CYCLE_S)?;
    let (mut samples, mut table) = (Samples::new(), fs::File::create(results.join("samples.csv"))?);
    let began = Instant::now();
    writeln!(table, "second,gauge,value")?;
    for second in 0..cycles * CYCLE_S {
        interrupt::check()?;
        let (cycle, within) = (second / CYCLE_S, second % CYCLE_S);
        load.play(within)?;
        strike(&cluster, cycle as usize, within)?;
        let died = cluster.take_exits();
        ensure!(died.is_empty(), "{died:?} ended unasked; see {}", results.display());
        for (gauge, value) in gauges::read(&cluster, load.address_bytes()) {
            writeln!(table, "{second},{},{value}", gauge.name)?;
            samples.entry(gauge.name).or_insert((gauge, Vec::new())).1.push(value);
        }
        thread::sleep((SAMPLE_EVERY * (second as u32 + 1)).saturating_sub(began.elapsed()));
    }

    println!("\n{cycles} cycles in {:.0} minutes\n", began.elapsed().as_secs_f64() / 60.0);
    let rising = level::show(&samples);
    println!("\n{}\nThe samples and the logs are in {}", load.finish()?, results.display());
    ensure!(rising.is_empty(), "still rising: {}", rising.join(", "));
    Ok(())
}

/// The faults of one cycle. The first lands in the spike.
fn strike(cluster: &Cluster, cycle: usize, second: u64) -> Result<()> {
    let (killed, paused) = (VICTIMS[cycle % 2], VICTIMS[(cycle + 1) % 2]);
    let dazed = format!("node-{}", cycle % (NODES - VICTIMS.len()));
    match second {
        3 => cluster.kill(killed),
        8 => cluster.restart(killed),
        18 => cluster.pause(paused),
        24 => cluster.resume(paused),
        28 => cluster.pause(&dazed),
        29 => cluster.resume(&dazed),
        32 if cycle.is_multiple_of(2) => cluster.restart("etcd-2"),
        32 => {
            let leader = cluster.controller_at(&cluster.client().cluster()?.leader);
            let mut followers = ["controller-2", "controller-1"].into_iter();
            let follower = followers.find(|it| leader.as_deref() != Some(it));
            cluster.restart(follower.expect("only one of them leads"))
        }
        _ => Ok(()),
    }
}
