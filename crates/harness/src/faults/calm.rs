//! Between rounds: with every fault healed, all work must go on and all lost copies be rebuilt.

use super::Campaign;
use super::audit::Audit;
use super::history::{Event, Role};
use super::site::{Site, processes};
use anyhow::Result;
use std::{collections::BTreeSet, fs, thread, time::Duration};
use tidewater_local::Cluster;
use tidewater_model::api::{NodeState, ThreadInfo, ThreadPhase};

/// Recovery takes seconds. This allows for a machine that is badly overloaded.
const PATIENCE_S: f64 = 90.0;
/// Rot is found by scrubbing, which takes a restarted node this long on so small a disk.
const SCRUB_S: f64 = 10.0;
/// Time for shares to be judged in.
const REST: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(100);

/// A process that has lost data.
pub struct Damage {
    process: String,
    is_rot: bool,
    log_bytes: usize,
}

impl Damage {
    pub fn new(site: &Site, process: &str, is_rot: bool) -> Self {
        Self { process: process.into(), is_rot, log_bytes: log(&site.cluster, process).len() }
    }

    fn has_logged(&self, site: &Site, words: &str) -> bool {
        String::from_utf8_lossy(&log(&site.cluster, &self.process)[self.log_bytes..])
            .contains(words)
    }
}

/// Returns whether all is well again. If not, the history says what is not.
pub fn await_repair(campaign: &Campaign, damaged: &[Damage]) -> Result<bool> {
    let (Campaign { site, audit }, recorder) = (campaign, &campaign.audit.recorder);
    let client = site.cluster.client().with_patience(Duration::ZERO);
    let (healed_s, before) = (recorder.now_s(), audit.jobs.lock().clone());
    let nodes_are_up = || {
        let Ok(nodes) = client.nodes() else { return Some("a controller answers".into()) };
        let mut nodes = nodes.into_iter();
        let down = nodes
            .find(|it| it.state != NodeState::Up || Some(it.pid) != site.cluster.pid(&it.name));
        down.map(|node| format!("{} is up", node.name))
    };
    let work_goes_on = || {
        let jobs = audit.jobs.lock().clone();
        let stuck = jobs.into_iter().find(|(id, job)| {
            let Some(before) = before.get(id) else { return false };
            let goes_on = |rank| {
                job.lines
                    .get(&rank)
                    .is_some_and(|&now| now == u64::MAX || Some(&now) > before.lines.get(&rank))
            };
            job.role == Role::Talker && !(0..job.ranks).all(goes_on)
        });
        stuck
            .map(|(id, job)| format!("{id} goes on from {:?}: {:?}", job.lines, client.threads(id)))
    };
    // A talker that stays is cancelled as soon as none of its children lives.
    let no_ghost_lives = || {
        let mut done = before.iter().filter(|(_, job)| job.has_said_all());
        let (id, _) = done.find(|(id, _)| audit.jobs.lock().contains_key(id))?;
        Some(format!("{id} ends, with none of its joined children alive: {:?}", client.threads(id)))
    };
    if !wait(audit, nodes_are_up)? || !wait(audit, work_goes_on)? || !wait(audit, no_ghost_lives)? {
        return Ok(false);
    }
    for damage in
        damaged.iter().filter(|damage| damage.is_rot && damage.process.starts_with("node"))
    {
        wait(audit, || {
            (recorder.now_s() < healed_s + SCRUB_S)
                .then(|| format!("{} has scrubbed", damage.process))
        })?;
    }

    // Each thread that is here now must be running, and either have copies only on sound disks, or
    // have been checkpointed since. Its age also starts again at a restore, hence the second look.
    let (since_s, mut seen) = (recorder.now_s(), None);
    let mut threads_are_safe = || {
        let mut threads = Vec::new();
        for job in Vec::from_iter(audit.jobs.lock().keys().copied()) {
            let Ok(listed) = client.threads(job) else {
                return Some("a controller answers".into());
            };
            threads.extend(listed.into_iter().map(|thread| (job, thread)));
        }
        let seen: &BTreeSet<_> =
            seen.get_or_insert_with(|| threads.iter().map(|(job, it)| (*job, it.id)).collect());
        let is_safe = |thread: &ThreadInfo| {
            let fresh =
                thread.checkpoint_age_s.is_some_and(|age_s| since_s + age_s < recorder.now_s());
            matches!(thread.state, ThreadPhase::Running | ThreadPhase::Moving | ThreadPhase::Exited)
                && (fresh || damaged.iter().all(|damage| !thread.holders.contains(&damage.process)))
        };
        let exposed =
            threads.iter().find(|(job, it)| seen.contains(&(*job, it.id)) && !is_safe(it));
        exposed.map(|(job, thread)| format!("a thread of {job} runs and is safe: {thread:?}"))
    };
    let heads_are_whole = || {
        let lacking = damaged.iter().find(|damage| match damage.process.split_once('-') {
            Some(("controller", _)) => !damage.has_logged(site, "holds a copy of all"),
            Some(("etcd", _)) => !damage.has_logged(site, "starting etcd: "),
            _ => false,
        });
        let joining =
            processes().into_iter().find(|it| site.cluster.dir_of(it).join("joining").exists());
        lacking
            .map(|damage| damage.process.clone())
            .or(joining)
            .map(|it| format!("{it} has caught up"))
    };
    let files_are_safe = || {
        let is_safe = damaged.is_empty() || client.health().is_ok_and(|it| it.output.at_risk == 0);
        (!is_safe).then(|| "all files have two copies".into())
    };
    if !wait(audit, &mut threads_are_safe)? || !wait(audit, heads_are_whole)? {
        return Ok(false);
    }
    thread::sleep(REST);
    Ok(wait(audit, threads_are_safe)?
        && wait(audit, heads_are_whole)?
        && wait(audit, files_are_safe)?)
}

/// Waits until nothing is `awaited`, and returns whether that came about.
pub fn wait(audit: &Audit, mut awaited: impl FnMut() -> Option<String>) -> Result<bool> {
    let deadline_s = audit.recorder.now_s() + PATIENCE_S;
    while let Some(awaited) = awaited() {
        crate::interrupt::check()?;
        revive(audit)?;
        if audit.recorder.now_s() > deadline_s {
            audit.recorder.note(Event::Stalled { awaited });
            return Ok(false);
        }
        thread::sleep(POLL);
    }
    Ok(true)
}

/// Notes and restarts the processes that have ended by themselves.
pub fn revive(audit: &Audit) -> Result<()> {
    for (process, status) in audit.cluster.take_exits() {
        let log = log(audit.cluster, &process);
        let last = String::from_utf8_lossy(&log).lines().next_back().map(String::from);
        let last_words = format!("{status}: {}", last.unwrap_or_default());
        audit.cluster.restart(&process)?;
        audit.recorder.note(Event::Died { process, last_words });
    }
    Ok(())
}

/// A panic in a worker, or on one of a node's lesser threads, shows only in the log.
pub fn note_panics(audit: &Audit, processes: impl IntoIterator<Item = String>) {
    for process in processes {
        let log = log(audit.cluster, &process);
        let log = String::from_utf8_lossy(&log);
        for (at, _) in log.match_indices("panicked at") {
            let last_words = Vec::from_iter(log[at..].lines().take(2)).join(" ");
            audit.recorder.note(Event::Died { process: process.clone(), last_words });
        }
    }
}

pub fn log(cluster: &Cluster, process: &str) -> Vec<u8> {
    fs::read(cluster.log_of(process)).unwrap_or_default()
}
