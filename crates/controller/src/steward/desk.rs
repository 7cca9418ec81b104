//! A steward's decisions about heartbeats: which to answer alone, and which to take to the leader.
//!
//! Invariant: a node is given advice only in answer to a heartbeat that it sent knowing no more than
//! the one that the advice was for. And a heartbeat goes to the leader only after the node has been
//! given the advice for the last. So the leader and the node see what they would face to face.

use crate::member_list::MemberList;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::warrants::{RoundId, Warrants};
use tidewater_protocol::wire::cell::{Round, RoundAnswer, Sender};
use tidewater_protocol::wire::control::{Advice, Heartbeat, Reply};

/// Bounds how long a round keeps the leader from other things.
const ROUND_HEARTBEATS: usize = 128;
/// A busy node's routine heartbeats come more often, and every other one goes no further.
const REPORT_EVERY: Duration = Duration::from_millis(375);

/// `R` is whatever a reply is sent by.
pub struct Desk<R> {
    address: String,
    lease: Duration,
    warrants: Warrants,
    members: MemberList,
    callers: BTreeMap<Seat, Caller<R>>,
    /// For the next rounds. A seat is in at most one of these two, and only once.
    queued: VecDeque<(Sender, Heartbeat)>,
    in_round: Vec<Seat>,
    leader_heard_at: Option<Duration>,
    replies: Vec<(R, Reply)>,
}

struct Caller<R> {
    name: Sender,
    heard_at: Duration,
    members_version: u64,
    /// When its last heartbeat was taken for the leader, and how often it had been advised by then.
    passed: (Duration, u64),
    stage: Stage<R>,
}

enum Stage<R> {
    Idle,
    /// The leader has yet to answer. The node waits too, unless it has been given a lease alone.
    Asking(Option<R>),
    /// It came too late for its heartbeat, and will do for the next.
    Advised(Box<Advice>),
}

impl<R> Desk<R> {
    /// `lease` is only for timing. The length of each session's leases comes with its warrant.
    pub fn new(address: String, id: u64, lease: Duration) -> Self {
        let (members, callers, queued, in_round, leader_heard_at, replies) = Default::default();
        let warrants = Warrants::new(id);
        Self {
            address,
            lease,
            warrants,
            members,
            callers,
            queued,
            in_round,
            leader_heard_at,
            replies,
        }
    }

    pub fn heartbeat(&mut self, now: Duration, sender: Sender, heartbeat: Heartbeat, responder: R) {
        let Heartbeat { seat, members_version, turn, .. } = heartbeat;
        // The seat is its member's. Until the leader has said who that is, it is the first caller's.
        let member = self.members.get(seat.node).map(|member| &member.spec.name);
        let caller = self.callers.get(&seat).map(|caller| &caller.name);
        if member.into_iter().chain(caller).any(|name| *name != sender) {
            return self.replies.push((responder, Reply::NotLeader));
        }
        let caller = self.callers.entry(seat).or_insert_with(|| Caller {
            name: sender.clone(),
            heard_at: now,
            members_version,
            passed: Default::default(),
            stage: Stage::Idle,
        });
        (caller.heard_at, caller.members_version) = (now, members_version);
        let is_recent = now < caller.passed.0 + REPORT_EVERY.min(self.lease / 8);
        match std::mem::replace(&mut caller.stage, Stage::Idle) {
            Stage::Advised(advice) if caller.passed.1 == turn.advised => {
                self.answer(now, seat, responder, Some(*advice));
            }
            asking @ Stage::Asking(_) => {
                caller.stage = asking;
                self.answer(now, seat, responder, None);
            }
            Stage::Idle if is_recent && !turn.is_urgent => self.answer(now, seat, responder, None),
            Stage::Idle | Stage::Advised(_) => {
                (caller.passed, caller.stage) =
                    ((now, turn.advised), Stage::Asking(Some(responder)));
                self.queued.push_back((sender, heartbeat));
            }
        }
    }

    /// Gives a lease alone to each node that the leader has kept waiting. Call it often.
    pub fn tick(&mut self, now: Duration) {
        let is_leaderless = self.leader_heard_at.is_none_or(|at| now > at + self.lease / 2);
        let asking = self.in_round.iter().chain(self.queued.iter().map(|(_, it)| &it.seat));
        for &seat in asking {
            let Some(Caller { stage: Stage::Asking(waiting @ Some(_)), passed, .. }) =
                self.callers.get_mut(&seat)
            else {
                continue;
            };
            if now >= passed.0 + self.lease / 12 {
                let reply = match self.warrants.grant(seat, now) {
                    Some(lease) => Reply::Renewed { lease, advice: None },
                    None if is_leaderless => Reply::NotLeader,
                    None => continue,
                };
                self.replies.extend(waiting.take().map(|responder| (responder, reply)));
            }
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn has_a_full_round(&self) -> bool {
        self.queued.len() >= ROUND_HEARTBEATS
    }

    /// End each round before beginning the next.
    pub fn begin_round(&mut self, now: Duration) -> Round {
        let is_asking = |caller: &Caller<R>| matches!(caller.stage, Stage::Asking(_));
        self.callers.retain(|_, caller| is_asking(caller) || now < caller.heard_at + self.lease);
        let wanted = |seat| self.callers.get(&seat).is_some_and(is_asking);
        let (id, returned) = self.warrants.begin_round(now, wanted);
        let heartbeats = self.queued.drain(..self.queued.len().min(ROUND_HEARTBEATS));
        let heartbeats = Vec::from_iter(heartbeats);
        self.in_round = heartbeats.iter().map(|(_, it)| it.seat).collect();
        let (address, members_version) = (self.address.clone(), self.members.version());
        Round { id, address, members_version, heartbeats, returned }
    }

    /// `None` if the round failed. Its nodes' next heartbeats will be taken instead.
    pub fn end_round(&mut self, now: Duration, id: RoundId, answer: Option<RoundAnswer>) {
        let mut verdicts = answer.map(|answer| {
            self.leader_heard_at = Some(now);
            answer.members.into_iter().for_each(|(version, it)| self.members.set(version, it));
            answer.warrants.into_iter()
        });
        for seat in take(&mut self.in_round) {
            let caller = self.callers.get_mut(&seat).expect("one who is asking is kept");
            let Stage::Asking(waiting) = std::mem::replace(&mut caller.stage, Stage::Idle) else {
                unreachable!("only the end of its round ends the asking");
            };
            match (verdicts.as_mut().and_then(Iterator::next), waiting) {
                (Some(Some((lease, advice))), waiting) => {
                    self.warrants.receive(id, seat, lease);
                    match waiting {
                        Some(responder) => self.answer(now, seat, responder, Some(advice)),
                        None => caller.stage = Stage::Advised(advice.into()),
                    }
                }
                (Some(None), Some(responder)) => self.replies.push((responder, Reply::NotLeader)),
                (None, Some(responder)) => self.answer(now, seat, responder, None),
                (_, None) => {}
            }
        }
    }

    pub fn take_replies(&mut self) -> Vec<(R, Reply)> {
        take(&mut self.replies)
    }

    fn answer(&mut self, now: Duration, seat: Seat, responder: R, mut advice: Option<Advice>) {
        if let Some(advice) = &mut advice {
            let known = self.callers[&seat].members_version;
            advice.members = self.members.since(known).map(|(_, member)| member).collect();
            advice.members_version = known.max(self.members.version());
        }
        let renewed = self.warrants.grant(seat, now).map(|lease| Reply::Renewed { lease, advice });
        self.replies.push((responder, renewed.unwrap_or(Reply::NotLeader)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{NodeId, SessionId};
    use tidewater_protocol::wire::control::Turn;

    const LEASE: Duration = ms(3_000);

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// The replies so far: each lease in milliseconds and whether advice came with it.
    fn replies(desk: &mut Desk<()>) -> Vec<Option<(u128, bool)>> {
        let read = |((), reply)| match reply {
            Reply::Renewed { lease, advice } => Some((lease.as_millis(), advice.is_some())),
            _ => None,
        };
        desk.take_replies().into_iter().map(read).collect()
    }

    fn beat(desk: &mut Desk<()>, now_ms: u64, advised: u64, is_urgent: bool) {
        beat_as("node", desk, now_ms, advised, is_urgent);
    }

    fn beat_as(name: &str, desk: &mut Desk<()>, now_ms: u64, advised: u64, is_urgent: bool) {
        let heartbeat = Heartbeat {
            seat: Seat { node: NodeId(1), session: SessionId(1) },
            boot: 1,
            seen: Default::default(),
            turn: Turn { number: now_ms, advised, is_urgent },
            wall_clock: Default::default(),
            members_version: 0,
            report: Default::default(),
            also_jobs: Vec::new(),
        };
        desk.heartbeat(ms(now_ms), name.into(), heartbeat, ());
    }

    fn grant(desk: &mut Desk<()>, now_ms: u64, round: RoundId) {
        let warrants = vec![Some((LEASE, Advice::default()))];
        desk.end_round(ms(now_ms), round, Some(RoundAnswer { members: Vec::new(), warrants }));
    }

    /// With one node, whose warrant runs from 1 s to 5.5 s.
    fn desk() -> Desk<()> {
        let mut desk = Desk::new(String::new(), 1, LEASE);
        beat(&mut desk, 1_000, 0, false);
        let round = desk.begin_round(ms(1_000)).id;
        grant(&mut desk, 1_010, round);
        assert_eq!(replies(&mut desk), [Some((3_000, true))]);
        desk
    }

    #[test]
    fn a_routine_heartbeat_is_answered_alone_and_an_urgent_one_goes_to_the_leader() {
        let mut desk = desk();
        beat(&mut desk, 1_250, 1, false);
        assert_eq!((replies(&mut desk), desk.has_queued()), (vec![Some((3_000, false))], false));
        beat(&mut desk, 1_260, 1, true);
        assert_eq!((replies(&mut desk), desk.has_queued()), (vec![], true));
    }

    #[test]
    fn a_lease_is_not_renewed_for_another_nodes_certificate() {
        let mut desk = desk();
        beat_as("other", &mut desk, 1_250, 1, false);
        assert_eq!((replies(&mut desk), desk.has_queued()), (vec![None], false));
    }

    #[test]
    fn without_a_leader_leases_go_on_for_a_while_and_then_the_node_is_sent_away() {
        let mut desk = desk();
        beat(&mut desk, 1_500, 1, false);
        desk.tick(ms(1_750));
        [3_000, 4_100].into_iter().for_each(|now_ms| beat(&mut desk, now_ms, 1, false));
        assert_eq!(replies(&mut desk), [Some((3_000, false)), Some((2_500, false)), None]);
    }

    #[test]
    fn late_advice_does_for_the_next_heartbeat_unless_the_node_has_had_newer() {
        for (advised, expected) in [(1, vec![Some((3_000, true))]), (2, vec![])] {
            let mut desk = desk();
            beat(&mut desk, 1_500, 1, false);
            let round = desk.begin_round(ms(1_500)).id;
            desk.tick(ms(1_750));
            grant(&mut desk, 1_900, round);
            assert_eq!(replies(&mut desk), [Some((3_000, false))]);
            beat(&mut desk, 2_000, advised, false);
            assert_eq!(replies(&mut desk), expected);
        }
    }
}
