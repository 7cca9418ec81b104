//! Plays a schedule. Each action gets a thread, so that a slow reply delays no other.

use super::{Stage, faults, hindrance, jobs::Submitter};
use crate::{
    observe::drop_from_page_cache,
    scenario::{Action, Schedule},
    trace::PlacedThread,
};
use anyhow::Result;
use std::thread;

/// Dropping many files takes seconds, so it is done early, and again for what came since.
const DROP_CACHES_AHEAD_S: [f64; 2] = [8.0, 1.5];
/// Listing every thread is work for the cluster, which must be over before the spike.
const CENSUS_AHEAD_S: f64 = 0.5;
const CENSUS_S_PER_NODE: f64 = 0.005;
/// Time for a witness to move, and to take a few steps where it will be struck.
const HERD_AHEAD_S: f64 = 5.0;

/// Returns when every job has ended.
pub fn play(stage: &Stage, schedule: &Schedule) {
    let recorder = stage.recorder;
    let complain = |outcome: Result<()>| outcome.unwrap_or_else(|error| stage.fail(error));
    thread::scope(|scope| {
        if let Some((spike_at, _)) = schedule.spike {
            scope.spawn(move || {
                let ahead_s = CENSUS_AHEAD_S.max(stage.nodes.len() as f64 * CENSUS_S_PER_NODE);
                if recorder.sleep_until(spike_at - ahead_s) {
                    complain(take_census(stage));
                }
            });
            if let Some(testbed) = stage.testbed {
                scope.spawn(move || {
                    for ahead_s in DROP_CACHES_AHEAD_S {
                        recorder.sleep_until(spike_at - ahead_s);
                        for node in stage.nodes.keys() {
                            drop_from_page_cache(&testbed.cluster.dir_of(node));
                        }
                    }
                    if recorder.now() > spike_at && !recorder.is_stopped() {
                        recorder
                            .note("some replicas were still cached when the spike began".into());
                    }
                });
            }
        }
        for (at, action) in schedule.actions.iter().filter(|_| stage.witnesses.is_some()) {
            if let Action::Fault { node, count, .. } = action {
                scope.spawn(move || {
                    if recorder.sleep_until(at - HERD_AHEAD_S) {
                        complain(faults::herd_witnesses(stage, node, *count));
                    }
                });
            }
        }
        for (at, action) in &schedule.actions {
            if !recorder.sleep_until(*at) {
                break;
            }
            scope.spawn(move || match action {
                &Action::Submit { tenant, ref kind, spike, keep_until } => {
                    Submitter { stage, tenant, kind, spike, keep_until }.run(*at);
                }
                Action::Fault { fault, node, count, lasts_s } => {
                    complain(faults::inflict(stage, *fault, node, *count, *lasts_s));
                }
                Action::Hinder { hindrance, node } => {
                    complain(hindrance::inflict(stage, *hindrance, node));
                }
            });
        }
    });
}

/// Notes where every thread is, for the floor.
fn take_census(stage: &Stage) -> Result<()> {
    for job in stage.client.jobs()?.iter().filter(|job| !job.state.has_ended()) {
        let Some(tenant) = stage.recorder.tenant_of(job.id) else { continue };
        let threads = stage.client.threads(job.id)?.into_iter().filter_map(|thread| {
            let node = *stage.nodes.get(&thread.node?)?;
            Some(PlacedThread { tenant, node, bytes: thread.memory_bytes })
        });
        stage.recorder.trace().before.extend(threads);
    }
    Ok(())
}
