//! Charges the mail in each worker to this node's memory and to its tenant's quota.
//!
//! How much mail a thread holds depends on timing, so no thread may be told that there is no room:
//! it could not be told the same in a replay. A worker is granted room instead, and when that is
//! full its senders wait. Only a message that could not fit even alone fails the job.
//!
//! A sender could wait, but an allocation that is refused is lost. So a worker's room grows only
//! while as much again stays free, in the quota and on the node, unless its threads are stuck.
//! On the node it also needs a *margin* of half as much again, which mail from other workers may fill.
//!
//! A sender that gets ahead of a receiver which only polls has a mere *wish* for room. It could have waited, so that
//! is met only while seven times as much stays free, however long it waits.
//!
//! A room that cannot wait, and is not soon granted more, *borrows* what its job's threads here have reserved and not used.
//!
//! While a request of its tenant waits for that memory, a room is *pressed*: it shrinks as its mail is let go. So
//! an allocation is refused only on account of mail that is unreceived, and has been given time to be received.

use crate::hosting::jobs::Hosted;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::units::Size;
use tidewater_model::{Amount, JobId, TenantId, ThreadKey};
use tidewater_protocol::wire::control::{Grant, Want};
use tidewater_protocol::wire::worker::{MailWant, ToWorker};

/// Every worker has this much for nothing, so that mail keeps moving on a full node.
pub const FREE_BYTES: u64 = 8 << 20;
/// The least that is asked of the controller.
const STEP_BYTES: u64 = 1 << 20;
/// More than any machine has. It keeps a worker's lies from overflowing sums.
const LARGEST_CLAIM_BYTES: u64 = 1 << 46;
/// Room goes back once it has been mostly empty for this long.
const IDLE: Duration = Duration::from_secs(3);
/// Mail that has not moved for this long, or a send that has waited as long, may be
/// a deadlock that only more room can break.
const STUCK: Duration = Duration::from_secs(10);
/// Such a send says so again well within this time.
const STARVED_FOR: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(50);
/// How long a message that is larger than all the room may wait for quota.
const QUOTA_PATIENCE: Duration = Duration::from_secs(5);
/// How long a request waits for unreceived mail, which may be meant for the very thread that asks.
const UNRECEIVED_PATIENCE: Duration = Duration::from_secs(5);
/// A wish gets the room no more than this part of what would be free without it.
const WISH_DIVISOR: u64 = 8;
/// So small a part of a room does not start the wait for unreceived mail.
const SLIGHT_DIVISOR: u64 = 16;

/// One worker's.
#[derive(Default)]
pub struct Room {
    /// Beyond `FREE_BYTES`.
    pub charged_bytes: u64,
    /// Beyond that too. Its job's threads are charged for it.
    borrowed_bytes: u64,
    /// The worker's latest request, and when it came. It repeats one that is not met.
    want: Option<(MailWant, Instant)>,
    /// That request is only a wish.
    is_wish: bool,
    /// Since when a message has been larger than all the room.
    hopeless_since: Option<Instant>,
    /// Since when neither the room nor the mail in it has changed.
    still_since: Option<Instant>,
    /// When a send last said that it has waited for longer than `STUCK`, or the whole job stood still.
    starved_at: Option<Instant>,
    empty_since: Option<Instant>,
    /// When next to tell the worker to keep less, if it is still short then.
    urge_at: Option<Instant>,
    not_before: Option<Instant>,
    /// Why the controller last refused, unless it has granted since.
    refusal: Option<String>,
    /// The last request was for a message that does not fit, and so was the one that was refused.
    asked_for_message: bool,
    refused_message: bool,
    /// The controller has put such a request off. It forgets one that is not soon repeated, and a sender's retries are far apart.
    is_put_off: bool,
    /// When it last tried to grow, the node had more for it than its tenant's quota did.
    lacks_quota: bool,
    is_pressed: bool,
    /// When it was first and last pressed. A gap of less than `IDLE` does not count, since the
    /// controller stops pressing some time before it refuses.
    pressed: Option<(Instant, Instant)>,
    /// The mail that it then had which nobody was sure to receive.
    unreceived_bytes: u64,
}

/// How much more a room could use.
#[derive(Clone, Copy)]
struct Growth {
    least_bytes: u64,
    most_bytes: u64,
    /// What the room has now.
    charged_bytes: u64,
    /// What it ends up with must stay free this many times over.
    matches: u64,
}

impl Growth {
    /// What must be free for the room to grow by `bytes`.
    fn takes(self, bytes: u64) -> u64 {
        bytes + self.matches * (self.charged_bytes + bytes)
    }

    /// As [`Growth::within`], for a node's memory, which must also hold the margin. A room that cannot
    /// wait gets the least that it needs even without that, since the alternative is a deadlock.
    fn within_node(self, session: &Session, job: JobId) -> u64 {
        let free_bytes = session.free_bytes();
        let needed_bytes = if self.matches == 0 { self.least_bytes } else { 0 };
        let held_bytes = session.mail_beyond_room_bytes(job);
        let least_bytes = needed_bytes.min(held_bytes + free_bytes).max(held_bytes);
        self.within(free_bytes / 3 * 2).max(least_bytes.min(self.most_bytes))
    }

    fn within(self, free_bytes: u64) -> u64 {
        let unmatched_bytes = free_bytes.saturating_sub(self.matches * self.charged_bytes);
        (unmatched_bytes / (1 + self.matches)).min(self.most_bytes)
    }
}

impl Room {
    fn growth(&self) -> Option<Growth> {
        let (want, _) = self.want?;
        let lacking_bytes = self.lacking_bytes();
        let (least_bytes, most_bytes, matches) = if self.is_stuck() {
            (lacking_bytes, lacking_bytes.max(self.bytes() / 4), 0)
        } else if want.message_bytes > self.bytes() {
            let bytes = want.message_bytes - self.bytes();
            (bytes, bytes + STEP_BYTES, 0)
        } else if self.is_pressed {
            return None;
        } else if self.is_wish {
            (STEP_BYTES, (want.total_bytes * 2).checked_sub(self.bytes())?, WISH_DIVISOR - 1)
        } else {
            let most_bytes = (want.total_bytes / 2 * 3).checked_sub(self.bytes())?;
            (lacking_bytes.max(STEP_BYTES), most_bytes, 1)
        };
        Some(Growth { least_bytes, most_bytes, charged_bytes: self.charged_bytes, matches })
    }

    fn is_stuck(&self) -> bool {
        let Some((_, at)) = self.want else { return false };
        let is_still = self.still_since.is_some_and(|since| at > since + STUCK);
        let is_starved = self.starved_at.is_some_and(|said| at < said + STARVED_FOR);
        self.lacking_bytes() > 0 && (is_still || is_starved)
    }

    fn is_held_up(&self) -> bool {
        self.is_stuck() || self.message_bytes() > self.bytes()
    }

    /// The length of the message that was last held up.
    fn message_bytes(&self) -> u64 {
        self.want.map_or(0, |(want, _)| want.message_bytes)
    }

    /// How far it may shrink with so much mail in it. A message that is held up must fit once that mail
    /// has gone, or beside it if the send has waited too long.
    fn least_bytes(&self, mail_bytes: u64) -> u64 {
        let is_starved = self.starved_at.is_some_and(|said| said.elapsed() < STARVED_FOR);
        let beside_bytes = if is_starved { mail_bytes } else { 0 };
        beside_bytes.saturating_add(self.message_bytes()).max(mail_bytes).max(FREE_BYTES)
    }

    /// What it would give back if it were pressed for long enough. A room that itself waits to hold one
    /// message gives nothing, or it would wait for itself.
    fn transient_bytes(&self, unreceived_bytes: u64) -> u64 {
        let is_late = self.pressed.is_some_and(|(first, last)| last > first + UNRECEIVED_PATIENCE)
            && !self.has_newly_unreceived(unreceived_bytes);
        if is_late || self.message_bytes() > self.bytes() {
            self.bytes().saturating_sub(self.least_bytes(unreceived_bytes)).min(self.charged_bytes)
        } else {
            self.charged_bytes
        }
    }

    /// Mail that was counted on until now, and no longer is, gets its own time to be received.
    fn note_press(&mut self, unreceived_bytes: u64, now: Instant) {
        let is_new = unreceived_bytes <= self.bytes() / SLIGHT_DIVISOR
            || self.has_newly_unreceived(unreceived_bytes);
        let first = self.pressed.filter(|_| !is_new).map_or(now, |(first, _)| first);
        if first == now {
            self.unreceived_bytes = unreceived_bytes;
        }
        self.pressed = Some((first, now));
    }

    fn has_newly_unreceived(&self, unreceived_bytes: u64) -> bool {
        unreceived_bytes > self.unreceived_bytes.saturating_add(self.bytes() / SLIGHT_DIVISOR)
    }

    pub fn bytes(&self) -> u64 {
        FREE_BYTES + self.charged_bytes + self.borrowed_bytes
    }

    /// What the worker cannot do without, if that has been refused.
    pub fn refused_bytes(&self) -> u64 {
        if self.refusal.is_some() { self.lacking_bytes() } else { 0 }
    }

    /// Whether some send waits for room that has been refused.
    pub fn is_refused(&self) -> bool {
        self.refused_bytes() > 0 || (self.refusal.is_some() && self.is_wish && self.want.is_some())
    }

    /// Whether the worker has not asked for more since a moment ago.
    pub fn is_silent(&self, now: Instant) -> bool {
        self.want.is_none_or(|(_, at)| now > at + RETRY)
    }

    pub fn note_starved(&mut self) {
        self.starved_at = Some(Instant::now());
    }

    pub fn margin_bytes(&self) -> u64 {
        self.charged_bytes / 2
    }

    /// What the worker cannot do without.
    fn lacking_bytes(&self) -> u64 {
        let want = self.want.filter(|_| !self.is_wish);
        want.map_or(0, |(want, _)| want.total_bytes.saturating_sub(self.bytes()))
    }
}

/// The job's mail here that nobody is sure to receive. Until the job has made up for a fault, all of it might
/// have been received but for that.
fn unreceived_bytes(hosted: &Hosted) -> u64 {
    let load = hosted.worker.as_ref().filter(|_| !hosted.is_set_back).map(|it| it.process.load());
    load.map_or(0, |it| it.mail_bytes.saturating_sub(it.received_mail_bytes))
}

impl Session {
    fn room(&mut self, job: JobId) -> Option<&mut Room> {
        Some(&mut self.jobs.get_mut(&job)?.worker.as_mut()?.mail_room)
    }

    /// Threads arrive with their mail whatever the room. The node has counted that as overhead, so
    /// room for it takes no more memory. The worker is believed only as far as the kernel agrees.
    fn mail_beyond_room_bytes(&self, job: JobId) -> u64 {
        let Some(worker) = self.worker(job) else { return 0 };
        let bytes = worker.process.load().mail_bytes.saturating_sub(worker.mail_room.bytes());
        bytes.min(worker.scales.uncharged_bytes).min(self.overhead.beyond_reserve_bytes)
    }

    /// How much more of the node's memory the job's mail cannot do without. Mail that has no quota for
    /// what is free here would gain nothing from more.
    pub fn mail_shortfall_bytes(&self, job: JobId) -> u64 {
        let room = self.worker(job).map(|worker| &worker.mail_room).filter(|it| !it.lacks_quota);
        let lacking_bytes = room.map_or(0, Room::lacking_bytes);
        lacking_bytes.saturating_sub(self.mail_beyond_room_bytes(job))
    }

    /// What the job's mail cannot do without, for want of either this node's memory or the cluster's.
    pub fn mail_shortage_bytes(&self, job: JobId) -> u64 {
        let room = self.worker(job).map(|worker| &worker.mail_room).filter(|it| it.is_held_up());
        room.map_or(0, Room::lacking_bytes).saturating_sub(self.mail_beyond_room_bytes(job))
    }

    pub fn on_mail_want(&mut self, job: JobId, mut want: MailWant) {
        let now = Instant::now();
        want.total_bytes = want.total_bytes.min(LARGEST_CLAIM_BYTES);
        want.message_bytes = want.message_bytes.min(want.total_bytes);
        let Some(room) = self.room(job) else { return };
        let held_bytes = |want: MailWant| want.total_bytes - want.message_bytes;
        if room.want.replace((want, now)).is_none_or(|(old, _)| held_bytes(old) != held_bytes(want))
        {
            room.still_since = Some(now);
        }
        room.is_wish = false;
        self.seek_mail_room(job, now);
        self.borrow_from_reserve(job, now);
        self.urge_if_short(job, now);
        self.fail_if_hopeless(job, want.message_bytes, now);
    }

    /// It gives way to a request that has yet to be met.
    pub fn on_mail_wish(&mut self, job: JobId, total_bytes: u64) {
        let Some(room) = self.room(job).filter(|room| room.lacking_bytes() == 0) else { return };
        let want = MailWant { total_bytes: total_bytes.min(LARGEST_CLAIM_BYTES), message_bytes: 0 };
        let now = Instant::now();
        (room.want, room.is_wish, room.still_since) = (Some((want, now)), true, Some(now));
        self.seek_mail_room(job, now);
    }

    fn borrow_from_reserve(&mut self, job: JobId, now: Instant) {
        let has_waited = |it: &mut Room| {
            it.is_held_up() && it.still_since.is_some_and(|at| now > at + 2 * RETRY)
        };
        if !self.room(job).is_some_and(has_waited) || self.jobs[&job].job.reserved_bytes == 0 {
            return;
        }
        let unused_bytes = self.unused_reserve_bytes(job);
        let worker = self.hosted(job).worker.as_mut().expect("it has a room");
        let room = &mut worker.mail_room;
        let bytes = room.lacking_bytes().min(unused_bytes.saturating_sub(room.borrowed_bytes));
        if bytes > 0 {
            room.borrowed_bytes += bytes;
            worker.process.set_mail_room(room.bytes());
        }
    }

    pub(super) fn borrowed_mail_bytes(&self, job: JobId) -> u64 {
        self.worker(job).map_or(0, |worker| worker.mail_room.borrowed_bytes)
    }

    /// Gives back what the mail no longer needs. Returns whether it may soon need less, to one who has waited so long.
    pub(super) fn call_in_mail_loan(&mut self, job: JobId, waited: Duration) -> bool {
        self.press_mail_room(job);
        let mail_bytes = self.worker(job).map_or(0, |it| it.process.load().mail_bytes);
        waited < UNRECEIVED_PATIENCE || unreceived_bytes(&self.jobs[&job]) < mail_bytes
    }

    /// Charges the room for so much of what it has borrowed. That must have left the purse.
    pub(super) fn pay_mail_loan(&mut self, job: JobId, bytes: u64) {
        if let Some(room) = self.room(job).filter(|_| bytes > 0) {
            room.borrowed_bytes -= bytes;
            self.quota.charged_bytes += bytes;
            self.set_mail_charge(job, |charged| charged + bytes);
        }
    }

    fn seek_mail_room(&mut self, job: JobId, now: Instant) {
        if self.grow_mail_room(job) && self.room(job).is_some_and(|it| it.not_before < Some(now)) {
            self.quota.short_of_mail_room.insert(job);
        }
    }

    /// The thread is blocked until its worker has that much room.
    pub fn on_no_room(&mut self, key: ThreadKey, least_bytes: u64, waited: Duration) {
        if let Some(room) = self.room(key.job).filter(|_| waited > STUCK) {
            room.note_starved();
        }
        let largest_bytes = self.roster.largest_memory_bytes().max(self.node.spec.memory_bytes);
        let copy = &mut self.thread(key).copy;
        if copy.budget_bytes.saturating_add(least_bytes.saturating_sub(FREE_BYTES)) > largest_bytes
        {
            copy.wishes.stuck.get_or_insert(format!(
                "there is no room for a message: thread {} has {} and needs {} more for it, but the \
                 largest node has {}; send it in parts, or add a larger node",
                key.thread,
                Size(copy.budget_bytes),
                Size(least_bytes),
                Size(largest_bytes)
            ));
        }
    }

    /// Grants what is at hand. Returns whether more quota would have helped.
    fn grow_mail_room(&mut self, job: JobId) -> bool {
        // The job may have left while its grant was on the way.
        let Some(growth) = self.room(job).and_then(|room| room.growth()) else { return false };
        let (tenant, most_bytes) = (self.hosted(job).job.tenant, growth.within_node(self, job));
        let purse = self.tenant_purse(tenant);
        let granted = growth.within(purse.spare().bytes).min(most_bytes);
        purse.spend(job, Amount::bytes(granted));
        self.quota.charged_bytes += granted;
        let held_bytes = self.mail_beyond_room_bytes(job).min(granted);
        self.hosted(job).worker.as_mut().expect("it has a room").scales.uncharged_bytes -=
            held_bytes;
        self.set_mail_charge(job, |charged| charged + granted);
        let lacks_quota = granted < most_bytes;
        self.room(job).expect("it has a room").lacks_quota = lacks_quota;
        lacks_quota
    }

    fn set_mail_charge(&mut self, job: JobId, change: impl FnOnce(u64) -> u64) {
        let worker = self.hosted(job).worker.as_mut().expect("only a worker has room");
        let room = &mut worker.mail_room;
        let charged_bytes = change(room.charged_bytes);
        if std::mem::replace(&mut room.charged_bytes, charged_bytes) != charged_bytes {
            room.still_since = Some(Instant::now());
            worker.process.set_mail_room(room.bytes());
            self.count_overhead();
        }
    }

    /// What to ask the controller for.
    pub fn mail_want(&mut self, job: JobId) -> Option<Want> {
        let (tenant, growth) = (self.jobs.get(&job)?.job.tenant, self.room(job)?.growth()?);
        let (most_bytes, purse) = (growth.within_node(self, job), self.tenant_purse(tenant));
        let spare = Amount::bytes(purse.spare().bytes);
        let short = |bytes| Amount::bytes(growth.takes(bytes)) - spare;
        let need = short(growth.least_bytes.min(most_bytes));
        let room = self.room(job)?;
        room.asked_for_message = room.message_bytes() > room.bytes();
        let is_essential = room.asked_for_message;
        Some(Want {
            tenant,
            job,
            need,
            extra: short(most_bytes) - need,
            first_asked: 0,
            is_essential,
        })
    }

    /// What was granted is in the purse.
    pub fn on_mail_grant(&mut self, job: JobId, grant: Option<Grant>) {
        self.grow_mail_room(job);
        let Some(room) = self.room(job) else { return };
        room.is_put_off = room.asked_for_message && matches!(grant, Some(Grant::Later(_)) | None);
        match grant {
            Some(Grant::Granted(_)) => return room.refusal = None,
            Some(Grant::Refused(why)) => {
                (room.refusal, room.refused_message) = (Some(why), room.asked_for_message);
            }
            Some(Grant::Later(_)) | None => {}
        }
        room.not_before = Some(Instant::now() + RETRY);
    }

    fn urge_if_short(&mut self, job: JobId, now: Instant) {
        let Some(room) = self.room(job) else { return };
        if room.lacking_bytes() == 0 {
            room.urge_at = None;
        } else if now >= *room.urge_at.get_or_insert(now + RETRY) {
            room.urge_at = Some(now + RETRY);
            self.tell_worker(job, ToWorker::Cramped);
        }
    }

    fn fail_if_hopeless(&mut self, job: JobId, message_bytes: u64, now: Instant) {
        let (name, free_bytes) = (self.node.spec.name.clone(), self.free_bytes());
        let is_in_vain = self.hosted(job).can_never_fit;
        let Some(room) = self.room(job).filter(|room| message_bytes > room.bytes()) else { return };
        if room.hopeless_since.is_none() {
            // That was the answer to another question.
            room.refusal = None;
        }
        let waited = now - *room.hopeless_since.get_or_insert(now);
        let why = match &room.refusal {
            Some(why) if room.refused_message && waited > QUOTA_PATIENCE => why.clone(),
            None if is_in_vain && free_bytes == 0 => {
                format!("{name} has {} for mail, and no more could be made", Size(room.bytes()))
            }
            _ => return,
        };
        let reason = format!("there is no room for a message of {}: {why}", Size(message_bytes));
        let mut keys = self.keys_of(job).into_iter();
        if let Some(key) = keys.find(|key| self.threads[key].custody.is_settled()) {
            self.thread(key).copy.wishes.stuck.get_or_insert(reason);
            self.stir(key);
        }
    }

    /// Takes back the room that workers have stopped using, and repeats the requests that were put off.
    pub fn trim_mail_rooms(&mut self, now: Instant) {
        for job in Vec::from_iter(self.jobs.keys().copied()) {
            if self.room(job).is_some_and(|it| it.is_put_off && it.message_bytes() > it.bytes()) {
                self.seek_mail_room(job, now);
            }
            let is_fenced = self.fence.is_fenced();
            let hosted = self.hosted(job);
            let unreceived_bytes = unreceived_bytes(hosted);
            let Some(worker) = &mut hosted.worker else { continue };
            let room = &mut worker.mail_room;
            let used_bytes = worker.process.load().mail_bytes;
            room.want.take_if(|(_, at)| now > *at + IDLE);
            // Nothing can be received or granted while the node is fenced or paused, so the waits begin afresh.
            if is_fenced || room.lacking_bytes() == 0 {
                room.hopeless_since = None;
            }
            room.pressed.take_if(|(_, last)| is_fenced || now > *last + IDLE);
            if room.is_pressed {
                room.note_press(unreceived_bytes, now);
                self.press_mail_room(job);
                self.trim_quota(self.jobs[&job].job.tenant);
            } else if room.want.is_some() || used_bytes > room.bytes() / 3 {
                room.empty_since = None;
            } else if now > *room.empty_since.get_or_insert(now) + IDLE {
                self.shrink_mail_room(job, used_bytes * 2);
            }
        }
    }

    pub fn on_pressed_for_mail_room(&mut self, tenants: &[TenantId]) {
        for hosted in self.jobs.values_mut() {
            let Some(worker) = &mut hosted.worker else { continue };
            worker.mail_room.is_pressed = tenants.contains(&hosted.job.tenant);
        }
    }

    fn press_mail_room(&mut self, job: JobId) {
        let Some(worker) = self.worker(job).filter(|it| it.mail_room.bytes() > FREE_BYTES) else {
            return;
        };
        let load = worker.process.load();
        self.shrink_mail_room(job, worker.mail_room.least_bytes(load.mail_bytes));
        if load.received_mail_bytes > 0 {
            self.tell_worker(job, ToWorker::Cramped);
        }
    }

    /// What each room that is charged for, or wants to grow, can give back.
    pub fn releasable_mail_room(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.jobs.iter().filter_map(|(&job, hosted)| {
            let room = &hosted.worker.as_ref()?.mail_room;
            let is_in_use = room.charged_bytes > 0 || room.want.is_some();
            is_in_use.then(|| (job, room.transient_bytes(unreceived_bytes(hosted))))
        })
    }

    /// The job has stood still for so long. Room that this worker has no use for may be all that another lacks.
    pub fn give_back_unused_mail_room(&mut self, job: JobId, stood_still: Duration) {
        let Some(worker) = self.worker(job) else { return };
        if stood_still > IDLE && worker.mail_room.lacking_bytes() == 0 {
            self.shrink_mail_room(job, worker.process.load().mail_bytes);
        }
    }

    pub fn shrink_mail_room(&mut self, job: JobId, bytes: u64) {
        let Some(room) = self.room(job).filter(|room| room.bytes() > FREE_BYTES) else { return };
        let mut freed = room.bytes().saturating_sub(bytes.max(FREE_BYTES));
        let repaid = freed.min(room.borrowed_bytes);
        (room.borrowed_bytes, freed) = (room.borrowed_bytes - repaid, freed - repaid);
        let worker = self.worker(job).expect("it has a room");
        worker.process.set_mail_room(worker.mail_room.bytes());
        self.set_mail_charge(job, |charged| charged - freed);
        self.quota.charged_bytes -= freed;
        let tenant = self.hosted(job).job.tenant;
        self.tenant_purse(tenant).refund(job, Amount::bytes(freed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mail_that_was_counted_on_for_a_while_gets_its_time_to_be_received_afresh() {
        let (mut room, began) =
            (Room { charged_bytes: 40 << 20, ..Room::default() }, Instant::now());
        let mut press = |unreceived_bytes: u64, second| {
            room.note_press(unreceived_bytes, began + Duration::from_secs(second));
            room.transient_bytes(unreceived_bytes) == room.charged_bytes
        };
        assert!(press(40 << 20, 0) && press(0, 1) && press(0, 20));
        assert!(press(40 << 20, 21) && press(40 << 20, 24));
        assert!(!press(40 << 20, 27));
    }
}
