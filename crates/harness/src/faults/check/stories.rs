//! P3, and the once-only promises, from what the threads of each `witness talk` job printed.
//!
//! No two runs of a step are alike, so all that the threads say fits together only if no restored
//! thread ever strayed from what it had let out. A job that did not succeed is judged as far as it got.

use super::{Outputs, Promise, Verdict, lines};
use crate::faults::history::{Entry, Event, Role};
use std::collections::{BTreeMap, BTreeSet};

/// As in the witness.
const FILE_MIB: u64 = 8;

/// The state that each job's rank printed after each step.
pub type States<'a> = BTreeMap<(&'a str, u64, u64), u64>;

#[derive(Default)]
struct Story {
    /// By sender and receiver.
    sent: BTreeMap<(u64, u64), Vec<u64>>,
    got: BTreeMap<(u64, u64), Vec<u64>>,
    /// By the child's id: its seed and its result, as the parent has them and as the child does.
    parents: BTreeMap<u64, Vec<u64>>,
    children: BTreeMap<u64, Vec<u64>>,
    /// What each MiB of its file should begin with.
    filed: Option<u64>,
    done: u64,
}

pub fn check<'a>(history: &'a [Entry], outputs: &Outputs, verdict: &mut Verdict) -> States<'a> {
    let (mut talkers, mut succeeded) = (BTreeMap::new(), BTreeSet::new());
    let mut fetched = BTreeMap::new();
    for entry in history {
        match &entry.event {
            Event::Submitted { role: Role::Talker, job: Some(job), ranks, .. } => {
                talkers.insert(&job[..], *ranks);
            }
            Event::Listed { job, .. } => drop(fetched.insert(&job[..], None)),
            Event::Fetched { job, words } => drop(fetched.insert(&job[..], Some(words))),
            Event::Ended { job, succeeded: true, .. } => drop(succeeded.insert(&job[..])),
            _ => {}
        }
    }
    let mut states = States::new();
    for (job, ranks) in talkers {
        let mut story = Story::default();
        for (&thread, text) in outputs.get(job).into_iter().flatten() {
            let chain = story.hear(&format!("{job}/{thread}"), thread, text, verdict);
            states.extend((1..).zip(chain).map(|(step, state)| ((job, thread, step), state)));
        }
        if let Some((value, &words)) = story.filed.zip(fetched.get(job)) {
            let right = Ok(Vec::from_iter((0..FILE_MIB).map(|mib| (mib << 20, value))));
            verdict.judge(Promise::OutputOnce, "large files", words == Some(&right), || {
                format!("the file of {job} has {words:?}, and not {value} in each MiB")
            });
        }
        story.fits_together(job, ranks, succeeded.contains(job), verdict);
    }
    states
}

impl Story {
    /// Returns the thread's state after each step.
    fn hear(&mut self, who: &str, thread: u64, text: &str, verdict: &mut Verdict) -> Vec<u64> {
        let mut chain = Vec::new();
        for (nth, words) in lines(text).enumerate() {
            let said = || format!("{who} printed `{}` as line {nth}", words.join(" "));
            let numbers: Vec<u64> = words.iter().filter_map(|word| word.parse().ok()).collect();
            match (words.first().copied().unwrap_or_default(), &numbers[..]) {
                ("beacon", [_]) if nth == 0 => {}
                ("step", &[step, before, after]) => {
                    let is_next = step == chain.len() as u64 + 1;
                    verdict.judge(Promise::OutputOnce, "steps", is_next, said);
                    if !is_next {
                        break;
                    }
                    let follows = before == chain.last().copied().unwrap_or(0);
                    verdict.judge(Promise::Messages, "steps", follows, said);
                    chain.push(after);
                }
                ("sent", &[to, value]) => self.sent.entry((thread, to)).or_default().push(value),
                ("got", &[from, value]) => self.got.entry((from, thread)).or_default().push(value),
                ("spawned" | "joined", &[id, it]) => self.parents.entry(id).or_default().push(it),
                ("child", both) => self.children.entry(thread).or_default().extend(both),
                ("homes", homes @ [_, _, ..]) => {
                    let are_distinct = homes.is_sorted_by(|a, b| a < b);
                    verdict.judge(Promise::NoLeaks, "address surveys", are_distinct, said);
                }
                ("filed", &[value]) => self.filed = Some(value),
                ("done", []) => self.done += 1,
                ("torn", _) => {
                    let is_mail = words.contains(&"message");
                    let promise = if is_mail { Promise::Messages } else { Promise::Checkpoints };
                    verdict.violations.push((promise, said()));
                }
                _ => verdict.violations.push((Promise::OutputOnce, said())),
            }
        }
        chain
    }

    fn fits_together(&self, job: &str, ranks: u64, is_whole: bool, verdict: &mut Verdict) {
        for (pair, nth, sent, got) in side_by_side(&self.sent, &self.got, is_whole) {
            verdict.judge(Promise::Messages, "messages", sent == got, || {
                format!("{job}: message {nth} of {pair:?} was sent as {sent:?} and got as {got:?}")
            });
        }
        for (id, nth, parent, child) in side_by_side(&self.parents, &self.children, is_whole) {
            verdict.judge(Promise::SpawnOnce, "seeds and results", parent == child, || {
                format!(
                    "{job}/{id}: word {nth} is {parent:?} to its parent and {child:?} to itself"
                )
            });
        }
        if is_whole {
            verdict.judge(Promise::OutputOnce, "finished jobs", self.done == ranks, || {
                format!("{job} succeeded, but {} of its {ranks} ranks said so", self.done)
            });
        }
    }
}

/// Pairs up two accounts of the same lists, each as far as its first difference.
fn side_by_side<K: Copy + Ord>(
    left: &BTreeMap<K, Vec<u64>>,
    right: &BTreeMap<K, Vec<u64>>,
    is_whole: bool,
) -> Vec<(K, usize, Option<u64>, Option<u64>)> {
    let mut pairs = Vec::new();
    for key in BTreeSet::from_iter(left.keys().chain(right.keys())) {
        for nth in 0.. {
            let [a, b] = [left, right].map(|lists| lists.get(key)?.get(nth).copied());
            if if is_whole { a.or(b).is_none() } else { a.and(b).is_none() } {
                break;
            }
            pairs.push((*key, nth, a, b));
            if a != b {
                break;
            }
        }
    }
    pairs
}
