//! Records a history while a scenario deals the faults, so that the checker can judge a cluster of any size.
//!
//! A few of the campaign's jobs run beside the scenario's. Some of their ranks are moved into the way of
//! every fault, or among a thousand nodes most faults would miss them all. Shares are judged among
//! the scenario's own tenants.

use super::audit::{Audit, IsForeign};
use super::clients::Clients;
use super::history::{Entry, Event, Role};
use super::{calm, watch};
use crate::figures::{Ledger, recoveries};
use crate::trace::{Span, Trace};
use crate::{places, scenario};
use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{fs, path::PathBuf, thread, time::Duration};
use tidewater_local::Cluster;

const TALKER: &str = "witness";
const SENTINEL: &str = "sentinel";
/// Each talker numbers its jobs from a multiple of this.
const JOBS_EACH: u64 = 1_000_000;
/// On a sliver of a CPU, a witness takes only about two steps a second.
const STEPS: [u64; 3] = [30, 60, 120];
/// Parts of the witnesses' weight. The greedy tenant hardly runs, so its part is on top.
const SENTINEL_PART: f64 = 0.4;
const GREEDY_PART: f64 = 0.1;
const POLL: Duration = Duration::from_millis(100);
const ACCOUNT_EVERY_S: f64 = 0.5;

pub struct Witnesses<'a> {
    audit: Audit<'a>,
    spec: &'a scenario::Witnesses,
    programs: &'a [PathBuf; 2],
}

impl<'a> Witnesses<'a> {
    /// Where the last run's history is.
    pub fn path() -> Result<PathBuf> {
        Ok(places::results()?.join("history.jsonl"))
    }

    pub fn new(
        cluster: &'a Cluster,
        spec: &'a scenario::Witnesses,
        programs: &'a [PathBuf; 2],
        is_foreign: IsForeign<'a>,
    ) -> Result<Self> {
        Ok(Self { audit: Audit::new(cluster, &Self::path()?, is_foreign)?, spec, programs })
    }

    /// Runs jobs until the scenario `is_over`, and then sees them to their ends.
    pub fn attend(&self, seed: u64, is_over: impl Fn() -> bool) -> Result<()> {
        let (audit, weight) = (&self.audit, self.spec.weight);
        let weights =
            [(TALKER, (1.0 - SENTINEL_PART) * weight), (SENTINEL, SENTINEL_PART * weight)];
        let clients = &Clients::enrol(audit, self.programs, weights, GREEDY_PART * weight)?;
        let rng = |nth: u64| SmallRng::seed_from_u64(seed.wrapping_add(nth));
        thread::scope(|scope| {
            scope.spawn(|| watch::watch(audit));
            let talk =
                |nth| scope.spawn(move || clients.talk(TALKER, nth * JOBS_EACH, &STEPS, rng(nth)));
            let mut tenants = Vec::from_iter((1..=self.spec.jobs).map(talk));
            let ranks = self.spec.jobs.div_ceil(2);
            tenants.push(scope.spawn(move || clients.spin_as(SENTINEL, ranks, &Role::Sentinel)));
            tenants.push(scope.spawn(|| clients.grab(rng(0))));
            while !is_over() {
                thread::sleep(POLL);
            }
            let outcome = clients.see_out(&tenants);
            audit.stop();
            outcome
        })
    }

    /// Asks for every sentinel, and one rank of each talker, to go to these nodes. Some may not arrive.
    pub fn herd_onto(&self, nodes: &[String]) {
        let (jobs, client) = (self.audit.jobs.lock().clone(), self.audit.cluster.client());
        let threads = jobs.iter().flat_map(|(id, job)| {
            let any = rand::rng().random_range(0..job.ranks);
            let ranks = match job.role {
                Role::Sentinel => 0..job.ranks,
                Role::Talker => any..any + 1,
                _ => 0..0,
            };
            ranks.map(move |rank| (id, rank))
        });
        thread::scope(|scope| {
            for ((id, rank), to) in threads.zip(nodes.iter().cycle()) {
                scope.spawn(move || drop(client.move_threads(id, to, Some(vec![rank]))));
            }
        });
    }

    /// Call it once the fault is in force. Returns that time, by the history's clock.
    pub fn note_struck(&self, fault: String, victims: &[String]) -> f64 {
        self.audit.recorder.note(Event::Struck { fault, victims: victims.into() });
        self.audit.recorder.now_s()
    }

    /// Call it just before the fault is lifted.
    pub fn note_healing(&self, victims: &[String], silent_from_s: Option<f64>) {
        let recorder = &self.audit.recorder;
        for (node, from_s) in victims.iter().filter_map(|node| Some((node, silent_from_s?))) {
            recorder.note(Event::Silenced { node: node.clone(), from_s });
        }
        recorder.note(Event::Healed { victims: victims.into() });
    }

    pub fn note_death(&self, process: String, last_words: String) {
        self.audit.recorder.note(Event::Died { process, last_words });
    }

    /// Adds the panics, and the CPU of the tenants that contended throughout. The trace's clock reads `now_s`.
    pub fn close(&self, trace: &Trace, now_s: f64) -> Result<()> {
        let (recorder, cluster) = (&self.audit.recorder, self.audit.cluster);
        let ahead_s = recorder.now_s() - now_s;
        let logs = fs::read_dir(cluster.layout().dir.join("logs"))?.flatten();
        let processes = logs.filter_map(|log| Some(log.path().file_stem()?.to_str()?.to_owned()));
        calm::note_panics(&self.audit, processes);
        for Entry { at_s, event } in shares(trace) {
            recorder.note_at(at_s + ahead_s, event);
        }
        recorder.flush()
    }
}

fn shares(trace: &Trace) -> Vec<Entry> {
    let (cycle, ledger, left_out) = (trace.cycle, Ledger::new(trace, &[]), recoveries(trace));
    let contends = |&tenant: &usize| {
        let account = ledger.account(tenant, cycle);
        account.idle_s < 1e-6 && account.wanted_cpu_s > account.entitled_cpu_s + 1e-6
    };
    let tenants = Vec::from_iter((0..trace.tenants.len()).filter(contends));
    let name = |tenant: usize| trace.tenants[tenant].name.clone();
    let weights = tenants.iter().map(|&tenant| {
        let event = Event::Contends { tenant: name(tenant), weight: trace.tenants[tenant].weight };
        Entry { at_s: cycle.from, event }
    });
    let steps = if tenants.is_empty() { 0 } else { (cycle.seconds() / ACCOUNT_EVERY_S) as usize };
    let delivered = (0..steps).map(|nth| {
        let from = cycle.from + nth as f64 * ACCOUNT_EVERY_S;
        let span = Span { from, until: from + ACCOUNT_EVERY_S };
        let used = |&tenant: &usize| (name(tenant), ledger.account(tenant, span).used_cpu_s);
        let event = Event::Delivered {
            seconds: ACCOUNT_EVERY_S,
            whole: !left_out.iter().any(|it| it.contains(span.from.midpoint(span.until))),
            missing_from: Default::default(),
            queued_s: 0.0,
            cpu_s: tenants.iter().map(used).collect(),
        };
        Entry { at_s: span.until, event }
    });
    weights.chain(delivered).collect()
}
