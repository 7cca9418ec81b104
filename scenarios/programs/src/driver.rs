//! Works on a [`Heap`] in every rank until a deadline, and prints the job's answer.
//!
//! Ranks report to a few collectors as they go, so those receive far more than the rest.
//! Rank 0 prints `answer DIGEST` and `work PAGES`. With `--native` there is no cluster, and it
//! also prints `work_cpu_s`, the CPU time of those pages alone.

use crate::{Heap, clock, noise::fold, sizes};
use anyhow::Result;
use pico_args::Arguments;
use std::{sync::Barrier, thread, time::Duration};
use tidewater::{peer, rank, recv_from, send, size};

const COLLECTORS: u64 = 4;
const REPORT_EVERY_S: f64 = 5.0;

/// How long each processor works in a native run, at least, so that its rate is a steady one.
const NATIVE_S: f64 = 1.5;

pub struct Options {
    seed: u64,
    mean_kib: f64,
    /// Without it, all ranks are of the mean size.
    largest_kib: Option<f64>,
    rewritten_percent: usize,
    deadline: f64,
    /// It goes on past the deadline until it has made this many.
    passes: u64,
    /// Call `checkpoint` once the heap is filled, as a job does after loading its data.
    checkpoint: bool,
    /// No rank begins a pass until all have finished the last.
    lockstep: bool,
    /// The ranks to do without a cluster, and the processors to do them on.
    native: Option<(u64, usize)>,
}

impl Options {
    pub fn parse(mut args: Arguments) -> Result<Self> {
        let mut seconds = |flag| args.opt_value_from_str(flag).map(|it| it.unwrap_or(0.0));
        let options = Self {
            deadline: seconds("--until")? + seconds("--plus")?,
            seed: args.value_from_str("--seed")?,
            mean_kib: args.value_from_str("--mean-kib")?,
            largest_kib: args.opt_value_from_str("--largest-kib")?,
            rewritten_percent: args.opt_value_from_str("--rewritten-percent")?.unwrap_or(10),
            passes: args.opt_value_from_str("--passes")?.unwrap_or(1),
            checkpoint: args.contains("--checkpoint"),
            lockstep: args.contains("--lockstep"),
            native: args.opt_value_from_str("--native")?.zip(args.opt_value_from_str("--cpus")?),
        };
        let unknown = args.finish();
        anyhow::ensure!(unknown.is_empty(), "unknown arguments: {unknown:?}");
        Ok(options)
    }

    fn heap(&self, rank: u64, ranks: u64) -> Heap {
        let kib = self.largest_kib.map_or(self.mean_kib, |largest| {
            sizes::heavy_tailed(self.seed, rank, ranks, self.mean_kib, largest)
        });
        Heap::new(fold(self.seed, rank), kib as usize * 1024, self.rewritten_percent)
    }
}

/// What is done for each page.
pub trait Work: Sync {
    /// As many pages as take a few milliseconds.
    const BATCH: u64;

    fn result(&self, input: &[u64; 8]) -> u64;
}

/// Sums over ranks. Addition does not care in which order they finish.
#[derive(Clone, Copy, Default)]
struct Total {
    digest: u64,
    pages: u64,
}

impl Total {
    fn add(&mut self, other: Self) {
        self.digest = self.digest.wrapping_add(other.digest);
        self.pages += other.pages;
    }

    fn encode(self) -> Vec<u8> {
        [self.digest, self.pages].map(u64::to_le_bytes).concat()
    }

    /// Any other message is a report of progress.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[digest, pages], []) = bytes.as_chunks() else { return None };
        Some(Self { digest: u64::from_le_bytes(digest), pages: u64::from_le_bytes(pages) })
    }

    fn print(self) {
        println!("answer {:016x}\nwork {}", self.digest, self.pages);
    }
}

pub fn run<W: Work>(options: &Options, work: &W) {
    if let Some((ranks, cpus)) = options.native {
        return run_natively(options, work, ranks, cpus);
    }
    let mut heap = options.heap(rank(), size());
    if options.checkpoint {
        tidewater::checkpoint();
    }
    // Large ranks would otherwise still be filling their heaps long after the small ones.
    agree(|| true);

    let mut tree = Tree::new();
    let mut report_at = 0.0;
    loop {
        let pages = if options.lockstep { heap.pages() } else { W::BATCH };
        (0..pages).for_each(|_| heap.visit(|input| work.result(input)));
        tidewater::progress(pages);
        tree.total.pages += pages;
        let is_done = |now| now >= options.deadline && heap.passes() >= options.passes;
        if options.lockstep {
            if agree(|| is_done(clock::now())) {
                break;
            }
            continue;
        }
        let now = clock::now();
        if is_done(now) {
            break;
        }
        tree.collect();
        if now >= report_at {
            tree.report();
            report_at = now + REPORT_EVERY_S;
        }
    }
    tree.finish(heap.digest());
}

/// Waits for every rank, and gives them all rank 0's verdict.
fn agree(verdict: impl FnOnce() -> bool) -> bool {
    if rank() > 0 {
        send(peer(0), &[]);
        return recv_from(peer(0)) == [1];
    }
    (1..size()).for_each(|other| drop(recv_from(peer(other))));
    let verdict = verdict();
    (1..size()).for_each(|other| send(peer(other), &[verdict.into()]));
    verdict
}

/// Ranks report to collectors, and collectors to rank 0.
struct Tree {
    unfinished_children: usize,
    total: Total,
}

impl Tree {
    fn new() -> Self {
        let others = if rank() < COLLECTORS { 1..size() } else { 0..0 };
        let children = others.filter(|&other| Self::parent(other) == rank());
        Self { unfinished_children: children.count(), total: Total::default() }
    }

    fn parent(rank: u64) -> u64 {
        if rank < COLLECTORS { 0 } else { rank % COLLECTORS }
    }

    fn report(&self) {
        if rank() > 0 {
            send(peer(Self::parent(rank())), &self.total.pages.to_le_bytes());
        }
    }

    fn collect(&mut self) {
        while self.unfinished_children > 0
            && let Some((_, message)) = tidewater::recv_timeout(Duration::ZERO)
        {
            self.take(&message);
        }
    }

    fn take(&mut self, message: &[u8]) {
        if let Some(total) = Total::decode(message) {
            self.total.add(total);
            self.unfinished_children -= 1;
        }
    }

    fn finish(mut self, digest: u64) {
        self.total.add(Total { digest, pages: 0 });
        while self.unfinished_children > 0 {
            self.take(&tidewater::recv().1);
        }
        match rank() {
            0 => self.total.print(),
            rank => send(peer(Self::parent(rank)), &self.total.encode()),
        }
    }
}

/// Each processor takes turns among its ranks, as on the cluster. None fills or frees memory while
/// another is timed, which would slow that one and make the cluster look better than it is.
fn run_natively<W: Work>(options: &Options, work: &W, ranks: u64, cpus: usize) {
    let cpus = cpus.min(ranks as usize);
    let all_ready = &Barrier::new(cpus);
    let do_ranks = |first: usize| {
        let mine = (first as u64..ranks).step_by(cpus);
        let mut heaps: Vec<_> = mine.map(|rank| options.heap(rank, ranks)).collect();
        let mut total = Total::default();
        all_ready.wait();
        let began_s = clock::thread_cpu_s();
        let mut is_early = true;
        while is_early || heaps.iter().any(|heap| heap.passes() < options.passes) {
            for heap in heaps.iter_mut().filter(|heap| is_early || heap.passes() < options.passes) {
                (0..W::BATCH).for_each(|_| heap.visit(|input| work.result(input)));
                total.pages += W::BATCH;
            }
            is_early = clock::thread_cpu_s() - began_s < NATIVE_S;
        }
        let cpu_s = clock::thread_cpu_s() - began_s;
        all_ready.wait();
        heaps.iter().for_each(|heap| total.add(Total { digest: heap.digest(), pages: 0 }));
        (total, cpu_s)
    };
    let (mut total, mut cpu_s) = (Total::default(), 0.0);
    thread::scope(|scope| {
        for handle in (0..cpus).map(|nth| scope.spawn(move || do_ranks(nth))).collect::<Vec<_>>() {
            let (part, part_s) = handle.join().expect("a rank does not panic");
            total.add(part);
            cpu_s += part_s;
        }
    });
    total.print();
    println!("work_cpu_s {cpu_s}");
}
