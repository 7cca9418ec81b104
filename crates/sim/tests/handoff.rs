//! An exhaustive check of the ownership handoff, over the shipped `Custody` and `Directory`.
//!
//! One thread and three nodes, in every order of: moves, lost replies, broken streams, dead
//! workers, and leases that end. A node whose lease has ended runs no thread, but goes on with the
//! protocol as if it did not know, which covers pauses and partitions; a crash is such a node
//! falling silent.

use stateright::{Checker, Model, Property};
use tidewater_model::{Epoch, JobId, MIN_EXTENT_BYTES, NodeId, SessionId, ThreadId, ThreadKey};
use tidewater_protocol::custody::{Custody, Phase, Verdict};
use tidewater_protocol::directory::{Directory, Shown};
use tidewater_protocol::entry::{Op, Seat};

const KEY: ThreadKey = ThreadKey { job: JobId(1), thread: ThreadId(0) };
const NODES: usize = 3;

fn seat(at: usize) -> Seat {
    Seat { node: NodeId(at as u32), session: SessionId(at as u32 + 1) }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    directory: Directory,
    nodes: [Node; NODES],
    streams: Vec<Stream>,
    moves_left: u8,
    faults_left: u8,
    /// A copy was resumed though the thread had run elsewhere since.
    resumed_stale: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    custody: Custody,
    /// Whether it has a copy, and whether nobody else has run the thread since.
    copy: Option<bool>,
    ops: Vec<(ThreadKey, Epoch, Op)>,
    /// A reply on its way, and how many ops it covers.
    reply: Option<(Shown, usize)>,
    missed_reply: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stream {
    from: usize,
    to: usize,
    epoch: Epoch,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Offered,
    Accepted,
    Released,
    Landed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Place(usize),
    Start(usize),
    Sync(usize),
    Hear(usize),
    Advance(usize),
    Leave(usize, usize),
    // The rest are faults.
    LoseReply(usize),
    Break(usize),
    Abort(usize),
    KillWorker(usize),
    Expire(usize),
}

impl State {
    fn running(&self) -> usize {
        (0..NODES)
            .filter(|&at| self.nodes[at].custody.is_live() && self.directory.is_live(seat(at)))
            .count()
    }

    fn petition(&mut self, at: usize, petition: Option<(Epoch, Op)>) {
        self.nodes[at].ops.extend(petition.map(|(epoch, op)| (KEY, epoch, op)));
    }

    fn run_at(&mut self, at: usize) {
        if self.directory.is_live(seat(at)) {
            self.nodes.iter_mut().flat_map(|node| &mut node.copy).for_each(|fresh| *fresh = false);
        }
        self.nodes[at].copy = Some(true);
    }

    fn lose(&mut self, at: usize) {
        let petition = self.nodes[at].custody.lose_copy();
        self.nodes[at].copy = None;
        self.petition(at, petition);
    }

    fn is_at(&self, at: usize, epoch: Epoch, phase: impl Fn(Phase) -> bool) -> bool {
        self.nodes[at].custody.epoch() == epoch && phase(self.nodes[at].custody.phase())
    }

    /// Each end of a stream that is over tidies up.
    fn close(&mut self, index: usize) {
        let Stream { from, to, epoch, stage } = self.streams.remove(index);
        if stage != Stage::Offered
            && self.is_at(to, epoch, |phase| matches!(phase, Phase::Arriving { .. }))
        {
            self.lose(to);
        }
        if self.nodes[from].custody.epoch() == epoch {
            let abort = self.nodes[from].custody.abort();
            self.petition(from, abort);
        }
    }

    fn advance(&mut self, index: usize) -> Option<()> {
        let Stream { from, to, epoch, stage } = self.streams[index];
        match stage {
            Stage::Offered if let Some(ask) = self.nodes[to].custody.arrive(epoch) => {
                self.petition(to, Some(ask));
                (self.nodes[to].copy, self.streams[index].stage) = (None, Stage::Accepted);
            }
            Stage::Accepted
                if self.is_at(from, epoch, |phase| matches!(phase, Phase::Leaving { .. })) =>
            {
                self.nodes[from]
                    .custody
                    .has_seen_intent()
                    .then(|| self.nodes[from].custody.release())?;
                self.streams[index].stage = Stage::Released;
            }
            Stage::Released
                if self.is_at(to, epoch, |phase| matches!(phase, Phase::Arriving { .. })) =>
            {
                let custody = &mut self.nodes[to].custody;
                let commit = custody.has_seen_intent().then(|| custody.land())?;
                self.petition(to, Some(commit));
                self.run_at(to);
                self.streams[index].stage = Stage::Landed;
            }
            Stage::Landed if self.is_at(from, epoch, |phase| phase == Phase::Released) => {
                self.lose(from);
                self.close(index);
            }
            _ => self.close(index),
        }
        Some(())
    }

    fn hear(&mut self, at: usize) -> Option<()> {
        let leased = self.directory.is_live(seat(at));
        let node = &mut self.nodes[at];
        let (shown, ops) = node.reply.take()?;
        node.ops.drain(..ops);
        node.missed_reply = false;
        if shown.everything && shown.entries.is_empty() && node.custody.phase() != Phase::Absent {
            node.ops.push((KEY, Epoch(0), Op::Ask));
        }
        for (_, entry) in shown.entries {
            match node.custody.observe(entry.as_ref()) {
                Some(Verdict::Keep) => self.resumed_stale |= leased && node.copy != Some(true),
                Some(Verdict::Start | Verdict::Discard) => node.copy = None,
                None => {}
            }
        }
        Some(())
    }

    fn after(&self, action: Action) -> Option<Self> {
        let mut next = self.clone();
        if matches!(
            action,
            Action::LoseReply(_)
                | Action::Break(_)
                | Action::Abort(_)
                | Action::KillWorker(_)
                | Action::Expire(_)
        ) {
            next.faults_left = next.faults_left.checked_sub(1)?;
        }
        match action {
            Action::Place(at) => next.directory.place(KEY, seat(at)),
            Action::Start(at) => {
                (next.nodes[at].custody.phase() == Phase::Starting)
                    .then(|| next.nodes[at].custody.started())?;
                next.run_at(at);
            }
            Action::Sync(at) => {
                let node = Some(&mut next.nodes[at]).filter(|node| node.reply.is_none())?;
                let shown = next.directory.sync(seat(at), &node.ops, node.missed_reply)?;
                node.reply = Some((
                    Some(shown).filter(|it| it.everything || !it.entries.is_empty())?,
                    node.ops.len(),
                ));
            }
            Action::Hear(at) => next.hear(at)?,
            Action::Advance(index) => next.advance(index)?,
            Action::Leave(from, to) => {
                next.moves_left = next
                    .moves_left
                    .checked_sub(1)
                    .filter(|_| from != to && self.nodes[from].custody.is_settled())?;
                let intend = next.nodes[from].custody.leave(seat(to));
                next.streams.push(Stream { from, to, epoch: intend.0, stage: Stage::Offered });
                next.petition(from, Some(intend));
            }
            Action::LoseReply(at) => {
                next.nodes[at].missed_reply = next.nodes[at].reply.take().map(|_| true)?
            }
            Action::Break(index) => next.close(index),
            Action::Abort(at) => {
                let abort = next.nodes[at].custody.abort()?;
                next.petition(at, Some(abort));
            }
            Action::KillWorker(at) => {
                (!matches!(self.nodes[at].custody.phase(), Phase::Absent | Phase::Awaiting))
                    .then(|| next.lose(at))?
            }
            Action::Expire(at) => {
                let spared =
                    (0..NODES).any(|other| other != at && self.directory.is_live(seat(other)));
                (spared && self.directory.is_live(seat(at)))
                    .then(|| next.directory.end_session(seat(at)))?;
            }
        }
        // The directory no longer hears a node that has lost its lease, so its ops do not matter.
        for at in (0..NODES).filter(|at| !next.directory.is_live(seat(*at))) {
            (next.nodes[at].missed_reply, next.nodes[at].copy) = (false, None);
            next.nodes[at].ops.clear();
            next.nodes[at].reply.iter_mut().for_each(|(_, ops)| *ops = 0);
        }
        next.directory.take_changes();
        next.directory.take_news();
        Some(next).filter(|next| next != self)
    }

    /// The steps that are bound to be taken, sooner or later.
    fn certain(&self) -> impl Iterator<Item = Action> {
        let of_nodes = (0..NODES).flat_map(|at| {
            [Action::Place(at), Action::Start(at), Action::Sync(at), Action::Hear(at)]
        });
        of_nodes.chain((0..self.streams.len()).map(Action::Advance))
    }

    fn is_at_rest(&self) -> bool {
        self.certain().all(|action| self.after(action).is_none())
    }
}

struct Handoff {
    moves: u8,
    faults: u8,
}

impl Model for Handoff {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut directory = Directory::default();
        directory.add_job(KEY.job, 1, MIN_EXTENT_BYTES).unwrap();
        (0..NODES).for_each(|at| directory.open_session(seat(at)));
        directory.place(KEY, seat(0));
        let node = |at| Node {
            custody: Custody::new(seat(at)),
            copy: None,
            ops: Vec::new(),
            reply: None,
            missed_reply: false,
        };
        let (nodes, streams) = (std::array::from_fn(node), Vec::new());
        vec![State {
            directory,
            nodes,
            streams,
            moves_left: self.moves,
            faults_left: self.faults,
            resumed_stale: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.certain().chain((0..state.streams.len()).map(Action::Break)));
        for at in 0..NODES {
            actions.extend([
                Action::LoseReply(at),
                Action::Abort(at),
                Action::KillWorker(at),
                Action::Expire(at),
            ]);
            actions.extend((0..NODES).map(|to| Action::Leave(at, to)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.after(action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the thread never runs in two places", |_, state: &State| {
                state.running() <= 1
            }),
            Property::always("no stale copy is resumed", |_, state: &State| !state.resumed_stale),
            Property::always("in the end exactly one copy runs", |_, state: &State| {
                state.running() == 1 || !state.is_at_rest()
            }),
            Property::sometimes("every move succeeds", |model: &Self, state: &State| {
                state
                    .directory
                    .entry(KEY)
                    .is_some_and(|entry| entry.moves == u64::from(model.moves))
            }),
        ]
    }
}

#[test]
fn exactly_one_copy_resumes_whatever_interrupts_a_move() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(16));
    let checker = Handoff { moves: 2, faults: 2 }.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}
