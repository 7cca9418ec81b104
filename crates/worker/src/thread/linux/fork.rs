//! Starts processes. The child has the first turn, since most soon execute a program or end, and their
//! parent's pages can then go back.

use super::fibres::{Awaited, Fibre, Wait};
use super::processes::{Member, OVERHEAD_BYTES};
use super::{Args, fail};
use crate::cpu::Reg;
use crate::thread::{Outcome, Thread};
use libc::{CLONE_CHILD_CLEARTID, CLONE_CHILD_SETTID, CLONE_PARENT_SETTID, CLONE_VFORK, CLONE_VM};
use std::mem;
use tidewater_protocol::thread_io::Effects;

pub(super) const FORK: Args = [libc::SIGCHLD as u64, 0, 0, 0, 0, 0];
pub(super) const VFORK: Args = [(CLONE_VM | CLONE_VFORK | libc::SIGCHLD) as u64, 0, 0, 0, 0, 0];
const KNOWN_FLAGS: i32 = libc::CSIGNAL
    | CLONE_VM
    | CLONE_VFORK
    | CLONE_PARENT_SETTID
    | CLONE_CHILD_SETTID
    | CLONE_CHILD_CLEARTID;

impl Thread {
    /// Takes the arguments of `clone`, and returns in the child.
    pub(super) fn fork(
        &mut self,
        [flags, stack, parent_copy, own_copy, ..]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let has = |flag: i32| flags as i32 & flag != 0;
        let exit_signal = flags as i32 & libc::CSIGNAL;
        if has(!KNOWN_FLAGS) {
            return self.unsupported(
                "a process that shares more than memory, or has a namespace,",
                libc::EINVAL,
            );
        } else if exit_signal > super::signals::SIGNAL_COUNT {
            return fail(libc::EINVAL);
        } else if self.system.address_spaces.running.has_unshareable && !has(CLONE_VM) {
            let what = "`fork` with shared memory that is fixed, executable or was not writable";
            return self.unsupported(what, libc::ENOMEM);
        } else if self.state.process.fibres.is_full() {
            return self.refuse_another_fibre();
        }
        self.require(0, u64::MAX)?;
        let copied_bytes = if has(CLONE_VM) { 0 } else { self.space.snapshot_bytes() };
        let listed_bytes = self.bytes_to_list(self.system.address_spaces.running.shared.len());
        self.afford(OVERHEAD_BYTES + copied_bytes + listed_bytes, fx)?;
        let room = (!has(CLONE_VM)).then(|| self.find_room(copied_bytes, fx)).transpose()?;

        self.space.add_overhead(OVERHEAD_BYTES as i64);
        let number = self.next_fibre_number();
        self.count_fibre(number);
        self.launches.on_fork(self.system.processes.running.number, number);
        let id = self.id_of(number);
        // As on Linux, a bad address for an id is ignored.
        if has(CLONE_PARENT_SETTID) {
            let _ = self.space.put(parent_copy, &(id as u32).to_le_bytes());
        }
        let parent = &self.system.processes.running;
        let commands = &mut self.system.additions.commands;
        commands.extend(commands.get(&parent.number).cloned().map(|it| (number, it)));
        self.replace_process(Member {
            number,
            parent: Some(parent.number),
            group: parent.group,
            session: parent.session,
            address_space: parent.address_space,
            exit_signal,
            settings: parent.settings.clone(),
            context: self.inherited_context(),
            ..Member::default()
        });
        if let Some(room) = room {
            self.fork_address_space(room)?;
            self.begin_turn_in_memory(fx.now);
        }
        if has(CLONE_CHILD_SETTID) {
            let _ = self.space.put(own_copy, &(id as u32).to_le_bytes());
        }

        let (fibres, registers) = (&mut self.state.process.fibres, &mut self.state.registers);
        let mut child =
            fibres.running.offspring(number, if has(CLONE_CHILD_CLEARTID) { own_copy } else { 0 });
        (child.task.process, child.task.alternate_stack) =
            (number, fibres.running.task.alternate_stack);
        let wait = has(CLONE_VFORK).then_some(Wait { on: Awaited::Vfork(number), until_ns: None });
        let (mut parent, mut theirs): (Fibre, _) =
            (mem::replace(&mut fibres.running, child), registers.clone());
        (parent.wait, theirs[Reg::Rax]) = (wait, id);
        fibres.others.push_back((parent, theirs));
        if stack != 0 {
            registers[Reg::Rsp] = stack;
        }
        Ok(0)
    }
}
