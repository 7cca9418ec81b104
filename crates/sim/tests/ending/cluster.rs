//! The state that is searched: a leader, its catalog and two nodes, wired as the drivers wire them.

use crate::guest::{Durable, Guest};
use tidewater_model::{
    Epoch, Exit, JobId, MIN_EXTENT_BYTES, NodeId, SessionId, ThreadId, ThreadKey,
};
use tidewater_protocol::custody::{self, Custody, Petition, Verdict};
use tidewater_protocol::directory::{Directory, Outcome};
use tidewater_protocol::ending::{self, Agent, Duties, Ending, Event, Obstacle, Phase, Saving};
use tidewater_protocol::entry::{Entry, Holder, Op, Seat};
use tidewater_protocol::wire::worker::Stop;

const JOB: JobId = JobId(1);
const NODES: usize = 2;
const FAILURE: Exit = Exit { status: 3, reason: None };

/// The second thread changes its files. The first has some if the job is cancelled, and otherwise exits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    Cancel,
    Failure,
    Success,
}

impl Cause {
    pub fn outcome(self) -> Outcome {
        match self {
            Self::Cancel => Outcome::Cancelled,
            Self::Failure => Outcome::RankFailed { rank: 0, exit: FAILURE },
            Self::Success => Outcome::Succeeded,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    BeginToEnd,
    Release,
    Start(usize),
    Sync(usize),
    Replay(usize),
    Show(usize),
    Save(usize),
    Deliver(usize),
    // The rest need never happen.
    Write(usize),
    Print(usize),
    Silence,
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    KillNode(usize),
    KillWorker(usize),
    NoRoom(usize),
    NewLeader,
    /// Until the next checkpoint.
    HoldersAway,
    /// A second `cancel`, and `cancel --force`.
    Hurry,
    Force,
}

impl Action {
    pub fn certain() -> impl Iterator<Item = Self> {
        let of_node =
            [Self::Start, Self::Sync, Self::Replay, Self::Show, Self::Save, Self::Deliver];
        let of_nodes = (0..NODES).flat_map(move |at| of_node.map(|action| action(at)));
        of_nodes.chain([Self::BeginToEnd, Self::Release])
    }

    pub fn possible(is_wide: bool) -> impl Iterator<Item = Self> {
        let faults = (0..NODES)
            .flat_map(|at| [Fault::KillNode(at), Fault::KillWorker(at), Fault::NoRoom(at)]);
        let faults = faults
            .chain([Fault::NewLeader, Fault::HoldersAway, Fault::Hurry, Fault::Force])
            .map(Self::Fault);
        let changes =
            (usize::from(!is_wide)..NODES).flat_map(|at| [Self::Write(at), Self::Print(at)]);
        faults.chain(changes).chain([Self::Silence])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    cause: Cause,
    is_coupled: bool,
    directory: Directory,
    /// The job's record in the catalog.
    outcome: Option<Outcome>,
    pub end: Option<Outcome>,
    pub lost_files: u64,
    nodes: [Node; NODES],
    durable: [Durable; NODES],
    obstacle: Option<Obstacle>,
    writes_left: u8,
    faults_left: u8,
    is_wide: bool,
    pub is_given_up: bool,
    pub has_gone_back: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    key: ThreadKey,
    seat: Seat,
    custody: Custody,
    entry: Entry,
    agent: Agent,
    /// With its job's incarnation when it started.
    guest: Option<(Guest, u64)>,
    ops: Vec<(ThreadKey, Epoch, Op)>,
}

impl Node {
    fn new(key: ThreadKey, seat: Seat) -> Self {
        let (entry, agent, guest, ops) = Default::default();
        Self { key, seat, custody: Custody::new(seat), entry, agent, guest, ops }
    }

    fn send(&mut self, op: Op) {
        let op = (self.key, self.custody.epoch(), op);
        if self.ops.last() != Some(&op) {
            self.ops.push(op);
        }
    }

    fn evict(&mut self, petition: Option<Petition>) {
        (self.guest, self.agent) = Default::default();
        self.ops.extend(petition.map(|(epoch, op)| (self.key, epoch, op)));
    }

    fn incarnation(&self) -> u64 {
        self.entry.member.as_ref().map_or(0, |member| member.job.incarnation)
    }

    fn running(&mut self) -> Option<&mut Guest> {
        self.guest.as_mut().map(|(guest, _)| guest).filter(|guest| !guest.is_stopped())
    }

    fn is_starting(&self) -> bool {
        self.custody.phase() == custody::Phase::Starting
    }

    fn sync(&mut self, directory: &mut Directory) -> Option<()> {
        directory.place(self.key, self.seat);
        for (_, entry) in directory.sync(self.seat, &std::mem::take(&mut self.ops), false)?.entries
        {
            if matches!(
                self.custody.observe(entry.as_ref()),
                Some(Verdict::Start | Verdict::Discard)
            ) {
                self.evict(None);
            }
            self.entry = entry.unwrap_or_default();
        }
        Some(())
    }

    fn serve(&mut self, durable: &Durable, obstacle: Option<Obstacle>) {
        if self.guest.as_ref().is_some_and(|(_, began_in)| *began_in < self.incarnation()) {
            let petition = self.custody.roll_back();
            return self.evict(Some(petition));
        }
        while let Some((guest, _)) = &mut self.guest {
            guest.news(durable).into_iter().for_each(|files| self.agent.on_caught_up(files));
            if guest.stop == Some(Stop::AfterMail) && !guest.is_behind() {
                self.agent.on_files_remade();
            }
            let saving = || Saving { obstacle, is_committed: true };
            let Duties { tell, ops } = self.agent.duties(&self.entry, saving);
            guest.stop = tell.or(guest.stop);
            ops.into_iter().for_each(|op| self.send(op));
            if tell.is_none() {
                break;
            }
        }
    }
}

impl Cluster {
    pub fn new(cause: Cause, is_coupled: bool, faults_left: u8, is_wide: bool) -> Self {
        let (mut directory, has_child) = (Directory::default(), cause == Cause::Success);
        directory.add_job(JOB, if has_child { 1 } else { 2 }, MIN_EXTENT_BYTES).unwrap();
        if is_coupled {
            directory.couple_job(JOB);
        }
        let second = if has_child { ThreadId::spawned(SessionId(1), 0) } else { ThreadId(1) };
        let nodes = [(0, ThreadId(0)), (1, second)].map(|(at, thread)| {
            let seat = Seat { node: NodeId(at), session: SessionId(at + 1) };
            let mut node = Node::new(ThreadKey { job: JOB, thread }, seat);
            directory.open_session(seat);
            node.sync(&mut directory);
            node.custody.started();
            node.guest = Some((Guest::restored(&Durable::default(), None), 0));
            node.send(Op::Hold {
                version: 0,
                holders: vec![Holder { node: seat.node, disk: 1, boot: 1 }],
            });
            if at == 1 || cause == Cause::Cancel {
                node.send(Op::HoldFiles);
            } else if has_child {
                node.send(Op::Spawn { ordinal: 0, child: second });
            }
            node.sync(&mut directory);
            node
        });
        let (outcome, end, lost_files, durable, obstacle, is_given_up, has_gone_back) =
            Default::default();
        Self {
            cause,
            is_coupled,
            directory,
            outcome,
            end,
            lost_files,
            nodes,
            durable,
            obstacle,
            writes_left: 2,
            faults_left,
            is_wide,
            is_given_up,
            has_gone_back,
        }
    }

    pub fn has_all_that_was_shown(&self) -> bool {
        self.durable.iter().all(|it| it.delivered >= it.shown)
    }

    pub fn may_crash_in(&self, phase: Phase) -> bool {
        self.ending().phase() == phase && self.after(Action::Fault(Fault::KillNode(1))).is_some()
    }

    fn ending(&self) -> Ending<'_> {
        let (outcome, is_end_recorded) = (self.outcome.as_ref(), self.end.is_some());
        self.directory.ending(JOB).unwrap_or(Ending { outcome, threads: None, is_end_recorded })
    }

    fn step_ending(&mut self, event: &Event) {
        self.directory.step_ending(JOB, event);
        self.absorb_directory();
        if let Some(ending::Action::RecordEnd(outcome)) = self.ending().step(event) {
            self.end = Some(outcome);
        }
    }

    fn absorb_directory(&mut self) {
        let changes = self.directory.take_changes();
        self.directory.take_news();
        changes.stopping.into_iter().for_each(|(_, outcome)| self.outcome = Some(outcome));
        changes.undelivered.into_iter().for_each(|(_, it)| self.lost_files = it.files);
        for (_, outcome) in changes.ended {
            match outcome {
                Outcome::Succeeded => self.outcome = Some(outcome),
                _ => self.end = Some(outcome),
            }
        }
    }

    pub fn after(&self, action: Action) -> Option<Self> {
        let mut next = self.end.is_none().then(|| self.clone())?;
        next.act(action)?;
        next.absorb_directory();
        for (node, durable) in next.nodes.iter_mut().zip(&next.durable) {
            node.serve(durable, next.obstacle);
        }
        let (was, is) = (self.ending().phase(), next.ending().phase());
        next.has_gone_back |= is < was && was != Phase::Finishing;
        Some(next).filter(|next| next != self)
    }

    fn act(&mut self, action: Action) -> Option<()> {
        match action {
            Action::BeginToEnd if self.ending().phase() != Phase::Running => {}
            Action::BeginToEnd if self.cause == Cause::Cancel => {
                self.step_ending(&Event::Stop(Outcome::Cancelled))
            }
            Action::BeginToEnd => {
                self.nodes[0].running()?;
                let has_failed = self.cause == Cause::Failure;
                self.nodes[0].send(if has_failed { Op::Fail(FAILURE) } else { Op::Finish });
            }
            Action::Release => {
                let is_let_go = self.nodes.iter().all(|node| node.guest.is_none());
                (is_let_go && self.ending().phase() == Phase::Releasing)
                    .then(|| self.step_ending(&Event::Released))?
            }
            Action::Start(at) => {
                let node = Some(&mut self.nodes[at]).filter(|node| node.is_starting())?;
                node.custody.started();
                let guest = Guest::restored(&self.durable[at], node.entry.stop_order());
                node.guest = Some((guest, node.incarnation()));
                node.send(Op::Restored);
            }
            Action::Sync(at) => self.nodes[at].sync(&mut self.directory)?,
            Action::Replay(at) => {
                self.nodes[at].running().filter(|it| it.is_behind())?.changes += 1
            }
            Action::Write(at) => {
                let has_files = self.nodes[at].entry.holds_files();
                self.writes_left = self.writes_left.checked_sub(1).filter(|_| has_files)?;
                self.nodes[at].running().filter(|it| !it.is_behind())?.changes += 1;
            }
            Action::Print(at) => self.nodes[at].running()?.print(&self.durable[at]),
            Action::Show(at) => {
                let Node { agent, entry, guest, .. } = &self.nodes[at];
                guest
                    .as_ref()
                    .filter(|_| !agent.holds_back_output(entry))?
                    .0
                    .show(&mut self.durable[at]);
            }
            Action::Save(at) => self.save(at)?,
            Action::Deliver(at) => {
                self.act(Action::Show(at))?;
                let Node { agent, guest, .. } = &mut self.nodes[at];
                let (guest, _) = guest.as_ref().filter(|(guest, _)| guest.is_stopped())?;
                if guest.stop != Some(Stop::Now { deliver: false }) {
                    self.durable[at].delivered = guest.changes;
                }
                agent.on_stopped(guest.is_behind());
            }
            Action::Silence => self.directory.give_up_on_output(JOB, self.is_given_up),
            Action::Fault(fault) => {
                let is_free = self.is_wide && matches!(fault, Fault::Hurry | Fault::Force);
                self.faults_left = self.faults_left.checked_sub(u8::from(!is_free))?;
                self.suffer(fault)?;
            }
        }
        Some(())
    }

    /// A cut is taken and committed in one step, since `rollback.rs` checks how that goes.
    fn save(&mut self, at: usize) -> Option<()> {
        let entry = self.directory.entry(self.nodes[at].key)?;
        let incarnation = entry.member.as_ref().map_or(0, |member| member.job.incarnation);
        for at in if self.is_coupled && !entry.must_stop { 0..NODES } else { at..at + 1 } {
            let (guest, _) = self.nodes[at].guest.as_ref().filter(|it| it.1 == incarnation)?;
            self.durable[at].checkpointed = guest.changes;
        }
        self.obstacle = None;
        Some(())
    }

    fn suffer(&mut self, fault: Fault) -> Option<()> {
        match fault {
            Fault::KillNode(at) => {
                let Node { key, seat, .. } = self.nodes[at];
                self.directory.end_session(seat);
                let seat = Seat { session: SessionId(seat.session.0 + NODES as u32), ..seat };
                self.directory.open_session(seat);
                self.nodes[at] = Node::new(key, seat);
            }
            Fault::KillWorker(at) => {
                let node = Some(&mut self.nodes[at]).filter(|node| node.guest.is_some())?;
                let petition = node.custody.lose_copy();
                node.evict(petition);
            }
            Fault::NoRoom(at) => {
                let node = Some(&mut self.nodes[at]).filter(|node| node.is_starting())?;
                let petition = node.custody.hand_back(1);
                node.evict(Some(petition));
            }
            Fault::NewLeader => {
                let old = std::mem::take(&mut self.directory);
                for node in &mut self.nodes {
                    self.directory.open_session(node.seat);
                    node.agent.send_again();
                    node.ops.push((node.key, Epoch(0), Op::Ask));
                }
                let entries = old.entries(JOB).map(|(thread, entry)| (thread, entry.clone()));
                self.directory.load_job(JOB, MIN_EXTENT_BYTES, 0, entries).unwrap();
                self.outcome
                    .iter()
                    .for_each(|outcome| self.directory.stop_job(JOB, outcome.clone()));
            }
            Fault::HoldersAway => self.obstacle = Some(Obstacle::Temporary),
            Fault::Hurry => {
                self.is_given_up = (self.ending().phase() == Phase::CatchingUp).then_some(true)?;
                self.step_ending(&Event::Hurry);
            }
            Fault::Force => {
                self.is_given_up = true;
                self.step_ending(&Event::Discard(Outcome::Cancelled));
            }
        }
        Some(())
    }
}
