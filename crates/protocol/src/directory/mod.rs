//! Who owns each thread: the controller's half of P1.
//!
//! Invariants:
//! - An entry names only live sessions, and every change of its owner raises its epoch.
//! - A job's reserved addresses are exactly the extents that its entries list.
//! - The indexes agree with the entries, because every write goes through `Directory::put`.
//!
//! The directory does not know what is durable. Its driver saves [`Directory::take_changes`], and
//! shows nobody an answer until the changes made before it are saved.

mod members;
mod ops;
mod replicas;
mod stopping;
mod storage_grant;
mod suspension;
#[cfg(test)]
mod tests;

pub use stopping::Undelivered;
pub use storage_grant::StorageGrant;

use crate::ending::{Event, Obstacle};
use crate::entry::{CatchUp, Entry, MailReplay, Op, Seat};
use crate::wire::control::Location;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use tidewater_address::{Addresses, NotFree, SPACE_BYTES, home_class};
use tidewater_model::{Amount, Epoch, Exit, JobId, ThreadId, ThreadKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Directory {
    jobs: BTreeMap<JobId, Threads>,
    sessions: BTreeMap<Seat, Session>,
    /// Entries that wait for an owner.
    unplaced: BTreeSet<ThreadKey>,
    replicas: replicas::Replicas,
    /// Those that are suspended, each with the number of its order.
    suspended: BTreeSet<(JobId, u64, ThreadId)>,
    /// No entry has had a higher one.
    last_suspension_order: u64,
    /// The threads whose workers have died lately, and how often that is held against each.
    losses: BTreeMap<ThreadKey, u32>,
    /// What each thread needs that a node has found no room to restore. It need not be saved.
    sizes: BTreeMap<ThreadKey, u64>,
    /// Sessions that have something unseen, and have not been told so.
    news: BTreeSet<Seat>,
    changed_entries: BTreeSet<ThreadKey>,
    changed_jobs: BTreeSet<JobId>,
    stopping: Vec<(JobId, Outcome)>,
    undelivered: Vec<(JobId, Undelivered)>,
    ended: Vec<(JobId, Outcome)>,
}

/// One running job's part of the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Threads {
    home_bytes: u64,
    entries: BTreeMap<ThreadId, Entry>,
    addresses: Addresses,
    tally: Tally,
    /// Living ranks whose present copies have sent [`Op::Finish`].
    finished: BTreeSet<ThreadId>,
    /// How the job will end, once its output and files are delivered.
    stopping: Option<Outcome>,
    /// What threads' present copies have said in [`Op::Obstructed`].
    obstacles: BTreeMap<ThreadId, Obstacle>,
    /// Those whose present copies have said [`Op::ReplayWaits`].
    waiting_replays: BTreeSet<ThreadId>,
    /// That has failed the job, so no thread may live to take a checkpoint.
    do_workers_keep_dying: bool,
}

/// A job's counts. All but `recoveries` follow from its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tally {
    /// Threads that have not exited.
    pub living: u64,
    pub living_ranks: u64,
    /// Threads that have exited, and still have entries.
    pub exited: u64,
    pub restoring: u64,
    /// Living threads that wait for an owner.
    pub unplaced: u64,
    /// Threads that have been ordered to suspend, and how many of those are saved and wait for other ranks.
    pub suspending: u64,
    pub saved_for_suspension: u64,
    pub suspended: u64,
    /// Those of `restoring` that were suspended, and not lost.
    pub resuming: u64,
    /// What suspended threads hold of their quota beyond their births, and what resuming ones do.
    pub held_suspended: Amount,
    pub held_resuming: Amount,
    /// Living threads that hold files.
    pub with_files: u64,
    /// Those of them that have not been asked to catch up, and those that are at it.
    pub unasked: u64,
    pub catching_up: u64,
    /// Those that can never run again.
    pub undone: u64,
    pub told_to_stop: u64,
    /// Those that rely on a replay for their files, and how many of them are at it under [`MailReplay::Ordered`].
    pub replayable: u64,
    pub remaking: u64,
    pub replaying_mail: u64,
    /// Threads that the job's end waits for, once it is stopping.
    pub awaited: u64,
    pub recoveries: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Session {
    /// The entries that name it, as owner or intent.
    named_in: BTreeSet<ThreadKey>,
    living_owned: u64,
    unseen: BTreeSet<ThreadKey>,
    /// False until this directory has shown it everything once.
    caught_up: bool,
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Succeeded,
    RankFailed {
        rank: u64,
        exit: Exit,
    },
    /// Tidewater could not go on with it.
    Broken(String),
    Cancelled,
    /// It has failed as a whole, as by passing its time limit.
    Failed(Exit),
}

/// What must be saved, all or nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    pub entries: Vec<(ThreadKey, Option<Entry>)>,
    /// Running jobs whose counts, or whose [exited ranks](Directory::revivable_ranks), changed.
    pub tallies: Vec<(JobId, Tally)>,
    /// Jobs that have begun to stop. After a load, tell the directory again.
    pub stopping: Vec<(JobId, Outcome)>,
    /// For jobs among `ended`, what was given up, if anything was.
    pub undelivered: Vec<(JobId, Undelivered)>,
    pub ended: Vec<(JobId, Outcome)>,
}

/// The directory's part of a `Synced`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shown {
    pub entries: Vec<(ThreadKey, Option<Entry>)>,
    pub everything: bool,
}

impl Threads {
    /// Panics unless exactly the extents that the entries list are reserved.
    fn audit_addresses(&self) {
        let mut listed = Addresses::default();
        for entry in self.entries.values().filter(|entry| !entry.exited) {
            entry
                .extents
                .iter()
                .for_each(|&it| listed.claim(it).expect("no two threads share an address"));
        }
        assert!(listed == self.addresses, "a job's addresses have leaked");
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a job's addresses hold at most {most} threads of this program, not {ranks}; lower -n")]
pub struct TooManyRanks {
    ranks: u64,
    most: u64,
}

impl Directory {
    /// The epoch at which a thread first has an owner.
    pub const BIRTH_EPOCH: Epoch = Epoch(2);

    pub fn check_ranks(ranks: u64, home_bytes: u64) -> Result<(), TooManyRanks> {
        let most = SPACE_BYTES / home_bytes;
        if ranks > most { Err(TooManyRanks { ranks, most }) } else { Ok(()) }
    }

    /// Gives each rank an entry with a home and no owner. `home_bytes` must be a class.
    pub fn add_job(&mut self, job: JobId, ranks: u64, home_bytes: u64) -> Result<(), TooManyRanks> {
        Self::check_ranks(ranks, home_bytes)?;
        let known = self.jobs.insert(job, Threads { home_bytes, ..Threads::default() });
        assert!(known.is_none(), "job {job} was added twice");
        for rank in 0..ranks {
            let born = self.give_birth(ThreadKey { job, thread: ThreadId(rank) }, None, ranks);
            assert!(born, "an empty space holds {ranks} homes");
        }
        Ok(())
    }

    /// Takes back a job as it was saved. Its sessions must have been opened first.
    pub fn load_job(
        &mut self,
        job: JobId,
        home_bytes: u64,
        recoveries: u64,
        entries: impl IntoIterator<Item = (ThreadId, Entry)>,
    ) -> Result<(), NotFree> {
        let tally = Tally { recoveries, ..Tally::default() };
        self.jobs.insert(job, Threads { home_bytes, tally, ..Threads::default() });
        for (thread, entry) in entries {
            let addresses = &mut self.threads(job).addresses;
            entry.extents.iter().try_for_each(|&extent| addresses.claim(extent))?;
            let key = ThreadKey { job, thread };
            self.put(key, Some(entry));
            self.changed_entries.remove(&key);
        }
        Ok(())
    }

    pub fn open_session(&mut self, seat: Seat) {
        self.sessions.entry(seat).or_default();
    }

    /// Gives up on a session whose lease is certainly over.
    pub fn end_session(&mut self, seat: Seat) {
        let Some(session) = self.sessions.get(&seat) else { return };
        let keys = session.named_in.clone();
        for &key in &keys {
            self.give_up(key, seat);
            self.roll_back(key.job);
        }
        for job in BTreeSet::from_iter(keys.iter().map(|key| key.job)) {
            self.step_ending(job, &Event::Changed);
        }
        self.sessions.remove(&seat);
        self.news.remove(&seat);
    }

    pub fn is_live(&self, seat: Seat) -> bool {
        self.sessions.contains_key(&seat)
    }

    /// Gives a thread that waits for an owner to a live session. Otherwise does nothing.
    pub fn place(&mut self, key: ThreadKey, seat: Seat) {
        if let Some(entry) = self.entry(key).filter(|_| self.unplaced.contains(&key))
            && self.is_live(seat)
        {
            let epoch = entry.epoch.settled();
            self.put(key, Some(Entry { owner: Some(seat), epoch, ..entry.clone() }));
        }
    }

    /// What `seat` has yet to see, or `None` if its session is over.
    pub fn show(&mut self, seat: Seat, everything: bool) -> Option<Shown> {
        let session = self.sessions.get_mut(&seat)?;
        let everything = everything || !session.caught_up;
        session.caught_up = true;
        let mut keys = take(&mut session.unseen);
        if everything {
            keys.extend(&session.named_in);
        }
        self.news.remove(&seat);
        let entries = keys.into_iter().map(|key| (key, self.entry(key).cloned())).collect();
        Some(Shown { entries, everything })
    }

    /// Applies a session's ops in order, then shows it the result.
    pub fn sync(
        &mut self,
        seat: Seat,
        ops: &[(ThreadKey, Epoch, Op)],
        everything: bool,
    ) -> Option<Shown> {
        for (key, epoch, op) in ops {
            self.apply(seat, *key, *epoch, op);
        }
        self.show(seat, everything)
    }

    pub fn take_changes(&mut self) -> Changes {
        let (keys, jobs) = (take(&mut self.changed_entries), take(&mut self.changed_jobs));
        Changes {
            entries: keys.into_iter().map(|key| (key, self.entry(key).cloned())).collect(),
            tallies: jobs.into_iter().map(|job| (job, self.jobs[&job].tally)).collect(),
            stopping: take(&mut self.stopping),
            undelivered: take(&mut self.undelivered),
            ended: take(&mut self.ended),
        }
    }

    /// Whether [`Directory::show`] has anything for `seat`.
    pub fn has_news(&self, seat: Seat) -> bool {
        self.sessions.get(&seat).is_some_and(|it| !it.caught_up || !it.unseen.is_empty())
    }

    /// The sessions that should be poked to sync.
    pub fn take_news(&mut self) -> BTreeSet<Seat> {
        take(&mut self.news)
    }

    pub fn entry(&self, key: ThreadKey) -> Option<&Entry> {
        self.jobs.get(&key.job)?.entries.get(&key.thread)
    }

    pub fn entries(&self, job: JobId) -> impl Iterator<Item = (ThreadId, &Entry)> {
        let entries = self.jobs.get(&job).into_iter().flat_map(|threads| &threads.entries);
        entries.map(|(&thread, entry)| (thread, entry))
    }

    /// The jobs that are running.
    pub fn jobs(&self) -> impl ExactSizeIterator<Item = (JobId, &Tally)> {
        self.jobs.iter().map(|(&job, threads)| (job, &threads.tally))
    }

    /// `None` unless the job is running.
    pub fn tally(&self, job: JobId) -> Option<Tally> {
        self.jobs.get(&job).map(|threads| threads.tally)
    }

    /// How much of the job's address space is reserved.
    pub fn address_bytes(&self, job: JobId) -> u64 {
        self.jobs.get(&job).map_or(0, |threads| threads.addresses.reserved_bytes())
    }

    pub fn locate(&self, key: ThreadKey) -> Location {
        match self.entry(key) {
            Some(Entry { owner: Some(seat), epoch, .. }) => Location::At(seat.node, *epoch),
            Some(_) => Location::Nowhere,
            None => Location::Gone,
        }
    }

    /// The threads that wait for an owner, in order.
    pub fn unplaced(&self) -> &BTreeSet<ThreadKey> {
        &self.unplaced
    }

    /// The memory that a lost thread needs, if it has been too much for a node.
    pub fn unhoused_bytes(&self, key: ThreadKey) -> Option<u64> {
        self.sizes.get(&key).copied()
    }

    /// The same for each such thread of a job.
    pub fn unhoused(&self, job: JobId) -> impl Iterator<Item = (ThreadKey, u64)> {
        let key = |thread| ThreadKey { job, thread: ThreadId(thread) };
        self.sizes.range(key(0)..=key(u64::MAX)).map(|(&key, &bytes)| (key, bytes))
    }

    /// The threads that `seat` owns, or that are on their way to it.
    pub fn named_in(&self, seat: Seat) -> impl Iterator<Item = ThreadKey> {
        self.sessions.get(&seat).into_iter().flat_map(|session| &session.named_in).copied()
    }

    pub fn living_owned_by(&self, seat: Seat) -> u64 {
        self.sessions.get(&seat).map_or(0, |session| session.living_owned)
    }

    fn threads(&mut self, job: JobId) -> &mut Threads {
        self.jobs.get_mut(&job).expect("only a running job has entries")
    }

    /// False if the job has no addresses left for a home. The thread will be one of `among`.
    fn give_birth(&mut self, key: ThreadKey, parent: Option<ThreadId>, among: u64) -> bool {
        let Threads { addresses, home_bytes, tally, .. } = self.threads(key.job);
        let must_stop = tally.told_to_stop > 0;
        let roomy =
            addresses.reserve_apart(home_class(*home_bytes, among), key.job.0, key.thread.0);
        let Some(home) = roomy.or_else(|| addresses.reserve(*home_bytes)) else { return false };
        self.put(key, Some(Entry { extents: vec![home], parent, must_stop, ..Entry::default() }));
        true
    }

    /// Decides for a thread whose copy at `lost`, if there was one, will never run again.
    ///
    /// The other party to an intent alone knows whether it has a live copy, so it gets the thread.
    fn give_up(&mut self, key: ThreadKey, lost: Seat) {
        let entry = self.entry(key).expect("the index lists only entries").clone();
        let owner = seats(&entry).find(|&seat| seat != lost);
        let others_rely = self.threads(key.job).tally.replayable > entry.relies_on_replay().into();
        let replays_mail =
            others_rely && !entry.exited && entry.catch_up_after_loss() != CatchUp::Undone;
        let entry = Entry {
            owner,
            mail_replay: if replays_mail { MailReplay::Ordered } else { MailReplay::None },
            epoch: entry.epoch.settled(),
            intent: None,
            unbroken_since: None,
            catch_up: entry.catch_up_after_loss(),
            // One that is still on disk has all its output in its checkpoint.
            cut_short: entry.cut_short
                || (entry.must_stop && entry.may_have_more() && entry.on_disk().is_none()),
            restoring: !entry.exited && (owner.is_some() || !entry.restored_from().is_empty()),
            ..entry
        };
        self.threads(key.job).tally.recoveries += 1;
        self.put(key, Some(entry));
        self.changed_jobs.insert(key.job);
    }

    /// Writes or removes an entry, and brings every index up to date.
    fn put(&mut self, key: ThreadKey, new: Option<Entry>) {
        let threads = self.jobs.get_mut(&key.job).expect("only a running job has entries");
        let before = threads.tally;
        self.replicas.replace(key, threads.entries.get(&key.thread), new.as_ref());
        if let Some(old) = threads.entries.remove(&key.thread) {
            threads.tally.count(key.thread, &old, -1);
            // Another copy may go another way, and say more before it ends.
            let copy = |entry: &Entry| (entry.owner, entry.epoch, entry.exited);
            if new.as_ref().map(copy) != Some(copy(&old)) {
                if threads.finished.remove(&key.thread) {
                    self.changed_jobs.insert(key.job);
                }
                threads.obstacles.remove(&key.thread);
                threads.waiting_replays.remove(&key.thread);
            }
            self.unplaced.remove(&key);
            if let Some(suspension) = &old.suspension {
                self.suspended.remove(&(key.job, suspension.order, key.thread));
            }
            for seat in seats(&old) {
                let session = self.sessions.get_mut(&seat).expect("entries name live sessions");
                session.named_in.remove(&key);
                session.living_owned -= u64::from(old.owner == Some(seat) && !old.exited);
                session.unseen.insert(key);
                self.news.insert(seat);
            }
        }
        if let Some(new) = new {
            threads.tally.count(key.thread, &new, 1);
            let order = new.suspension.as_ref().map_or(0, |it| it.order);
            self.last_suspension_order = self.last_suspension_order.max(order);
            if new.is_suspended() {
                self.suspended.insert((key.job, order, key.thread));
            } else if new.owner.is_none() {
                self.unplaced.insert(key);
            }
            for seat in seats(&new) {
                let session = self.sessions.get_mut(&seat).expect("entries name live sessions");
                session.named_in.insert(key);
                session.living_owned += u64::from(new.owner == Some(seat) && !new.exited);
                session.unseen.insert(key);
                self.news.insert(seat);
            }
            threads.entries.insert(key.thread, new);
        } else {
            self.losses.remove(&key);
            self.sizes.remove(&key);
        }
        self.changed_entries.insert(key);
        if threads.tally != before {
            self.changed_jobs.insert(key.job);
        }
    }
}

impl Tally {
    fn count(&mut self, thread: ThreadId, entry: &Entry, by: i64) {
        let living = !entry.exited;
        for (count, applies) in [
            (&mut self.living, living),
            (&mut self.exited, entry.exited),
            (&mut self.living_ranks, living && thread.rank().is_some()),
            (&mut self.restoring, entry.restoring),
            (&mut self.with_files, entry.holds_files()),
            (&mut self.unasked, entry.holds_files() && entry.catch_up == CatchUp::NotAsked),
            (&mut self.catching_up, entry.is_catching_up()),
            (&mut self.undone, entry.catch_up == CatchUp::Undone),
            (&mut self.told_to_stop, entry.must_stop),
            (&mut self.replayable, entry.relies_on_replay()),
            (
                &mut self.remaking,
                entry.relies_on_replay() && entry.mail_replay == MailReplay::Ordered,
            ),
            (&mut self.replaying_mail, entry.mail_replay != MailReplay::None),
            (&mut self.awaited, entry.is_awaited()),
            (&mut self.unplaced, living && entry.owner.is_none() && !entry.is_suspended()),
            (&mut self.suspending, entry.suspension_order().is_some()),
            (&mut self.saved_for_suspension, entry.saved_for_suspension().is_some()),
            (&mut self.suspended, entry.is_suspended()),
            (&mut self.resuming, entry.is_resuming()),
        ] {
            *count = count.strict_add_signed(if applies { by } else { 0 });
        }
        if let Some(saved) = entry.on_disk() {
            let held = match entry.is_suspended() {
                true => &mut self.held_suspended,
                false => &mut self.held_resuming,
            };
            *held = if by > 0 { *held + saved.held } else { *held - saved.held };
        }
    }
}

fn seats(entry: &Entry) -> impl Iterator<Item = Seat> + use<> {
    entry.owner.into_iter().chain(entry.intent)
}
