//! Drives real worker processes through `host`, playing the part of their nodes.

pub mod programs;

use bytes::Bytes;
use rand::{Rng, seq::IteratorRandom};
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tidewater_model::*;
use tidewater_protocol::wire::control::{Mark, Stream};
use tidewater_protocol::wire::worker::*;
use tidewater_worker::host::{Checksums, JobFile, Sender, Setup, Worker};
use tokio::sync::mpsc;

pub const PATIENCE: Duration = Duration::from_secs(120);
pub const FIRST: ThreadId = ThreadId(0);

/// A job, and how its workers are run.
pub struct Plan {
    pub program: PathBuf,
    pub job: Job,
    pub inputs: Vec<PathBuf>,
    pub runners: usize,
    pub timer_slack: Duration,
    pub tracked: bool,
    /// No thread is granted more.
    pub quota_bytes: u64,
    /// A request for more than this gets no answer.
    pub unanswered_bytes: u64,
}

impl Plan {
    pub fn new(program: PathBuf, args: &[&str]) -> Self {
        let footprint =
            tidewater_worker::program::inspect(&std::fs::read(&program).unwrap()).unwrap();
        let spec = JobSpec {
            recovery: Default::default(),
            has_remote_inputs: false,
            cpus: 1,
            publishes: false,
            name: "program".into(),
            program: Digest([0; 32]),
            args: args.iter().map(|arg| arg.to_string()).collect(),
            env: [].into(),
            inputs: [].into(),
            ranks: 1,
            memory_cap_bytes: None,
            checkpoint_every: None,
        };
        let job = Job {
            id: JobId(1),
            tenant: TenantId(1),
            spec,
            seed: tidewater_seed::rng().random(),
            cpu: CpuNeed::Kind(tidewater_worker::probe().cpu.kind),
            birth_bytes: footprint.birth_bytes,
            home_bytes: footprint.home_bytes,
            behaviour: Behaviour::CURRENT,
            task: None,
            machine_bytes: None,
            storage_bytes: None,
            reserved_bytes: 0,
        };
        Self {
            program,
            job,
            inputs: Vec::new(),
            runners: 2,
            timer_slack: Duration::ZERO,
            tracked: true,
            quota_bytes: u64::MAX,
            unanswered_bytes: u64::MAX,
        }
    }

    pub fn ranks(mut self, ranks: u64) -> Self {
        self.job.spec.ranks = ranks;
        self
    }

    /// Starts two workers, with every rank in the first.
    pub fn start(self) -> Rig {
        let mut rig = self.start_empty();
        (0..rig.plan.job.spec.ranks).for_each(|rank| rig.give_birth(ThreadId(rank), 0));
        rig
    }

    pub fn start_empty(self) -> Rig {
        let (tell, heard) = mpsc::unbounded_channel();
        let file = |path: &PathBuf| JobFile {
            path: path.clone(),
            checksums: Checksums::of(&std::fs::read(path).unwrap()),
        };
        let (program, inputs) = (file(&self.program), Vec::from_iter(self.inputs.iter().map(file)));
        let workers = [0, 1].map(|place| {
            let setup = Setup {
                owner: None,
                remote: None,
                late: None,
                exe: env!("CARGO_BIN_EXE_tidewater-worker").into(),
                job: &self.job,
                program: &program,
                inputs: &inputs,
                runners: self.runners,
                timer_slack: self.timer_slack,
                short_slices: true,
                spares_counter: false,
                arbiter: None,
                backlogs: Default::default(),
            };
            let spawn = if self.tracked { Worker::spawn } else { Worker::spawn_untracked };
            let (worker, sender, mut receiver) = spawn(setup).unwrap();
            worker.set_lease(Duration::MAX);
            let tell = tell.clone();
            tokio::spawn(async move {
                while let Some(message) = receiver.recv().await {
                    let _ = tell.send(Some((place, message)));
                }
                let _ = tell.send(None);
            });
            (worker, sender)
        });
        Rig {
            plan: self,
            workers,
            heard,
            threads: BTreeMap::new(),
            next_address: EXTENT_SPACE.start,
        }
    }
}

pub struct Rig {
    pub plan: Plan,
    workers: [(Worker, Sender); 2],
    heard: mpsc::UnboundedReceiver<Option<(usize, FromWorker)>>,
    pub threads: BTreeMap<ThreadId, Seen>,
    next_address: u64,
}

/// What a node would know of one thread.
#[derive(Default)]
pub struct Seen {
    pub place: usize,
    epoch: Epoch,
    pub extents: Vec<Extent>,
    pub charge_bytes: u64,
    pub needs: u64,
    pub is_unanswered: bool,
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
    pub files: BTreeMap<String, Vec<u8>>,
    /// All its streams together, against which a replay's output is checked.
    output: Vec<u8>,
    log: Vec<u8>,
    pub exit: Option<Exit>,
    pub faults: u64,
    /// The page that it is parked for.
    fault: Option<std::ops::Range<u64>>,
    arriving: bool,
    moving: bool,
    /// For each freeze that is not yet answered, whether the test wants the capture.
    freezes: VecDeque<bool>,
    capture: Option<Capture>,
    /// `Prepared`, `Started` and `Dropped` that are still to come.
    owed: u32,
}

impl Seen {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into()
    }

    pub fn complaints(&self) -> String {
        String::from_utf8_lossy(&self.stderr).into()
    }
}

/// A copy of a thread's pages, kept up to date from scans alone.
#[derive(Default)]
pub struct Pages {
    present: PageSet,
    contents: BTreeMap<u64, Vec<u8>>,
}

impl Rig {
    pub fn worker(&self, place: usize) -> &Worker {
        &self.workers[place].0
    }

    pub fn first(&self) -> &Seen {
        &self.threads[&FIRST]
    }

    fn seen(&mut self, id: ThreadId) -> &mut Seen {
        self.threads.get_mut(&id).unwrap()
    }

    fn tell(&mut self, place: usize, id: ThreadId, command: Command) {
        let answered = matches!(
            command,
            Command::Birth { .. } | Command::Prepare { .. } | Command::Land { .. } | Command::Drop
        );
        self.seen(id).owed += u32::from(answered);
        self.workers[place].1.send(ToWorker::Thread(id, command));
    }

    async fn ask(&mut self, place: usize, id: ThreadId, command: Command) {
        self.tell(place, id, command);
        self.until(|rig| rig.threads[&id].owed == 0).await;
    }

    fn reserve(&mut self, len: u64) -> Extent {
        let base = self.next_address.next_multiple_of(len);
        self.next_address = base + len;
        Extent { base, len }
    }

    pub fn give_birth(&mut self, id: ThreadId, place: usize) {
        let extents = vec![self.reserve(self.plan.job.home_bytes)];
        self.threads.insert(id, Seen { place, extents: extents.clone(), ..Seen::default() });
        self.tell(
            place,
            id,
            Command::Birth {
                epoch: Epoch(0),
                extents,
                parent: None,
                progress: None,
                replay: None,
                stop: None,
            },
        );
    }

    pub async fn until(&mut self, done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !done(self) {
            assert!(
                self.hear(deadline).await,
                "gave up waiting; it said: {}",
                self.first().complaints()
            );
        }
    }

    pub async fn pass(&mut self, time: Duration) {
        let deadline = Instant::now() + time;
        while Instant::now() < deadline && self.hear(deadline).await {}
    }

    /// Returns false at the deadline.
    async fn hear(&mut self, deadline: Instant) -> bool {
        let Ok(heard) = tokio::time::timeout_at(deadline.into(), self.heard.recv()).await else {
            return false;
        };
        match heard.flatten().expect("a worker died") {
            (_, FromWorker::LinkClosed(_)) => panic!("no worker is given a link here"),
            (place, FromWorker::Thread(id, event)) => self.answer(place, id, event),
            (_, FromWorker::MailWant(_) | FromWorker::MailWish { .. }) => {
                panic!("the room for mail has no limit")
            }
            (_, FromWorker::Mail(packets)) => {
                for packet in packets {
                    if let Some(seen) = self.threads.get(&packet.to).filter(|seen| !seen.moving) {
                        self.workers[seen.place].1.send(ToWorker::Mail(vec![packet]));
                    }
                }
            }
        }
        true
    }

    fn answer(&mut self, place: usize, id: ThreadId, event: Event) {
        let Plan { quota_bytes, unanswered_bytes, .. } = self.plan;
        let seen = self.seen(id);
        let replies = match event {
            Event::Broken(reason) => panic!("thread {id} broke: {reason}"),
            Event::OutOfMappings => panic!("thread {id} could not land"),
            Event::Prepared | Event::Dropped => return seen.owed -= 1,
            Event::Started { charge_bytes, final_bytes, .. } => {
                let charge_bytes = charge_bytes.max(final_bytes.unwrap_or(0));
                return (seen.owed, seen.charge_bytes) = (seen.owed - 1, charge_bytes);
            }
            Event::Frozen(capture) => {
                seen.extents.retain(|extent| !capture.unused.contains(extent));
                seen.log.resize(seen.log.len().max(capture.log_end as usize), 0);
                return seen.capture = Some(capture).filter(|_| seen.freezes.pop_front().unwrap());
            }
            Event::Part(part) => {
                if let Some(Capture { record, rest_bytes, .. }) = &mut seen.capture {
                    *rest_bytes -= part.len() as u64;
                    *record = [&record[..], &part].concat().into();
                }
                return self.tell(place, id, Command::NextPart);
            }
            Event::Fault { wanted, .. } => {
                return (seen.fault, seen.faults) = (Some(wanted), seen.faults + 1);
            }
            Event::Whole { .. } => return seen.arriving = false,
            Event::Shrunk { charge_bytes } => return seen.charge_bytes = charge_bytes,
            Event::Exited { exit, .. } => return seen.exit = Some(exit),
            // The thread asks again wherever it lands.
            _ if seen.moving || seen.place != place => return,
            Event::Drained | Event::Watermarks(_) => return,
            Event::Mail { .. } | Event::Replayed | Event::NoRoom { .. } => return,
            Event::Vote => Vec::new(),
            Event::Reached { .. } | Event::WantRound { .. } | Event::Veto(_) => {
                panic!("no job is coupled here")
            }
            Event::ShowsFiles { .. } => Vec::new(),
            Event::Chunks(_) => panic!("these programs write no large file"),
            Event::Stopped { .. }
            | Event::CaughtUp { .. }
            | Event::ReplayWaits
            | Event::OutputFlushed { .. }
            | Event::FilesRemade => {
                panic!("no thread is stopped here")
            }
            Event::Need(Need::Files) => vec![Command::FilesRecorded],
            Event::Spawn { .. }
            | Event::LoanSpent { .. }
            | Event::LoanReturned
            | Event::Need(Need::Child | Need::Loan(_)) => panic!("these programs do not spawn"),
            Event::Log { from, bytes } => {
                let range = from as usize..from as usize + bytes.len();
                seen.log.resize(seen.log.len().max(range.end), 0);
                seen.log[range.clone()].copy_from_slice(&bytes);
                vec![Command::Logged(range.end as u64)]
            }
            // It will be moved or checkpointed next, and then ask again if need be.
            Event::WantSave { .. } if seen.arriving || seen.freezes.contains(&true) => return,
            Event::WantSave { .. } => {
                seen.freezes.push_back(false);
                vec![Command::Freeze(Purpose::Checkpoint), Command::Thaw, Command::Saved]
            }
            Event::Output(chunk) => {
                let known = &seen.output[chunk.offset as usize..];
                let (old, new) = chunk.bytes.split_at(known.len().min(chunk.bytes.len()));
                assert_eq!(old, &known[..old.len()], "a replay wrote something else");
                seen.output.extend(new);
                match chunk.stream {
                    Stream::Stdout => seen.stdout.extend(new),
                    Stream::Stderr => seen.stderr.extend(new),
                    Stream::EmptyFile(name) => drop(seen.files.insert(name, Vec::new())),
                    Stream::File(name) => seen.files.entry(name).or_default().extend(new),
                    Stream::Mode(..)
                    | Stream::Modified(..)
                    | Stream::EmptyFolder(_)
                    | Stream::Change(_)
                    | Stream::ChangedAt(..)
                    | Stream::ReadAt(..)
                    | Stream::Link(_) => {}
                    Stream::Spans(_) | Stream::Length(..) => panic!("no file is large here"),
                    Stream::Captured | Stream::Commit(_) => {}
                    Stream::Rollback(_) | Stream::Close(_) => panic!("no wide thread is lost here"),
                    Stream::Restart | Stream::Kept(..) => panic!("no thread is stopped here"),
                }
                vec![Command::Stored(Mark::default().after(&seen.output))]
            }
            Event::Need(Need::Memory { charge_bytes, .. }) if charge_bytes > unanswered_bytes => {
                return seen.is_unanswered = true;
            }
            Event::Need(Need::Memory { charge_bytes, .. }) if charge_bytes > quota_bytes => {
                vec![Command::Memory(Err("the quota is used up".into()))]
            }
            Event::Need(Need::Memory { charge_bytes, .. }) => {
                (seen.charge_bytes, seen.needs) = (charge_bytes, seen.needs + 1);
                vec![Command::Memory(Ok(()))]
            }
            Event::Need(Need::Regain { charge_bytes }) => {
                seen.charge_bytes = charge_bytes;
                vec![Command::Memory(Ok(()))]
            }
            Event::Need(Need::Extent { len }) => {
                let extent = self.reserve(len);
                self.seen(id).extents.push(extent);
                vec![Command::Extents(self.seen(id).extents.clone())]
            }
        };
        replies.into_iter().for_each(|reply| self.tell(place, id, reply));
    }

    pub fn has_finished(&self) -> bool {
        self.threads.values().rev().all(|seen| seen.exit.is_some())
    }

    pub async fn finish(mut self) -> Self {
        self.until(Self::has_finished).await;
        self
    }

    /// Waits for the end, which must be a good one, and returns what the first thread printed.
    pub async fn succeed(self) -> String {
        let rig = self.finish().await;
        for seen in rig.threads.values() {
            assert_eq!(seen.exit, Some(Exit { status: 0, reason: None }), "{}", seen.complaints());
        }
        rig.first().text()
    }

    async fn freeze(&mut self, id: ThreadId, purpose: Purpose) -> Capture {
        let seen = self.seen(id);
        seen.freezes.push_back(true);
        seen.moving = purpose == Purpose::Move;
        let place = seen.place;
        self.tell(place, id, Command::Freeze(purpose));
        self.until(|rig| rig.threads[&id].capture.as_ref().is_some_and(|it| it.rest_bytes == 0))
            .await;
        self.seen(id).capture.take().unwrap()
    }

    /// Copies what a scan says has changed, or everything if this is the first, and returns the set.
    pub fn update(&self, id: ThreadId, pages: &mut Pages) -> PageSet {
        let seen = &self.threads[&id];
        let memory = self.worker(seen.place).memory(None);
        let scan = memory.scan(if seen.exit.is_some() { &[] } else { &seen.extents }).unwrap();
        let changed = if pages.contents.is_empty() { scan.present.clone() } else { scan.written };
        let mut bytes = vec![0; changed.bytes() as usize];
        memory.read(&changed, &mut bytes).unwrap();
        pages
            .contents
            .extend(addresses(&changed).zip(bytes.chunks(PAGE_BYTES as usize).map(Vec::from)));
        pages.present = scan.present;
        changed
    }

    fn fill(&self, place: usize, set: &PageSet, pages: &Pages) {
        let contents: Vec<_> =
            addresses(set).map(|address| &pages.contents[&address][..]).collect();
        self.worker(place).memory(None).fill(set, &contents.concat(), &PageSet::default()).unwrap();
    }

    pub async fn prepare(&mut self, id: ThreadId, place: usize) {
        let extents = self.seen(id).extents.clone();
        self.ask(place, id, Command::Prepare { extents, huge: PageSet::default() }).await;
    }

    /// Moves a thread to the other worker, after some rounds of copying while it runs.
    pub async fn move_thread(&mut self, id: ThreadId, live_rounds: u32) {
        self.until(|rig| rig.threads[&id].owed == 0).await;
        let (from, mut pages) = (self.seen(id).place, Pages::default());
        for _ in 0..live_rounds {
            let changed = self.update(id, &mut pages);
            self.prepare(id, 1 - from).await;
            // A checkpoint may have freed an extent meanwhile.
            let still_its_own: PageSet =
                self.seen(id).extents.iter().map(|extent| extent.range()).collect();
            self.fill(1 - from, &changed.intersection(&still_its_own), &pages);
        }
        let capture = self.freeze(id, Purpose::Move).await;
        let changed = self.update(id, &mut pages);
        self.prepare(id, 1 - from).await;
        self.fill(1 - from, &changed, &pages);
        self.land(id, capture.record, pages.present, None).await;
    }

    /// Moves a thread with `pages`, which are brought up to date as a checkpoint's are.
    pub async fn move_by_changes(&mut self, id: ThreadId, pages: &mut Pages) {
        let (to, capture) = (1 - self.seen(id).place, self.freeze(id, Purpose::Move).await);
        self.update(id, pages);
        self.prepare(id, to).await;
        self.fill(to, &pages.present, pages);
        self.land(id, capture.record, pages.present.clone(), None).await;
    }

    /// Moves a thread over stale pages, and delivers the true ones afterwards: at first only those
    /// that it asks for, then the rest in random order. Returns them all.
    pub async fn move_ahead_of_pages(&mut self, id: ThreadId) -> Pages {
        self.until(|rig| rig.threads[&id].owed == 0).await;
        let (to, mut pages) = (1 - self.seen(id).place, Pages::default());
        let stale = self.update(id, &mut pages);
        self.prepare(id, to).await;
        let still_its_own: PageSet =
            self.seen(id).extents.iter().map(|extent| extent.range()).collect();
        self.fill(to, &stale.intersection(&still_its_own), &pages);
        let record = self.freeze(id, Purpose::Move).await.record;
        self.update(id, &mut pages);
        self.prepare(id, to).await;
        let (_, epoch, extents) = self.reseat(id).await;
        let (present, mut missing) = (pages.present.clone(), pages.present.clone());
        self.seen(id).arriving = !missing.is_empty();
        self.ask(
            to,
            id,
            Command::Land {
                is_planned: false,
                epoch,
                extents,
                record,
                present,
                missing: missing.clone(),
                replay: None,
                stop: None,
            },
        )
        .await;
        while !missing.is_empty() {
            let deadline = Instant::now() + Duration::from_micros(500);
            while self.seen(id).fault.is_none() && self.hear(deadline).await {}
            let next = match self.seen(id).fault.take() {
                Some(wanted) => missing.intersection(&PageSet::from_iter([wanted])),
                None => missing.chunks(64 * PAGE_BYTES).choose(&mut tidewater_seed::rng()).unwrap(),
            };
            self.fill(to, &next, &pages);
            missing = missing.difference(&next);
            self.tell(to, id, Command::Delivered(next));
        }
        self.until(|rig| !rig.threads[&id].arriving).await;
        pages
    }

    /// Takes the thread's place at the other worker, and drops the old copy.
    async fn land(&mut self, id: ThreadId, record: Bytes, present: PageSet, replay: Option<Bytes>) {
        let (place, epoch, extents) = self.reseat(id).await;
        self.ask(
            place,
            id,
            Command::Land {
                is_planned: false,
                epoch,
                extents,
                record,
                present,
                missing: PageSet::default(),
                replay,
                stop: None,
            },
        )
        .await;
    }

    async fn reseat(&mut self, id: ThreadId) -> (usize, Epoch, Vec<Extent>) {
        let place = self.seen(id).place;
        self.ask(place, id, Command::Drop).await;
        let seen = self.seen(id);
        (seen.place, seen.epoch, seen.moving) = (1 - place, seen.epoch.moved(), false);
        (seen.place, seen.epoch, seen.extents.clone())
    }

    /// Stops a thread's requests from being answered, as its node's death would, and returns the
    /// log that was confirmed from `offset` on.
    fn crash(&mut self, id: ThreadId, offset: u64) -> Option<Bytes> {
        let seen = self.seen(id);
        seen.moving = true;
        Some(seen.log[offset as usize..].to_vec().into())
    }

    /// Starts a thread again from its birth, in the other worker, with its log.
    pub async fn restore_from_birth(&mut self, id: ThreadId) {
        let replay = self.crash(id, 0);
        let (place, epoch, extents) = self.reseat(id).await;
        self.ask(
            place,
            id,
            Command::Birth { epoch, extents, parent: None, progress: None, replay, stop: None },
        )
        .await;
    }

    /// Checkpoints a thread into `pages`, lets it run on, and then rolls it back.
    pub async fn roll_back_after(&mut self, id: ThreadId, time: Duration, pages: &mut Pages) {
        let place = self.seen(id).place;
        let capture = self.freeze(id, Purpose::Checkpoint).await;
        self.update(id, pages);
        self.tell(place, id, Command::Thaw);
        self.tell(place, id, Command::Saved);
        self.pass(time).await;
        if self.seen(id).exit.is_none() {
            let replay = self.crash(id, capture.log_end);
            self.prepare(id, 1 - place).await;
            self.fill(1 - place, &pages.present, pages);
            self.land(id, capture.record, pages.present.clone(), replay).await;
        }
    }

    /// Moves threads at random instants until all have ended, and returns how many moves that took.
    pub async fn shuffle(&mut self) -> u64 {
        let (mut moves, mut rng) = (0, tidewater_seed::rng());
        while !self.has_finished() {
            let id = ThreadId(rng.random_range(0..self.plan.job.spec.ranks));
            let runs = self.seen(id).exit.is_none();
            if self.plan.tracked && tidewater_worker::probe().post_copy && rng.random_ratio(1, 8) {
                self.move_ahead_of_pages(id).await;
            } else {
                self.move_thread(id, rng.random_range(0..3)).await;
            }
            moves += u64::from(runs);
            std::thread::sleep(Duration::from_micros(rng.random_range(0..500)));
        }
        moves
    }
}

fn addresses(set: &PageSet) -> impl Iterator<Item = u64> {
    set.runs().iter().flat_map(|run| run.clone().step_by(PAGE_BYTES as usize))
}
