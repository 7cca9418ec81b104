//! What one tenant's background checkpoints and moves cost another tenant on the same links and disks.

use super::{Bench, Results, median, rig::Rig};
use crate::figures::percentile;
use crate::observe::unix_now;
use crate::run::native::fields;
use anyhow::Result;
use std::{thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::api::{TenantChange, ThreadPhase};

const NEIGHBOUR: &str = "neighbour";
const THREADS: u64 = 100;
const PHASE_S: f64 = 12.0;

/// The neighbour sends messages, sends logged ones, and waits for checkpoints.
pub fn beside_bulk(bench: &Bench, results: &mut Results) -> Result<()> {
    let rig = bench.shaped_pair(1_000, &[])?;
    rig.client().add_tenant(NEIGHBOUR, &TenantChange::default())?;
    let until = unix_now() + 3600.0;
    let churn =
        format!("churn --seed {{seed}} --mean-kib 8000 --rewritten-percent 50 --until {until}");
    let churn = bench.launch(THREADS, &churn)?;

    let job = rig.hold(&churn)?;
    observe(bench, &rig, "quiet", results)?;
    thread::scope(|scope| {
        let observer = scope.spawn(|| observe(bench, &rig, "beside_moves", results));
        for node in (0..2).cycle().take_while(|_| !observer.is_finished()) {
            rig.place(job, 0..THREADS, node)?;
        }
        observer.join().expect("no panic")
    })?;
    rig.cancel(job)?;

    rig.hold(&Launch { checkpoint_every: Some(Duration::from_secs(1)), ..churn })?;
    observe(bench, &rig, "beside_checkpoints", results)
}

fn observe(bench: &Bench, rig: &Rig, phase: &str, results: &mut Results) -> Result<()> {
    let start = |ranks: u64, command: &str| -> Result<_> {
        let launch = Launch { tenant: Some(NEIGHBOUR.into()), ..bench.launch(ranks, command)? };
        Ok(rig.client().start(&launch)?.id)
    };
    let sent = || -> Result<u64> {
        let counters = rig.client().nodes()?.into_iter().map(|node| node.counters);
        Ok(counters.map(|it| it.bytes_moved + it.bytes_replicated).sum())
    };
    let (from, sent_before) = (unix_now(), sent()?);
    let span = format!("--from {from} --until {}", from + PHASE_S);
    let mut jobs = Vec::new();
    for (name, flags) in [("message", ""), ("logged", "--logged")] {
        let job = start(6, &format!("bystander {span} --per-second 50 {flags}"))?;
        rig.until("the bystander to run", || {
            Ok(rig.client().threads(job)?.iter().all(|it| it.state == ThreadPhase::Running))
        })?;
        (0..2).try_for_each(|node| rig.place(job, (node..6).step_by(2), node as usize))?;
        jobs.push((name, job));
    }
    let saver = format!("probe saves --seed {{seed}} --kib 256 --until {}", from + PHASE_S);
    jobs.push(("checkpoint", start(1, &saver)?));

    for (name, job) in jobs {
        let stdout = rig.stdout(rig.finish(job)?.id)?;
        let lists = fields(&stdout, "trips").chain(fields(&stdout, "saves"));
        let times_us =
            lists.filter_map(|line| line.rsplit(' ').next()).flat_map(|it| it.split(','));
        let times_ms =
            times_us.map(|us| Ok(us.parse::<f64>()? / 1e3)).collect::<Result<Vec<_>>>()?;
        results.add(&format!("{name}_{phase}_p50_ms"), median(&times_ms));
        results
            .add(&format!("{name}_{phase}_p99_ms"), percentile(times_ms, 0.99).unwrap_or(f64::NAN));
    }
    let mb_per_s = (sent()? - sent_before) as f64 / 1e6 / (unix_now() - from);
    results.add(&format!("bulk_{phase}_mb_per_s"), mb_per_s);
    Ok(())
}
