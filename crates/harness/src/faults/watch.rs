//! Looks into every worker from outside: at its threads' beacons, and at the CPU that it has had.
//!
//! Invariant: looking changes nothing. A page is read only if the kernel says that it is there.

use super::audit::Audit;
use super::history::{Event, Sighting};
use crate::observe::process;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs::File, os::unix::fs::FileExt, thread, time::Duration};
use tidewater_model::{JobId, PAGE_BYTES};

const SWEEP_EVERY: Duration = Duration::from_millis(15);
/// A large cluster is swept less often, so that looking takes a small part of one core.
const SWEEP_PER_NODE: Duration = Duration::from_micros(100);
const ACCOUNT_EVERY_S: f64 = 0.5;
/// A spinning thread that has not run for this long is taken to be lost or held up.
const MISSED_S: f64 = 1.0;
/// As in the program `witness`.
const UNIT_BITS: u32 = 14;

struct Worker {
    node: String,
    job: JobId,
    memory: File,
    pagemap: File,
    cpu_time: Duration,
    queued: Duration,
    /// By rank: the newest sighting, and whether it has been noted.
    last: BTreeMap<u64, (Sighting, bool)>,
}

pub fn watch(audit: &Audit) {
    let recorder = &audit.recorder;
    let mut workers: BTreeMap<u32, Worker> = BTreeMap::new();
    let (nodes, mut foreign) = (audit.nodes(), BTreeSet::new());
    let mut last_ran: BTreeMap<(JobId, u64), (f64, String)> = BTreeMap::new();
    let mut was_missing_from = BTreeSet::new();
    let (mut accounted_s, mut cpu_s, mut was_whole) = (recorder.now_s(), BTreeMap::new(), false);
    while !audit.is_over() {
        thread::sleep(SWEEP_EVERY.max(SWEEP_PER_NODE * nodes.len() as u32));
        let jobs = audit.jobs.lock().clone();
        let were_foreign = std::mem::take(&mut foreign);
        for node in &nodes {
            let pids = audit.cluster.pid(node).map(process::children);
            for pid in pids.into_iter().flatten() {
                if workers.contains_key(&pid) {
                    continue;
                }
                if were_foreign.contains(&pid)
                    || process::job_of_worker(pid).is_some_and(audit.is_foreign)
                {
                    foreign.insert(pid);
                } else {
                    workers.extend(Worker::open(node, pid).map(|worker| (pid, worker)));
                }
            }
        }
        workers.retain(|&pid, worker| {
            let job = jobs.get(&worker.job);
            for (&rank, &address) in job.iter().flat_map(|job| &job.beacons) {
                if let Some(ran_s) = worker.look(audit, rank, address) {
                    let last = last_ran.entry((worker.job, rank)).or_default();
                    if ran_s > last.0 {
                        *last = (ran_s, worker.node.clone());
                    }
                }
            }
            let Some(cpu_time) = process::cpu_time(pid) else {
                let unnoted = worker.last.values().filter(|(_, noted)| !noted);
                unnoted.for_each(|(seen, _)| recorder.note(Event::Sighted(seen.clone())));
                return false;
            };
            let more = cpu_time.saturating_sub(std::mem::replace(&mut worker.cpu_time, cpu_time));
            if let Some(tenant) = job.and_then(|job| job.spinning_tenant()) {
                *cpu_s.entry(tenant.to_owned()).or_default() += more.as_secs_f64();
            }
            true
        });

        let now_s = recorder.now_s();
        let anyone_spins = jobs.values().any(|job| job.spinning_tenant().is_some());
        if anyone_spins && now_s >= accounted_s + ACCOUNT_EVERY_S {
            let spinners = jobs.iter().filter(|(_, job)| job.spinning_tenant().is_some());
            let threads = spinners.flat_map(|(id, job)| (0..job.ranks).map(|rank| (*id, rank)));
            let ran = Vec::from_iter(threads.map(|thread| last_ran.get(&thread)));
            let is_missed = |(ran_s, _): &&(f64, String)| now_s >= ran_s + MISSED_S;
            let missed = ran.iter().copied().flatten().filter(is_missed);
            let missing_from = BTreeSet::from_iter(missed.map(|(_, node)| node.clone()));
            let is_whole = missing_from.is_empty() && ran.iter().all(Option::is_some);
            let spins = |job| jobs.get(&job).is_some_and(|job| job.spinning_tenant().is_some());
            let queued =
                workers.iter_mut().filter(|(_, it)| spins(it.job)).map(|(&pid, worker)| {
                    let queued = process::queued_time(pid);
                    queued.saturating_sub(std::mem::replace(&mut worker.queued, queued))
                });
            recorder.note(Event::Delivered {
                queued_s: queued.max().unwrap_or_default().as_secs_f64(),
                seconds: now_s - std::mem::replace(&mut accounted_s, now_s),
                whole: std::mem::replace(&mut was_whole, is_whole) && is_whole,
                missing_from: &std::mem::replace(&mut was_missing_from, missing_from.clone())
                    | &missing_from,
                cpu_s: std::mem::take(&mut cpu_s),
            });
        }
    }
}

impl Worker {
    fn open(node: &str, pid: u32) -> Option<Self> {
        Some(Self {
            node: node.into(),
            job: process::job_of_worker(pid)?,
            memory: File::open(format!("/proc/{pid}/mem")).ok()?,
            pagemap: File::open(format!("/proc/{pid}/pagemap")).ok()?,
            cpu_time: Duration::ZERO,
            queued: Duration::ZERO,
            last: BTreeMap::new(),
        })
    }

    /// Notes the first and last sightings of each stint, and returns when this copy last ran.
    fn look(&mut self, audit: &Audit, rank: u64, address: u64) -> Option<f64> {
        let recorder = &audit.recorder;
        let [_, stint, ..] = self.read(address)?;
        // The steps are read after the stint, so they are no older than it, unless the copy has
        // been replaced in between.
        let steps = self.read(address)?;
        let [_, later_stint, step, saved_step, ..] = steps;
        if later_stint < stint || self.read(address)?[2..] != steps[2..] {
            return None;
        }
        let time = |units: u64| recorder.seconds_at(units << UNIT_BITS);
        let seen = Sighting {
            job: self.job.to_string(),
            rank,
            node: self.node.clone(),
            read_s: recorder.now_s(),
            stint_s: (time(stint >> 16), time((stint >> 16) + (stint & 0xffff))),
            step,
            saved: (saved_step >> 1, steps[4 + (saved_step & 1) as usize]),
        };
        let ran_s = seen.stint_s.1;
        match self.last.get(&rank) {
            Some((last, _)) if (last.stint_s, last.saved) == (seen.stint_s, seen.saved) => {}
            Some((last, _)) if last.stint_s.0 == seen.stint_s.0 => {
                self.last.insert(rank, (seen, false));
            }
            _ => {
                if let Some((last, false)) = self.last.insert(rank, (seen.clone(), true)) {
                    recorder.note(Event::Sighted(last));
                }
                recorder.note(Event::Sighted(seen));
            }
        }
        Some(ran_s)
    }

    fn read(&self, address: u64) -> Option<[u64; 6]> {
        let mut page = [0; 8];
        self.pagemap.read_exact_at(&mut page, address / PAGE_BYTES * 8).ok()?;
        (u64::from_le_bytes(page) >> 63 == 1).then_some(())?;
        let mut words = [[0; 8]; 6];
        self.memory.read_exact_at(words.as_flattened_mut(), address).ok()?;
        Some(words.map(u64::from_le_bytes)).filter(|words| words[0] == address)
    }
}
