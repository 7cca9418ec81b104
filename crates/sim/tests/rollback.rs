//! An exhaustive check of cuts, rounds and rollbacks, over the shipped coordinator, `Agent`, `Keeper`
//! and `Chain`.
//!
//! Two ranks, each with one holder that never fails, in every order of: logged answers, requests for
//! cuts, writes, moves, crashes, and news from the directory that comes late. Each answer is the number
//! of the incarnation that gave it, so a history that strays shows. Mail is the simulator's business.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tidewater_model::{Epoch, NodeId};
use tidewater_protocol::chain::{Chain, Save};
use tidewater_protocol::durability::{History, Keeper, Next, Safe};
use tidewater_protocol::entry::{Entry, Holder};
use tidewater_protocol::job_recovery::{Agent, Member, Point, coordinator};

const RANKS: usize = 2;
const HOLDERS: [Holder; 1] = [Holder { node: NodeId(0), disk: 0, boot: 0 }];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// A holder keeps only its newest checkpoint, which a crash during a cut shows.
    DropCommittedCut,
    /// A rank that has moved takes no notice of a rollback.
    MoveEscapesRollback,
    /// The first checkpoint after a restore leaves out what is being replayed, which a second crash shows.
    ForgetReplay,
    /// Output leaves as soon as its round opens.
    ShowUnstableOutput,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: [Member; RANKS],
    ranks: [Rank; RANKS],
    /// Each holder's newest checkpoint, and the one that it keeps.
    disks: [(Stored, Option<Stored>); RANKS],
    /// The answers that each rank's output has given away.
    shown: [Vec<u8>; RANKS],
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    answers: u8,
    cuts: u8,
    moves: u8,
    crashes: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Rank {
    /// Its entry, as its node last saw it.
    seen: Member,
    keeper: Keeper,
    agent: Agent,
    log: Vec<u8>,
    /// The last round that it heard of, and the length of its log then.
    round: (u64, usize),
    /// What a save that has begun will write, and whether it has.
    saving: Option<(Stored, bool)>,
    wants_save: bool,
    has_moved: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stored {
    chain: Chain,
    /// The answers that the checkpoint has taken in, and the cut that it is of.
    memory: Vec<u8>,
    cut: u64,
    keeps: Option<tidewater_protocol::chain::Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Learn(usize),
    Report(usize),
    Append(usize),
    Save(usize),
    // The rest need not happen.
    Answer(usize),
    WantCut(usize),
    Move(usize),
    Crash,
}

fn entry(member: &Member) -> Entry {
    Entry { holders: HOLDERS.into(), member: Some(member.clone().into()), ..Entry::default() }
}

fn epoch(incarnation: u64) -> Epoch {
    Epoch(incarnation + 1)
}

impl Rank {
    fn new(seen: &Member, history: History, log: Vec<u8>) -> Self {
        let (mut keeper, round) = (Keeper::new(history), (0, 0));
        keeper.observe(&entry(seen));
        let (agent, saving, wants_save, has_moved) = Default::default();
        Self { seen: seen.clone(), keeper, agent, log, round, saving, wants_save, has_moved }
    }

    fn epoch(&self) -> Epoch {
        self.keeper.history().lineage
    }
}

impl State {
    /// The answers that a restore would give the rank, and the cut that it would start from.
    fn restorable(&self, at: usize) -> Option<(Vec<u8>, u64)> {
        let point @ Point { stamp, log_end, .. } = &self.members[at].committed;
        if point.is_blank() {
            return Some(Default::default());
        }
        let (newest, kept) = &self.disks[at];
        let stored = [newest].into_iter().chain(kept).find(|it| it.chain.stamp == *stamp)?;
        let replay =
            stored.chain.log.get(..log_end.checked_sub(stored.chain.log_from)? as usize)?;
        Some(([&stored.memory, replay].concat(), stored.cut))
    }

    fn restore(&mut self, at: usize) -> Option<()> {
        let (member, (log, _)) = (&self.members[at], self.restorable(at)?);
        let (epoch, point, (newest, kept)) =
            (epoch(member.job.incarnation), &member.committed, &mut self.disks[at]);
        let history = if point.is_blank() {
            History::newborn(epoch)
        } else {
            if newest.chain.gives_way_to(point.stamp, epoch) {
                *newest = kept.take()?;
            }
            newest.chain.seal(epoch).ok()?;
            History::restored(epoch, point.stamp)
        };
        self.ranks[at] = Rank::new(member, history.starting_under(&entry(member)), log);
        Some(())
    }

    /// The rank is told how far its job has got, and its node tells the directory what follows.
    fn report(&mut self, at: usize, bug: Option<Bug>) -> Option<()> {
        let rank = &mut self.ranks[at];
        let job = rank.seen.job;
        let is_stable = rank.round.0 <= job.stable_round || bug == Some(Bug::ShowUnstableOutput);
        if is_stable && rank.round.1 > self.shown[at].len() {
            self.shown[at] = rank.log[..rank.round.1].into();
        }
        if job.round_cut.is_some() && job.round > rank.round.0 {
            rank.round = (job.round, rank.log.len());
        }
        let safe_len = rank.log.len() - rank.keeper.unconfirmed_bytes();
        if rank.round.1 <= safe_len {
            rank.agent.on_reached(rank.round.0, rank.round.1 as u64);
        }
        if rank.log.len() > rank.round.1.max(self.shown[at].len()) {
            rank.agent.on_want_round(job.round);
        }
        // Repeating everything each time covers lost and late reports.
        rank.agent.repeat();
        let duties =
            rank.agent.duties(Some(&rank.seen), &rank.keeper, rank.wants_save.then_some(true));
        rank.agent = Agent::default();
        // The directory hears no copy of an earlier epoch.
        (job.incarnation == self.members[at].job.incarnation).then_some(())?;
        duties.reports.iter().for_each(|report| coordinator::hear(&mut self.members, at, report));
        Some(())
    }

    /// A save is begun, written and confirmed in three steps.
    fn save(&mut self, at: usize, bug: Option<Bug>) -> Option<()> {
        let (rank, (newest, kept)) = (&mut self.ranks[at], &mut self.disks[at]);
        let epoch = rank.epoch();
        match rank.saving.take() {
            None => {
                rank.keeper.history().owes_cut(&rank.seen).then_some(())?;
                let mut memory = rank.log.clone();
                if bug == Some(Bug::ForgetReplay) && rank.keeper.must_save() {
                    memory.fill(u8::MAX);
                }
                let mut save = rank.keeper.begin_save(epoch, &HOLDERS);
                rank.keeper.join_cut(&mut save, &rank.seen);
                let (stamp, log_from) = (save.stamp, memory.len() as u64);
                let chain = Chain { stamp, log_from, ..Chain::default() };
                let stored = Stored { chain, memory, cut: rank.seen.job.cut, keeps: save.keep };
                (rank.saving, rank.wants_save) = (Some((stored, false)), false);
            }
            Some((stored, false)) => {
                let Chain { stamp, log_from, .. } = stored.chain;
                let (keep, mut chain) = (stored.keeps, newest.chain.clone());
                chain.save(&Save { epoch, stamp, base: None, log_from, keep }).ok()?;
                let before =
                    std::mem::replace(newest, Stored { chain, keeps: None, ..stored.clone() });
                let birth = keep.filter(|it| it.is_birth()).map(|stamp| Stored {
                    chain: Chain { stamp, ..Chain::default() },
                    ..Stored::default()
                });
                *kept = [kept.take(), Some(before), birth]
                    .into_iter()
                    .flatten()
                    .find(|it| Some(it.chain.stamp) == keep && bug != Some(Bug::DropCommittedCut));
                rank.saving = Some((stored, true));
            }
            Some((stored, true)) => {
                let next = rank.keeper.saved(stored.chain.log_from);
                assert!(matches!(next, Next::Confirm(Safe::Checkpoint(..))));
            }
        }
        Some(())
    }

    fn after(&self, action: Action, bug: Option<Bug>) -> Option<Self> {
        let mut next = self.clone();
        let spend = |left: &mut u8| left.checked_sub(1).map(|less| *left = less);
        match action {
            Action::Learn(at) => {
                let (rank, mut seen) = (&mut next.ranks[at], self.members[at].clone());
                if bug == Some(Bug::MoveEscapesRollback) && rank.has_moved {
                    seen.job.incarnation = rank.keeper.history().incarnation;
                }
                match Agent::default().duties(Some(&seen), &rank.keeper, None).discard {
                    true => next.restore(at)?,
                    false => rank.seen = seen,
                }
            }
            Action::Report(at) => {
                // A stale copy reports nothing, but may still have shown output.
                next.report(at, bug);
            }
            Action::Append(at) => {
                let (rank, (newest, kept)) = (&mut next.ranks[at], &mut next.disks[at]);
                rank.keeper.wants_append().then_some(())?;
                let append = rank.keeper.begin_append(rank.epoch(), &HOLDERS);
                newest.chain.append(&append).ok()?;
                kept.iter_mut().for_each(|kept| kept.chain.append_if_next(&append));
                rank.keeper.appended();
            }
            Action::Save(at) => next.save(at, bug)?,
            Action::Answer(at) => {
                spend(&mut next.left.answers)?;
                let rank = &mut next.ranks[at];
                let answer = rank.keeper.history().incarnation as u8;
                assert!(rank.keeper.log(rank.log.len() as u64, &[answer]));
                rank.log.push(answer);
            }
            Action::WantCut(at) => {
                spend(&mut next.left.cuts)?;
                next.ranks[at].wants_save = true;
            }
            Action::Move(at) => {
                spend(&mut next.left.moves)?;
                let rank = Some(&mut next.ranks[at]).filter(|it| it.saving.is_none())?;
                let safe_len = rank.log.len() - rank.keeper.unconfirmed_bytes();
                rank.keeper = Rank::new(&rank.seen, rank.keeper.history(), Vec::new()).keeper;
                assert!(rank.keeper.log(safe_len as u64, &rank.log[safe_len..]));
                rank.has_moved = true;
            }
            Action::Crash => {
                spend(&mut next.left.crashes)?;
                coordinator::roll_back(&mut next.members);
            }
        }
        Some(next).filter(|next| next != self)
    }

    fn is_at_rest(&self, bug: Option<Bug>) -> bool {
        certain().all(|action| self.after(action, bug).is_none())
    }
}

/// The steps that are bound to be taken, sooner or later.
fn certain() -> impl Iterator<Item = Action> {
    (0..RANKS).flat_map(|at| {
        [Action::Learn, Action::Report, Action::Append, Action::Save].map(|it| it(at))
    })
}

struct Rollback {
    budget: Budget,
    bug: Option<Bug>,
}

const SURVIVES: &str = "what output has shown survives a crash";
const ONE_CUT: &str = "the holders have one whole cut to return to";
const ENDS_WELL: &str =
    "in the end every rank is of the last incarnation, and all its output is shown";

impl Model for Rollback {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (member, (disks, shown)) = (Member::founding(), Default::default());
        let rank = Rank::new(&member, History::newborn(epoch(0)), Vec::new());
        let (members, ranks) = ([member.clone(), member], [rank.clone(), rank]);
        vec![State { members, ranks, disks, shown, left: self.budget }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        // The ranks are alike, so one does all the logging and moving.
        actions.extend(certain().chain((0..RANKS).map(Action::WantCut)));
        actions.extend([Action::Answer(0), Action::Move(0), Action::Crash]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.after(action, self.bug)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVES, |_, state: &State| {
                let has = |at: usize| state.restorable(at).map(|(log, _)| log);
                (0..RANKS).all(|at| has(at).is_none_or(|log| log.starts_with(&state.shown[at])))
            }),
            Property::always(ONE_CUT, |_, state: &State| {
                let cut = Some(state.members[0].job.committed_cut);
                (0..RANKS).all(|at| state.restorable(at).map(|(_, cut)| cut) == cut)
            }),
            Property::always(ENDS_WELL, |model: &Self, state: &State| {
                let is_done = |(rank, shown): (&Rank, &Vec<u8>)| {
                    let incarnation = rank.keeper.history().incarnation;
                    incarnation == state.members[0].job.incarnation && rank.log == *shown
                };
                state.ranks.iter().zip(&state.shown).all(is_done) || !state.is_at_rest(model.bug)
            }),
        ]
    }
}

/// The properties that do not hold.
fn broken(budget: Budget, bug: Option<Bug>) -> Vec<&'static str> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = Rollback { budget, bug }.checker().finish_when(HasDiscoveries::Any);
    let checker = checker.threads(threads).spawn_dfs().join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    let found = checker.discoveries().into_iter();
    found.map(|(name, path)| (name, println!("{name}: {:?}", path.into_actions())).0).collect()
}

const TWO_CUTS: Budget = Budget { answers: 2, cuts: 2, moves: 0, crashes: 0 };
const A_MOVE: Budget = Budget { answers: 1, cuts: 1, moves: 1, crashes: 1 };
const TWO_CRASHES: Budget = Budget { answers: 1, cuts: 0, moves: 0, crashes: 2 };

#[test]
fn a_job_returns_to_one_cut_and_takes_back_no_output_whenever_it_crashes() {
    for budget in [TWO_CUTS, A_MOVE, TWO_CRASHES] {
        assert_eq!(broken(budget, None), [""; 0]);
    }
}

#[test]
fn planted_bugs_in_cuts_moves_replays_and_output_are_found() {
    for (bug, budget, property) in [
        (Bug::DropCommittedCut, A_MOVE, ONE_CUT),
        (Bug::MoveEscapesRollback, A_MOVE, ENDS_WELL),
        (Bug::ForgetReplay, TWO_CRASHES, SURVIVES),
        (Bug::ShowUnstableOutput, TWO_CRASHES, SURVIVES),
    ] {
        assert!(broken(budget, Some(bug)).contains(&property), "{bug:?} goes unnoticed");
    }
}
