//! Very many small threads that compute and exchange messages on a fixed schedule.
//!
//! Fifteen ranks in sixteen are *talkers*. Once a period, each stirs its state, sends it to four
//! peers, and folds in what was sent to it two rounds before. The peers are its two neighbours, a
//! talker half the job away, and a hub, which hears from 256. The answer depends on every message
//! and on its order, and `--native THREADS` works it out alone.
//!
//! The sixteenth rank is a *grinder*, which takes all the CPU that is left until the last round. A
//! talker could not do that too: it would have to read the clock, and every send would then wait
//! for a disk.
//!
//! With `--linger`, the threads sleep at the end instead of exiting.

use anyhow::{Result, ensure};
use std::collections::VecDeque;
use tidewater::{ThreadId, peer, progress, rank, recv_from, send, size};
use workloads::{
    clock,
    noise::{digest, fold, mix, words},
};

const RANKS_PER_GRINDER: u64 = 16;
const TALKERS_PER_HUB: u64 = 256;
/// A peer may be this many rounds late before anyone waits for it.
const LAG_ROUNDS: u64 = 2;
const STIRS: u64 = 2_000;
/// How many talkers report their final digests to each one.
const FAN_IN: u64 = 32;
const GRIND_WORDS: usize = 1024;
/// About 4 ms of work between two looks at the clock.
const GRINDS: usize = 3_000;

const LINGER_S: f64 = 86_400.0;

/// Talkers are numbered from 0, without the grinders between them.
struct Swarm {
    talkers: u64,
    seed: u64,
    rounds: u64,
}

fn main() -> Result<()> {
    let mut args = pico_args::Arguments::from_env();
    let native: Option<u64> = args.opt_value_from_str("--native")?;
    let ranks = native.unwrap_or_else(size);
    let swarm = Swarm {
        talkers: ranks - ranks / RANKS_PER_GRINDER,
        seed: args.value_from_str("--seed")?,
        rounds: args.value_from_str("--rounds")?,
    };
    let from: f64 = args.value_from_str("--from")?;
    let period_s = args.opt_value_from_str("--period")?.unwrap_or(5.0);
    ensure!(swarm.talkers >= 8, "run at least 8 threads, not {ranks}");

    let lingers = args.contains("--linger") && native.is_none();

    progress(1);
    let at = |round: f64| from + round * period_s;
    if native.is_some() {
        println!("answer {:016x}", swarm.natively());
    } else if rank() % RANKS_PER_GRINDER == RANKS_PER_GRINDER - 1 {
        grind(fold(swarm.seed, rank()), at(swarm.rounds as f64))?;
    } else {
        swarm.talk(rank() - rank() / RANKS_PER_GRINDER, at)?;
    }
    if lingers {
        clock::sleep_until(from + LINGER_S);
    }
    Ok(())
}

fn grind(key: u64, until: f64) -> Result<()> {
    let data: Vec<_> = words(key, GRIND_WORDS).collect();
    let right = digest(&data);
    while clock::now() < until {
        let intact = (0..GRINDS).all(|_| digest(std::hint::black_box(&data)) == right);
        ensure!(intact, "rank {} found its memory changed", rank());
    }
    Ok(())
}

fn stir(state: u64) -> u64 {
    (0..STIRS).fold(state, fold)
}

fn thread_of(talker: u64) -> ThreadId {
    peer(talker + talker / (RANKS_PER_GRINDER - 1))
}

fn hear(talker: u64) -> Result<u64> {
    Ok(u64::from_le_bytes(recv_from(thread_of(talker)).as_slice().try_into()?))
}

impl Swarm {
    fn talk(&self, me: u64, at: impl Fn(f64) -> f64) -> Result<()> {
        let phase = (mix(me) >> 11) as f64 / (1_u64 << 53) as f64;
        let mut state = fold(self.seed, me);
        for round in 0..self.rounds + LAG_ROUNDS {
            clock::sleep_until(at((round as f64 + phase).min(self.rounds as f64)));
            if round < self.rounds {
                state = stir(state);
                self.receivers(me)
                    .into_iter()
                    .for_each(|to| send(thread_of(to), &state.to_le_bytes()));
            }
            if round >= LAG_ROUNDS {
                for from in self.senders(me) {
                    state = fold(state, hear(from)?);
                }
            }
        }
        for from in self.reporters(me) {
            state = fold(state, hear(from)?);
        }
        match me {
            0 => println!("answer {state:016x}"),
            _ => send(thread_of((me - 1) / FAN_IN), &state.to_le_bytes()),
        }
        Ok(())
    }

    fn natively(&self) -> u64 {
        let mut states: Vec<_> = (0..self.talkers).map(|me| fold(self.seed, me)).collect();
        let mut sent = VecDeque::new();
        for round in 0..self.rounds + LAG_ROUNDS {
            if round < self.rounds {
                states.iter_mut().for_each(|state| *state = stir(*state));
                sent.push_back(states.clone());
            }
            let Some(heard) = sent.pop_front_if(|_| round >= LAG_ROUNDS) else { continue };
            for (state, me) in states.iter_mut().zip(0..) {
                *state = self.senders(me).map(|from| heard[from as usize]).fold(*state, fold);
            }
        }
        for me in (0..self.talkers).rev() {
            let reports = self.reporters(me).map(|from| states[from as usize]);
            states[me as usize] = reports.fold(states[me as usize], fold);
        }
        states[0]
    }

    fn receivers(&self, me: u64) -> [u64; 4] {
        let all = self.talkers;
        let hub = (me + all / 4) % all / TALKERS_PER_HUB * TALKERS_PER_HUB;
        [(me + 1) % all, (me + all - 1) % all, (me + all / 2) % all, hub]
    }

    /// Each as often as it names `me` among its receivers.
    fn senders(&self, me: u64) -> impl Iterator<Item = u64> {
        let all = self.talkers;
        let spokes = if me.is_multiple_of(TALKERS_PER_HUB) { TALKERS_PER_HUB } else { 0 };
        let spokes = (me..all.min(me + spokes)).map(move |at| (at + all - all / 4) % all);
        [(me + all - 1) % all, (me + 1) % all, (me + all - all / 2) % all].into_iter().chain(spokes)
    }

    fn reporters(&self, me: u64) -> impl Iterator<Item = u64> {
        me * FAN_IN + 1..self.talkers.min((me + 1) * FAN_IN + 1)
    }
}
