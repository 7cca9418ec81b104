//! All that a leader knows, and every decision that it makes. No I/O happens here.
//!
//! Nodes belong to [`Membership`], stored files to [`Storage`], threads to [`Directory`] and quota to [`Ledger`].
//! Each keeps its own state and knows none of the others. [`State`] keeps the jobs, and carries news between them.
//!
//! Invariant: whatever must outlive the leader is written to `writes` by the decision that changes
//! it, so a batch always holds whole decisions. The rest is rebuilt: loads come with heartbeats,
//! leased quota with syncs, and plans from both.
//!
//! A heartbeat's reply does not wait for the catalog, so it reads only from `published`.

mod absent;
mod accounts;
mod admission;
mod arrays;
mod backlog;
mod dependencies;
mod drains;
mod file_work;
mod garbage;
mod gauges;
mod health;
mod held_successes;
mod held_up;
mod job_views;
mod jobs;
mod lags;
mod late_files;
mod late_requests;
mod listings;
mod load;
mod members;
mod memory;
mod moves;
mod placement;
mod planning;
mod published;
mod queue;
mod read_backs;
mod removal;
mod repairs;
mod rounds;
mod sessions;
mod setbacks;
mod shut_out;
mod stalls;
mod stopping;
mod storage;
mod storage_grants;
mod stores;
mod tenants;
mod unreachable;
mod uploads;
mod usage;
mod views;
mod volume_upkeep;
mod volumes;

pub use admission::Admission;
pub use file_work::{EarlierJob, FileWork};
pub use late_files::Found;
pub use moves::PendingMove;
pub use published::Batch;
pub use repairs::PendingRepair;
pub use stores::StoreWork;
pub use tenants::{Scope, TokenHash};
pub use volume_upkeep::PendingVolumeRepair;

use crate::clock::Clock;
use crate::membership::{Membership, Node};
use crate::records::{Key, LastIds, Tenant, Writes};
use crate::storage::Storage;
use jobs::JobState;
use published::Published;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Change;
use tidewater_model::api::Decision;
use tidewater_model::{JobId, NodeId, TenantId};
use tidewater_protocol::directory::{Directory, Outcome};
use tidewater_protocol::ledger::Ledger;
use tidewater_protocol::lineage::{Lineage, Position};

const HOUSEKEEPING_EVERY: Duration = Duration::from_secs(600);
/// A new leader saves the uptime this soon, and then ever less often, so that short terms add up too.
const FIRST_UPTIME_SAVE: Duration = Duration::from_secs(10);
/// A longer gap between two ticks means that this controller was paused, or its machine asleep.
const LONGEST_GAP_AWAKE: Duration = Duration::from_secs(10);

/// What a controller was started with.
#[derive(Clone)]
pub struct Settings {
    /// As nodes and other controllers reach it.
    pub address: String,
    pub lease: Duration,
    pub cell_nodes: NonZeroU32,
    /// For how much uptime, if not for the usual two weeks.
    pub keep_ended_jobs: Option<Duration>,
    /// For how long a node that has drained itself and left is expected back.
    pub forget_after: Duration,
    pub clock: Arc<dyn Clock>,
    /// Whether a debug build recounts its running totals after each decision. A benchmark turns that off.
    pub audits: bool,
}

pub struct State {
    /// When this decision began.
    now: Duration,
    clock: Arc<dyn Clock>,
    audits: bool,
    pub lineage: Arc<Lineage>,
    /// For how long the cluster has had a leader that was awake, counted on steady clocks. What a
    /// leader had not saved is lost with it, so this can only fall short.
    uptime: Duration,
    ticked_at: Duration,
    led_since: Duration,
    next_uptime_save: Duration,
    keep_ended_jobs: Option<Duration>,
    forget_after: Duration,
    address: String,
    members: Membership,
    directory: Directory,
    ledger: Ledger,
    memory: memory::Memory,
    planner: planning::PlannerSlot,

    last_ids: LastIds,
    tenants: BTreeMap<TenantId, Tenant>,
    tokens: BTreeMap<TokenHash, TenantId>,
    jobs: BTreeMap<JobId, JobState>,
    /// Each of `jobs`, by the key that its client gave it.
    job_keys: BTreeMap<(TenantId, String), JobId>,
    queue: queue::Queue,
    dependencies: dependencies::Dependencies,
    /// Tasks that this decision has ended, which have yet to be folded into their arrays.
    ended_tasks: Vec<JobId>,
    accounts: accounts::Accounts,
    thread_times: crate::thread_time::ThreadTimes,
    stopping: stopping::Stops,
    stalls: stalls::Stalls,
    setbacks: setbacks::Setbacks,
    /// Jobs that have succeeded, unless a node finds their files damaged.
    held_successes: held_successes::HeldSuccesses,
    storage: Storage,
    stores: stores::Stores,
    listings: listings::Listings,
    late_files: late_files::LateFiles,
    file_work: file_work::Work,
    repairs: repairs::Repairs,
    volumes: tidewater_protocol::chunks::Volumes,
    volume_upkeep: volume_upkeep::VolumeUpkeep,
    read_backs: read_backs::ReadBacks,

    /// Jobs whose threads have come to need a node since jobs were last placed.
    newly_waiting: BTreeSet<JobId>,
    backlog: backlog::Backlog,
    next_plan: Duration,
    lags: lags::Lags,
    next_capacity_check: Duration,
    next_housekeeping: Duration,
    /// The planner's newest orders.
    decisions: VecDeque<Decision>,
    gauges: gauges::Gauges,

    writes: Writes,
    /// The batch that `writes` will be saved in.
    batch: Batch,
    published: Published,
    poke_to_heartbeat: BTreeSet<NodeId>,
    poke_to_sync: BTreeSet<NodeId>,
}

impl State {
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    /// Does what is due by the clock.
    pub fn tick(&mut self) {
        let gap = self.now.saturating_sub(std::mem::replace(&mut self.ticked_at, self.now));
        if gap <= LONGEST_GAP_AWAKE {
            self.uptime += gap;
        }
        for seat in self.members.expire_leases(self.now) {
            self.end_session(seat, "its lease ran out");
        }
        self.sample_gauges();
        self.save_lags();
        for (node, history) in self.members.take_disk_histories(self.now) {
            self.writes.put(Key::Disk(node), history);
        }
        self.age_uploads();
        self.end_stalled_stops();
        self.meter_jobs();
        self.thread_times.tick(self.now);
        self.check_stalls();
        self.check_setbacks();
        self.share_memory();
        if self.now >= self.next_capacity_check {
            self.forget_departed_nodes();
            self.review_repairs();
            self.check_capacity();
            self.check_stranded();
        }
        for member in self.members.judge_reachability(self.now, self.uptime) {
            self.show_member_to_planner(member);
        }
        self.members.count_clocks(self.now);
        if self.now >= self.next_housekeeping {
            self.next_housekeeping = self.now + HOUSEKEEPING_EVERY;
            self.directory.forgive_losses();
        }
        if self.now >= self.next_uptime_save {
            self.next_uptime_save = self.now + HOUSEKEEPING_EVERY.min(self.now - self.led_since);
            self.writes.put(Key::Uptime, &self.uptime);
            self.forget_old_jobs();
        }
    }

    /// Follows through on a decision: places what needs a node, and notes whom to poke.
    pub fn settle(&mut self) {
        self.absorb_directory();
        self.run_queue();
        self.place_waiting_threads();
        self.absorb_directory();
        if cfg!(debug_assertions) && self.audits {
            self.ledger.audit();
            self.ledger.audit_jobs(
                self.directory.jobs().map(|(id, it)| (id, self.counted_entries(id, *it))),
            );
        }
        self.release_successes();
        self.fold_ended_tasks();
        self.release_dependents();
        self.save_volumes();
        #[cfg(test)]
        if self.audits {
            self.assert_footprints_are_current();
        }
        for (tenant, bound) in self.ledger.take_changed_bounds() {
            self.writes.put(Key::LeaseBound(tenant), &bound);
        }
        self.poke_to_sync.extend(self.directory.take_news().iter().map(|seat| seat.node));
        for session in self.ledger.take_pokes() {
            let pokes = match self.ledger.awaits_report(session) {
                true => &mut self.poke_to_sync,
                false => &mut self.poke_to_heartbeat,
            };
            pokes.extend(self.members.node_of(session));
        }
    }

    pub fn has_unsaved(&self) -> bool {
        !self.writes.is_empty()
    }

    /// The batch that must be saved before anything decided so far is shown.
    pub fn newest_batch(&self) -> u64 {
        self.batch.number - u64::from(self.writes.is_empty())
    }

    /// Closes the open batch, if it holds anything. Pass it to [`State::publish`] once it is saved.
    pub fn take_batch(&mut self) -> Option<(Vec<Change>, Batch)> {
        if !self.has_unsaved() {
            return None;
        }
        let position = self.position();
        self.writes.put(Key::Term(position.term), &position);
        if position.batch == 1 {
            self.lineage.expired_terms().for_each(|term| self.writes.delete(Key::Term(term)));
        }
        let next = Batch::numbered(self.batch.number + 1);
        Some((self.writes.take(), std::mem::replace(&mut self.batch, next)))
    }

    /// Where the catalog will stand when all that is decided so far may be shown.
    fn position(&self) -> Position {
        self.lineage.after(self.newest_batch())
    }

    /// Carries the directory's changes into the catalog, the ledger and the jobs' records.
    fn absorb_directory(&mut self) {
        let changes = self.directory.take_changes();
        for (key, entry) in changes.entries {
            self.recount_grant(key);
            if self.directory.unplaced().contains(&key) {
                self.newly_waiting.insert(key.job);
            }
            match entry.as_ref().filter(|entry| !entry.exited).map(|entry| entry.living_on()) {
                Some(node) => self.planner.tell(move |planner| planner.locate(key, node)),
                None => {
                    self.planner.tell(move |planner| planner.end(key));
                    self.note_ended_writer(key);
                }
            }
            match entry {
                Some(entry) => self.writes.put(Key::Thread(key), &entry),
                None => self.writes.delete(Key::Thread(key)),
            }
        }
        changes.tallies.into_iter().for_each(|(job, tally)| self.count_job(job, tally));
        changes.stopping.into_iter().for_each(|(job, outcome)| self.record_stop(job, outcome));
        for (job, undelivered) in changes.undelivered {
            self.job_mut(job).history.undelivered = undelivered;
        }
        for (job, outcome) in changes.ended {
            self.free_job(job);
            match outcome {
                Outcome::Succeeded => self.hold_success(job),
                outcome => self.record_end(job, outcome),
            }
        }
    }

    fn plan_soon(&mut self) {
        self.next_plan = Duration::ZERO;
    }
}
