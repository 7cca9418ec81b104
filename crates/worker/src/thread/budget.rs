//! Gets a thread the memory and the addresses that it grows into, and gives them back.
//!
//! Invariant: when a thread asks, and for how much, depends only on its own history. What the node
//! answers, and which spare extent was at hand, go through the log.

use super::{Lock, Next, Outcome, Stop, Thread, ready};
use serde::{Deserialize, Serialize};
use std::{mem, ops::Range};
use tidewater_model::units::Size;
use tidewater_model::{Extent, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;

const LEAST_STEP_BYTES: u64 = 256 << 10;
const LARGEST_STEP_BYTES: u64 = 64 << 20;
/// Less than this is not worth giving back, and then asking for again.
const TOLERATED_SLACK_BYTES: u64 = 8 << 20;
/// No machine holds more, so there is no point in asking.
const LARGEST_MAPPING_BYTES: u64 = 4 << 40;

#[derive(Serialize, Deserialize)]
pub struct Budget {
    /// What the thread may use without asking.
    charge_bytes: u64,
    /// A step ahead was refused, and the call in hand is asking for just what it needs.
    asking_exactly: bool,
    /// No spare extent fitted, and the call in hand is asking for a new one.
    asking_for_extent: bool,
}

impl Budget {
    pub fn new(charge_bytes: u64) -> Self {
        Self { charge_bytes, asking_exactly: false, asking_for_extent: false }
    }
}

/// What to ask for, so that a heap which grows by small steps asks rarely, and one large mapping
/// is not overcharged.
fn step_ahead(used_bytes: u64, extra_bytes: u64) -> u64 {
    let step = (used_bytes / 8).min(LARGEST_STEP_BYTES).saturating_sub(extra_bytes);
    (used_bytes + extra_bytes + step.max(LEAST_STEP_BYTES)).next_multiple_of(PAGE_BYTES)
}

impl Thread {
    /// What the node must count for this thread now.
    pub fn charge_bytes(&self) -> u64 {
        match self.io.has_exited() {
            true => 0,
            false => self.state.budget.charge_bytes.max(self.io.promised_charge().unwrap_or(0)),
        }
    }

    /// Makes sure that the thread may use `extra_bytes` more, or fails with ENOMEM.
    pub(super) fn afford(&mut self, extra_bytes: u64, fx: &mut Effects) -> Outcome<()> {
        let used_bytes = self.space.used_bytes();
        let wanted = used_bytes.saturating_add(extra_bytes);
        let cap = self.program.job.spec.memory_cap_bytes.unwrap_or(LARGEST_MAPPING_BYTES);
        if extra_bytes > 0 && wanted > cap.min(self.state.budget.charge_bytes) {
            self.lock(Lock::Memory)?;
        } else if extra_bytes > 0 {
            self.await_unlocked(Lock::Memory)?;
        }
        if extra_bytes > 0 && wanted > cap {
            self.retry_without_cache()?;
            return self.refuse(
                extra_bytes,
                &format!("that would pass its memory cap of {}; raise --memory", Size(cap)),
            );
        }
        while extra_bytes > 0 && wanted > self.state.budget.charge_bytes {
            let asked = if self.state.budget.asking_exactly {
                wanted
            } else {
                let reserve = Some(self.program.job.birth_bytes).filter(|&it| wanted <= it);
                step_ahead(used_bytes, extra_bytes).min(reserve.unwrap_or(cap))
            };
            // Such a request may wait for as long as other jobs run.
            if asked == wanted {
                self.retry_without_cache()?;
            }
            // A thread that exits can deliver its files from where they are.
            let is_essential = asked == wanted && !matches!(self.state.next, Next::Exit(_));
            let answer = ready(self.io.try_memory(asked, is_essential, fx))?;
            self.state.budget.asking_exactly = answer.is_err() && asked > wanted;
            match answer {
                Ok(()) => self.set_charge(asked),
                Err(reason) if asked == wanted => {
                    return self.refuse(extra_bytes, &reason);
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// As [`Self::afford`], for memory that the thread can do without. Nobody waits or is moved for it.
    pub(super) fn afford_if_spare(&mut self, extra_bytes: u64, fx: &mut Effects) -> Outcome<bool> {
        let used_bytes = self.space.used_bytes();
        let cap = self.program.job.spec.memory_cap_bytes.unwrap_or(LARGEST_MAPPING_BYTES);
        if used_bytes + extra_bytes > self.state.budget.charge_bytes {
            self.lock(Lock::Memory)?;
            let asked = step_ahead(used_bytes, extra_bytes);
            if asked > cap || ready(self.io.try_memory(asked, false, fx))?.is_err() {
                return Ok(false);
            }
            self.set_charge(asked);
        }
        Ok(used_bytes + extra_bytes <= cap)
    }

    /// Finds free addresses, in a new extent if need be. The caller must take them at once.
    pub(super) fn find_room(&mut self, len: u64, fx: &mut Effects) -> Outcome<Range<u64>> {
        if let Some(room) = self.space.layout().find_free(len) {
            return Ok(room);
        }
        self.lock(Lock::Memory)?;
        // Doubling keeps the extents few.
        let held_bytes: u64 = self.space.layout().extents().iter().map(|extent| extent.len).sum();
        let class = Extent::class_for(len.max(held_bytes.min(16 << 30)));
        let found = match class.filter(|&class| class <= LARGEST_MAPPING_BYTES) {
            Some(class) => self.find_extent(len, class, fx)?,
            None => None,
        };
        let Some(extent) = found else {
            self.settle(fx);
            return self.refuse(len, "the job has no addresses left for a mapping that large");
        };
        self.spare_extents.retain(|&spare| spare != extent);
        self.space.add_extent(extent)?;
        Ok(self.space.layout().find_free(len).expect("the extent holds it"))
    }

    fn find_extent(&mut self, len: u64, class: u64, fx: &mut Effects) -> Outcome<Option<Extent>> {
        if !self.state.budget.asking_for_extent {
            // Which extents are spare depends on when checkpoints happened to be taken.
            let code = self
                .smallest_spare(len)
                .map_or(0, |spare| spare.base | u64::from(spare.len.ilog2()));
            match ready(self.io.try_observe(code, fx))? {
                0 => self.state.budget.asking_for_extent = true,
                code => return Ok(Some(Extent { base: code & !63, len: 1 << (code & 63) })),
            }
        }
        let replayed = self.io.is_replaying();
        let listed = ready(self.io.try_extents(class, fx))?;
        self.state.budget.asking_for_extent = false;
        let chosen = smallest(self.not_in_use(listed.clone()), len);
        if !replayed {
            self.set_extents(listed);
        }
        Ok(chosen)
    }

    fn smallest_spare(&self, len: u64) -> Option<Extent> {
        smallest(self.spare_extents.iter().copied(), len)
    }

    fn not_in_use(&self, extents: Vec<Extent>) -> impl Iterator<Item = Extent> {
        extents.into_iter().filter(|extent| !self.space.layout().extents().contains(extent))
    }

    /// Takes the node's list of all the thread's extents.
    pub(super) fn set_extents(&mut self, listed: Vec<Extent>) {
        self.spare_extents = self.not_in_use(listed).collect();
    }

    /// Lets the spare extents go, unless an answer that is on its way could name one.
    pub(super) fn give_up_extents(&mut self) -> Vec<Extent> {
        match self.io.is_replaying() || self.state.budget.asking_for_extent {
            true => Vec::new(),
            false => mem::take(&mut self.spare_extents),
        }
    }

    /// After memory was freed: sheds empty extents, and lowers the charge if it is far too high.
    pub(super) fn settle(&mut self, fx: &mut Effects) {
        self.spare_extents.extend(self.space.shed_extents());
        let used_bytes = self.space.used_bytes();
        let slack_bytes = self.state.budget.charge_bytes.saturating_sub(used_bytes);
        if slack_bytes > TOLERATED_SLACK_BYTES.max(used_bytes / 4) {
            self.set_charge(step_ahead(used_bytes, 0).max(self.program.job.bare_bytes()));
            self.io.shrink(self.state.budget.charge_bytes, fx);
        }
    }

    /// Frees the memory of a thread that has stopped. Its job may be waiting for lost threads, which
    /// need room to deliver their files.
    pub(super) fn make_way(&mut self, fx: &mut Effects) -> Outcome<()> {
        let birth_bytes = self.program.job.birth_bytes;
        if self.state.budget.charge_bytes > birth_bytes {
            self.require(0, u64::MAX)?;
            self.space.clear();
            self.spare_extents.clear();
            self.set_charge(birth_bytes);
            self.io.shrink(birth_bytes, fx);
        }
        Ok(())
    }

    fn set_charge(&mut self, charge_bytes: u64) {
        self.state.budget.charge_bytes = charge_bytes;
        self.io.set_size(charge_bytes);
    }

    fn refuse<T>(&mut self, bytes: u64, reason: &str) -> Outcome<T> {
        let used = Size(self.space.used_bytes());
        self.notice("memory", || {
            format!("it has {used} and was refused {} more: {reason}", Size(bytes))
        });
        Err(Stop::Errno(libc::ENOMEM))
    }
}

fn smallest(extents: impl Iterator<Item = Extent>, len: u64) -> Option<Extent> {
    extents.filter(|extent| extent.len >= len).min_by_key(|extent| (extent.len, extent.base))
}
