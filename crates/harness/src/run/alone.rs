//! What each kind of coupled job uses when it has the cluster to itself, before the timeline begins.

use super::{kind::Kind, workshop::Workshop};
use crate::{interrupt, observe::unix_now, trace::Coupled};
use anyhow::{Result, ensure};
use std::{collections::BTreeMap, thread, time::Duration};
use tidewater_client::{Client, fresh_key};
use tidewater_model::api::{NodeInfo, Submit};

/// The job has this long to settle, and is then measured for as long.
const SETTLING: Duration = Duration::from_secs(3);
/// Its deadline is this far off, and it is cancelled long before.
const AHEAD_S: f64 = 3600.0;

/// The jobs run as `tenant`.
pub fn coupled(
    client: &Client,
    workshop: &Workshop,
    tenant: &str,
    kinds: &BTreeMap<String, (Kind, Submit)>,
) -> Result<Vec<Coupled>> {
    let coupled = kinds.iter().filter_map(|(name, it)| Some((name, it, it.0.spec.native_cpus?)));
    let measured = coupled.map(|(name, (kind, submit), native_cpus)| {
        interrupt::check()?;
        let blanks = [
            ("now", format!("{:.3}", unix_now())),
            ("end", format!("{:.3}", unix_now() + AHEAD_S)),
            ("threads", kind.spec.run.threads.to_string()),
        ];
        let args = workshop.words(&kind.spec.run.args, &blanks)?;
        let submit =
            Submit { key: fresh_key(), tenant: Some(tenant.into()), args, ..submit.clone() };
        let job = client.submit(&submit)?.id;
        thread::sleep(SETTLING);
        let before = client.nodes()?;
        thread::sleep(SETTLING);
        let (after, info) = (client.nodes()?, client.job(job)?);
        client.cancel(job)?;
        let reason = info.reason.unwrap_or_default();
        ensure!(!info.state.has_ended(), "`{name}` ended too soon to be measured alone {reason}");
        let alone_cpus = served_cpus(tenant, &before, &after);
        eprintln!("`{name}` uses {alone_cpus:.2} CPUs alone, and {native_cpus:.2} natively");
        Ok(Coupled { kind: name.clone(), alone_cpus, native_cpus })
    });
    measured.collect()
}

fn served_cpus(tenant: &str, before: &[NodeInfo], after: &[NodeInfo]) -> f64 {
    let served_s = |node: &NodeInfo| {
        node.cpu_s.get(tenant).unwrap_or(&0.0) - node.spun_s.get(tenant).unwrap_or(&0.0)
    };
    let rates = after.iter().filter_map(|later| {
        let earlier =
            before.iter().find(|it| it.name == later.name && it.session == later.session)?;
        let seconds = later.reported_at - earlier.reported_at;
        (seconds > 0.0).then(|| (served_s(later) - served_s(earlier)) / seconds)
    });
    rates.sum()
}
