//! `witness talk STEPS` or `witness spin`: the load of `cargo xtask faults`, which judges it.
//! `witness talk-childless STEPS` never spawns, as a job that recovers as a whole cannot.
//! `witness talk-in-step STEPS` also waits for its neighbour in each step, and spawns only in the last quarter.
//! With `stay` after its steps, a talker spawns more often, and no rank exits.
//! `witness task` prints `began INDEX VALUE`, sleeps, and prints `ended INDEX VALUE`. Each birth draws another value.
//! `witness race STEPS` is for a rank with `--cpus`. Its OS threads race to take the steps, and it keeps no beacon.
//!
//! Every other rank keeps a [`Beacon`] for the harness to read from outside, and first prints
//! `beacon ADDRESS`. One that spins prints no more. One that talks folds the clock, randomness, arrival
//! order and timeouts into a state that decides all that it does, and prints what that was:
//!
//! ```text
//! step N BEFORE AFTER     sent TO VALUE       got FROM VALUE      torn WHAT
//! spawned ID SEED         joined ID VALUE     child SEED VALUE    homes ADDRESS…      done
//! ```
//!
//! Rank 2 also keeps rewriting a sparse file that is too large for an armed build's memory, and leaves it behind. Each
//! MiB of it then begins with the state that `filed VALUE` gives.

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};
use test_programs::{arg, mix, pattern};
use tidewater::port::{FIRST_FREE, Port};
use tidewater::{JoinHandle, ThreadId, peer, rank, size};

const IN_STEP: Port = Port(FIRST_FREE);
const PAGE_WORDS: usize = 512;
/// This rank's heap is large enough for huge pages.
const LARGE_RANK: u64 = 4;
const LARGE_PAGES: usize = 4700;
const FILE_MIB: usize = 8;
/// The beacon's unit of time is 2^14 cycles. A stint lasts under 2^15 of those, about 0.2 s.
const UNIT_BITS: u32 = 14;
const STINT_UNITS: u64 = 1 << 15;
/// The first word of a message that is not a value.
const FAREWELL: u64 = u64::MAX;

/// The cycle counter escapes the log, so it tells when a copy really ran. Nothing else depends on it.
#[repr(C, align(64))]
struct Beacon {
    magic: AtomicU64,
    /// When this stint began, and in the low 16 bits how much later the thread last ran.
    stint: AtomicU64,
    /// The step at which this stint began. It shows where a restore went back to, however quickly
    /// the replay then catches up.
    first_step: AtomicU64,
    /// The last step whose `checkpoint()` has returned, and the state that it saved.
    saved_step: AtomicU64,
    saved_state: [AtomicU64; 2],
    step: AtomicU64,
}

static BEACON: Beacon = Beacon {
    magic: AtomicU64::new(0),
    stint: AtomicU64::new(0),
    first_step: AtomicU64::new(0),
    step: AtomicU64::new(0),
    saved_step: AtomicU64::new(0),
    saved_state: [const { AtomicU64::new(0) }; 2],
};

impl Beacon {
    fn address(&self) -> u64 {
        std::ptr::from_ref(self) as u64
    }

    fn light(&self) {
        self.beat();
        self.magic.store(self.address(), SeqCst);
        println!("beacon {}", self.address());
    }

    fn beat(&self) {
        // SAFETY: every x86-64 processor has the instruction.
        let now = unsafe { std::arch::x86_64::_rdtsc() } >> UNIT_BITS;
        let began = self.stint.load(SeqCst) >> 16;
        let age = now.saturating_sub(began);
        if age >= STINT_UNITS {
            self.first_step.store(self.step.load(SeqCst), SeqCst);
        }
        self.stint.store(if age < STINT_UNITS { began << 16 | age } else { now << 16 }, SeqCst);
    }

    /// The state goes into the slot that is not in use, which the step's low bit then names.
    fn note_saved(&self, step: u64, state: u64) {
        let slot = !self.saved_step.load(SeqCst) & 1;
        self.saved_state[slot as usize].store(state, SeqCst);
        self.saved_step.store(step << 1 | slot, SeqCst);
    }
}

struct Talker {
    state: u64,
    heap: Vec<u64>,
    versions: Vec<u64>,
    /// What each MiB of the file begins with.
    filed: [u64; FILE_MIB],
    child: Option<JoinHandle<u64>>,
    /// The beacons of the ranks that have sent their last message.
    homes: Vec<u64>,
    /// Rank 0 has sent the empty message that lets this one exit.
    dismissed: bool,
}

impl Talker {
    fn stir(&mut self, value: u64) -> u64 {
        self.state = mix(self.state, value);
        self.state
    }

    fn step(&mut self, step: u64) {
        let before = self.state;
        BEACON.step.store(step, SeqCst);
        BEACON.beat();
        self.stir(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64);
        let dice = self.stir(rand::random());
        self.rewrite_heap();
        if rank() == 2 && step.is_multiple_of(3) {
            self.rewrite_file((dice >> 24) as usize % FILE_MIB);
        }
        self.send(dice % size());
        while let Some((from, bytes)) = tidewater::recv_timeout(Duration::from_millis(10)) {
            self.take(from, &bytes);
        }
        if (dice >> 8).is_multiple_of(if stays() { 4 } else { 24 }) && may_spawn(step) {
            self.join();
            let child = tidewater::spawn(child, dice).unwrap();
            println!("spawned {} {dice}", child.id().as_u64());
            self.child = Some(child);
        }
        if mode() == "talk-in-step" {
            self.keep_in_step();
        }
        self.stir(step);
        // One rank in three leaves its checkpoints to the runtime.
        if rank() % 3 != 2 && (dice >> 16).is_multiple_of(6) {
            tidewater::checkpoint();
            BEACON.note_saved(step, self.state);
        }
        BEACON.beat();
        println!("step {step} {before} {}", self.state);
        tidewater::progress(1);
        std::thread::sleep(Duration::from_millis(30));
    }

    fn keep_in_step(&mut self) {
        IN_STEP.send(peer((rank() + 1) % size()), &self.state.to_le_bytes()).unwrap();
        let (_, bytes) = IN_STEP.recv(Some(peer((rank() + size() - 1) % size())), None).unwrap();
        self.stir(u64::from_le_bytes(bytes.try_into().unwrap()));
    }

    fn rewrite_heap(&mut self) {
        let pages = self.heap.chunks_mut(PAGE_WORDS).zip(&mut self.versions);
        for (nth, (page, version)) in pages.enumerate() {
            if [page[0], page[PAGE_WORDS - 1]] != [*version; 2] {
                println!("torn page {nth}");
            }
            if mix(self.state, nth as u64).is_multiple_of(64) {
                page.fill(self.state);
                *version = self.state;
            }
        }
    }

    fn rewrite_file(&mut self, mib: usize) {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open("file")
            .unwrap();
        let (at, mut found) = ((mib as u64) << 20, [0; 8]);
        file.set_len((FILE_MIB as u64) << 20).unwrap();
        file.read_exact_at(&mut found, at).unwrap();
        if u64::from_le_bytes(found) != std::mem::replace(&mut self.filed[mib], self.state) {
            println!("torn file {mib}");
        }
        file.write_all_at(&self.state.to_le_bytes(), at).unwrap();
    }

    fn send(&mut self, to: u64) {
        let value = self.stir(to) >> 1;
        tidewater::send(peer(to), &[&value.to_le_bytes()[..], &padding(value)].concat());
        println!("sent {to} {value}");
    }

    fn take(&mut self, from: ThreadId, bytes: &[u8]) {
        BEACON.beat();
        let Some((value, rest)) = bytes.split_first_chunk() else { return self.dismissed = true };
        match u64::from_le_bytes(*value) {
            FAREWELL => self.homes.push(u64::from_le_bytes(rest.try_into().unwrap())),
            value if rest == padding(value) => {
                println!("got {} {value}", from.as_u64());
                self.stir(value);
            }
            value => println!("torn message {value}"),
        }
    }

    fn join(&mut self) {
        let Some(child) = self.child.take() else { return };
        let (id, value) = (child.id().as_u64(), child.join().unwrap());
        println!("joined {id} {value}");
        self.stir(value);
    }

    fn finish(mut self) {
        self.join();
        let farewell = [FAREWELL, BEACON.address()].map(u64::to_le_bytes);
        (0..size()).for_each(|to| tidewater::send(peer(to), farewell.as_flattened()));
        while self.homes.len() < size() as usize {
            let (from, bytes) = tidewater::recv();
            self.take(from, &bytes);
        }
        if rank() == 0 {
            if may_spawn(arg(2)) {
                survey_homes(&self.homes);
            }
            (1..size()).for_each(|to| tidewater::send(peer(to), &[]));
        } else if !self.dismissed {
            tidewater::recv_from(peer(0));
        }
        if rank() == 2 {
            (0..FILE_MIB).for_each(|mib| self.rewrite_file(mib));
            println!("filed {}", self.state);
        }
        println!("done");
        while stays() {
            std::thread::sleep(Duration::from_secs(1));
        }
    }
}

/// Only a thread that computes has its pages promoted, so the large rank also checks a heap, and changes a little of it.
fn spin() -> ! {
    let pages = if rank() == LARGE_RANK { LARGE_PAGES } else { 1 };
    let (mut heap, mut versions) = (vec![[1; PAGE_WORDS]; pages], vec![1; pages]);
    for version in 2.. {
        (0..1 << 24).for_each(|_| BEACON.beat());
        for (page, version) in black_box(&heap).iter().zip(&versions) {
            assert_eq!([page[0], page[PAGE_WORDS - 1]], [*version; 2], "a page is torn");
        }
        let nth = mix(version, 0) as usize % pages;
        (heap[nth], versions[nth]) = ([version; PAGE_WORDS], version);
    }
    unreachable!("its job is cancelled first")
}

fn mode() -> String {
    std::env::args().nth(1).unwrap()
}

fn stays() -> bool {
    std::env::args().nth(3).is_some_and(|word| word == "stay")
}

fn may_spawn(step: u64) -> bool {
    mode() == "talk" || (mode() == "talk-in-step" && 4 * step > 3 * arg(2))
}

/// One message in 64 takes several packets.
fn padding(value: u64) -> Vec<u8> {
    pattern(value, if value.is_multiple_of(64) { 200_000 } else { value as usize % 200 })
}

/// Its heap must start as zeros, and stay its own.
fn child(seed: u64) -> u64 {
    let mut heap = black_box(vec![0; 8 << 10 << (seed % 8)]);
    let marks = (0..heap.len()).step_by(heap.len() / 16);
    let was_clean = marks.clone().all(|at| std::mem::replace(&mut heap[at], seed) == 0);
    std::thread::sleep(Duration::from_millis(seed % 400));
    if !was_clean || marks.into_iter().any(|at| black_box(&heap)[at] != seed) {
        println!("torn heap {seed}");
    }
    let value = rand::random();
    println!("child {seed} {value}");
    value
}

fn probe((): ()) -> u64 {
    tidewater::send(peer(0), &[]);
    tidewater::recv();
    BEACON.address()
}

/// Threads that live at one time must have homes of their own, whatever the job has been through.
/// The directory itself checks that each reserved address has a thread, and the harness that no joined thread lives on.
fn survey_homes(ranks: &[u64]) {
    let probes = Vec::from_iter((0..2 * size()).map(|_| tidewater::spawn(probe, ()).unwrap()));
    probes.iter().for_each(|probe| drop(tidewater::recv_from(probe.id())));
    probes.iter().for_each(|probe| tidewater::send(probe.id(), &[]));
    let mut homes = Vec::from_iter(probes.into_iter().map(|probe| probe.join().unwrap()));
    homes.extend(ranks);
    homes.sort();
    println!("homes {}", Vec::from_iter(homes.iter().map(u64::to_string)).join(" "));
}

fn task() {
    let index = std::env::var("TIDEWATER_INDEX").map_or(0, |it| it.parse::<u64>().unwrap());
    let value = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    println!("began {index} {value}");
    if index % 2 == 1 {
        tidewater::checkpoint();
    }
    std::thread::sleep(Duration::from_secs(index % 3));
    println!("ended {index} {value}");
}

/// Each OS thread counts its stores to a heap that all share, so a checkpoint or a move that misses one is seen.
fn race(steps: u64) {
    const THREADS: usize = 3;
    const PAGES: usize = 512;
    let heap = Vec::from_iter((0..PAGES * PAGE_WORDS).map(|_| AtomicU64::new(0)));
    let story = std::sync::Mutex::new((0, 0, File::create("raced").expect("it can be made")));
    let run = |me: usize| {
        let (mut stores, mut seen) = (0, 0);
        loop {
            for _ in 0..200_000 {
                seen = mix(seen, stores);
                let page = &heap[(seen >> 32) as usize % PAGES * PAGE_WORDS..];
                page[me].fetch_add(1, SeqCst);
                (stores, seen) = (stores + 1, seen ^ page[(me + 1) % THREADS].load(SeqCst));
            }
            let counted: u64 =
                heap.iter().skip(me).step_by(PAGE_WORDS).map(|it| it.load(SeqCst)).sum();
            if counted != stores {
                println!("torn heap {counted} {stores}");
            }
            std::thread::sleep(Duration::from_millis(100));
            let (step, state, file) = &mut *story.lock().expect("none panics");
            if *step == steps {
                return;
            }
            let after = 1 | mix(
                *state,
                seen ^ SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_nanos() as u64),
            );
            *step += 1;
            println!("step {step} {state} {after}");
            *state = after;
            if step.is_multiple_of(16) || *step == steps {
                let write = |mib: u64| file.write_all_at(&state.to_le_bytes(), mib << 20);
                (0..FILE_MIB as u64).try_for_each(write).expect("it has room");
            }
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|me| _ = scope.spawn(move || run(me))));
    println!("filed {}\ndone", story.lock().expect("none panics").1);
}

fn main() {
    test_programs::use_native_counter();
    tidewater::main(|| {
        if mode() == "task" {
            return task();
        }
        if mode() == "race" {
            return race(arg(2));
        }
        BEACON.light();
        if mode() == "spin" {
            spin();
        }
        let pages = if rank() == LARGE_RANK { LARGE_PAGES } else { 32 << (rank() % 4 * 2) };
        let (heap, versions) = (vec![1; pages * PAGE_WORDS], vec![1; pages]);
        let mut talker = Talker {
            state: 0,
            heap,
            versions,
            filed: [0; _],
            child: None,
            homes: Vec::new(),
            dismissed: false,
        };
        (1..=arg(2)).for_each(|step| talker.step(step));
        talker.finish();
    })
}
