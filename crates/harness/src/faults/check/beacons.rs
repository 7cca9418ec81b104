//! P1 and P2, from what was read out of the workers' memory.
//!
//! A thread stamps its beacon with the cycle counter, and begins a new *stint* when the current one
//! is 0.2 s old. Moves, rollbacks and half-copied pages only ever show stints again, or begin later
//! ones. So two stints overlap only if two copies ran at once, wherever each was read.

use super::{Promise, Verdict, stories::States};
use crate::faults::history::{Entry, Event, Sighting};
use std::collections::BTreeMap;

pub fn check(history: &[Entry], lease_s: f64, states: &States, verdict: &mut Verdict) {
    let mut by_thread: BTreeMap<(&str, u64), Vec<&Sighting>> = BTreeMap::new();
    let mut by_node: BTreeMap<&str, Vec<&Sighting>> = BTreeMap::new();
    for entry in history {
        if let Event::Sighted(sighting) = &entry.event {
            by_thread.entry((&sighting.job, sighting.rank)).or_default().push(sighting);
            by_node.entry(&sighting.node).or_default().push(sighting);
        }
    }
    for (thread, sightings) in &mut by_thread {
        stints_are_disjoint(sightings, verdict);
        nothing_saved_is_redone(sightings, verdict);
        let saved = BTreeMap::from_iter(sightings.iter().map(|seen| (seen.saved, *seen)));
        for ((step, state), seen) in saved {
            let Some(printed) = states.get(&(thread.0, thread.1, step)) else { continue };
            verdict.judge(Promise::Checkpoints, "checkpoints", *printed == state, || {
                format!("the thread went on from {printed}, not from what it saved: {seen:?}")
            });
        }
    }
    for entry in history {
        let Event::Silenced { node, from_s } = &entry.event else { continue };
        let fenced_s = from_s + lease_s;
        if entry.at_s > fenced_s {
            let mut sightings = by_node.get(&node[..]).into_iter().flatten();
            let late = sightings.find(|seen| seen.read_s < entry.at_s && seen.stint_s.1 > fenced_s);
            verdict.judge(Promise::OneCopy, "lapsed leases", late.is_none(), || {
                format!("{node}'s lease was over by {fenced_s:.3} s, yet a thread ran: {late:?}")
            });
        }
    }
}

fn stints_are_disjoint(sightings: &mut [&Sighting], verdict: &mut Verdict) {
    sightings.sort_by(|a, b| a.stint_s.partial_cmp(&b.stint_s).expect("times are numbers"));
    for pair in sightings.windows(2).filter(|pair| pair[0].stint_s.0 != pair[1].stint_s.0) {
        verdict.judge(Promise::OneCopy, "stints", pair[0].stint_s.1 <= pair[1].stint_s.0, || {
            format!("two copies ran at once: {:?} and {:?}", pair[0], pair[1])
        });
    }
}

/// A stint that begins after a checkpoint was seen to have returned begins at that step, or past it.
fn nothing_saved_is_redone(sightings: &mut [&Sighting], verdict: &mut Verdict) {
    let mut by_reading = sightings.to_vec();
    by_reading.sort_by(|a, b| a.read_s.total_cmp(&b.read_s));
    sightings.sort_by(|a, b| a.stint_s.0.total_cmp(&b.stint_s.0));
    let mut by_reading = by_reading.into_iter().peekable();
    let (mut saved_step, mut last_step) = (0, 0);
    for seen in sightings {
        while let Some(earlier) = by_reading.next_if(|it| it.read_s < seen.stint_s.0) {
            saved_step = earlier.saved.0.max(saved_step);
        }
        let rolled_back = seen.step < std::mem::replace(&mut last_step, seen.step);
        let kind = if rolled_back { "rollbacks" } else { "readings" };
        verdict.judge(Promise::Checkpoints, kind, seen.step >= saved_step, || {
            format!("the checkpoint of step {saved_step} had returned, and then came {seen:?}")
        });
    }
}
