//! What clients were told: one job for each submission, output that stays, quota that holds, and
//! no failure at all, since a campaign stays within the fault model.

use super::{Outputs, Promise, Verdict, lines};
use crate::faults::history::{Entry, Event, Role, hash_more};
use std::collections::{BTreeMap, BTreeSet};

pub fn check(history: &[Entry], outputs: &Outputs, verdict: &mut Verdict) {
    let mut jobs_by_key: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
    let mut listed = BTreeSet::new();
    for Entry { at_s, event } in history {
        match event {
            Event::Submitted { key, role, ranks, job } => {
                jobs_by_key.entry(key).or_default().extend(job.as_deref());
                match role {
                    Role::Greedy { quota } => {
                        let printed = job.as_deref().and_then(|job| outputs.get(job));
                        let threads = job.as_ref().map_or(0, |_| ranks + spawns(printed));
                        verdict.judge(
                            Promise::FairShare,
                            "greedy tries",
                            threads <= *quota,
                            || format!("{key} had {threads} threads under a quota of {quota}"),
                        );
                    }
                    _ => verdict.judge(Promise::CarriesOn, "submissions", job.is_some(), || {
                        format!("{key} was refused at {at_s:.1} s")
                    }),
                }
            }
            Event::Ended { job, succeeded, reason } => {
                let reason = reason.as_deref().unwrap_or_default();
                verdict.judge(blame(reason), "ended jobs", *succeeded, || {
                    format!("{job} failed by {at_s:.1} s: {reason}")
                });
            }
            Event::Suspended { job } => {
                let ends =
                    |it: &Entry| matches!(&it.event, Event::Ended { job: id, .. } if id == job);
                verdict.judge(Promise::CarriesOn, "suspensions", history.iter().any(ends), || {
                    format!("{job} was on disk at {at_s:.1} s, and never ended")
                });
            }
            Event::Listed { job, key, outputs: stored } => {
                jobs_by_key.entry(key).or_default().insert(job);
                listed.insert(&job[..]);
                for (thread, text) in outputs.get(&job[..]).into_iter().flatten() {
                    let stays = stored.contains(&(*thread, hash_more(0, text.as_bytes())));
                    verdict.judge(Promise::OutputOnce, "outputs read again", stays, || {
                        format!("the output of {job}/{thread} is no longer what a client was shown")
                    });
                }
            }
            Event::LeftOver { tenant, threads, memory_bytes } => {
                verdict.judge(Promise::NoLeaks, "quotas", threads + memory_bytes == 0, || {
                    format!("{tenant} has no job, but {threads} threads and {memory_bytes} bytes")
                });
            }
            Event::Died { process, last_words } => {
                let what = format!("{process} died unasked by {at_s:.1} s: {last_words}");
                verdict.violations.push((Promise::CarriesOn, what));
            }
            Event::Stalled { awaited } => {
                let what = format!("at {at_s:.1} s, still waiting until {awaited}");
                verdict.violations.push((Promise::CarriesOn, what));
            }
            _ => {}
        }
    }
    for (key, jobs) in jobs_by_key {
        // A campaign that stalled has no list.
        let kept = listed.is_empty() || jobs.is_subset(&listed);
        verdict.judge(Promise::SubmissionOnce, "keys", jobs.len() <= 1 && kept, || {
            format!("{key} made the jobs {jobs:?}{}", if kept { "" } else { ", and one is lost" })
        });
    }
}

/// How many threads the ranks of `greedy threads` say that they were given.
fn spawns(printed: Option<&BTreeMap<u64, String>>) -> u64 {
    let lines = printed.into_iter().flat_map(BTreeMap::values).flat_map(|text| lines(text));
    lines.filter_map(|words| words.get(3)?.parse::<u64>().ok()).sum()
}

/// A job that fails rather than give a wrong answer has still lost something that was promised.
fn blame(reason: &str) -> Promise {
    match reason {
        _ if reason.contains("was restored after a failure") => Promise::Messages,
        _ if reason.contains("checkpoint") => Promise::Checkpoints,
        _ => Promise::CarriesOn,
    }
}
