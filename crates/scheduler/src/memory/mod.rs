//! Shares the cluster's memory by weight: decides which threads are suspended, and which resume where.
//!
//! Memory is lent freely, so nothing happens while every request fits. Otherwise the *claims* of waiting threads,
//! suspended threads and new jobs are met in order: first those of the tenant that has least for its weight, and of
//! those the oldest job's, unless another's turn has come. [`victims`] says whose threads a claim may have suspended, and [`room`]
//! finds the fewest that make room for it. A job that cannot run within its tenant's share gets [`turns`].
//!
//! Invariants:
//! - Nobody is suspended for a claim unless that meets it.
//! - A tenant that has taken memory by weight cannot lose it to the same rival by weight.
//! - If every job waits for memory, the oldest gets it. So jobs do not deadlock.

mod clocks;
mod evacuation;
mod hopeless;
mod room;
mod snapshot;
#[cfg(test)]
mod tests;
mod turns;
mod victims;

pub use snapshot::{Group, Job, Node, Snapshot, SuspendedThread};

use crate::parameters::{READING_S, REPORTS_DUE_S};
use clocks::Clocks;
use room::Room;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId, ThreadId};
use tidewater_protocol::wire::control::Shortage;
use turns::Turns;
use victims::Claimant;

/// If the planner has ordered no move for a claim in this time, it has found none that would make room.
const MOVES_FOUND_S: f64 = 2.0 * REPORTS_DUE_S;
/// A move is cheaper than a suspension, so a thread is suspended only to go elsewhere no sooner than this.
const RELOCATE_AFTER_S: f64 = 3.0 * READING_S;

#[derive(Debug, Default)]
pub struct MemoryShares {
    clocks: Clocks,
    turns: Turns,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plan {
    /// How many threads of each of the snapshot's groups.
    pub suspend: Vec<(usize, u64)>,
    pub resume: BTreeMap<JobId, Vec<(ThreadId, NodeId)>>,
    /// What is to be kept for each job's claims, of the memory that is free or soon will be.
    pub earmarks: BTreeMap<JobId, u64>,
    /// Jobs whose unborn threads have no claim on memory that is in use.
    pub turned_away: Vec<JobId>,
    /// Requests that would not fit even if their jobs had every node to themselves.
    pub hopeless: BTreeSet<(JobId, NodeId)>,
}

impl MemoryShares {
    /// Call it several times a second while anything waits for memory, once the nodes' reports show the last plan.
    pub fn plan(&mut self, snapshot: &Snapshot) -> Plan {
        self.clocks.follow(snapshot);
        self.turns.follow(snapshot);
        let (mut plan, mut room) = (Plan::default(), Room::new(snapshot));
        let mut claimants = Claimant::all(snapshot, &self.clocks, &self.turns, &room);
        claimants.sort_by(Claimant::precedence);
        // A tenant's lag buys a turn for one job.
        let mut takers = BTreeMap::new();
        for claimant in &mut claimants {
            claimant.may_take_turn &= !takers.contains_key(&claimant.job.tenant);
            let claimant = &*claimant;
            evacuation::make_room(&mut room, claimant, snapshot);
            let mut bytes = 0;
            for (node, shortage) in &claimant.job.shortages {
                let waited_s = self.clocks.unhelped_s(snapshot, *node, shortage);
                let is_met = grow(&mut room, claimant, *node, shortage, waited_s);
                bytes += u64::from(is_met && !shortage.has_quota) * shortage.bytes;
            }
            let waited_s = self.clocks.short_for_s(claimant.id).unwrap_or(0.0);
            match claimant.job.unborn_bytes {
                0 => {}
                _ if let Some(born) = bear(&mut room, claimant, waited_s) => bytes += born,
                _ if room.is_out_of_searches() => {}
                _ => plan.turned_away.push(claimant.id),
            }
            bytes += resume(&mut room, claimant, &mut plan);
            plan.earmarks.extend((bytes > 0).then_some((claimant.id, bytes)));
            if claimant.may_take_turn
                && let victims = room.displaced_by(claimant.id)
                && !victims.is_empty()
            {
                takers.insert(claimant.job.tenant, (claimant.id, victims));
            }
        }
        if let Some(owner) =
            room.first_owner().and_then(|id| claimants.iter().find(|it| it.id == id))
        {
            room.widen_margin(owner);
        }
        plan.suspend = room.suspended();
        plan.hopeless = hopeless::find(snapshot, &mut self.clocks);
        self.clocks.note(plan.resume.keys().copied(), room.given_way());
        takers.into_values().for_each(|(job, victims)| self.turns.begin(snapshot, job, &victims));
        self.turns.note_loading(|job| plan.earmarks.contains_key(&job));
        plan
    }

    /// Call it in place of [`MemoryShares::plan`] while nothing waits for memory.
    pub fn rest(&mut self) {
        self.clocks = Clocks::default();
        self.turns.rest();
    }
}

/// Finds memory for a request on a node. For `unhelped_s` no move has been making room for it.
fn grow(room: &mut Room, claimant: &Claimant, at: usize, it: &Shortage, unhelped_s: f64) -> bool {
    let size_bytes = it.bytes + it.thread.map_or(0, |(_, held_bytes)| held_bytes);
    let is_thread = it.thread.is_some() || it.has_quota && claimant.job.is_unhoused;
    let claimant = &claimant.asking(room, it.bytes, is_thread, unhelped_s);
    let can_move = is_thread && room.roomiest(claimant, size_bytes).is_some();
    // Nodes seem full while threads move, which is no reason to suspend far more than the request needs.
    let pool_bytes = u64::from(!it.has_quota) * it.bytes;
    let is_left_to_moves = (can_move || unhelped_s < MOVES_FOUND_S)
        && (room.can_spare(it.bytes)
            || room.pool_has(pool_bytes) && room.would_waste(claimant, at, it.bytes));
    room.attempt(|room| {
        room.spare(claimant.id, at, it.thread);
        let stays = match is_left_to_moves {
            true => room.has_free(at, it.bytes) || !can_move,
            false => room.attempt(|room| room.clear(claimant, at, it.bytes)),
        };
        if stays {
            room.occupy(at, it.bytes);
        }
        // Otherwise the planner moves the thread, once there is room for it.
        let is_housed = stays || room.house(claimant, size_bytes, &[]).is_some();
        is_housed && (it.has_quota || room.take(claimant, it.bytes))
    })
}

/// Finds memory for the threads that have no node, or for a good part of them. Returns how much.
fn bear(room: &mut Room, claimant: &Claimant, waited_s: f64) -> Option<u64> {
    let &Job { unborn_bytes: mut bytes, unborn_threads: mut threads, .. } = claimant.job;
    let each_bytes = bytes / threads.max(1);
    loop {
        let mut claimant = claimant.asking(room, bytes, false, waited_s);
        claimant.may_take_turn = false;
        if claimant.tries(|claimant| {
            room.attempt(|it| {
                it.house_all(claimant, threads, each_bytes) && it.take(claimant, bytes)
            })
        }) {
            return Some(bytes);
        }
        threads = Some(threads / 2).filter(|&it| it > 0 && claimant.job.may_start_in_part)?;
        bytes = threads * each_bytes;
    }
}

/// Resumes the job's threads for which there is room now. Returns the bytes of those for which there soon will be.
fn resume(room: &mut Room, claimant: &Claimant, plan: &mut Plan) -> u64 {
    let (job, mut claimant) = (claimant.job, *claimant);
    if !job.is_coupled && job.awaits_peers && claimant.may_take_turn {
        let mut whole = claimant;
        whole.is_whole = true;
        match resume_units(room, &whole, plan) {
            0 if !plan.resume.contains_key(&claimant.id) => {}
            awaited_bytes => return awaited_bytes,
        }
    }
    claimant.may_take_turn &= job.is_coupled || claimant.is_starved() && !job.awaits_peers;
    resume_units(room, &claimant, plan)
}

/// A unit is one thread, or all of them if the claim is for the whole job.
fn resume_units(room: &mut Room, claimant: &Claimant, plan: &mut Plan) -> u64 {
    let threads = &claimant.job.suspended;
    let (mut resumed, mut awaited_bytes) = (Vec::new(), 0);
    let mut hosts = BTreeSet::new();
    for unit in threads.chunks(if claimant.is_whole { threads.len().max(1) } else { 1 }) {
        let bytes = unit.iter().map(|thread| thread.bytes).sum();
        if claimant.has_just_given_way() && !room.has_plenty_for(bytes) {
            break;
        }
        let mut claimant = claimant.asking(room, bytes, true, claimant.waited_s);
        claimant.may_take_turn &= resumed.is_empty() && awaited_bytes == 0;
        // Half stay, to exchange mail with those that come.
        if !resumed.is_empty()
            || awaited_bytes > 0 && 2 * (awaited_bytes + bytes) > claimant.job.resident_bytes
        {
            claimant.begin_turn();
        }
        let mut nodes = Vec::new();
        let is_met = claimant.tries(|claimant| {
            nodes.clear();
            room.attempt(|room| {
                let mut house = |it: &SuspendedThread| room.house(claimant, it.bytes, &it.holders);
                unit.iter().all(|thread| house(thread).inspect(|at| nodes.push(*at)).is_some())
                    && room.take(claimant, bytes)
                    && room.keep_margin(claimant, bytes)
            })
        });
        if !is_met {
            break;
        } else if awaited_bytes == 0 && room.is_vacant(&nodes) {
            hosts.extend(&nodes);
            resumed.extend(unit.iter().zip(nodes).map(|(it, at)| (it.id, room.id_of(at))));
        } else {
            awaited_bytes += bytes;
        }
    }
    room.start_workers(claimant.id, hosts);
    plan.resume.extend((!resumed.is_empty()).then_some((claimant.id, resumed)));
    awaited_bytes
}
