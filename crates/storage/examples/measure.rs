//! Measures the store as a spike uses it: six nodes on one disk save threads of 8 MiB, rewrite a
//! tenth of them again and again, and load them, while a seventh caller appends to a log.
//!
//! `cargo run --release -p tidewater-storage --example measure -- [THREADS_PER_NODE]`
//! It writes under `TMPDIR`.

use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use std::{
    os::unix::fs::MetadataExt,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};
use tidewater_model::{Epoch, JobId, PAGE_BYTES, PageSet, ThreadId, ThreadKey};
use tidewater_protocol::chain::{Append, Save, Stamp};
use tidewater_storage::Chains;

const NODES: usize = 6;
const THREAD_BYTES: u64 = 8 << 20;
const CALL_BYTES: u64 = 2 << 20;
const EPOCH: Epoch = Epoch(2);

struct Bench {
    nodes: Vec<Chains>,
    threads: u64,
    log_end: AtomicU64,
}

fn key(thread: u64) -> ThreadKey {
    ThreadKey { job: JobId(1), thread: ThreadId(thread) }
}

fn everything() -> PageSet {
    std::iter::once(0..THREAD_BYTES).collect()
}

fn a_random_tenth() -> PageSet {
    let mut random = rand::rng();
    let pages = (0..THREAD_BYTES).step_by(PAGE_BYTES as usize).filter(|_| random.random_bool(0.1));
    pages.map(|page| page..page + PAGE_BYTES).collect()
}

fn save(chains: &Chains, key: ThreadKey, pages: &PageSet, buffer: &[u8]) -> u64 {
    let base = chains.stamp(key);
    let stamp = Stamp { lineage: EPOCH, number: base.map_or(1, |base| base.number + 1) };
    let mut saving =
        chains.begin(key, Save { epoch: EPOCH, stamp, base, log_from: 0, keep: None }).unwrap();
    for chunk in pages.chunks(CALL_BYTES) {
        saving.write(&chunk, &buffer[..chunk.bytes() as usize]).unwrap();
    }
    chains.commit(vec![saving.finish(vec![1; 3000].into(), everything(), 0)]).remove(0).unwrap();
    pages.bytes()
}

fn load(chains: &Chains, key: ThreadKey, buffer: &mut [u8]) -> u64 {
    let checkpoint = chains.open_checkpoint(key).unwrap().unwrap();
    for chunk in checkpoint.present().chunks(CALL_BYTES) {
        checkpoint.read(&chunk, &mut buffer[..chunk.bytes() as usize]).unwrap();
    }
    THREAD_BYTES
}

impl Bench {
    /// Runs `work` on every thread of every node, with so many callers a node.
    fn phase(
        &self,
        name: &str,
        callers: usize,
        work: impl Fn(&Chains, ThreadKey, &mut [u8]) -> u64 + Sync,
    ) {
        let (start, bytes, is_done) = (Instant::now(), AtomicU64::new(0), AtomicBool::new(false));
        let call = |chains, first: usize| {
            let mut buffer = vec![0; CALL_BYTES as usize];
            SmallRng::from_os_rng().fill_bytes(&mut buffer);
            for thread in (first as u64..self.threads).step_by(callers) {
                bytes.fetch_add(work(chains, key(thread), &mut buffer), Relaxed);
            }
        };
        let mut appends = thread::scope(|scope| {
            let appends = scope.spawn(|| self.append_until(&is_done));
            thread::scope(|scope| {
                for chains in &self.nodes {
                    (0..callers).for_each(|first| _ = scope.spawn(move || call(chains, first)));
                }
            });
            is_done.store(true, Relaxed);
            appends.join().unwrap()
        });
        let seconds = start.elapsed().as_secs_f64();
        let rate = bytes.into_inner() as f64 / seconds / 1e6;
        appends.sort();
        let [p50, p99] = [50, 99].map(|at| appends[appends.len() * at / 100].as_secs_f64() * 1e3);
        println!(
            "{name:16} x{callers}: {seconds:5.2} s, {rate:4.0} MB/s; \
             appends p50 {p50:.2} ms, p99 {p99:.2} ms"
        );
    }

    fn append_until(&self, is_done: &AtomicBool) -> Vec<Duration> {
        let mut times = Vec::new();
        while times.is_empty() || !is_done.load(Relaxed) {
            let (from, bytes) = (self.log_end.fetch_add(16, Relaxed), vec![1; 16].into());
            let append = Append { epoch: EPOCH, lineage: EPOCH, since_birth: true, from, bytes };
            let start = Instant::now();
            self.nodes[0].append(vec![(key(u64::MAX), append)]).remove(0).unwrap();
            times.push(start.elapsed());
            thread::sleep(Duration::from_millis(1));
        }
        times
    }
}

fn main() {
    let threads = std::env::args().nth(1).map_or(32, |text| text.parse().expect("a number"));
    let dirs: Vec<_> = (0..NODES).map(|_| tempfile::tempdir().unwrap()).collect();
    let nodes = dirs.iter().map(|dir| Chains::open(dir).unwrap()).collect();
    let bench = Bench { nodes, threads, log_end: AtomicU64::new(0) };
    let rest = |_: &Chains, _, _: &mut [u8]| {
        thread::sleep(Duration::from_secs(2) / threads as u32);
        0
    };

    bench.phase("quiet", 1, rest);
    bench.phase("full save", 2, |chains, key, buffer| save(chains, key, &everything(), buffer));
    [1, 2, 4].into_iter().for_each(|callers| bench.phase("load", callers, load));
    for round in 1..=8 {
        let name = format!("delta {round}");
        bench.phase(&name, 2, |chains, key, buffer| save(chains, key, &a_random_tenth(), buffer));
        if round == 6 {
            bench.phase("merging", 1, rest);
        }
        if round % 4 == 0 || round == 1 {
            bench.phase("load", 2, load);
            let heap = dirs[0].path().join("heap").metadata().unwrap().blocks() * 512;
            println!("on disk: {:.2} x the threads", heap as f64 / (threads * THREAD_BYTES) as f64);
        }
    }
}
