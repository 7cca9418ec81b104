//! The commands that show the cluster, or act on its nodes.

use crate::{
    connect, follow,
    show::{self, Format},
};
use anyhow::{Result, bail};
use std::time::{Duration, Instant};
use tidewater_client::{Client, Config};
use tidewater_model::api::Drained;
use tidewater_model::units::Size;

const DRAIN_GLANCE: Duration = Duration::from_millis(500);
/// When no thread has left for this long, a drain says what it waits for.
const DRAIN_EXPLAINS_AFTER: Duration = Duration::from_secs(3);

pub const ONE_MACHINE: &str = "this cluster is one machine, so checkpoints have one copy: they survive \
                               a crash or a restart, but not a disk that is lost or rolled back";

pub fn nodes(format: Format) -> Result<()> {
    let nodes = connect()?.nodes()?;
    let exposed: u64 = nodes.iter().map(|node| node.exposed_threads).sum();
    if nodes.first().is_some_and(|first| nodes.iter().all(|it| it.machine == first.machine)) {
        show::note(ONE_MACHINE);
    } else if exposed > 0 {
        show::note(format_args!(
            "{exposed} threads are short of a copy of their checkpoint; take no other machine out \
             until `tidewater health --wait` returns"
        ));
    }
    let headings = ["NAME", "STATE", "PID", "THREADS", "MEMORY", "CPUS", "MACHINE", "ADDRESS"];
    format.list(&nodes, headings, |node| {
        [
            node.name.clone(),
            show::word(node.state),
            node.pid.to_string(),
            node.threads.to_string(),
            format!("{} of {}", Size(node.memory_bytes), Size(node.memory_capacity_bytes)),
            node.cpus.to_string(),
            node.machine.clone(),
            node.address.clone(),
        ]
    })
}

pub fn share(format: Format) -> Result<()> {
    let headings = ["TENANT", "WEIGHT", "ENTITLED CPUS", "USED CPUS", "WAITS"];
    format.list(&connect()?.share()?, headings, |share| {
        [
            share.tenant.clone(),
            share.weight.to_string(),
            format!("{:.2}", share.entitled_cpus),
            format!("{:.2}", share.used_cpus),
            show::waits(&share.thread_time.recent_threads),
        ]
    })
}

pub fn decisions(format: Format) -> Result<()> {
    let client = connect()?;
    let now_at = client.cluster()?.now_at;
    let headings = ["WHEN", "TENANT", "JOB", "THREADS", "FROM", "TO", "WHY"];
    format.list(&client.decisions(0)?, headings, |decision| {
        [
            format!("{} ago", show::seconds(now_at - decision.decided_at)),
            decision.tenant.clone(),
            tidewater_model::JobRef { job: decision.job, task: decision.task }.to_string(),
            decision.threads.to_string(),
            decision.from.clone(),
            decision.to.clone(),
            decision.reason.clone(),
        ]
    })
}

pub fn dashboard() -> Result<()> {
    let config = Config::from_env()?;
    let client = Client::new(&config)?;
    // Only the leader answers.
    client.cluster()?;
    show::line(format_args!("{}/#token={}", client.url().trim_end_matches('/'), config.token))
}

pub fn drain(node: &str) -> Result<()> {
    let client = connect()?;
    let mut drained = client.drain(node, Duration::ZERO)?;
    let client = client.with_patience(follow::PATIENCE);
    let steps_left = |drained: &Drained| drained.threads_left + drained.copies_left;
    let at_first = steps_left(&drained);
    let bar = show::bar("draining {wide_bar} {pos}/{len} threads and copies");
    bar.set_length(at_first);
    let (mut changed_at, mut said) = (Instant::now(), None);
    while !drained.is_done() {
        let before = steps_left(&drained);
        bar.set_position(at_first.saturating_sub(before));
        drained = client.watch_drain(node, DRAIN_GLANCE)?;
        let left = match drained.threads_left {
            0 => format!("{} copies", drained.copies_left),
            threads => format!("{threads} threads"),
        };
        if let Some(why) = &drained.stuck {
            bail!(
                "{node} still has {left}: {why}; it goes on draining as room appears, \
                 unless you run `tidewater undrain {node}`"
            );
        }
        if steps_left(&drained) != before {
            changed_at = Instant::now();
        } else if changed_at.elapsed() > DRAIN_EXPLAINS_AFTER && drained.waiting != said {
            said.clone_from(&drained.waiting);
            let note = |why| show::note(format_args!("{node} still has {left}, and {why}"));
            bar.suspend(|| said.iter().for_each(note));
        }
    }
    Ok(())
}
