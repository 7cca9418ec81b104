//! Stand-ins for a holder's disk, and for the drivers that write checkpoints and logs and restore.

use crate::Bug;
use crate::guest::{Guest, PAGES};
use crate::node::{Copy, Resident};
use crate::transfer::Transfer;
use crate::world::{TIMEOUT, World, key};
use rand::Rng;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;
use tidewater_model::{Epoch, NodeId, ThreadId};
use tidewater_protocol::chain::{Append, Chain, Refusal, Save, Stamp};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::durability::{History, Next, Safe};
use tidewater_protocol::entry::{Entry, Holder, Op};
use tidewater_protocol::recovery::{self, Recovery, Testimony};
use tidewater_protocol::wire::worker::{Command, Purpose};

#[derive(Clone, Default)]
pub struct Disk {
    pub id: u64,
    chains: BTreeMap<ThreadId, (Chain, Option<Guest>)>,
    /// The checkpoints that saves have said to keep.
    kept: BTreeMap<ThreadId, (Chain, Option<Guest>)>,
}

impl Disk {
    pub fn empty(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// The pages of the thread's checkpoint, if `is_it` agrees.
    pub fn pages(&self, thread: ThreadId, is_it: impl Fn(Stamp) -> bool) -> Option<[u64; PAGES]> {
        let (chain, guest) = self.chains.get(&thread)?;
        Some(guest.as_ref().filter(|_| is_it(chain.stamp))?.program.pages)
    }

    fn append(&mut self, thread: ThreadId, append: &Append) -> Result<(), Refusal> {
        self.chains.entry(thread).or_default().0.append(append)?;
        self.kept.entry(thread).and_modify(|(chain, _)| chain.append_if_next(append));
        Ok(())
    }

    /// Goes back to the checkpoint `wanted`, if that has been kept.
    fn seal(
        &mut self,
        thread: ThreadId,
        epoch: Epoch,
        wanted: Option<Stamp>,
    ) -> Option<(Chain, Option<Guest>)> {
        let held = self.chains.entry(thread).or_default();
        held.0.seal(epoch).ok()?;
        if let Some((chain, image)) =
            self.kept.get(&thread).filter(|kept| Some(kept.0.stamp) == wanted)
            && held.0.gives_way_to(chain.stamp, epoch)
        {
            *held = (Chain { sealed: epoch, ..chain.clone() }, image.clone());
        }
        Some(held.clone())
    }

    /// Takes the guest's record, and of its pages only those in `changed` if there is a base.
    fn save(
        &mut self,
        thread: ThreadId,
        save: &Save,
        mut guest: Guest,
        changed: u8,
    ) -> Result<(), Refusal> {
        let (chain, held) = self.chains.entry(thread).or_default();
        let before = (chain.clone(), held.clone());
        chain.save(save)?;
        if self.kept.get(&thread).map(|kept| kept.0.stamp) != save.keep {
            self.kept.remove(&thread);
            let birth = save.keep.filter(|stamp| stamp.is_birth());
            let birth = birth.map(|stamp| (Chain { stamp, ..Chain::default() }, None));
            let kept = Some(before).filter(|before| Some(before.0.stamp) == save.keep).or(birth);
            self.kept.extend(kept.map(|kept| (thread, kept)));
        }
        for page in (0..PAGES).filter(|page| save.base.is_some() && changed >> page & 1 == 0) {
            guest.program.pages[page] =
                held.as_ref().expect("a base has pages").program.pages[page];
        }
        *held = Some(guest);
        Ok(())
    }
}

pub struct Writes {
    /// Tells this copy from later ones.
    pub serial: u64,
    pub wanted: bool,
    pub exit_saved: bool,
    pub suspension: tidewater_protocol::suspension::Agent,
    /// The ticket of the move whose offer has been accepted, and its pages.
    pub accepted: Option<(u64, Option<Transfer>)>,
    /// Pages written since a move last scanned them.
    since_scan: u8,
    /// Pages written since the last confirmed checkpoint, and since the last capture.
    pub unsaved: u8,
    since_capture: u8,
    /// The checkpoint under way: its ticket, and whether the thread had exited.
    saving: Option<(u64, bool)>,
    in_full: bool,
    not_before: Duration,
}

impl Writes {
    pub fn new(serial: u64, unsaved: u8) -> Self {
        let (wanted, exit_saved, accepted, since_capture, saving, in_full, not_before) =
            Default::default();
        Self {
            serial,
            wanted,
            exit_saved,
            accepted,
            since_scan: 0,
            suspension: Default::default(),
            unsaved,
            since_capture,
            saving,
            in_full,
            not_before,
        }
    }

    pub fn mark(&mut self, page: usize) {
        self.unsaved |= 1 << page;
        self.since_capture |= 1 << page;
        self.since_scan |= 1 << page;
    }

    pub fn take_scan(&mut self) -> u8 {
        std::mem::take(&mut self.since_scan)
    }
}

impl Copy {
    /// Gives up any checkpoint under way, and says whether the thread is then free to move.
    pub fn call_off_save(&mut self) -> bool {
        if !self.keeper.is_recording() && self.writes.saving.take().is_some() {
            self.keeper.save_failed();
            self.writes.wanted = true;
        }
        !self.keeper.is_changing()
    }
}

impl World {
    /// Writes to every holder. `done` hears once, and only if the same copy is still there.
    fn write(
        &mut self,
        at: usize,
        thread: ThreadId,
        holders: &[Holder],
        write: impl Fn(&mut Disk) -> Result<(), Refusal> + Clone + 'static,
        done: impl FnOnce(&mut World, Result<(), Option<Refusal>>) + 'static,
    ) {
        let holders = if self.bug == Some(Bug::SkipSecondCopy) { &holders[..1] } else { holders };
        let serial = self.copy(at, thread).expect("it is writing").writes.serial;
        let done = Rc::new(RefCell::new(Some(done)));
        let finish = move |world: &mut World, result| {
            let same = world.copy(at, thread).is_some_and(|copy| copy.writes.serial == serial);
            done.take()
                .filter(|_| same)
                .into_iter()
                .for_each(|done| done(world, Clone::clone(&result)));
        };
        let silent = Rc::new(RefCell::new(BTreeSet::from_iter(holders.iter().copied())));
        for &holder in holders {
            let (there, write, silent, finish) =
                (holder.node.0 as usize, write.clone(), silent.clone(), finish.clone());
            let take = move |world: &mut World| {
                let node = &mut world.nodes[there];
                Some(if (node.disk.id, node.boot) == (holder.disk, holder.boot) {
                    write(&mut node.disk)
                } else {
                    Err(Refusal::Restarted)
                })
            };
            self.call(at, there, take, move |world, answer| match answer {
                Ok(()) if silent.borrow_mut().remove(&holder) && silent.borrow().is_empty() => {
                    finish(world, Ok(()))
                }
                Ok(()) => {}
                Err(refusal) => finish(world, Err(Some(refusal))),
            });
        }
        self.after(TIMEOUT, move |world| finish(world, Err(None)));
    }

    pub fn write_if_due(&mut self, at: usize, thread: ThreadId) {
        // A retreat that keeps changing makes the holders change too.
        let retreat = Vec::from_iter(
            self.rng.random_bool(0.2).then(|| (NodeId(self.rng.random_range(0..4)), 1.0)),
        );
        let (now, clock, ticket, bug) = (self.now, self.clock(at), self.serial(), self.bug);
        let resident = self.session(at).admit(thread);
        if let Some(member) = resident.entry.as_ref().and_then(Entry::member_in_cuts) {
            let cut = member.job.cut;
            self.command(at, thread, Command::Cut(cut));
        }
        let session = self.session(at);
        let Some(Resident { custody, entry, copy: Some(copy), .. }) =
            session.threads.get_mut(&thread)
        else {
            return;
        };
        let (epoch, settled, keeper) = (custody.epoch(), custody.is_settled(), &mut copy.keeper);
        if copy.frozen || now < copy.writes.not_before {
            return;
        }
        if settled && keeper.may_save() && !session.roster.are_sound(keeper.holders()) {
            keeper.mark_broken();
        }
        let choose = |current: &[Holder]| {
            session.roster.choose(key(thread), session.seat.node, current, None, &retreat, |_| true)
        };
        let member = entry.as_ref().and_then(Entry::member_in_cuts);
        if let Some(member) = member.filter(|_| settled && !copy.writes.wanted) {
            keeper.join_cut_by_birth(member);
        }
        let is_due = match member {
            Some(member) => keeper.history().owes_cut(member),
            None => copy.writes.wanted || keeper.must_save(),
        };
        if settled && keeper.may_save() && is_due {
            let Some(holders) = choose(keeper.holders()) else { return };
            let mut save = keeper.begin_save(epoch, &holders);
            save.base.take_if(|_| copy.writes.in_full);
            if let Some(member) = member {
                keeper.join_cut(&mut save, member);
                save.keep.take_if(|_| bug == Some(Bug::DropCommittedCut));
            }
            copy.writes.suspension.on_save_begun();
            save.log_from = copy.guest.io.capture(Purpose::Checkpoint, clock);
            (copy.writes.wanted, copy.writes.since_capture, copy.writes.saving) =
                (false, 0, Some((ticket, copy.guest.io.has_exited())));
            let (guest, changed) = (copy.guest.shipped(), copy.writes.unsaved);
            let write = move |disk: &mut Disk| disk.save(thread, &save, guest.clone(), changed);
            self.write(at, thread, &holders, write, move |world, result| {
                world.on_saved(at, thread, ticket, save, result)
            });
            if bug == Some(Bug::CommitUnsavedOutput) {
                self.command(at, thread, Command::Saved);
            }
        } else if keeper.wants_append() {
            let holders = match custody.phase() {
                Phase::Settled if keeper.holders().is_empty() => choose(&[]),
                Phase::Settled | Phase::Leaving { .. } if !keeper.holders().is_empty() => {
                    Some(keeper.holders().to_vec())
                }
                _ => None,
            };
            let Some(holders) = holders else { return };
            let append = keeper.begin_append(epoch, &holders);
            let skip = bug == Some(Bug::SkipLog) && append.from > 0;
            let write = move |disk: &mut Disk| {
                if skip { Ok(()) } else { disk.append(thread, &append) }
            };
            self.write(at, thread, &holders, write, move |world, result| {
                let keeper = &mut world.copy(at, thread).expect("it is the same copy").keeper;
                if result.is_ok() {
                    let next = keeper.appended();
                    return world.follow(at, thread, next);
                }
                keeper.append_failed();
                keeper.mark_broken();
            });
        }
    }

    fn on_saved(
        &mut self,
        at: usize,
        thread: ThreadId,
        ticket: u64,
        save: Save,
        result: Result<(), Option<Refusal>>,
    ) {
        let now = self.now;
        let Some(copy) = self
            .copy(at, thread)
            .filter(|copy| copy.writes.saving.is_some_and(|(held, _)| held == ticket))
        else {
            return;
        };
        if result.is_ok() {
            let next = copy.keeper.saved(save.log_from);
            return self.follow(at, thread, next);
        }
        copy.call_off_save();
        copy.writes.in_full |= result == Err(Some(Refusal::Gap));
        copy.writes.not_before = now + TIMEOUT / 10;
    }

    fn follow(&mut self, at: usize, thread: ThreadId, next: Next) {
        match next {
            Next::Confirm(safe) => self.confirm(at, thread, safe),
            Next::Record(op) => {
                let epoch = self.session(at).admit(thread).custody.epoch();
                self.session(at).petition(thread, (epoch, op));
            }
        }
    }

    pub fn confirm(&mut self, at: usize, thread: ThreadId, safe: Safe) {
        if let Safe::Log(upto) = safe {
            return self.command(at, thread, Command::Logged(upto));
        }
        let writes = &mut self.copy(at, thread).expect("it has just been saved").writes;
        (_, writes.exit_saved) = writes.saving.take().expect("it has just been saved");
        writes.suspension.on_saved();
        (writes.unsaved, writes.in_full) = (writes.since_capture, false);
        self.command(at, thread, Command::Saved);
    }

    pub fn start_if_due(&mut self, at: usize, thread: ThreadId) {
        let (deadline, ticket) = (self.now + TIMEOUT, self.serial());
        let resident = self.session(at).admit(thread);
        if resident.custody.phase() != Phase::Starting || resident.errand.is_some() {
            return;
        }
        let entry = resident.entry.clone().expect("it is the owner");
        let epoch = entry.epoch;
        if resident.custody.hides_a_loss(&entry) {
            return self.session(at).lose(thread);
        }
        let point = entry.committed().cloned();
        if entry.restored_from().is_empty() {
            return self.start(at, thread, History::newborn(epoch), None, None);
        }
        resident.errand = Some((ticket, deadline));
        let heard = Rc::new(RefCell::new(Vec::from_iter(
            entry.restored_from().iter().map(|holder| (*holder, Testimony::Silent)),
        )));
        let images = Rc::new(RefCell::new(BTreeMap::new()));
        for (index, &holder) in entry.restored_from().iter().enumerate() {
            let (there, heard, images) = (holder.node.0 as usize, heard.clone(), images.clone());
            let (wanted, point) = (point.as_ref().map(|point| point.stamp), point.clone());
            let seal = move |world: &mut World| {
                let node = &mut world.nodes[there];
                let boot =
                    if world.bug == Some(Bug::TrustOldDisk) { holder.boot } else { node.boot };
                let now = Holder { disk: node.disk.id, boot, ..holder };
                Some((now, node.disk.seal(thread, epoch, wanted)?))
            };
            self.call(at, there, seal, move |world, (now, (chain, image))| {
                if world.on_errand(at, thread, ticket).is_none() {
                    return;
                }
                let mut point = point.clone();
                if let Some(point) =
                    point.as_mut().filter(|_| world.bug == Some(Bug::ReplayUnstableLog))
                {
                    point.log_end = point.log_end.max(chain.log_end());
                }
                heard.borrow_mut()[index].1 = Testimony::Sealed(now, chain.summary());
                images.borrow_mut().insert(holder.node, (chain, image));
                let decision = match &point {
                    Some(point) => recovery::decide_for(point, &heard.borrow()),
                    None => recovery::decide(&heard.borrow()),
                };
                match decision {
                    Recovery::Wait => {}
                    Recovery::Lost => world.session(at).petition(
                        thread,
                        (epoch, Op::FailJob { reason: format!("{thread} is lost") }),
                    ),
                    Recovery::From { stamp, sources, log_source, log } => {
                        let log = images.borrow()[&log_source].0.read_log(&log).map(Vec::from);
                        assert!(log.is_some(), "the holder lacks the log that was chosen");
                        let image =
                            images.borrow()[&sources[0]].1.clone().filter(|_| !stamp.is_birth());
                        world.checker.coverage.restores += 1;
                        world.start(at, thread, History::restored(epoch, stamp), image, log);
                    }
                }
            });
        }
    }
}
