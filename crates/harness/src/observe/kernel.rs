//! Samples the CPU time and memory of a local cluster's processes, without asking them.
//!
//! What a worker used between the last sample and its end is found from the time of its node's ended
//! children. A worker that no sample saw is lost, which counts against the cluster and never for it.

use super::{Recorder, costs, files, host, process};
use crate::{
    testbed::Testbed,
    trace::{Host, Memory, Overhead, Sample, Trace},
};
use parking_lot::Mutex;
use std::{collections::HashMap, thread, time::Duration};
use tidewater_local::cores;
use tidewater_model::JobId;

const PERIOD_S: f64 = 0.05;
const FILES_PERIOD_S: f64 = 0.1;
/// In a large cluster a node is looked at again less often, so that first looks are not held up.
const FILES_S_PER_NODE: f64 = 0.003;

#[derive(Default)]
struct Worker {
    job: Option<JobId>,
    /// Its CPU time at the last sample, and how much of that has been put down to its tenant.
    seen: Duration,
    counted: Duration,
    /// The part of `seen` that was its control thread's.
    control: Duration,
    /// Whether its job is light, once the job is known.
    is_light: Option<bool>,
    memory_bytes: u64,
}

impl Worker {
    /// Puts CPU time down to its tenant. False if that is not known.
    fn charge(&mut self, recorder: &Recorder, totals: &mut Sample, cpu_s: f64) -> bool {
        let Some(tenant) = self.job.and_then(|job| recorder.tenant_of(job)) else { return false };
        self.is_light = self.is_light.or_else(|| recorder.is_light(self.job?));
        totals.cpu_s[tenant] += cpu_s;
        totals.light_cpu_s[tenant] += f64::from(self.is_light == Some(true)) * cpu_s;
        true
    }

    /// What its control thread has used since the last call.
    fn more_control_s(&mut self, pid: u32) -> f64 {
        let total = process::main_thread_cpu_time(pid).unwrap_or(self.control);
        total.saturating_sub(std::mem::replace(&mut self.control, total)).as_secs_f64()
    }

    /// Its last moments are not seen thread by thread, so they are divided as the rest of its life was.
    fn control_part(&self) -> f64 {
        self.control.div_duration_f64(self.seen).min(1.0)
    }
}

pub fn watch(recorder: &Recorder, testbed: &Testbed) {
    let (nodes, tenants) = {
        let trace = recorder.trace();
        (trace.nodes.len(), trace.tenants.len())
    };
    let files_bytes = Mutex::new(vec![None; nodes]);
    thread::scope(|scope| {
        // Walking folders is slow, and must not hold up the CPU samples.
        scope.spawn(|| {
            let mut looked_at = vec![f64::NEG_INFINITY; nodes];
            recorder.every(FILES_PERIOD_S, || {
                let wanted = vacated_nodes(&recorder.trace());
                for (node, wanted) in wanted.into_iter().enumerate() {
                    if wanted && recorder.now() < looked_at[node] + nodes as f64 * FILES_S_PER_NODE
                    {
                        continue;
                    }
                    looked_at[node] = if wanted { recorder.now() } else { f64::NEG_INFINITY };
                    let bytes = wanted.then(|| file_memory_bytes(recorder, testbed, node));
                    files_bytes.lock()[node] = bytes;
                }
            });
        });

        let mut workers: Vec<HashMap<u32, Worker>> = (0..nodes).map(|_| HashMap::new()).collect();
        let (cpu_s, light_cpu_s) = (vec![0.0; tenants], vec![0.0; tenants]);
        let mut charged = Sample { cpu_s, light_cpu_s, ..Sample::default() };
        let (mut totals, mut overhead, mut counted) =
            (Host::default(), Overhead::default(), HashMap::new());
        // Pinned nodes can use no other core, and the controllers use none of theirs.
        let pinned = Some(testbed.pinned_cores()).filter(|cores| !cores.is_empty());
        let host_cores = pinned.clone().or_else(|| cores::allowed().ok());
        let (mut reaped_s, mut sampled_at) = (HashMap::new(), 0.0);
        recorder.every(PERIOD_S.max(nodes as f64 * 2e-4), || {
            let pids = (0..nodes).map(|node| testbed.cluster.pid(testbed.node_name(node)));
            let pids: Vec<_> = pids.collect();
            let mut by_node = vec![0.0; nodes];
            for (node, &pid) in pids.iter().enumerate() {
                let children = pid.map(process::children).unwrap_or_default();
                let mut ended = find_workers(&mut workers[node], children);
                let Some(pid) = pid.filter(|_| !ended.is_empty()) else { continue };
                let total_s = process::reaped_cpu_s(pid).unwrap_or(0.0);
                let more_s = total_s - reaped_s.insert(pid, total_s).unwrap_or(0.0);
                let since_s = recorder.now() - sampled_at;
                by_node[node] = last_cpu_s(&ended, more_s, since_s);
                let each_s = by_node[node] / ended.len() as f64;
                for worker in &mut ended {
                    let unclaimed_s = (worker.seen - worker.counted).as_secs_f64();
                    worker.charge(recorder, &mut charged, unclaimed_s + each_s);
                    overhead.control_cpu_s += each_s * worker.control_part();
                }
            }
            // The clocks are read in one quick pass, so that they are all of the same moment.
            for (workers, by_node) in workers.iter_mut().zip(&mut by_node) {
                for (&pid, worker) in workers {
                    let total = process::cpu_time(pid).unwrap_or(worker.seen);
                    // The witnesses' workers belong to no tenant of the scenario, but use the machine.
                    *by_node += total.saturating_sub(worker.seen).as_secs_f64();
                    worker.seen = total;
                    let unclaimed_s = total.saturating_sub(worker.counted).as_secs_f64();
                    if worker.charge(recorder, &mut charged, unclaimed_s) {
                        worker.counted = total;
                    }
                }
            }
            let at = recorder.now();
            sampled_at = at;
            let mut used_s = |pid: u32| {
                let total = process::cpu_time(pid).unwrap_or_default();
                total.saturating_sub(counted.insert(pid, total).unwrap_or(total)).as_secs_f64()
            };
            let own_s = Vec::from_iter(pids.iter().map(|pid| pid.map_or(0.0, &mut used_s)));
            if pinned.is_none() {
                totals.runtime_cpu_s +=
                    costs::pids(testbed)[1].iter().map(|&pid| used_s(pid)).sum::<f64>();
            }
            add_nodes(&mut totals, &recorder.trace(), at, &by_node, &own_s);
            let idle_s = host_cores.as_deref().and_then(host::idle_s);
            let host = idle_s.map(|idle_s| Host { idle_s, ..totals });
            overhead.nodes_cpu_s += own_s.iter().sum::<f64>();
            for (&pid, worker) in workers.iter_mut().flatten() {
                overhead.control_cpu_s += worker.more_control_s(pid);
            }
            let files_bytes = files_bytes.lock().clone();
            let memory = (workers.iter_mut().zip(pids).zip(files_bytes))
                .map(|((workers, pid), files)| memory(recorder, workers, pid, files))
                .collect();
            recorder.trace().samples.push(Sample {
                at,
                memory,
                host,
                overhead: Some(overhead),
                ..charged.clone()
            });
        });
    });
}

/// Adds what each node's workers and its own process have used since the last sample.
fn add_nodes(totals: &mut Host, trace: &Trace, at: f64, workers_s: &[f64], own_s: &[f64]) {
    for (node, (workers_s, own_s)) in workers_s.iter().zip(own_s).enumerate() {
        totals.workers_cpu_s += workers_s;
        totals.runtime_cpu_s += own_s;
        let pays_for_itself = trace.nodes[node].shortfall > 0.0 || trace.nodes[node].is_pinned;
        totals.throttled_cpu_s += f64::from(pays_for_itself) * own_s;
        totals.crowded_cpu_s += f64::from(trace.has_stranger(node, at)) * (workers_s + own_s);
    }
}

/// The kernel's list of children can skip one while another exits, so a worker is forgotten only
/// when it is really gone. Returns those that are.
fn find_workers(workers: &mut HashMap<u32, Worker>, pids: Vec<u32>) -> Vec<Worker> {
    let is_gone = |pid: &u32| !pids.contains(pid) && process::cpu_time(*pid).is_none();
    let ended = workers.extract_if(|pid, _| is_gone(pid)).map(|(_, worker)| worker).collect();
    for pid in pids {
        let worker = workers.entry(pid).or_default();
        worker.job = worker.job.or_else(|| process::job_of_worker(pid));
    }
    ended
}

/// What these workers used unseen, if their node's ended children have gained `reaped_s`. That may
/// include others, so each is allowed one CPU since the last sample at most.
fn last_cpu_s(ended: &[Worker], reaped_s: f64, since_s: f64) -> f64 {
    let seen_s: f64 = ended.iter().map(|worker| worker.seen.as_secs_f64()).sum();
    (reaped_s - seen_s).clamp(0.0, since_s * ended.len() as f64)
}

fn memory(
    recorder: &Recorder,
    workers: &mut HashMap<u32, Worker>,
    node: Option<u32>,
    files_bytes: Option<u64>,
) -> Memory {
    let node_bytes = node.and_then(process::memory_bytes).unwrap_or(0);
    let mut memory = Memory { node_bytes, files_bytes, ..Memory::default() };
    for (&pid, worker) in workers {
        // A dying process stops showing its memory before the kernel has freed it.
        worker.memory_bytes = process::memory_bytes(pid).unwrap_or(worker.memory_bytes);
        if let Some(tenant) = worker.job.and_then(|job| recorder.tenant_of(job)) {
            *memory.workers_bytes.entry(tenant).or_default() += worker.memory_bytes;
        }
    }
    memory
}

/// For each node, whether some tenant that was there when the spike began has now left it.
fn vacated_nodes(trace: &Trace) -> Vec<bool> {
    let (Some(spike), Some(now)) = (trace.spike, trace.views.last()) else { return Vec::new() };
    let spiking = spike.contains(now.at) && !trace.samples.is_empty();
    let before = spiking.then(|| trace.sample_at(spike.from));
    let vacated = now.nodes.iter().enumerate().map(|(node, view)| {
        let mut tenants = before.into_iter().flat_map(|it| it.memory[node].workers_bytes.keys());
        tenants.any(|tenant| view.loads.get(tenant).is_none_or(|load| load.threads == 0))
    });
    vacated.collect()
}

fn file_memory_bytes(recorder: &Recorder, testbed: &Testbed, node: usize) -> u64 {
    let name = testbed.node_name(node);
    let dirty = files::dirty_bytes(&testbed.cluster.dir_of(name)).unwrap_or_else(|error| {
        recorder.note(format!("dirty page cache was not counted as memory: {error}"));
        0
    });
    dirty + testbed.cluster.pid(name).map_or(0, process::anonymous_file_bytes)
}
