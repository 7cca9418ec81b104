//! When a thread is checkpointed and onto which holders, and what follows once it is safe.
//!
//! A checkpoint is *urgent* if a thread is blocked until there is one. The others are taken in the
//! background, a few at a time, and give way to moves, until a thread comes to wait for one.

mod abort;
mod ahead;
mod append;
mod billets;
mod buffer;
mod gathering;
mod line;
mod placement;
mod rest;
mod stillness;
mod timing;
mod write;

pub use billets::Billets;
pub use stillness::Stillness;

use crate::cpu::spending::Work;
use crate::hosting::resident::{LocalCopy, Resident};
use crate::session::Session;
use crate::transfers::errand::Kind;
use line::Line;
use rest::Rest;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tidewater_model::{JobId, NodeId, TenantId, ThreadKey};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::checkpoint_interval::checkpoint_interval;
use tidewater_protocol::durability::{Next, Safe};
use tidewater_protocol::ending::Obstacle;
use tidewater_protocol::entry::{Entry, Holder};
use tidewater_protocol::holders::Roster;
use tidewater_protocol::wire::peer::Notice;
use tidewater_protocol::wire::worker::{Capture, Command};
use tidewater_sabotage::{Step, reach};
use tidewater_transport::{Class, Hurry};

/// Batches under way at once: in the background, and urgent.
const CREWS: [usize; 2] = [2, 8];
/// How long a tenant that has none waits for one of them.
const PATIENCE: [Duration; 2] = [line::PATIENCE, Duration::ZERO];
const BATCH_THREADS: usize = 64;
const BATCH_BYTES: u64 = 32 << 20;
/// How far down the queue to look for threads with the same holders.
const LOOK_AHEAD: usize = 256;
const LONG_WAIT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);
/// A write to holders that are gone, or that refuse it, has failed by then.
const QUICK_FAILURE: Duration = Duration::from_millis(500);
/// How long a holder that has failed us is passed over, though the controller thinks it well.
const SHUNNED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct State {
    /// Indexed by urgency.
    lines: [Line; 2],
    appends: append::Queues,
    gathering: gathering::Gathering,
    /// A node that has restarted is another holder, and is not shunned for its crash.
    shunned: BTreeMap<Holder, Instant>,
    pub crowded_disks: Vec<NodeId>,
    rest: Rest,
}

/// One thread's need of a checkpoint.
#[derive(Default)]
pub struct Schedule {
    /// That one is wanted, and whether urgently.
    wanted: Option<bool>,
    awaited_since: Option<Instant>,
    queued: [bool; 2],
    /// When the last confirmed checkpoint was captured or [found current](stillness), or the thread was born.
    last: Option<Instant>,
    /// That checkpoint was captured from this very copy.
    is_saved_here: bool,
    /// When the thread was last started after a loss, and how long ago that was at `begin`.
    restored: Option<(Instant, Duration)>,
    /// Says how much of the period it waits.
    draw: u64,
    captured: Option<Captured>,
    /// One has been tried since the thread came here, so a move may go ahead of the next.
    tried: bool,
    /// A holder could not build on its last checkpoint.
    in_full: bool,
    ahead: ahead::History,
    /// Hurries the batch that it was last in.
    hurry: Hurry,
    /// The thread has just landed, and its checkpoint should come here too. Its holders are not known yet.
    pub should_follow: bool,
    /// Its move has been called off while no leader answers, and its node is stopping.
    pub skips_settling: bool,
    /// Its last write failed, or had nowhere to go.
    pub is_stuck: bool,
    /// When its latest checkpoint was begun.
    begun_at: Option<Instant>,
    /// The holders that have had no room for it since its last checkpoint.
    too_full: BTreeSet<NodeId>,
}

/// A capture that is being written.
#[derive(Clone, Copy)]
struct Captured {
    at: Instant,
    exited: bool,
    log_end: u64,
    /// The wish that it meets.
    wanted: Option<bool>,
}

impl Schedule {
    pub fn begin(&mut self, age: Duration) {
        self.last = Instant::now().checked_sub(age);
        self.draw = rand::random();
        self.note_restore(self.since_restore());
    }

    pub fn note_restore(&mut self, ago: Option<Duration>) {
        self.restored = ago.and_then(|ago| Some((Instant::now().checked_sub(ago)?, ago)));
    }

    pub fn since_restore(&self) -> Option<Duration> {
        self.restored.map(|(at, _)| at.elapsed())
    }

    fn due(&self, period: Duration, job: JobId, is_in_cuts: bool) -> Option<Instant> {
        let interval = checkpoint_interval(period, self.restored.map(|(_, ago)| ago));
        // The first of its ranks to come due has them all saved, so they must not each have a draw.
        let draw = if is_in_cuts { job.0 } else { self.draw };
        timing::STEPS.due(self.last?, interval, job, draw)
    }

    pub fn age(&self) -> Option<Duration> {
        self.last.map(|last| last.elapsed())
    }

    pub fn wanted(&self) -> Option<bool> {
        self.wanted
    }

    /// Whether the thread is blocked until there is a checkpoint.
    pub fn is_awaited(&self) -> bool {
        self.wanted.max(self.captured.and_then(|captured| captured.wanted)) == Some(true)
    }

    /// Whether it has been blocked for longer than sound disks take over a small checkpoint.
    pub fn is_long_awaited(&self) -> bool {
        self.is_awaited() && self.awaited_since.is_some_and(|it| it.elapsed() > LONG_WAIT)
    }

    pub fn obstacle(&self, roster: &Roster) -> Option<Obstacle> {
        roster.obstacle(|node| !self.too_full.contains(&node))
    }

    /// Whether what is under way is probably one more of a run of writes that fail.
    pub fn is_retry_in_doubt(&self) -> bool {
        self.is_stuck && self.begun_at.is_none_or(|at| at.elapsed() < QUICK_FAILURE)
    }

    /// Whether it cannot be saved, and some disk has been too full for it.
    pub fn lacks_room(&self) -> bool {
        self.is_stuck && !self.too_full.is_empty()
    }

    pub fn forget_refusals(&mut self) {
        self.too_full.clear();
    }

    pub fn is_captured(&self) -> bool {
        self.captured.is_some()
    }

    pub fn want(&mut self, urgent: bool) {
        if urgent && !self.is_awaited() {
            self.awaited_since = Some(Instant::now());
        }
        self.wanted = self.wanted.max(Some(urgent));
    }

    pub fn want_exit_saved(&mut self) {
        if !self.captured.is_some_and(|captured| captured.exited) {
            self.want(true);
        }
    }
}

impl Resident {
    /// Whether it may be saved before the directory has settled it. Only its present holders will do, as for a log.
    pub fn is_saved_unsettled(&self) -> bool {
        self.copy.saving.skips_settling
            && self.custody.is_kept_back()
            && !self.copy.keeper.holders().is_empty()
    }

    /// A rank whose job recovers as a whole is saved once for each cut, and at no other time.
    fn is_free_to_save(&self) -> bool {
        let member = self.entry.as_ref().and_then(Entry::member_in_cuts);
        (self.custody.is_settled() || self.is_saved_unsettled())
            && self.copy.duty.is_none()
            && member.is_none_or(|member| self.copy.keeper.history().owes_cut(member))
    }
}

impl LocalCopy {
    fn may_write(&self) -> bool {
        self.not_before.is_none() && self.started && !self.wishes.drained
    }

    pub fn note_capture(&mut self, capture: &Capture) {
        let (exited, log_end, wanted) =
            (capture.exited, capture.log_end, self.saving.wanted.take());
        self.saving.captured = Some(Captured { at: Instant::now(), exited, log_end, wanted });
        self.wishes.extents.withheld.clone_from(&capture.unused);
        self.releases.on_captured(capture.chunks.clone());
        if self.replay.is_none() {
            self.peak.capture();
        }
    }

    /// The nodes that hold a checkpoint of it.
    pub fn warm_nodes(&self) -> impl Iterator<Item = NodeId> {
        let saved = !self.keeper.history().base.is_birth();
        self.keeper.holders().iter().filter(move |_| saved).map(|holder| holder.node)
    }

    /// Whether moving now would spoil a write that the thread is waiting for. Each waits for at
    /// most one of the other, so neither constant moves nor constant checkpoints starve.
    pub fn is_owed_a_write(&self) -> bool {
        match self.duty.as_ref().map(|duty| duty.kind) {
            Some(Kind::Save { urgent }) => urgent || self.keeper.is_recording(),
            // Its pages are still coming.
            Some(Kind::Arrival) => true,
            _ => self.keeper.is_changing() || (self.saving.queued[1] && !self.saving.tried),
        }
    }
}

impl Session {
    /// Has the thread want a checkpoint if its holders or its job's period call for one.
    pub fn note_need_of_checkpoint(&mut self, key: ThreadKey, now: Instant) {
        let period = self.hosted(key.job).job.spec.checkpoint_every;
        let may_retreat = !self.hosted(key.job).retreat.is_empty();
        let has_better_holders = self.has_better_holders(key, now);
        let thread = self.threads.get_mut(&key).expect("the thread is resident");
        let copy = &mut thread.copy;
        if !copy.may_write() || !thread.custody.is_settled() {
            return;
        }
        if copy.keeper.may_save() && !self.roster.are_sound(copy.keeper.holders()) {
            copy.keeper.mark_broken();
        }
        if copy.duty.is_some() {
            return;
        }
        if copy.keeper.must_save() {
            let restored = copy.keeper.history().base.lineage != copy.keeper.history().lineage;
            copy.saving.want(restored || copy.keeper.unconfirmed_bytes() > 0);
        }
        if has_better_holders {
            let holders = copy.keeper.holders();
            copy.saving.want(holders.iter().any(|it| self.roster.is_draining(it.node)));
        }
        if std::mem::take(&mut copy.saving.should_follow)
            && may_retreat
            && copy.warm_nodes().count() > 0
            && copy.warm_nodes().all(|it| it != self.seat.node)
        {
            copy.saving.want(false);
        }
        if let Some(member) = thread.entry.as_ref().and_then(Entry::member_in_cuts) {
            if copy.saving.wanted.is_none() {
                copy.keeper.join_cut_by_birth(member);
            }
            if copy.keeper.history().owes_cut(member) {
                copy.saving.want(member.job.is_urgent);
            }
        }
        let is_in_cuts = thread.entry.as_ref().and_then(Entry::member_in_cuts).is_some();
        let due = period.and_then(|period| copy.saving.due(period, key.job, is_in_cuts));
        match due.filter(|_| copy.wishes.exit.is_none()) {
            Some(due) if due <= now => {
                if !is_in_cuts && self.is_checkpoint_current(key, now) {
                    self.thread(key).copy.saving.begin(Duration::ZERO);
                    self.stir(key);
                } else {
                    self.thread(key).copy.saving.want(false);
                }
            }
            Some(due) if copy.saving.wanted.is_none() => self.stir_at(key, due),
            _ => {}
        }
    }

    pub fn schedule_writes(&mut self, key: ThreadKey, now: Instant) {
        let is_overspent = self.is_overspent(key.job);
        let thread = self.threads.get_mut(&key).expect("the thread is resident");
        if !thread.copy.may_write() {
            return;
        }
        // A copy that has been lost is replaced whatever it costs, and others wait for a suspension.
        let is_forced = thread.copy.keeper.must_save() || thread.copy.suspension.is_paused();
        if is_overspent && thread.copy.saving.wanted.is_some() && !is_forced {
            self.stir_at(key, now + RETRY);
        } else if thread.is_free_to_save()
            && let Some(urgency) = thread.copy.saving.wanted.map(usize::from)
            && !std::mem::replace(&mut thread.copy.saving.queued[urgency], true)
        {
            self.saves.lines[urgency].join(self.jobs[&key.job].job.tenant, key, now);
        }
        let copy = &self.thread(key).copy;
        // No log is appended while the holders change, and no checkpoint begins before this one ends.
        let holds_up_log = copy.keeper.is_changing() && copy.keeper.unconfirmed_bytes() > 0;
        let is_in_background =
            copy.duty.as_ref().is_some_and(|it| it.kind == Kind::Save { urgent: false });
        if is_in_background && (holds_up_log || copy.saving.wanted == Some(true)) {
            copy.saving.hurry.raise();
        }
        self.queue_append(key, now);
    }

    fn hold_back(&mut self, key: ThreadKey) {
        let copy = &mut self.thread(key).copy;
        copy.saving.is_stuck = true;
        (copy.not_before, copy.saving.tried) = (Some(Instant::now() + RETRY), true);
        self.stir(key);
    }

    fn shun(&mut self, holder: Holder) {
        self.saves.shunned.insert(holder, Instant::now() + SHUNNED_FOR);
    }

    /// Each holder with its address, or `None` if it is this node.
    fn addresses(&self, holders: &[Holder]) -> Vec<(Holder, Option<String>)> {
        let address =
            |node| self.roster.get(node).map(|member| member.spec.contact()).unwrap_or_default();
        holders
            .iter()
            .map(|holder| (*holder, (holder.node != self.seat.node).then(|| address(holder.node))))
            .collect()
    }

    pub fn start_saves(&mut self) {
        let least_urgency =
            usize::from(self.moves.has_right_of_way() || self.saves.rest.is_on(Instant::now()));
        for urgency in (least_urgency..=1).rev() {
            while let Some(tenant) =
                self.saves.lines[urgency].next(CREWS[urgency], PATIENCE[urgency], Instant::now())
            {
                self.start_batch(urgency, tenant);
            }
        }
    }

    /// Starts on the tenant's first thread, and on those near it that go to the same holders.
    fn start_batch(&mut self, urgency: usize, tenant: TenantId) {
        let (mut batch, mut passed_over, mut bytes) = (Vec::new(), Vec::new(), 0);
        let (mut target, hurry) = (None, Hurry::default());
        while batch.len() < BATCH_THREADS
            && bytes < BATCH_BYTES
            && passed_over.len() < LOOK_AHEAD
            && let Some(key) = self.saves.lines[urgency].take(tenant)
        {
            let Some(thread) = self.threads.get_mut(&key) else { continue };
            let (is_free, copy) = (thread.is_free_to_save(), &mut thread.copy);
            let ready = std::mem::take(&mut copy.saving.queued[urgency])
                && copy.saving.wanted.is_some()
                && is_free
                && !copy.is_packed()
                && copy.keeper.may_save();
            let Some(holders) = ready.then(|| self.choose_holders(key)).flatten() else { continue };
            if *target.get_or_insert((key.job, holders.clone())) != (key.job, holders.clone()) {
                self.thread(key).copy.saving.queued[urgency] = true;
                passed_over.push(key);
                continue;
            }
            let errand = self.begin_errand(key, Kind::Save { urgent: urgency == 1 });
            let thread = self.thread(key);
            let mut save = thread.copy.keeper.begin_save(thread.custody.epoch(), &holders);
            save.base.take_if(|_| thread.copy.saving.in_full);
            thread.copy.saving.hurry = hurry.clone();
            thread.copy.saving.begun_at = Some(Instant::now());
            thread.copy.suspension.on_save_begun();
            bytes += thread.copy.charge_bytes;
            if let Some(member) = thread.entry().member_in_cuts().cloned() {
                thread.copy.keeper.join_cut(&mut save, &member);
                // The rank must know the cut's mode by the time that it is captured.
                self.command(key, Command::Progress(member.job));
                self.command(key, Command::Cut(member.job.cut));
            }
            batch.push((errand, save));
        }
        self.saves.lines[urgency].put_back(tenant, passed_over);
        let Some((job, holders)) = target else { return };
        let class = if urgency == 1 { Class::Checkpoint } else { Class::Background };
        let flow = self.hosted(job).flow(class);
        let (node, handle, holders) =
            (self.node.clone(), self.handle.clone(), self.addresses(&holders));
        self.saves.lines[urgency].begin(tenant, Instant::now());
        let errands = Vec::from_iter(batch.iter().map(|(errand, _)| errand.clone()));
        let (here, writer) = (self.seat.node, node.clone());
        let is_holder = holders.iter().any(|(holder, _)| holder.node == here);
        let written_to = Vec::from_iter(holders.iter().map(|(holder, _)| *holder));
        let streams = abort::Streams::default();
        let watch = tokio::spawn(streams.clone().abort_when_down(handle.clone()));
        let writing = self.node.pool.run(flow, async move || {
            let outcome = write::write(&writer, flow, hurry, streams, &holders, &batch).await;
            watch.abort();
            outcome
        });
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = writing => outcome,
                () = node.disk.hung(), if is_holder => write::Outcome::failed(errands.len(), vec![here]),
            };
            handle.post(move |session| {
                session.saves.lines[urgency].end(tenant, Instant::now());
                session.counters.bytes_replicated += outcome.sent_bytes;
                session.count_work(job, Work::Checkpoint, 0);
                session.saves.rest.note(Instant::now(), !outcome.at_fault.is_empty());
                written_to
                    .into_iter()
                    .filter(|it| outcome.at_fault.contains(&it.node))
                    .for_each(|it| session.shun(it));
            });
            for (errand, fate) in errands.iter().zip(outcome.fates) {
                let full = outcome.full.iter().filter(|(key, _)| *key == errand.key);
                let full = Vec::from_iter(full.map(|&(_, node)| node));
                errand.post(move |session, key| session.on_written(key, fate, full));
            }
        });
    }

    fn on_written(&mut self, key: ThreadKey, fate: write::Fate, full: Vec<NodeId>) {
        let copy = &mut self.thread(key).copy;
        if fate == write::Fate::Synced {
            copy.saving.forget_refusals();
            let captured =
                copy.saving.captured.expect("a checkpoint is captured before it is written");
            let next = copy.keeper.saved(captured.log_end);
            return self.follow(key, next);
        }
        copy.saving.too_full.extend(full);
        copy.saving.in_full |= fate == write::Fate::NeedsAllPages;
        self.call_off_save(key);
        self.hold_back(key);
    }

    /// Ends the thread's checkpoint without confirming it. It is still wanted.
    pub fn call_off_save(&mut self, key: ThreadKey) {
        let copy = &mut self.thread(key).copy;
        copy.keeper.save_failed();
        copy.wishes.extents.withheld.clear();
        if let Some(Captured { wanted: Some(urgent), .. }) = copy.saving.captured.take() {
            copy.saving.want(urgent);
        }
        self.end_errand(key);
    }

    fn follow(&mut self, key: ThreadKey, next: Next) {
        match next {
            Next::Confirm(safe) => self.confirm(key, safe),
            Next::Record(op) => self.petition_now(key, op),
        }
    }

    fn confirm(&mut self, key: ThreadKey, safe: Safe) {
        self.stir(key);
        self.thread(key).copy.saving.is_stuck = false;
        if let Safe::Log(upto) = safe {
            return self.command(key, Command::Logged(upto));
        }
        let copy = &mut self.thread(key).copy;
        let Captured { at, exited, .. } = copy.saving.captured.take().expect("it has been written");
        copy.saving.begin(at.elapsed());
        (copy.saving.is_saved_here, copy.saving.skips_settling) = (true, false);
        (copy.saving.tried, copy.saving.in_full, copy.wishes.exit_saved) = (true, false, exited);
        let extents = &mut copy.wishes.extents;
        extents.surplus.append(&mut extents.withheld);
        copy.tracker.lock().confirm_capture();
        copy.peak.confirm();
        copy.releases.on_confirmed();
        copy.suspension.on_saved();
        self.counters.checkpoints += 1;
        self.end_errand(key);
        self.command(key, Command::Saved);
    }

    /// The directory has recorded the holders that `safe` was written to.
    pub fn on_holders_changed(&mut self, key: ThreadKey, mut old: Vec<Holder>, safe: Safe) {
        reach(Step::HoldersRecorded);
        // A coupled rank's old holders have the committed checkpoint. Tending dismisses them later.
        if let Safe::Checkpoint(stamp, _) = safe
            && self.thread(key).entry().committed().is_none()
        {
            let new = self.thread(key).copy.keeper.holders();
            old.retain(|old| new.iter().all(|new| new.node != old.node));
            self.dismiss_holders(key, &old, stamp);
        }
        self.confirm(key, safe);
    }

    /// Lets holders drop what they have from before `stamp`.
    pub fn dismiss_holders(&self, key: ThreadKey, holders: &[Holder], stamp: Stamp) {
        holders
            .iter()
            .for_each(|holder| self.notify(holder.node, &Notice::Forget(vec![(key, stamp)])));
    }
}
