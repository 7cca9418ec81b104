//! Judges a history against the promises. It is pure, and knows nothing of how they are kept.

mod beacons;
mod jobs;
mod shares;
mod stories;
mod tasks;
#[cfg(test)]
mod tests;

pub use shares::ALLOWED_ERROR;

use super::history::{Entry, Event};
use std::{collections::BTreeMap, fmt};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    OneCopy,
    Checkpoints,
    Messages,
    FairShare,
    OutputOnce,
    SpawnOnce,
    SubmissionOnce,
    TaskOnce,
    NoLeaks,
    CarriesOn,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::OneCopy => "P1 one copy",
            Self::Checkpoints => "P2 checkpoints",
            Self::Messages => "P3 messages",
            Self::FairShare => "P4 share and quota",
            Self::OutputOnce => "output once",
            Self::SpawnOnce => "spawns once",
            Self::SubmissionOnce => "submissions once",
            Self::TaskOnce => "tasks once",
            Self::NoLeaks => "nothing leaks",
            Self::CarriesOn => "jobs carry on",
        })
    }
}

#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: Vec<(Promise, String)>,
    /// How many things of each kind were judged, so that a check with nothing to go on shows.
    pub evidence: BTreeMap<(Promise, &'static str), u64>,
    /// The worst relative error of a tenant's share, if there was enough time to tell.
    pub share_error: Option<f64>,
    /// The same with starved time judged too, in minutes of the clock.
    pub fair_error: Option<f64>,
    /// The same with the time until lost threads were restored too. A campaign is judged by this one.
    pub error_with_all_time: Option<f64>,
}

impl Verdict {
    /// Counts one piece of evidence, which is a violation unless it `holds`.
    fn judge(
        &mut self,
        promise: Promise,
        kind: &'static str,
        holds: bool,
        otherwise: impl FnOnce() -> String,
    ) {
        *self.evidence.entry((promise, kind)).or_default() += 1;
        if !holds {
            self.violations.push((promise, otherwise()));
        }
    }

    pub fn is_broken(&self, promise: Promise) -> bool {
        self.violations.iter().any(|(broken, _)| *broken == promise)
    }
}

/// Each job's output, by thread, as its follower saw it.
type Outputs<'a> = BTreeMap<&'a str, BTreeMap<u64, String>>;

pub fn check(history: &[Entry], lease_s: f64) -> Verdict {
    let mut outputs = Outputs::new();
    for entry in history {
        if let Event::Printed { job, thread, text } = &entry.event {
            outputs.entry(job).or_default().entry(*thread).or_default().push_str(text);
        }
    }
    let mut verdict = Verdict::default();
    let states = stories::check(history, &outputs, &mut verdict);
    beacons::check(history, lease_s, &states, &mut verdict);
    jobs::check(history, &outputs, &mut verdict);
    tasks::check(history, &mut verdict);
    shares::check(history, lease_s, &mut verdict);
    verdict
}

/// The words of each finished line.
fn lines(text: &str) -> impl Iterator<Item = Vec<&str>> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| line.split_whitespace().collect())
}
