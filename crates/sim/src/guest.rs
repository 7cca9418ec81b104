//! The program that every thread runs. All that it sends and prints depends on the order in which
//! messages came, on timeouts and on the clock, so any replay that strays is seen.

use crate::checker::Checker;
use crate::world::{RANKS, ms};
use std::collections::BTreeMap;
use std::task::{Poll, ready};
use tidewater_model::{Exit, ThreadId};
use tidewater_protocol::thread_io::{Effects, ThreadIo};
use tidewater_protocol::wire::control::Stream;

pub const PAGES: usize = 8;
const MESSAGES_EACH: u64 = 12;
const RACING_STEPS: u64 = 100;
const PORT: u64 = 0;
const CHILD_PORT: u64 = 1;

#[derive(Clone)]
pub struct Guest {
    pub io: ThreadIo,
    pub program: Program,
}

#[derive(Clone, Debug, Default)]
pub struct Program {
    pub step: u64,
    /// A hash of everything that it has been told.
    mind: u64,
    pub pages: [u64; PAGES],
    /// The pages' sum, which is kept in the record.
    sum: u64,
    /// For each peer, how many messages and their hash.
    pub sent: BTreeMap<ThreadId, (u64, u64)>,
    pub got: BTreeMap<ThreadId, (u64, u64)>,
    pub written_bytes: u64,
    pub child: Option<ThreadId>,
    heard_child: bool,
    /// All that a wide rank has written.
    pub transcript: Vec<u8>,
}

fn mix(a: u64, b: u64) -> u64 {
    (a ^ b).wrapping_add(0x9e37_79b9_7f4a_7c15).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(29)
}

fn note(tally: &mut (u64, u64), value: u64) {
    *tally = (tally.0 + 1, mix(tally.1, value));
}

impl Program {
    pub fn is_intact(&self) -> bool {
        self.pages.iter().fold(0u64, |sum, page| sum.wrapping_add(*page)) == self.sum
    }
}

impl Guest {
    /// What is left of it after a trip through a record.
    pub fn shipped(&self) -> Self {
        let record = postcard::to_stdvec(&self.io).expect("a record can be written");
        let mut io: ThreadIo = postcard::from_bytes(&record).expect("and read");
        let commits = postcard::to_stdvec(&self.io.commits()).expect("they can be written");
        io.set_commits(postcard::from_bytes(&commits).expect("and read"));
        Self { io, program: self.program.clone() }
    }

    /// Makes one call. If it returns, the program learns from it and writes a page, which it names.
    pub fn step(&mut self, wall_ns: u64, fx: &mut Effects, checker: &mut Checker) -> Poll<usize> {
        if self.io.has_exited() {
            return Poll::Pending;
        }
        let told = match self.io.parent() {
            Some(parent) => ready!(self.child_call(parent, fx, checker)),
            None if checker.is_wide => ready!(self.racing_call(wall_ns, fx, checker)),
            None => ready!(self.rank_call(wall_ns, fx, checker)),
        };
        let program = &mut self.program;
        program.step += 1;
        program.mind = mix(mix(program.mind, told), self.io.me().0);
        let page = (program.mind >> 20) as usize % PAGES;
        program.sum = program.sum.wrapping_sub(program.pages[page]).wrapping_add(program.mind);
        program.pages[page] = program.mind;
        Poll::Ready(page)
    }

    fn child_call(
        &mut self,
        parent: ThreadId,
        fx: &mut Effects,
        checker: &mut Checker,
    ) -> Poll<u64> {
        match self.program.step {
            0 => self.print(fx),
            // Once this returns, the line above is on its way to being stored.
            1 => self.io.try_checkpoint(fx).map(|()| 0),
            2 => self.io.try_send(parent, CHILD_PORT, b"", fx).map(|_| 0),
            _ => self.exit(fx, checker),
        }
    }

    fn rank_call(&mut self, wall_ns: u64, fx: &mut Effects, checker: &mut Checker) -> Poll<u64> {
        let (me, program) = (self.io.me(), &mut self.program);
        let peers = || (0..RANKS).map(ThreadId).filter(|peer| *peer != me);
        let behind = |tallies: &BTreeMap<ThreadId, (u64, u64)>, peer: &ThreadId| {
            tallies.get(peer).map_or(0, |tally| tally.0) < MESSAGES_EACH
        };
        let owed = peers()
            .filter(|peer| behind(&program.sent, peer))
            .max_by_key(|peer| mix(program.mind, peer.0));
        let awaited = peers().find(|peer| behind(&program.got, peer));
        // A job with a child never comes to recover as a whole, so there the spawns come late.
        let is_late = program.step >= 16 && program.mind.is_multiple_of(4);
        let may_spawn = !checker.is_coupled && (is_late || !checker.may_change_recovery);
        match ((program.mind >> 40) % 12, owed, awaited, program.child) {
            (0, _, _, None) if may_spawn => {
                program.child = ready!(self.io.try_spawn(fx));
                Poll::Ready(program.child.map_or(0, |child| child.0))
            }
            (1, ..) => self.io.try_clock(wall_ns, fx),
            (2, ..) => self.print(fx),
            (3, ..) => {
                ready!(self.io.try_checkpoint(fx));
                checker.on_checkpoint_returned(me, program.step);
                Poll::Ready(0)
            }
            (4..=7, Some(to), ..) | (_, Some(to), None, _) => {
                let tally = program.sent.entry(to).or_default();
                let message = [tally.0, program.mind].map(u64::to_le_bytes);
                ready!(self.io.try_send(to, PORT, message.as_flattened(), fx))
                    .expect("the rank exists");
                checker.on_send(me, to, tally.0, program.mind);
                note(tally, program.mind);
                Poll::Ready(0)
            }
            (choice, _, Some(peer), _) => {
                // Waiting without end is safe only once it owes nothing itself.
                let (from, timeout) = if owed.is_none() && choice % 2 == 0 {
                    (Some(peer), None)
                } else {
                    (None, Some(ms(30)))
                };
                let Ok(envelope) = ready!(self.io.try_receive(from, PORT, timeout, fx)) else {
                    return Poll::Ready(1);
                };
                let mut message = [[0; 8]; 2];
                self.io.take(envelope.from, PORT, message.as_flattened_mut(), fx);
                let ([number, value], tally) = (
                    message.map(u64::from_le_bytes),
                    program.got.entry(envelope.from).or_default(),
                );
                checker.on_receive(envelope.from, me, tally.0, number, value);
                note(tally, value);
                Poll::Ready(value)
            }
            (.., Some(child)) if !program.heard_child => {
                ready!(self.io.try_receive(Some(child), CHILD_PORT, None, fx))
                    .expect("the child sends before it ends");
                self.io.take(child, CHILD_PORT, &mut [], fx);
                program.heard_child = true;
                Poll::Ready(0)
            }
            _ => self.exit(fx, checker),
        }
    }

    /// No log has the moment at which it runs, and all that it does depends on that.
    fn racing_call(&mut self, wall_ns: u64, fx: &mut Effects, checker: &mut Checker) -> Poll<u64> {
        let (step, race) = (self.program.step, mix(self.program.mind, wall_ns));
        let stream = match (step, self.program.mind >> 40 & 31) {
            _ if step >= RACING_STEPS + 3 => return self.exit(fx, checker),
            (RACING_STEPS.., _) => Stream::File("result".into()),
            (_, 0) => {
                ready!(self.io.try_checkpoint(fx));
                checker.on_checkpoint_returned(self.io.me(), step);
                return Poll::Ready(race);
            }
            (_, 1..8) => Stream::Stdout,
            (_, 8) => Stream::Stderr,
            _ => return self.io.try_clock(race >> 8, fx).map(|_| race),
        };
        let text = format!("{:x}{}", race >> (race & 31), if race & 96 == 0 { " " } else { "\n" });
        ready!(self.io.try_write(&stream, text.as_bytes(), fx));
        self.program.transcript.extend(text.bytes());
        Poll::Ready(race)
    }

    fn print(&mut self, fx: &mut Effects) -> Poll<u64> {
        let line = format!("{:x}\n", self.program.mind);
        self.program.written_bytes +=
            ready!(self.io.try_write(&Stream::Stdout, line.as_bytes(), fx)) as u64;
        Poll::Ready(0)
    }

    fn exit(&mut self, fx: &mut Effects, checker: &mut Checker) -> Poll<u64> {
        checker.on_exit(self.io.me(), &self.program);
        self.io.exit(Exit { status: 0, reason: None }, fx);
        Poll::Pending
    }
}
