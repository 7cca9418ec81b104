//! The memory of each process. A child of `vfork` has its parent's until it executes a program or ends.
//!
//! Invariant: at most one address space of a [family](crate::space::Family) has no snapshot, and a process
//! runs, takes a signal or ends only while its own has none.

use super::processes::{Life, Member};
use super::shared_mappings::SharedMapping;
use crate::space::{Family, Snapshot};
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, mem, ops::Range};
use tidewater_model::PAGE_BYTES;
use tidewater_protocol::thread_io::Effects;

#[derive(Default, Serialize, Deserialize)]
pub struct AddressSpaces {
    pub running: AddressSpace,
    others: BTreeMap<u64, AddressSpace>,
    made: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct AddressSpace {
    pub(super) id: u64,
    pub(super) family: Family,
    /// While it runs, this is in [`super::Process`].
    heap: Range<u64>,
    /// `None` if it has the stack and the heap of the thread's home.
    pub rooms: Option<Rooms>,
    pub(super) shared: Vec<SharedMapping>,
    /// It has asked for shared memory, and got memory that a child could not share.
    pub(super) has_unshareable: bool,
    snapshot: Option<Snapshot>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Rooms {
    /// As far as it has grown.
    pub stack: Range<u64>,
    pub stack_room_bytes: u64,
    pub heap: Range<u64>,
}

impl AddressSpace {
    pub(super) fn is_set_aside(&self) -> bool {
        self.snapshot.is_some()
    }
}

impl AddressSpaces {
    pub(super) fn get(&self, id: u64) -> Option<&AddressSpace> {
        if id == self.running.id { Some(&self.running) } else { self.others.get(&id) }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &AddressSpace> {
        self.others.values().chain([&self.running])
    }

    fn relatives(&self) -> impl Iterator<Item = &AddressSpace> {
        self.others.values().filter(|other| other.family == self.running.family)
    }
}

impl Thread {
    /// Makes it the running one. Its memory may have yet to be [put in place](Self::put_memory_in_place).
    pub(super) fn enter_address_space(&mut self, id: u64) {
        let spaces = &mut self.system.address_spaces;
        let Some(entered) = spaces.others.remove(&id) else { return };
        self.replace_address_space(entered);
    }

    /// The one that is left is kept only if a process has it.
    fn replace_address_space(&mut self, entered: AddressSpace) {
        self.note_writes_to_views();
        let spaces = &mut self.system.address_spaces;
        let heap = mem::replace(&mut self.state.process.heap, entered.heap.clone());
        self.space.set_family(entered.family);
        self.system.processes.running.address_space = entered.id;
        let left = mem::replace(&mut spaces.running, entered);
        if self.system.processes.is_used_by_another(left.id) {
            spaces.others.insert(left.id, AddressSpace { heap, ..left });
        }
        self.list_shared_mappings();
    }

    /// Gives the running process a copy of the address space that it shares with its parent. The parent's
    /// pages go to `room`.
    pub(super) fn fork_address_space(&mut self, room: Range<u64>) -> Outcome<()> {
        let AddressSpaces { running: parent, made, .. } = &mut self.system.address_spaces;
        parent.snapshot = Some(self.space.copy_out(room)?);
        *made += 1;
        let additions = &mut self.system.additions;
        additions.copies.inherit(parent.id, *made);
        additions.private_views.all.inherit(parent.id, *made);
        additions.guards.extend(additions.guards.get(&parent.id).cloned().map(|it| (*made, it)));
        self.system.v4.page_hashes.inherit(parent.id, *made);
        self.system.v4.mapped_inputs.inherit(parent.id, *made);
        self.system.v4.mirrors.inherit(parent.id, *made);
        let child = AddressSpace {
            id: *made,
            family: parent.family,
            heap: self.state.process.heap.clone(),
            rooms: parent.rooms.clone(),
            shared: parent.shared.clone(),
            ..AddressSpace::default()
        };
        self.replace_address_space(child);
        self.reserve_addresses();
        Ok(())
    }

    pub(super) fn put_memory_in_place(&mut self, fx: &mut Effects) -> Outcome<()> {
        if self.is_evicted() {
            self.return_to_fixed_range(fx)?;
        }
        let spaces = &self.system.address_spaces;
        let Some(snapshot) = &spaces.running.snapshot else { return Ok(()) };
        self.require(0, u64::MAX)?;
        let in_place = spaces.relatives().find(|it| it.snapshot.is_none()).map(|it| it.id);
        if let Some(id) = in_place {
            let extra_bytes = self.space.exchange_bytes(snapshot);
            let room = self.room_for_exchange(extra_bytes, self.space.snapshot_bytes(), fx)?;
            let snapshot = Some(self.space.move_out(room)?);
            self.system.address_spaces.others.entry(id).and_modify(|it| it.snapshot = snapshot);
        }
        let snapshot = self.system.address_spaces.running.snapshot.take();
        self.space.move_in(snapshot.expect("it had one just now"))?;
        self.reserve_addresses();
        self.settle(fx);
        Ok(())
    }

    /// Finds room for the memory that must make way for the running process's, or else ends the thread.
    pub(super) fn room_for_exchange(
        &mut self,
        extra_bytes: u64,
        room_bytes: u64,
        fx: &mut Effects,
    ) -> Outcome<Range<u64>> {
        let room = match self.afford(extra_bytes, fx).and_then(|()| self.find_room(room_bytes, fx))
        {
            Err(Stop::Errno(_)) => {
                let reason = "out of memory while its processes took turns".into();
                return Err(Stop::Exit(killed(libc::SIGKILL, reason)));
            }
            room => room?,
        };
        // Moving a page takes about as long as a call, and the turn should be worth that.
        self.task().free_calls = room_bytes / PAGE_BYTES;
        Ok(room)
    }

    /// The private memory that a process is charged for.
    pub(super) fn bytes_of(&self, process: &Member) -> u64 {
        let mut all = self.system.address_spaces.all();
        match all.find(|it| it.id == process.address_space && process.life != Life::Ended) {
            Some(AddressSpace { snapshot: Some(snapshot), .. }) => snapshot.bytes(),
            Some(own) => self.space.family_bytes(own.family),
            None => 0,
        }
    }

    pub(super) fn is_memory_in_place(&self) -> bool {
        self.system.address_spaces.running.snapshot.is_none() && !self.is_evicted()
    }

    pub(super) fn shares_address_space(&self) -> bool {
        self.system.processes.is_used_by_another(self.system.address_spaces.running.id)
    }

    /// Whether the running process alone has the stack and the heap of the thread's home.
    pub(super) fn has_home_to_itself(&self) -> bool {
        let spaces = &self.system.address_spaces;
        spaces.running.family == Family::HOME
            && spaces.relatives().next().is_none()
            && !self.shares_address_space()
    }

    /// Frees the running process's memory, unless another has it too. Returns the mappings that are gone.
    pub(super) fn release_memory(&mut self) -> Outcome<Vec<SharedMapping>> {
        if self.shares_address_space() {
            return Ok(Vec::new());
        }
        self.note_own_peak();
        self.space.vacate()?;
        self.forget_copies(&(0..u64::MAX));
        self.system.additions.guards.remove(&self.system.address_spaces.running.id);
        self.space.set_guards(Default::default());
        if self.system.address_spaces.relatives().next().is_none() {
            self.space.unmap(0..u64::MAX)?;
            self.space.reserve(Default::default());
            self.space.leave_fixed();
        }
        let AddressSpace { id, shared, .. } = &mut self.system.address_spaces.running;
        Ok([mem::take(shared), self.system.v4.mirrors.unmap(*id, &(0..u64::MAX))].concat())
    }

    /// Gives the running process an empty one, which has these rooms, or else the thread's home.
    pub(super) fn start_address_space(&mut self, rooms: Option<Rooms>) {
        self.system.address_spaces.made += 1;
        let id = self.system.address_spaces.made;
        let (family, heap_start) = match &rooms {
            Some(rooms) => (Family(id), rooms.heap.start),
            None => (Family::HOME, self.space.image_base() + self.program.files.image.private_from),
        };
        let heap = heap_start..heap_start;
        self.replace_address_space(AddressSpace {
            id,
            family,
            heap,
            rooms,
            ..AddressSpace::default()
        });
        self.reserve_addresses();
    }

    fn reserve_addresses(&mut self) {
        let spaces = &self.system.address_spaces;
        let snapshots = spaces.relatives().filter_map(|it| it.snapshot.as_ref());
        let heap = spaces.running.rooms.as_ref().map(|rooms| rooms.heap.clone());
        self.space.reserve(snapshots.flat_map(Snapshot::addresses).chain(heap).collect());
    }
}
