//! Unrolls a timeline into single actions in order of time. The same seed gives the same schedule.

use super::{Entry, Fault, Hindrance, Label, Scenario};
use crate::trace::Span;
use rand::{Rng, SeedableRng, rngs::StdRng};

#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    pub actions: Vec<(f64, Action)>,
    /// From the first line marked `spike` to the last such line's `until`, if they all have one.
    pub spike: Option<(f64, Option<f64>)>,
    /// When nothing more is to be submitted or measured.
    pub end_s: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Submit {
        tenant: usize,
        kind: String,
        spike: bool,
        /// Submit it again whenever it ends, and cancel it at this time.
        keep_until: Option<f64>,
    },
    Fault {
        fault: Fault,
        node: Label,
        count: usize,
        lasts_s: Option<f64>,
    },
    Hinder {
        hindrance: Hindrance,
        node: Label,
    },
}

impl Schedule {
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut actions = Vec::new();
        for entry in &scenario.timeline {
            unroll(scenario, entry, &mut random, &mut actions);
        }
        actions.sort_by(|a, b| a.0.total_cmp(&b.0));

        let marked = || scenario.timeline.iter().filter(|entry| entry.spike);
        let spike = marked().map(|entry| entry.at).reduce(f64::min).map(|from| {
            (from, marked().try_fold(from, |latest, entry| Some(latest.max(entry.until?))))
        });
        let last = scenario.timeline.iter().map(|entry| entry.until.unwrap_or(entry.at));
        let cycle_end = spike.map(|(from, until)| until.unwrap_or(from) + scenario.margin_s);
        Self { actions, spike, end_s: last.chain(cycle_end).fold(0.0, f64::max) }
    }

    /// The measured cycle of a run that lasted until `end_s`.
    pub fn cycle(spike: Option<Span>, margin_s: f64, end_s: f64) -> Span {
        let (from, until) =
            spike.map_or((0.0, end_s), |spike| (spike.from - margin_s, spike.until + margin_s));
        Span { from: from.max(0.0), until: until.min(end_s) }
    }
}

fn unroll(scenario: &Scenario, entry: &Entry, random: &mut StdRng, into: &mut Vec<(f64, Action)>) {
    if let (Some(fault), Some(node)) = (entry.fault, &entry.node) {
        into.push((
            entry.at,
            Action::Fault {
                fault,
                node: node.clone(),
                count: entry.copies.unwrap_or(1),
                lasts_s: entry.lasts,
            },
        ));
    }
    if let (Some(hindrance), Some(node)) = (entry.hinder, entry.node.clone()) {
        into.push((entry.at, Action::Hinder { hindrance, node }));
    }
    let (Some(kind), Some(group)) = (&entry.submit, &entry.tenant) else { return };
    let tenants = scenario.tenants_named(group);
    for &tenant in &tenants {
        let mut submit = |at, keep_until| {
            let action =
                Action::Submit { tenant, kind: kind.clone(), spike: entry.spike, keep_until };
            into.extend(std::iter::repeat_n((at, action), entry.copies.unwrap_or(1)));
        };
        let (Some(every), Some(until)) = (entry.every, entry.until) else {
            submit(entry.at, entry.until);
            continue;
        };
        // A group's tenants each arrive at a random moment of every period, so they come in bursts.
        let periods = (0..).map(|nth| entry.at + f64::from(nth) * every);
        for start in periods.take_while(|&start| start < until) {
            let late = if tenants.len() > 1 { random.random_range(0.0..every) } else { 0.0 };
            if start + late < until {
                submit(start + late, None);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::documented, *};

    #[test]
    fn a_timeline_unrolls_for_each_tenant_of_a_group() {
        let scenario = Scenario::parse(documented()).unwrap();
        let schedule = Schedule::new(&scenario, 1);
        let kept = schedule.actions.iter().filter(|(at, action)| {
            *at == 20.0 && matches!(action, Action::Submit { keep_until: Some(60.0), .. })
        });
        assert_eq!(kept.count(), 2 * 10);
        assert!((22 + 420..=22 + 430).contains(&schedule.actions.len()));
        assert_eq!((schedule.spike, schedule.end_s), (Some((20.0, Some(60.0))), 90.0));
        assert_eq!(schedule, Schedule::new(&scenario, 1));
        assert_ne!(schedule, Schedule::new(&scenario, 2));
    }
}
