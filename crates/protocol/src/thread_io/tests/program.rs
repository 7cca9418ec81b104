//! A simulated thread: a list of calls, which checks every message that it receives.
//!
//! Each message carries the hash of all that its sender believes it has sent on that stream, so one
//! that is lost, repeated, reordered or taken back by a replay is caught by the next.

use crate::thread_io::{Effects, MailError, ThreadIo};
use crate::wire::control::Stream;
use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, ready};
use std::time::Duration;
use tidewater_abi::port;
use tidewater_model::{Exit, ThreadId};
use twox_hash::XxHash3_64;

/// In place of a token's count of hops: it has made its last.
const RETIRED: u64 = u64::MAX;
/// In place of a count of generations: the child only answers.
const QUIET: u64 = u64::MAX - 1;

#[derive(Clone, Debug)]
pub enum Call {
    /// The message is empty, or has `len` bytes after a header.
    Send {
        to: ThreadId,
        port: u64,
        len: usize,
        hops: u64,
    },
    Receive {
        from: Option<ThreadId>,
        port: u64,
    },
    /// A receive that must fail in this way.
    Fail {
        from: ThreadId,
        timeout: Option<Duration>,
        error: MailError,
    },
    /// Receives one token after another, and passes each on in a way that no two runs share.
    Gossip {
        retired: u64,
    },
    Spawn,
    /// Spawns so many children, of which nearly all only answer, and then joins them.
    Fork(u64),
    /// Spawns and joins a child that has this many generations below it. All but the last send to ranks 0 and 1.
    Raise(u64),
    /// Does as the parent's first message says.
    Start(ThreadId),
    Join(ThreadId),
    /// Receives a message that must be there.
    Find,
    Clock,
    Memory,
    Checkpoint,
    Print(String),
    /// Reads what no log records.
    Escape,
}

pub fn send(to: u64, len: usize) -> Call {
    Call::Send { to: ThreadId(to), port: port::DEFAULT, len, hops: 0 }
}

pub fn receive(from: u64) -> Call {
    Call::Receive { from: Some(ThreadId(from)), port: port::DEFAULT }
}

#[derive(Clone, Debug, Default)]
pub struct Program {
    pub calls: VecDeque<Call>,
    pub checkpoints_returned: u64,
    /// A hash of every answer so far.
    state: u64,
    sent: BTreeMap<(ThreadId, u64), u64>,
    received: BTreeMap<(ThreadId, u64), u64>,
}

impl Program {
    pub fn of(calls: impl IntoIterator<Item = Call>) -> Self {
        Self { calls: calls.into_iter().collect(), ..Self::default() }
    }

    pub fn child_of(parent: ThreadId) -> Self {
        Self::of([
            Call::Start(parent),
            Call::Clock,
            Call::Print("child\n".into()),
            Call::Send { to: parent, port: port::JOIN, len: 700, hops: 0 },
        ])
    }

    /// Makes the next call, or exits. `Pending` if the thread has nothing to do until it is woken.
    pub fn step(&mut self, io: &mut ThreadIo, fx: &mut Effects) -> Poll<()> {
        let Some(call) = self.calls.front().cloned() else {
            io.exit(Exit { status: 0, reason: None }, fx);
            return Poll::Pending;
        };
        let next = ready!(self.make(call, io, fx));
        self.calls.pop_front();
        next.into_iter().rev().for_each(|call| self.calls.push_front(call));
        Poll::Ready(())
    }

    /// Returns the calls that follow from this one.
    fn make(&mut self, call: Call, io: &mut ThreadIo, fx: &mut Effects) -> Poll<Vec<Call>> {
        match call {
            Call::Send { to, port, len, hops } => {
                let before = self.sent.get(&(to, port)).copied().unwrap_or(0);
                let words = [before, hops, self.state].map(u64::to_le_bytes);
                let bytes = words.iter().flatten().copied().cycle();
                let message = Vec::from_iter(bytes.take(if len == 0 { 0 } else { 24 + len }));
                ready!(io.try_send(to, port, &message, fx)).unwrap();
                self.sent.insert((to, port), XxHash3_64::oneshot_with_seed(before, &message));
            }
            Call::Receive { from, port } => {
                ready!(self.receive(from, port, None, io, fx)).unwrap();
            }
            Call::Fail { from, timeout, error } => {
                assert_eq!(ready!(io.try_receive(Some(from), 0, timeout, fx)), Err(error));
            }
            Call::Gossip { retired } if retired == io.ranks() => {}
            Call::Gossip { retired } => {
                let timeout = Duration::from_millis(self.state % 4 * 300);
                let hops = ready!(self.receive(None, port::DEFAULT, Some(timeout), io, fx)).ok();
                self.learn(hops.unwrap_or(7));
                let mut calls = hops.map_or_else(Vec::new, |hops| self.pass_on(hops, io.ranks()));
                calls.push(Call::Gossip { retired: retired + u64::from(hops == Some(RETIRED)) });
                return Poll::Ready(calls);
            }
            Call::Spawn => {
                if let Some(child) = ready!(io.try_spawn(fx)) {
                    self.learn(child.0);
                    let start = Call::Send { to: child, port: port::START, len: 9, hops: 0 };
                    let result = Call::Receive { from: Some(child), port: port::JOIN };
                    return Poll::Ready(vec![start, result, Call::Join(child)]);
                }
            }
            Call::Fork(0) => {}
            Call::Fork(count) => {
                let Some(child) = ready!(io.try_spawn(fx)) else { return Poll::Ready(vec![call]) };
                self.learn(child.0);
                let hops = if self.state.is_multiple_of(16) { 0 } else { QUIET };
                let start = Call::Send { to: child, port: port::START, len: 9, hops };
                let result = Call::Receive { from: Some(child), port: port::JOIN };
                return Poll::Ready(vec![start, Call::Fork(count - 1), result, Call::Join(child)]);
            }
            Call::Raise(generations) => {
                let Some(child) = ready!(io.try_spawn(fx)) else { return Poll::Ready(vec![call]) };
                let start = Call::Send { to: child, port: port::START, len: 9, hops: generations };
                let result = Call::Receive { from: Some(child), port: port::JOIN };
                return Poll::Ready(vec![start, result, Call::Join(child)]);
            }
            Call::Start(parent) => {
                let hops = ready!(self.receive(Some(parent), port::START, None, io, fx)).unwrap();
                return Poll::Ready(match hops {
                    0 => Vec::new(),
                    QUIET => {
                        self.calls.retain(|call| !matches!(call, Call::Print(_)));
                        Vec::new()
                    }
                    _ => vec![send(1, 8), Call::Raise(hops - 1), send(0, 20_000)],
                });
            }
            Call::Find => {
                ready!(self.receive(None, port::DEFAULT, Some(Duration::ZERO), io, fx)).unwrap();
            }
            Call::Join(child) => {
                let mut status = [9; 2];
                ready!(io.try_receive(Some(child), port::JOIN, None, fx)).unwrap();
                io.take(child, port::JOIN, &mut status, fx);
                assert_eq!(status, [0, 0]);
            }
            Call::Clock => self.learn(ready!(io.try_clock(fx.now.as_nanos() as u64, fx))),
            Call::Memory => self.learn(ready!(io.try_memory(self.state, true, fx)).is_ok().into()),
            Call::Checkpoint => {
                ready!(io.try_checkpoint(fx));
                self.checkpoints_returned += 1;
            }
            Call::Print(text) => {
                let text = text.replace("STATE", &self.state.to_string());
                assert_eq!(ready!(io.try_write(&Stream::Stdout, text.as_bytes(), fx)), text.len());
            }
            Call::Escape => self.learn(fx.now.as_nanos() as u64),
        }
        Poll::Ready(Vec::new())
    }

    /// Returns the message's count of hops.
    fn receive(
        &mut self,
        from: Option<ThreadId>,
        port: u64,
        timeout: Option<Duration>,
        io: &mut ThreadIo,
        fx: &mut Effects,
    ) -> Poll<Result<u64, MailError>> {
        let envelope = ready!(io.try_receive(from, port, timeout, fx))?;
        let mut message = vec![0; envelope.len];
        io.take(envelope.from, port, &mut message, fx);
        let word = |at: usize| message[8 * at..][..8].try_into().map(u64::from_le_bytes).unwrap();
        let hash = self.received.entry((envelope.from, port)).or_default();
        assert!(message.is_empty() || word(0) == *hash, "the two ends disagree on what was sent");
        *hash = XxHash3_64::oneshot_with_seed(*hash, &message);
        self.state = XxHash3_64::oneshot_with_seed(self.state, &message);
        Poll::Ready(Ok(if message.is_empty() { 0 } else { word(1) }))
    }

    fn pass_on(&self, hops: u64, ranks: u64) -> Vec<Call> {
        let token = |to, len, hops| Call::Send { to: ThreadId(to), port: port::DEFAULT, len, hops };
        let mut calls = vec![match self.state >> 8 & 15 {
            0 => Call::Spawn,
            1 => Call::Checkpoint,
            2 | 3 => Call::Memory,
            4..8 => Call::Print("saw STATE\n".into()),
            _ => Call::Clock,
        }];
        match hops {
            RETIRED => {}
            0 => calls.extend((0..ranks).map(|to| token(to, 1, RETIRED))),
            _ => calls.push(token(self.state % ranks, 1 + self.state as usize % 999, hops - 1)),
        }
        calls
    }

    fn learn(&mut self, answer: u64) {
        self.state = XxHash3_64::oneshot_with_seed(self.state, &answer.to_le_bytes());
    }
}
