//! Watches what threads do, and checks it against the promises. It knows nothing of the protocol.

use crate::guest::Program;
use std::collections::BTreeMap;
use tidewater_model::ThreadId;
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::job_recovery::{Mode, Progress};
use tidewater_protocol::wire::control::Mark;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Violation {
    P1(String),
    P2(String),
    P3(String),
    /// The faults were within the model, yet the job did not succeed.
    Unfinished(Option<Outcome>),
}

/// What a run exercised.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub faults: u64,
    pub moves: u64,
    /// Moves that left pages to the destination's disk.
    pub warm_moves: u64,
    /// Moves that were called off for a quicker destination.
    pub stolen: u64,
    /// Moves that the directory had to settle.
    pub settled: u64,
    pub checkpoints: u64,
    pub restores: u64,
    pub messages: u64,
    /// Leases that a steward renewed.
    pub stewarded: u64,
    /// Healthy ranks that went back with their job.
    pub rollbacks: u64,
    /// Runs in which a job came to recover as a whole, and in which it went back.
    pub joined: u64,
    pub left: u64,
    /// Ranks of such jobs that went back to their births.
    pub rebirths: u64,
    /// How often a thread was seen to be suspended.
    pub suspensions: u64,
    /// How often tentative output was voided.
    pub voidings: u64,
}

impl std::ops::Add for Coverage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            faults: self.faults + other.faults,
            rebirths: self.rebirths + other.rebirths,
            moves: self.moves + other.moves,
            warm_moves: self.warm_moves + other.warm_moves,
            stolen: self.stolen + other.stolen,
            settled: self.settled + other.settled,
            checkpoints: self.checkpoints + other.checkpoints,
            restores: self.restores + other.restores,
            messages: self.messages + other.messages,
            rollbacks: self.rollbacks + other.rollbacks,
            joined: self.joined + other.joined,
            suspensions: self.suspensions + other.suspensions,
            voidings: self.voidings + other.voidings,
            left: self.left + other.left,
            stewarded: self.stewarded + other.stewarded,
        }
    }
}

#[derive(Default)]
pub struct Checker {
    pub coverage: Coverage,
    /// The job recovers as a whole, so a rollback may take back messages that were received.
    pub is_coupled: bool,
    /// The job changes its kind of recovery as its ranks vote and spawn.
    pub may_change_recovery: bool,
    /// Its ranks race, so only committed output is anybody's business.
    pub is_wide: bool,
    /// Of the thread that is running.
    incarnation: u64,
    violation: Option<Violation>,
    /// The value of each message that has been received, by incarnation, sender, receiver and number.
    received: BTreeMap<(u64, ThreadId, ThreadId, u64), u64>,
    /// The last step at which `checkpoint` returned.
    checkpointed: BTreeMap<ThreadId, u64>,
    output: BTreeMap<ThreadId, Vec<u8>>,
    /// Each thread as it was when it last exited.
    exited: BTreeMap<ThreadId, Program>,
}

impl Checker {
    pub fn require(&mut self, holds: bool, violation: impl FnOnce() -> Violation) {
        if !holds && self.violation.is_none() {
            self.violation = Some(violation());
        }
    }

    pub fn verdict(&mut self) -> Result<(), Violation> {
        self.violation.take().map_or(Ok(()), Err)
    }

    pub fn on_send(&mut self, from: ThreadId, to: ThreadId, number: u64, value: u64) {
        let agrees = self
            .received
            .get(&(self.incarnation, from, to, number))
            .is_none_or(|received| *received == value);
        self.require(agrees, || {
            Violation::P3(format!("{from} contradicts its message {number} to {to}"))
        });
    }

    pub fn on_receive(
        &mut self,
        from: ThreadId,
        to: ThreadId,
        expected: u64,
        number: u64,
        value: u64,
    ) {
        self.coverage.messages += 1;
        let agrees = number == expected
            && *self.received.entry((self.incarnation, from, to, number)).or_insert(value) == value;
        self.require(agrees, || {
            Violation::P3(format!("{to} expected message {expected} from {from}, and got another"))
        });
    }

    pub fn on_progress(&mut self, job: Progress) {
        self.coverage.joined |= u64::from(job.mode == Mode::Job);
        self.coverage.left |= u64::from(job.mode == Mode::Thread && job.is_final);
    }

    pub fn on_checkpoint_returned(&mut self, thread: ThreadId, step: u64) {
        self.coverage.checkpoints += 1;
        self.checkpointed.insert(thread, step);
    }

    pub fn on_run(&mut self, thread: ThreadId, program: &Program, incarnation: u64) {
        self.incarnation = incarnation;
        let promised = self.checkpointed.get(&thread).copied().unwrap_or(0);
        self.require(program.step >= promised, || {
            Violation::P2(format!("{thread} is back at step {}, before {promised}", program.step))
        });
        self.require(program.is_intact(), || {
            Violation::P2(format!("{thread} has pages from different moments"))
        });
        if self.is_wide {
            let agrees =
                self.output.get(&thread).is_none_or(|it| program.transcript.starts_with(it));
            self.require(agrees, || {
                Violation::P3(format!("{thread} contradicts what it has shown"))
            });
            self.exited.insert(thread, program.clone());
        }
    }

    /// Gives how much of the thread's output is stored.
    pub fn on_output(&mut self, thread: ThreadId, offset: u64, bytes: &[u8]) -> Mark {
        let stored = self.output.entry(thread).or_default();
        let Some(overlap) = stored.get(offset as usize..) else {
            return Mark::default().after(stored);
        };
        let agrees = overlap.iter().zip(bytes).all(|(old, new)| old == new);
        stored.extend_from_slice(bytes.get(overlap.len()..).unwrap_or_default());
        let stored = Mark::default().after(stored);
        self.require(agrees, || Violation::P3(format!("{thread} contradicts its own output")));
        stored
    }

    pub fn on_commit(&mut self, thread: ThreadId, bytes: &[u8]) {
        self.output.entry(thread).or_default().extend(bytes);
    }

    pub fn on_exit(&mut self, thread: ThreadId, program: &Program) {
        self.exited.insert(thread, program.clone());
    }

    pub fn finish(mut self, outcome: Option<&Outcome>) -> Result<Coverage, Violation> {
        self.require(outcome == Some(&Outcome::Succeeded), || {
            Violation::Unfinished(outcome.cloned())
        });
        let exited = std::mem::take(&mut self.exited);
        for (from, sender) in exited.iter().filter(|(thread, _)| thread.rank().is_some()) {
            for (to, sent) in &sender.sent {
                let agrees =
                    exited.get(to).is_some_and(|receiver| receiver.got.get(from) == Some(sent));
                self.require(agrees, || {
                    Violation::P3(format!("{to} did not get just what {from} sent"))
                });
            }
            let shown = self.output.get(from).map_or(&[][..], Vec::as_slice);
            let agrees = match self.is_wide {
                true => shown == sender.transcript,
                false => shown.len() as u64 == sender.written_bytes,
            };
            self.require(agrees, || {
                Violation::P3(format!("the output of {from} is not what it wrote"))
            });
        }
        let speakers = self.output.keys().filter(|thread| thread.rank().is_none()).count();
        let children = exited.values().filter(|program| program.child.is_some()).count();
        self.require(speakers == children, || {
            Violation::P3(format!("{children} spawns made {speakers} threads"))
        });
        self.verdict().map(|()| self.coverage)
    }
}
