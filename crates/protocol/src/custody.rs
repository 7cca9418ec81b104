//! One node's hold on one thread: when it may run it, hand it over, or must let it go.
//!
//! Invariant: between a source's release and the directory's word, the source never runs the
//! thread; and a destination runs it only on that release. A timeout decides nothing here.
//!
//! ```text
//!  Absent ─entry─▶ Starting ─▶ Settled ─leave─▶ Leaving ─release─▶ Released ─▶ Awaiting ─▶ Absent
//!    │                           ▲                 │abort              │declined
//!    └─offer─▶ Arriving ─land─▶ Unsettled ◀────────┘                   └─▶ Settled
//! ```

use crate::entry::{Entry, Op, Seat};
use tidewater_model::Epoch;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Custody {
    here: Seat,
    epoch: Epoch,
    phase: Phase,
    /// The epoch at which this node last lost a copy, and how it said so.
    loss: Option<Petition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    /// Nothing is known of the thread, and this value can be thrown away.
    Absent,
    /// Ours, and being born or restored.
    Starting,
    /// Running, and the directory agrees.
    Settled,
    /// Running, but the directory has yet to show an epoch of at least `until`.
    Unsettled { until: Epoch },
    /// Still ours, while its pages are copied.
    Leaving { to: Seat, recorded: bool },
    /// Given away. The frozen copy stays, in case the release never arrived.
    Released,
    /// Pages are coming in from a node that says it is the owner at `epoch`.
    Arriving { recorded: bool },
    /// No copy here. Entries up to `epoch` may still be on their way, and must not start one.
    Awaiting,
}

/// What the driver must do about an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Throw away whatever is here, and give birth to the thread or restore it.
    Start,
    /// The copy here is the thread, at a new epoch. Call off any move, and thaw it.
    Keep,
    /// Throw away whatever is here.
    Discard,
}

/// An op, with the epoch to send it at.
pub type Petition = (Epoch, Op);

impl Custody {
    pub fn new(here: Seat) -> Self {
        Self { here, epoch: Epoch(0), phase: Phase::Absent, loss: None }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// Whether the copy here is the one that may run.
    pub fn is_live(&self) -> bool {
        matches!(self.phase, Phase::Settled | Phase::Unsettled { .. } | Phase::Leaving { .. })
    }

    /// While this holds, only this node can change the entry's epoch, so its ops take effect.
    pub fn is_settled(&self) -> bool {
        self.phase == Phase::Settled
    }

    /// Whether its move has been called off here, and the directory has yet to answer. No other copy can have run.
    pub fn is_kept_back(&self) -> bool {
        matches!(self.phase, Phase::Unsettled { until } if until > self.epoch)
    }

    /// Whether this node has seen the move's intent in the directory. A source may not release
    /// before that. Nor may a destination land, or a source that lost its lease long ago could
    /// hand it a thread which it has since been given, has passed on, and has forgotten.
    pub fn has_seen_intent(&self) -> bool {
        matches!(
            self.phase,
            Phase::Leaving { recorded: true, .. } | Phase::Arriving { recorded: true }
        )
    }

    /// Whether a node that is to start the thread under this entry must [repeat a loss](Self::repeat_loss) instead.
    ///
    /// The epoch can change under a move, and the directory ignores a `Lost` that such a change has
    /// overtaken. It has then not told the thread's senders, nor rolled its job back. A `Lost` that was
    /// heard takes the thread away, so it cannot be this node's at the very next epoch.
    pub fn hides_a_loss(&self, entry: &Entry) -> bool {
        entry.unbroken_since.is_some()
            || self.loss.as_ref().is_some_and(|(at, _)| entry.epoch <= at.settled())
    }

    /// Takes the directory's word. Entries must come in the order that the directory made them.
    pub fn observe(&mut self, entry: Option<&Entry>) -> Option<Verdict> {
        let Some(entry) = entry else { return self.let_go() };
        let mine = entry.owner == Some(self.here);
        if self.phase != Phase::Absent && entry.epoch <= self.epoch {
            match &mut self.phase {
                Phase::Unsettled { until } if mine && entry.epoch >= *until => {
                    self.phase = Phase::Settled;
                }
                Phase::Leaving { to, recorded } if entry.epoch == self.epoch => {
                    *recorded |= entry.intent == Some(*to);
                }
                Phase::Arriving { recorded } if entry.epoch == self.epoch => {
                    *recorded |= entry.intent == Some(self.here);
                }
                _ => {}
            }
            return None;
        }
        if !mine {
            return self.let_go();
        }
        let intact = self.is_live()
            || (self.phase == Phase::Released && entry.unbroken_since == Some(self.epoch));
        self.epoch = entry.epoch;
        self.phase = if intact { Phase::Settled } else { Phase::Starting };
        Some(if intact { Verdict::Keep } else { Verdict::Start })
    }

    fn let_go(&mut self) -> Option<Verdict> {
        (std::mem::replace(&mut self.phase, Phase::Absent) != Phase::Absent)
            .then_some(Verdict::Discard)
    }

    /// The thread has been handed to the worker to run.
    pub fn started(&mut self) {
        assert_eq!(self.phase, Phase::Starting);
        self.phase = Phase::Settled;
    }

    /// Gives up restoring a thread that needs more memory than can be had here.
    pub fn hand_back(&mut self, bytes: u64) -> Petition {
        assert_eq!(self.phase, Phase::Starting);
        self.phase = Phase::Awaiting;
        (self.epoch, Op::Unhoused { bytes })
    }

    /// Gives up a copy whose job has rolled back. The directory's answer starts the next.
    pub fn roll_back(&mut self) -> Petition {
        assert_eq!(self.phase, Phase::Settled);
        self.phase = Phase::Awaiting;
        (self.epoch, Op::RollBack)
    }

    pub fn leave(&mut self, to: Seat) -> Petition {
        assert_eq!(self.phase, Phase::Settled);
        self.phase = Phase::Leaving { to, recorded: false };
        (self.epoch, Op::Intend { to })
    }

    /// Calls off a move, if it is not too late. The thread may run meanwhile.
    pub fn abort(&mut self) -> Option<Petition> {
        matches!(self.phase, Phase::Leaving { .. }).then(|| {
            self.phase = Phase::Unsettled { until: self.epoch.settled() };
            (self.epoch, Op::Abort)
        })
    }

    /// Point of no return: from here, only the directory can give the thread back.
    pub fn release(&mut self) {
        assert!(matches!(self.phase, Phase::Leaving { recorded: true, .. }));
        self.phase = Phase::Released;
    }

    /// Accepts an offer from the owner at `epoch`, unless what is here is as new. A released copy
    /// is then obsolete, and the driver must throw it away.
    pub fn arrive(&mut self, epoch: Epoch) -> Option<Petition> {
        let accept = match self.phase {
            Phase::Absent => true,
            Phase::Released | Phase::Awaiting => epoch > self.epoch,
            _ => false,
        };
        accept.then(|| {
            (self.epoch, self.phase) = (epoch, Phase::Arriving { recorded: false });
            (epoch, Op::Ask)
        })
    }

    /// The release has come: the thread may run at once, at [`Custody::epoch`].
    pub fn land(&mut self) -> Petition {
        assert_eq!(self.phase, Phase::Arriving { recorded: true });
        let from = self.epoch;
        self.epoch = from.moved();
        self.phase = Phase::Unsettled { until: self.epoch };
        (from, Op::Commit)
    }

    /// As [`Custody::lose_copy`], when the job is not at fault.
    pub fn give_back(&mut self) -> Option<Petition> {
        self.lose_copy_as(Op::Unstarted)
    }

    /// With the cause that it had at first. A released copy that was thrown away has none.
    pub fn repeat_loss(&mut self) -> Option<Petition> {
        let loss = self.loss.clone().filter(|(at, _)| self.epoch <= at.settled());
        self.lose_copy_as(loss.map_or(Op::Killed, |(_, op)| op))
    }

    /// Whatever was here is gone, or is being thrown away: the worker died, an arrival broke off,
    /// or a released copy is no longer needed.
    pub fn lose_copy(&mut self) -> Option<Petition> {
        self.lose_copy_as(Op::Lost)
    }

    /// `loss` is sent if the copy was the thread.
    pub fn lose_copy_as(&mut self, loss: Op) -> Option<Petition> {
        let op = match self.phase {
            Phase::Absent | Phase::Awaiting => return None,
            Phase::Released => None,
            Phase::Arriving { .. } => Some(Op::Decline),
            Phase::Starting | Phase::Settled | Phase::Unsettled { .. } | Phase::Leaving { .. } => {
                self.loss = Some((self.epoch, loss.clone()));
                Some(loss)
            }
        };
        self.phase = Phase::Awaiting;
        op.map(|op| (self.epoch, op))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{NodeId, SessionId};

    const SOURCE: Seat = Seat { node: NodeId(1), session: SessionId(1) };
    const TARGET: Seat = Seat { node: NodeId(2), session: SessionId(2) };

    fn entry(owner: Seat, epoch: u64) -> Entry {
        Entry {
            owner: Some(owner),
            epoch: Epoch(epoch),
            intent: None,
            unbroken_since: None,
            holders: Vec::new(),
            holders_version: 0,
            files: Default::default(),
            catch_up: Default::default(),
            must_stop: false,
            stopped: false,
            cut_short: false,
            watermark: Default::default(),
            member: None,
            suspension: None,
            storage: Default::default(),
            mail_replay: Default::default(),
            extents: Vec::new(),
            extents_version: 0,
            parent: None,
            spawned: 0,
            moves: 0,
            exited: false,
            restoring: false,
        }
    }

    fn released() -> Custody {
        let mut custody = Custody::new(SOURCE);
        assert_eq!(custody.observe(Some(&entry(SOURCE, 4))), Some(Verdict::Start));
        custody.started();
        custody.leave(TARGET);
        assert!(!custody.has_seen_intent());
        custody.observe(Some(&Entry { intent: Some(TARGET), ..entry(SOURCE, 4) }));
        custody.release();
        custody
    }

    #[test]
    fn a_released_copy_resumes_only_if_nobody_else_ran_the_thread() {
        let declined = Entry { unbroken_since: Some(Epoch(4)), ..entry(SOURCE, 6) };
        assert_eq!(released().observe(Some(&declined)), Some(Verdict::Keep));
        assert_eq!(released().observe(Some(&entry(SOURCE, 6))), Some(Verdict::Start));
    }

    #[test]
    fn a_loss_is_told_again_if_the_move_was_called_off_before_the_directory_heard_of_it() {
        let mut custody = released();
        assert_eq!(custody.lose_copy(), None);
        let declined = Entry { unbroken_since: Some(Epoch(4)), ..entry(SOURCE, 6) };
        assert_eq!(custody.observe(Some(&declined)), Some(Verdict::Start));
        assert!(custody.hides_a_loss(&declined));
    }

    #[test]
    fn a_loss_is_told_again_if_the_sources_death_overtook_it_and_then_no_more() {
        let mut custody = Custody::new(TARGET);
        assert!(custody.arrive(Epoch(4)).is_some());
        custody.observe(Some(&Entry { intent: Some(TARGET), ..entry(SOURCE, 4) }));
        custody.land();
        assert_eq!(custody.lose_copy(), Some((Epoch(5), Op::Lost)));

        assert_eq!(custody.observe(Some(&entry(TARGET, 6))), Some(Verdict::Start));
        assert!(custody.hides_a_loss(&entry(TARGET, 6)));
        assert_eq!(custody.lose_copy(), Some((Epoch(6), Op::Lost)));

        assert_eq!(custody.observe(Some(&entry(TARGET, 10))), Some(Verdict::Start));
        assert!(!custody.hides_a_loss(&entry(TARGET, 10)));
    }

    #[test]
    fn a_late_entry_does_not_restart_a_thread_that_was_given_away() {
        let mut custody = released();
        assert!(custody.arrive(Epoch(5)).is_some());
        assert_eq!(custody.lose_copy(), Some((Epoch(5), Op::Decline)));
        assert_eq!(custody.observe(Some(&entry(SOURCE, 4))), None);
        assert!(!custody.is_live());
    }

    #[test]
    fn a_late_offer_of_a_thread_that_has_moved_on_never_lands() {
        let mut custody = Custody::new(TARGET);
        assert_eq!(custody.arrive(Epoch(2)), Some((Epoch(2), Op::Ask)));
        assert!(!custody.has_seen_intent());
        assert_eq!(custody.observe(Some(&entry(SOURCE, 9))), Some(Verdict::Discard));
    }

    #[test]
    fn a_landed_thread_carries_on_when_its_source_dies_before_the_commit() {
        let mut custody = Custody::new(TARGET);
        assert!(custody.arrive(Epoch(4)).is_some());
        custody.observe(Some(&Entry { intent: Some(TARGET), ..entry(SOURCE, 4) }));
        custody.land();
        assert_eq!(custody.observe(Some(&entry(TARGET, 6))), Some(Verdict::Keep));
    }
}
