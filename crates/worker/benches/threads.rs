//! What the thread model costs: `cargo bench -p tidewater-worker`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/threads/support/mod.rs"]
mod support;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use support::programs::{c, native, rust};
use support::{FIRST, Plan};
use tidewater_model::{CpuNeed, ThreadId};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    compute("a loop that makes no calls", c("edges"), &["vectors", "2000"]).await;
    compute("C, trees and libm", c("state"), &["500"]).await;
    compute("Rust, regex and flate2", rust("globals"), &["1000"]).await;
    calls().await;
    idle_threads(false).await;
    if tidewater_worker::probe().cpu.can_mask {
        idle_threads(true).await;
    }
    pacing().await;
    copying().await;
}

async fn compute(name: &str, program: PathBuf, args: &[&str]) {
    let mut ratios = Vec::new();
    for _ in 0..7 {
        let started = Instant::now();
        native(&program, args, 0, Path::new("."));
        let (native_time, mut plan) = (started.elapsed(), Plan::new(program.clone(), args));
        plan.job.home_bytes = 8 << 30;
        let started = Instant::now();
        plan.start().succeed().await;
        ratios.push(started.elapsed().div_duration_f64(native_time));
    }
    ratios.sort_by(f64::total_cmp);
    println!("{name}: {:.3}x native (from {:.3} to {:.3})", ratios[3], ratios[0], ratios[6]);
}

async fn calls() {
    let (plan, started) = (Plan::new(c("edges"), &["calls", "1000000"]), Instant::now());
    plan.start().succeed().await;
    println!("a system call: {:.2?}", started.elapsed() / 1_000_000);
    for runners in [1, 4] {
        let plan = Plan { runners, ..Plan::new(rust("pingpong"), &["500000", "8"]) };
        print!("{runners} runner(s): {}", plan.ranks(2).start().succeed().await);
    }
}

async fn idle_threads(masked: bool) {
    const THREADS: u64 = 4000;
    let mut plan = Plan::new(c("behave"), &["fail", &THREADS.to_string(), "0"]).ranks(THREADS + 1);
    if masked {
        plan.job.cpu = CpuNeed::Level(tidewater_worker::probe().cpu.level);
    }
    let mut rig = plan.start();
    rig.until(|rig| rig.threads[&ThreadId(THREADS)].exit.is_some()).await;
    let read =
        |file| std::fs::read_to_string(format!("/proc/{}/{file}", rig.worker(0).pid())).unwrap();
    let status = read("status");
    let tables = status.lines().find_map(|line| line.strip_prefix("VmPTE:")).unwrap();
    let tables_kib: u64 = tables.trim_end_matches("kB").trim().parse().unwrap();
    println!(
        "an idle thread{}: {} KiB, {} KiB of page tables, {:.1} mappings, {:.0?} of CPU to start",
        if masked { " at a fixed level" } else { "" },
        rig.worker(0).resident_bytes() / THREADS / 1024,
        tables_kib / THREADS,
        read("maps").lines().count() as f64 / THREADS as f64,
        rig.worker(0).cpu_time() / THREADS as u32,
    );
}

async fn pacing() {
    let mut rig = Plan::new(c("behave"), &["spin"]).ranks(8).start();
    for rate in [0.05, 0.5, 1.5] {
        rig.worker(0).set_rate(rate);
        rig.pass(Duration::from_millis(200)).await;
        let (started, before) = (Instant::now(), rig.worker(0).cpu_time());
        rig.pass(Duration::from_secs(2)).await;
        let got = (rig.worker(0).cpu_time() - before).div_duration_f64(started.elapsed());
        println!("paced to {rate} CPUs: used {got:.3}");
    }
    let mut rig = Plan::new(c("behave"), &["spin"]).start();
    let started = Instant::now();
    for _ in 0..2000 {
        rig.move_thread(FIRST, 0).await;
    }
    println!("moving a small, spinning thread: {:.0?}", started.elapsed() / 2000);
}

async fn copying() {
    let mut rig = Plan::new(c("behave"), &["hold", "512"]).start();
    rig.until(|rig| !rig.first().stdout.is_empty()).await;
    rig.worker(0).set_rate(0.0);
    rig.prepare(FIRST, 1).await;
    let (source, target) = (rig.worker(0).memory(None), rig.worker(1).memory(None));
    let started = Instant::now();
    let present = source.scan(&rig.first().extents).unwrap().present;
    println!("scanning 512 MiB: {:.1?}", started.elapsed());
    let (mut times, mut buffer) = ([Duration::ZERO; 3], vec![1; 256 << 10]);
    for chunk in present.chunks(buffer.len() as u64) {
        let bytes = &mut buffer[..chunk.bytes() as usize];
        for (step, time) in times.iter_mut().enumerate() {
            let started = Instant::now();
            if step == 0 {
                source.read(&chunk, bytes)
            } else {
                target.fill(&chunk, bytes, &Default::default())
            }
            .unwrap();
            *time += started.elapsed();
        }
    }
    let [read, fill, refill] = times.map(|time| present.bytes() as f64 / time.as_secs_f64() / 1e9);
    println!("GB/s: {read:.1} to read, {fill:.1} to fill, {refill:.1} to overwrite");
}
