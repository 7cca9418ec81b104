//! Starts a thread that the directory has given to this node: from `main`, or from its checkpoint
//! and log, which [`fetch`] gets from their holders.
//!
//! Invariant: a thread starts only where there is room for its checkpoint now, and will be room for
//! what it held when it was lost. One that waits for that holds none, and is soon handed back. What it
//! needs in between it gets as its [`replay`] comes to it.

mod fetch;
mod repair;
mod replay;

pub use repair::repair;
pub use replay::Replay;

use crate::memory::mail_room::FREE_BYTES;
use crate::session::Session;
use crate::transfers::errand::{Errand, Kind};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{Epoch, Extent, NodeId, TenantId, ThreadKey};
use tidewater_protocol::custody::Custody;
use tidewater_protocol::durability::{History, Keeper};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::job_recovery::Point;
use tidewater_protocol::recovery::Testimony;
use tidewater_protocol::wire::worker::Command;
use tidewater_transport::{Class, Flow};

/// Threads restored together, and such batches at once. These bound the storm that a failure makes.
/// A batch waits for its workers, so it has one tenant's threads, and any tenant may have one under way.
const BATCH: usize = 16;
const BATCHES: usize = 6;
const RETRY: Duration = Duration::from_millis(250);
/// How long room may take to be made, before the controller is asked for another node.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);
/// The same while threads are leaving, which the next node might only send back.
const MOVES_PATIENCE: Duration = Duration::from_secs(30);
/// About what it costs a worker to set a thread up. Rebirths run this far ahead of the node's CPUs.
const BIRTH_CPU_TIME: Duration = Duration::from_micros(250);
const REBIRTHS_AHEAD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct State {
    /// Only tenants with threads waiting.
    waiting: BTreeMap<TenantId, Vec<Patient>>,
    /// Only tenants with batches under way.
    batches: BTreeMap<TenantId, usize>,
    replays: replay::State,
    /// When the node's CPUs will have had time for the rebirths so far.
    rebirths_paid_at: Option<Instant>,
    /// When the next thread that needs a process of its own may be born.
    next_process_at: Option<Instant>,
}

impl State {
    /// The next batch of the tenant that has the fewest under way, if it may begin.
    fn begin_batch(&mut self) -> Option<(TenantId, Vec<Patient>)> {
        let under_way = |&tenant: &TenantId| (*self.batches.get(&tenant).unwrap_or(&0), tenant);
        let (own, tenant) = self.waiting.keys().map(under_way).min()?;
        if own > 0 && self.batches.values().sum::<usize>() >= BATCHES {
            return None;
        }
        // Threads with the same holders go together, so a silent holder delays no others.
        let waiting = self.waiting.get_mut(&tenant)?;
        let holders = waiting[0].holders.clone();
        let batch = waiting.extract_if(.., |it| it.holders == holders).take(BATCH).collect();
        self.waiting.retain(|_, waiting| !waiting.is_empty());
        self.batches.insert(tenant, own + 1);
        Some((tenant, batch))
    }

    fn end_batch(&mut self, tenant: TenantId) {
        self.batches.entry(tenant).and_modify(|batches| *batches -= 1);
        self.batches.retain(|_, batches| *batches > 0);
    }
}

/// A thread that waits to be restored.
struct Patient {
    errand: Errand,
    flow: Flow,
    epoch: Epoch,
    extents: Vec<Extent>,
    holders: Vec<Holder>,
    /// What to restore it to, if its job recovers as a whole.
    point: Option<Point>,
    needs_newest: bool,
}

/// The memory that a restore needs.
#[derive(Clone, Copy, Default)]
pub struct Footprint {
    charge_bytes: u64,
    /// For the mail in its checkpoint.
    mail_bytes: u64,
    /// Its charge at the end of its replay.
    final_bytes: u64,
}

impl Footprint {
    fn bytes(self) -> u64 {
        (self.charge_bytes + self.mail_bytes).max(self.final_bytes)
    }
}

/// Each holder's address. `None` for this node.
type Addresses = BTreeMap<NodeId, Option<String>>;

impl State {
    /// The session stands still while it starts a process, so it then has as long again for its other work.
    pub fn note_process_start(&mut self, began: Instant) {
        self.next_process_at = Some(Instant::now() + began.elapsed());
    }
}

impl Session {
    pub fn start(&mut self, key: ThreadKey) {
        if self.thread(key).entry().has_nothing_to_restore() {
            self.thread(key).copy.wishes.ending.on_stopped(false);
            return self.serve_ending(key);
        }
        let hosted = self.hosted(key.job);
        let (flow, birth_bytes, has_files) =
            (hosted.flow(Class::Recovery), hosted.job.birth_bytes, hosted.files.is_some());
        if !has_files || self.thread(key).copy.duty.is_some() {
            return;
        }
        let entry = self.thread(key).entry().clone();
        if self.thread(key).custody.hides_a_loss(&entry) {
            return self.lose_by(key, Custody::repeat_loss);
        }
        if entry.restored_from().is_empty() {
            if self.hosted(key.job).program_awaits_quota() {
                return self.urge_heartbeat.notify_one();
            }
            if let Some(at) = self.restores.next_process_at.filter(|&at| at > Instant::now())
                && self.hosted(key.job).job.spec.has_fixed_programs()
            {
                return self.stir_at(key, at);
            }
            let is_first_life = entry.epoch == Epoch::default().settled();
            if self.has_room(key, birth_bytes) && (is_first_life || self.may_be_reborn(key)) {
                self.set_charge(key, birth_bytes);
                self.give_birth(key, History::newborn(entry.epoch), None);
            }
            return;
        }
        // The sizes in a checkpoint are a worker's word, and the quota is what bounds them.
        if !self.hosted(key.job).is_advised {
            return self.urge_heartbeat.notify_one();
        }
        let known = self.thread(key).copy.unhoused.map(|(footprint, _)| footprint);
        if !self.reserve_for_restore(key, known.unwrap_or_default()) {
            return self.hand_back_if_hopeless(key);
        }
        let errand = self.begin_errand(key, Kind::Restore);
        self.restores.waiting.entry(flow.tenant).or_default().push(Patient {
            errand,
            flow,
            epoch: entry.epoch,
            holders: entry.restored_from().to_vec(),
            point: entry.committed().cloned(),
            needs_newest: entry.needs_newest_checkpoint(),
            extents: entry.extents,
        });
    }

    /// A worker sets threads up as fast as it is told to, and then runs none until it has paid for
    /// that. So a whole node's threads at once would stall the healthy ones that they join.
    fn may_be_reborn(&mut self, key: ThreadKey) -> bool {
        let now = Instant::now();
        let paid_at = self.restores.rebirths_paid_at.map_or(now, |at| at.max(now));
        if paid_at > now + REBIRTHS_AHEAD {
            self.thread(key).copy.not_before = Some(paid_at);
            self.stir_at(key, paid_at);
            return false;
        }
        self.restores.rebirths_paid_at =
            Some(paid_at + BIRTH_CPU_TIME.div_f64(self.node.spec.cpus));
        true
    }

    fn give_birth(&mut self, key: ThreadKey, history: History, replay: Option<Bytes>) {
        let entry = self.thread(key).entry().clone();
        let log_bytes = replay.as_ref().map_or(0, Bytes::len);
        let birth = Command::Birth {
            epoch: entry.epoch,
            extents: entry.extents.clone(),
            parent: entry.parent,
            progress: entry.member.as_ref().map(|member| member.job),
            replay,
            stop: entry.stop_order(),
        };
        if self.enter_worker(key, entry.extents, birth) {
            self.note_handed(key, log_bytes);
            self.begin_life(key, history);
        }
    }

    /// The worker has been told to run the thread.
    fn begin_life(&mut self, key: ThreadKey, history: History) {
        let thread = self.thread(key);
        thread.custody.started();
        let mut keeper = Keeper::new(history.starting_under(thread.entry()));
        keeper.observe(thread.entry());
        thread.copy.keeper = keeper;
        thread.copy.wishes.extents.told.clone_from(&thread.copy.extents);
        thread.copy.saving.begin(Duration::ZERO);
        let was_lost = thread.entry().epoch > Epoch::default().settled();
        thread.copy.saving.note_restore(was_lost.then_some(Duration::ZERO));
        self.counters.threads_restored += u64::from(history != History::newborn(history.lineage));
        self.end_errand(key);
        self.serve_job_recovery(key);
        self.unpark(key);
    }

    pub fn start_restores(&mut self) {
        while let Some((tenant, batch)) = self.restores.begin_batch() {
            let (addresses, known) = self.before_asking(&batch[0].holders);
            let (node, handle) = (self.node.clone(), self.handle.clone());
            tokio::spawn(async move {
                fetch::restore(node, batch, addresses, known).await;
                handle.post(move |session| session.restores.end_batch(tenant));
            });
        }
    }

    /// Where to ask these holders, and what is known of each without its answer.
    fn before_asking(&self, holders: &[Holder]) -> (Addresses, Vec<(Holder, Testimony)>) {
        let address = |holder: &Holder| {
            let member = self.roster.get(holder.node).filter(|member| !member.forgotten)?;
            Some((holder.node, (holder.node != self.seat.node).then(|| member.spec.contact())))
        };
        let known = |holder: &Holder| match self.roster.get(holder.node) {
            Some(member) if member.forgotten => (*holder, Testimony::Forgotten),
            _ => (*holder, Testimony::Silent),
        };
        (holders.iter().filter_map(address).collect(), holders.iter().map(known).collect())
    }

    fn room_patience(&self) -> Duration {
        if self.moves.has_orders() { MOVES_PATIENCE } else { ROOM_PATIENCE }
    }

    fn retry_restore(&mut self, key: ThreadKey) {
        if self.thread(key).copy.unhoused.is_none() {
            self.evict(key);
            self.thread(key).copy.not_before = Some(Instant::now() + RETRY);
        }
        self.set_replay(key, None);
        self.set_charge(key, 0);
        self.thread(key).copy.mail_leases.clear();
        self.end_errand(key);
    }

    fn reserve_for_restore(&mut self, key: ThreadKey, mut needed: Footprint) -> bool {
        needed.charge_bytes = self.believed_charge(key, needed.charge_bytes);
        needed.final_bytes = self.believed_charge(key, needed.final_bytes);
        self.set_replay(key, None);
        let copy = &mut self.thread(key).copy;
        copy.mail_leases.clear();
        let charged = copy.charge_bytes;
        let found = needed;
        needed.mail_bytes = self.mail_to_reserve(key, needed);
        let eventual_bytes = self.restores.replays.after_growth(needed.final_bytes);
        let room_bytes = eventual_bytes.max(needed.charge_bytes + needed.mail_bytes);
        let fits = needed.bytes() <= self.node.spec.memory_bytes
            && !self.restores.replays.holds_back(key, needed.charge_bytes)
            && self.is_within_overdraft(key.job, needed.charge_bytes.saturating_sub(charged))
            && self.has_room_again(key, room_bytes.saturating_sub(charged));
        let copy = &mut self.thread(key).copy;
        let since = copy.unhoused.take().map_or_else(Instant::now, |(_, since)| since);
        if fits {
            self.set_charge(key, needed.charge_bytes.max(charged));
            self.set_replay(key, Some(Replay { final_bytes: needed.final_bytes }));
            self.lease_for_arriving_mail(key, needed.mail_bytes);
        } else {
            copy.unhoused = Some((found, since));
        }
        fits
    }

    /// How much of a record must fit in the node's capacity. A running worker has some room for mail
    /// outside it, and so are its logs and the margin. So never more is asked than the largest node has.
    fn mail_to_reserve(&self, key: ThreadKey, needed: Footprint) -> u64 {
        let is_first = self.jobs[&key.job].charged_bytes == self.threads[&key].copy.charge_bytes;
        let largest_bytes = self.roster.largest_memory_bytes().max(self.node.spec.memory_bytes);
        let mail_bytes = needed.mail_bytes.saturating_sub(if is_first { FREE_BYTES } else { 0 });
        mail_bytes.min(largest_bytes.saturating_sub(needed.charge_bytes))
    }

    /// As [`Session::has_room`], for memory that the thread has had before. A node's own overhead may
    /// have grown since, and within reason that must not keep a thread from an empty node for ever.
    fn has_room_again(&mut self, key: ThreadKey, bytes: u64) -> bool {
        let (charged, capacity) = (self.thread(key).copy.charge_bytes, self.node.spec.memory_bytes);
        let fits_alone = self.quota.charged_bytes == charged
            && self.free_bytes() == self.soon_free_bytes()
            && self.overhead.beyond_reserve_bytes <= capacity / 8
            && charged + bytes <= capacity;
        self.has_room(key, if fits_alone { bytes.min(self.free_bytes()) } else { bytes })
    }

    fn hand_back_if_hopeless(&mut self, key: ThreadKey) {
        let (needed, since) = self.thread(key).copy.unhoused.expect("it has just found no room");
        let bytes = Footprint { mail_bytes: self.mail_to_reserve(key, needed), ..needed }.bytes();
        if bytes > self.node.spec.memory_bytes || since.elapsed() > self.room_patience() {
            let petition = self.thread(key).custody.hand_back(bytes);
            self.evict(key);
            self.petition(key, petition);
        } else {
            self.stir_at(key, Instant::now() + RETRY);
        }
    }
}
