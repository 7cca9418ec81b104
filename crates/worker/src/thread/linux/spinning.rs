//! Ends the turn of a fibre that waits for another by spinning, which makes no call.
//!
//! Now and then a fibre that is interrupted is *traced*: it runs one instruction at a time. If that
//! brings its registers and memory back to where they were, it is in a cycle that only another fibre
//! can end. It then runs on to the lowest instruction that the cycle passes just once, and gives way.
//!
//! Invariant: that state is the same wherever in the cycle the trace began, and however many rounds had
//! passed. So a replay gives up the turn in the same state, and nothing here need be in the record.

use crate::cpu::{Reg, Registers, Station, Trap, instruction};
use crate::space::{BadAddress, Space};
use crate::thread::{Next, Thread};
use std::collections::BTreeMap;

/// Enough for a plain loop. An instruction takes microseconds while it is traced.
const LEAST_STEPS: u32 = 24;
const SHORT_TRACE_EVERY_INTERRUPTS: u32 = 16;
/// A fibre that has gone longer without a call is traced further, for loops that pause between looks.
const STEPS_PER_INTERRUPT: u32 = 4;
const MOST_INTERRUPTS: u32 = 1 << 13;
/// They may go in the record, which is not charged.
const MOST_TRACED_WORDS: usize = 64;

#[derive(Default)]
pub struct SpinDetector {
    /// Since the thread's last call or change of fibre.
    interrupts: u32,
    trace: Option<Box<Trace>>,
    /// The first words that the last trace which found no cycle came across, by address.
    traced_words: Vec<u64>,
}

struct Trace {
    start: Registers,
    /// What each aligned word that may have been written held at the start.
    words: BTreeMap<u64, u64>,
    /// How often each instruction has run.
    visits: BTreeMap<u64, u32>,
    steps_left: u32,
    /// The instruction at which the turn ends, once a cycle has been found.
    exit: Option<u64>,
}

impl SpinDetector {
    pub(super) fn into_traced_words(self) -> Vec<u64> {
        self.traced_words
    }

    fn on_interrupt(&mut self, registers: &Registers) {
        self.interrupts = self.interrupts % MOST_INTERRUPTS + 1;
        let steps_left = match self.interrupts {
            count if count.is_power_of_two() => LEAST_STEPS + STEPS_PER_INTERRUPT * count,
            count if count.is_multiple_of(SHORT_TRACE_EVERY_INTERRUPTS) => LEAST_STEPS,
            _ => return,
        };
        let (start, words, visits) = (registers.clone(), BTreeMap::new(), BTreeMap::new());
        self.trace = Some(Box::new(Trace { start, words, visits, steps_left, exit: None }));
    }
}

impl Trace {
    /// Notes what the next instruction may change. `None` if the trace cannot go on.
    fn prepare(&mut self, registers: &Registers, space: &Space) -> Option<()> {
        self.steps_left = self.steps_left.checked_sub(1)?;
        let code = space.bytes(registers[Reg::Rip], instruction::LONGEST_BYTES).ok()?;
        for (address, len) in instruction::footprint(code, registers)? {
            for word in (address & !7..address.saturating_add(len)).step_by(8) {
                match space.words(word) {
                    Ok([value]) => _ = self.words.entry(word).or_insert(value),
                    // A footprint is wider than the truth, and `lea` can name any address.
                    Err(BadAddress::Forbidden) => {}
                    Err(BadAddress::Missing(_)) => return None,
                }
            }
        }
        Some(())
    }

    /// Notes that the instruction at `address` has run.
    fn advance(&mut self, address: u64, registers: &Registers, space: &Space) {
        *self.visits.entry(address).or_default() += 1;
        let is_unchanged =
            |(word, was): (&u64, &u64)| space.words(*word).is_ok_and(|now| now == [*was]);
        if self.exit.is_none() && *registers == self.start && self.words.iter().all(is_unchanged) {
            self.exit = self.visits.iter().find(|(_, count)| **count == 1).map(|(at, _)| *at);
            self.steps_left = self.exit.map_or(0, |_| self.visits.values().sum());
        }
    }
}

impl Thread {
    /// Runs the thread until it traps, or its fibre is found to spin. Then there is no trap.
    #[inline(always)]
    pub(in crate::thread) fn run_until_trap(&mut self, station: &Station) -> Option<Trap> {
        let trap = match self.spins.trace.take() {
            Some(trace) => self.follow_trace(trace, station),
            // SAFETY: `self` is borrowed mutably, so its space has no bytes on loan.
            None => Some(unsafe { station.enter(&mut self.state.registers) }),
        };
        if !matches!(trap, Some(Trap::Interrupt)) {
            self.spins.interrupts = 0;
        } else if self.spins.trace.is_none() && self.state.process.fibres.has_rival() {
            self.spins.on_interrupt(&self.state.registers);
        }
        trap
    }

    #[cold]
    fn follow_trace(&mut self, mut trace: Box<Trace>, station: &Station) -> Option<Trap> {
        let registers = &mut self.state.registers;
        loop {
            let address = registers[Reg::Rip];
            if trace.exit == Some(address) {
                return None;
            }
            let steps_left = trace.steps_left;
            if trace.prepare(registers, &self.space).is_none() {
                self.spins.traced_words = trace.words.into_keys().take(MOST_TRACED_WORDS).collect();
                // SAFETY: as above.
                return Some(unsafe { station.enter(registers) });
            }
            // SAFETY: as above.
            match unsafe { station.step(registers) } {
                None => trace.advance(address, registers, &self.space),
                // The instruction has not run, or its own trap would have come first.
                Some(Trap::Interrupt) => {
                    trace.steps_left = steps_left;
                    self.spins.trace = Some(trace);
                    return Some(Trap::Interrupt);
                }
                trap => return trap,
            }
        }
    }

    pub(in crate::thread) fn on_spin(&mut self) -> Next {
        if self.behaves_as(tidewater_model::Behaviour::V3) {
            let (fibres, spinners) =
                (&self.state.process.fibres, &mut self.system.additions.spinners);
            let living = fibres.all().map(|it| it.number).filter(|it| spinners.contains(it));
            *spinners = living.chain([fibres.running.number]).collect();
        }
        self.give_way();
        Next::Switch
    }
}
