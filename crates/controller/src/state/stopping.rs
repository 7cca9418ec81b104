//! A job that is ending, while its threads deliver their output and files.
//!
//! [`tidewater_protocol::ending`] decides. This gives it events, makes room for the replays that it waits
//! for, and says what those are.

use super::{Node, State};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, JobRef, NodeId, ThreadKey};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::{Action, Ending, Event, Phase};

/// When no output has come for this long, a job stops waiting for that of lost threads, or if it is hurried of any.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(10);
/// The nodes that could make room for a lost thread take turns, since one may be unable to.
const TURN_TO_MAKE_WAY: Duration = Duration::from_secs(5);
/// A longer gap between ticks was the leader's own pause, in which no thread could have been heard.
const LONGEST_TICK: Duration = Duration::from_millis(250);

/// The jobs that are stopping.
#[derive(Default)]
pub(super) struct Stops {
    /// For how long the leader has been awake since each last stored anything.
    quiet_for: BTreeMap<JobId, Duration>,
    /// Those that have been cancelled twice under this leader.
    hurried: BTreeSet<JobId>,
    /// The node on which a job's threads are to make way for a lost one.
    making_way: BTreeMap<JobId, NodeId>,
    ticked_at: Duration,
}

impl Stops {
    pub fn note_output(&mut self, job: JobId) {
        self.quiet_for.entry(job).and_modify(|quiet_for| *quiet_for = Duration::ZERO);
    }

    pub fn remove(&mut self, job: JobId) {
        self.quiet_for.remove(&job);
        self.hurried.remove(&job);
    }

    fn hurry(&mut self, job: JobId) {
        self.hurried.extend(self.quiet_for.contains_key(&job).then_some(job));
    }

    pub fn must_make_way(&self, job: JobId, node: NodeId) -> bool {
        self.making_way.get(&job) == Some(&node)
    }

    /// Returns the jobs that have timed out.
    fn tick(&mut self, now: Duration) -> Vec<JobId> {
        let awake = now.saturating_sub(self.ticked_at).min(LONGEST_TICK);
        self.ticked_at = now;
        self.quiet_for.values_mut().for_each(|timer| *timer += awake);
        let late = self.quiet_for.iter().filter(|(_, quiet_for)| **quiet_for > OUTPUT_TIMEOUT);
        late.map(|(job, _)| *job).collect()
    }
}

impl State {
    /// With `force`, the job ends at once, without what its threads still hold. Only a second
    /// cancel hurries a job, and it needs a new key, since any other request may be a repeat.
    pub fn cancel(&mut self, target: JobRef, force: bool, key: Option<u64>) {
        let Some(job) = self.runner(target) else {
            return target
                .task
                .into_iter()
                .for_each(|index| self.cancel_queued_task(target.job, index));
        };
        let history = self.jobs.get(&job).map(|it| &it.history).filter(|it| it.end.is_none());
        let Some(history) = history else { return };
        if force {
            self.step_ending(job, &Event::Discard(Outcome::Cancelled));
        } else if !self.has_been_cancelled(job) {
            self.change_history(job, |history| history.cancel_key = key);
            self.step_ending(job, &Event::Stop(Outcome::Cancelled));
        } else if key.is_some() && key != history.cancel_key {
            self.step_ending(job, &Event::Hurry);
        }
    }

    fn has_been_cancelled(&self, job: JobId) -> bool {
        let history = &self.jobs[&job].history;
        history.stopping == Some(Outcome::Cancelled) || history.cancel_key.is_some()
    }

    /// Nodes repeat this for as long as a thread waits for the store. A replay that needs it goes on if it is mended.
    pub(super) fn stop_for_store(&mut self, job: JobId, outcome: Outcome) {
        if let Outcome::Broken(why) = &outcome {
            self.note_store_trouble(job, why);
        }
        self.step_ending(job, &Event::Stop(outcome));
    }

    fn ending(&self, job: JobId) -> Ending<'_> {
        let history = &self.jobs[&job].history;
        let (outcome, is_end_recorded) = (history.stopping.as_ref(), history.end.is_some());
        self.directory.ending(job).unwrap_or(Ending { outcome, threads: None, is_end_recorded })
    }

    /// The directory takes the steps of a job that has threads.
    pub(super) fn step_ending(&mut self, job: JobId, event: &Event) {
        if self.jobs[&job].history.is_queued {
            return self.stop_queued(job, event);
        }
        if *event == Event::Hurry {
            self.stopping.hurry(job);
        }
        self.directory.step_ending(job, event);
        self.absorb_directory();
        if let Some(Action::RecordEnd(outcome)) = self.ending(job).step(event) {
            self.record_end(job, outcome);
        }
    }

    /// What a job that is ending waits for, and how to give that up. Of any other job, `cause` is all.
    pub(super) fn explain_wait(&self, job: JobId, cause: Option<String>) -> Option<String> {
        let tally = self.directory.tally(job).unwrap_or_default();
        let cause = self.store_trouble(job).or(cause);
        let aside = cause.as_ref().map_or(String::new(), |cause| format!(" ({cause})"));
        let twice = if self.has_been_cancelled(job) { "" } else { ", given twice," };
        match self.ending(job).phase() {
            Phase::Running | Phase::Ended => cause,
            Phase::Finishing => Some(format!(
                "its ranks have finished, and {} threads have yet to save their files{aside}; \
                 `tidewater cancel`, given twice, takes the files as they are",
                tally.catching_up
            )),
            Phase::CatchingUp => Some(format!(
                "it is ending, and {} threads have yet to bring their files up to date and save \
                 them{aside}; `tidewater cancel`{twice} takes the files as they are, and with \
                 `--force` gives them up",
                tally.catching_up
            )),
            Phase::Delivering if tally.replayable > 0 && tally.recoveries > 0 => Some(format!(
                "it is ending, and {} threads have yet to deliver files that they must make again\
                 {aside}; `tidewater cancel`{twice} takes the files as they are, and with `--force` \
                 gives them up",
                tally.replayable
            )),
            Phase::Delivering if tally.with_files == 0 => Some(format!(
                "it is ending, and {} threads have yet to deliver their output{aside}; \
                 `tidewater cancel`{twice} gives that up once none has come for {} s, and with \
                 `--force` at once",
                tally.awaited,
                OUTPUT_TIMEOUT.as_secs()
            )),
            Phase::Delivering => Some(format!(
                "it is ending, and {} threads have yet to deliver their output and files{aside}; \
                 `tidewater cancel --force` gives them up",
                tally.awaited
            )),
            Phase::Releasing if cause.is_none() && self.is_publishing_apace(job) => None,
            Phase::Releasing if self.has_unpublished_files(job) => Some(format!(
                "it has finished, and its files are being published{aside}; `tidewater cancel \
                 --force` stops that, and leaves them for `tidewater fetch`"
            )),
            Phase::Releasing => self.why_success_is_held(job),
        }
    }

    pub(super) fn record_stop(&mut self, job: JobId, outcome: Outcome) {
        self.stopping.quiet_for.insert(job, Duration::ZERO);
        self.change_history(job, |history| history.stopping = Some(outcome));
    }

    /// Where the job's own threads have the room for a lost one that its end waits for, if none is free.
    fn node_to_make_way(&self, job: JobId) -> Option<NodeId> {
        let needed = self.directory.awaited_unhoused(job).map(|(_, bytes)| bytes).min()?;
        let would_do = |node: &&Node| room_for(job, node) >= needed;
        let usable = self.members.nodes().filter(|node| node.is_usable());
        if usable.clone().any(|node| free_bytes(node) >= needed) {
            return None;
        }
        let nodes = Vec::from_iter(usable.filter(would_do));
        let turn = (self.now.as_secs() / TURN_TO_MAKE_WAY.as_secs()) as usize;
        Some(nodes[turn.checked_rem(nodes.len())?].id())
    }

    /// Whether the job's end waits for a suspended thread whose restore needs only time: it waits for
    /// no holder that is down, and no other job has the room that it needs.
    fn is_resumption_coming(&self, job: JobId) -> bool {
        if self.directory.tally(job).is_none_or(|it| it.resuming == 0) {
            return false;
        }
        let is_up = |id| self.members.get(id).is_some_and(|it| it.member().session.is_some());
        let needs = self.directory.entries(job).filter_map(|(thread, entry)| {
            let saved = entry.on_disk().filter(|_| entry.is_resuming() && entry.is_awaited())?;
            let found = self.directory.unhoused_bytes(ThreadKey { job, thread });
            let holders = entry.restored_from();
            // One that has restarted is not believed alone.
            let is_held = holders.iter().any(|it| self.members.roster().is_sound(it))
                || holders.iter().all(|it| is_up(it.node));
            is_held.then_some(found.unwrap_or(saved.room_bytes))
        });
        let mut nodes = self.members.nodes().filter(|node| self.could_run(node, job));
        needs.min().is_some_and(|bytes| nodes.any(|node| room_for(job, node) >= bytes))
    }

    pub(super) fn end_stalled_stops(&mut self) {
        let patient =
            self.stopping.quiet_for.keys().filter(|it| !self.stopping.hurried.contains(it));
        for job in Vec::from_iter(patient.copied().filter(|&it| self.is_resumption_coming(it))) {
            self.stopping.note_output(job);
        }
        let jobs = self.stopping.quiet_for.keys();
        self.stopping.making_way =
            jobs.filter_map(|&job| Some((job, self.node_to_make_way(job)?))).collect();
        for job in self.stopping.tick(self.now) {
            self.directory.give_up_on_output(job, self.stopping.hurried.contains(&job));
            self.absorb_directory();
        }
    }
}

fn free_bytes(node: &Node) -> u64 {
    node.member().spec.memory_bytes.saturating_sub(node.report().memory.used_bytes)
}

/// What the node would have free if the job's threads made way.
fn room_for(job: JobId, node: &Node) -> u64 {
    let load = node.report().jobs.iter().find(|load| load.job == job);
    free_bytes(node).saturating_add(load.map_or(0, |it| it.memory_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leaders_own_pause_is_not_held_against_a_job() {
        let mut stops = Stops::default();
        stops.quiet_for.insert(JobId(1), Duration::ZERO);
        let woke_at = Duration::from_secs(3600);
        let late = (0..).find(|&ticks| !stops.tick(woke_at + LONGEST_TICK * ticks).is_empty());
        assert_eq!(LONGEST_TICK * late.unwrap(), OUTPUT_TIMEOUT);
    }
}
