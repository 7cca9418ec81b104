//! Works on a [`Heap`] in every rank until a deadline, and prints the job's answer.
//!
//! Ranks report to a few collectors as they go, so those receive far more than the rest.
//! Rank 0 prints `answer DIGEST` and `work PAGES`. With `--native` there is no cluster, and it
//! also prints `work_cpu_s`, the CPU time of those pages alone.

use crate::{Heap, clock, noise::fold, sizes};
use anyhow::{Result, bail};
use pico_args::Arguments;
use std::{
    env, io,
    process::{Command, Stdio},
    time::Duration,
};
use tidewater::{peer, rank, recv_from, send, size};

const COLLECTORS: u64 = 4;
const REPORT_EVERY_S: f64 = 5.0;

/// How long each processor works in a native run, at least, so that its rate is a steady one.
const NATIVE_S: f64 = 1.5;

/// How many heaps each processor holds at once in a native run: a fleet's job fits no one machine.
const NATIVE_HEAPS: usize = 256;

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
    /// Each pass reads all of the inputs.
    sweep: bool,
    /// Every rank sleeps through every other spell of this many seconds, counted from `since`.
    naps_s: Option<f64>,
    since: f64,
    /// Every rank only holds its heap, and sleeps until the deadline.
    asleep: bool,
    /// The ranks to do without a cluster, and the processors to do them on.
    native: Option<(u64, u64)>,
    /// Which of those processors this process is.
    part: Option<u64>,
}

impl Options {
    pub fn parse(mut args: Arguments) -> Result<Self> {
        let mut seconds = |flag| args.opt_value_from_str(flag).map(|it| it.unwrap_or(0.0));
        let options = Self {
            deadline: seconds("--until")? + seconds("--plus")?,
            since: seconds("--since")?,
            naps_s: args.opt_value_from_str("--naps")?,
            seed: args.value_from_str("--seed")?,
            mean_kib: args.value_from_str("--mean-kib")?,
            largest_kib: args.opt_value_from_str("--largest-kib")?,
            rewritten_percent: args.opt_value_from_str("--rewritten-percent")?.unwrap_or(10),
            passes: args.opt_value_from_str("--passes")?.unwrap_or(1),
            checkpoint: args.contains("--checkpoint"),
            asleep: args.contains("--asleep"),
            lockstep: args.contains("--lockstep"),
            sweep: args.contains("--sweep"),
            native: args.opt_value_from_str("--native")?.zip(args.opt_value_from_str("--cpus")?),
            part: args.opt_value_from_str("--part")?,
        };
        let unknown = args.finish();
        anyhow::ensure!(unknown.is_empty(), "unknown arguments: {unknown:?}");
        Ok(options)
    }

    fn heap(&self, rank: u64, ranks: u64) -> Heap {
        let kib = self.largest_kib.map_or(self.mean_kib, |largest| {
            sizes::heavy_tailed(self.seed, rank, ranks, self.mean_kib, largest)
        });
        let heap = Heap::new(fold(self.seed, rank), kib as usize * 1024, self.rewritten_percent);
        if self.sweep { heap.sweeping() } else { heap }
    }
}

/// What is done for each page.
pub trait Work {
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

pub fn run<W: Work>(options: &Options, work: &W) -> Result<()> {
    match (options.native, options.part) {
        (Some((ranks, cpus)), None) => run_natively(cpus.min(ranks))?,
        (Some((ranks, cpus)), Some(part)) => {
            let mine = Vec::from_iter((part..ranks).step_by(cpus as usize));
            let (mut total, mut cpu_s) = (Total::default(), 0.0);
            for lot in mine.chunks(NATIVE_HEAPS) {
                let heaps = lot.iter().map(|&rank| options.heap(rank, ranks)).collect();
                cpu_s += run_lot(options, work, heaps, &mut total);
            }
            println!("{} {} {cpu_s}", total.digest, total.pages);
        }
        (None, _) => run_rank(options, work),
    }
    Ok(())
}

fn run_rank<W: Work>(options: &Options, work: &W) {
    let mut heap = options.heap(rank(), size());
    if options.checkpoint {
        tidewater::checkpoint();
    }
    // Large ranks would otherwise still be filling their heaps long after the small ones.
    agree(|| true);
    if options.asleep {
        clock::sleep_until(options.deadline);
    }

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
        if let Some(spell_s) = options.naps_s {
            let spell = ((now - options.since) / spell_s).floor();
            if spell % 2.0 == 1.0 {
                clock::sleep_until(options.deadline.min(options.since + (spell + 1.0) * spell_s));
            }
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
pub fn agree(verdict: impl FnOnce() -> bool) -> bool {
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

/// One process for each processor. Threads of one process would queue for the allocator, which
/// would halve the native rate and make the cluster look better than it is.
fn run_natively(cpus: u64) -> Result<()> {
    let start = |part: u64| {
        let mut command = Command::new(env::current_exe()?);
        command.args(env::args_os().skip(1)).args(["--part", &part.to_string()]);
        command.stdout(Stdio::piped()).spawn()
    };
    let (mut total, mut cpu_s) = (Total::default(), 0.0);
    for child in (0..cpus).map(start).collect::<io::Result<Vec<_>>>()? {
        let printed = String::from_utf8(child.wait_with_output()?.stdout)?;
        let [digest, pages, part_s] = *printed.split_whitespace().collect::<Vec<_>>() else {
            bail!("a part of the native run failed");
        };
        total.add(Total { digest: digest.parse()?, pages: pages.parse()? });
        cpu_s += part_s.parse::<f64>()?;
    }
    total.print();
    println!("work_cpu_s {cpu_s}");
    Ok(())
}

/// Takes turns among its heaps, as a worker does. Returns the CPU time of their pages.
fn run_lot<W: Work>(options: &Options, work: &W, mut heaps: Vec<Heap>, total: &mut Total) -> f64 {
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
    heaps.iter().for_each(|heap| total.add(Total { digest: heap.digest(), pages: 0 }));
    cpu_s
}
