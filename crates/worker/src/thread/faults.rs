//! What a fault means: a stack to grow, a block of a file to load, an instruction to answer, or a signal.

use super::{Next, Outcome, Stop, Thread};
use crate::cpu::{Fault, Reg, cpuid};
use crate::program::STACK_GAP_BYTES;
use crate::space::{Access, BadAddress, Window};
use std::ops::Range;
use tidewater_model::units::Size;
use tidewater_model::{EXTENT_SPACE, Exit, INLINE_SPACE, LATE_SPACE, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;

pub(super) const SEGV_MAPERR: i32 = 1;
const CPUID: [u8; 2] = [0x0f, 0xa2];
/// Of the instructions that the worker answers, `rdtscp` is the longest.
const LONGEST_ANSWERED_BYTES: u64 = 3;
pub(super) const RED_ZONE_BYTES: u64 = 128;
const LEAST_GROWTH_BYTES: u64 = 32 << 10;
const MOST_GROWTH_BYTES: u64 = 2 << 20;

pub(super) fn killed(signal: i32, reason: String) -> Exit {
    Exit { status: 128 + signal as u8, reason: Some(reason) }
}

impl Thread {
    pub(super) fn on_fault(&mut self, fault: Fault) -> Next {
        let Fault { signal, address, may_lack_block, .. } = fault;
        if may_lack_block && self.program.files.inputs.remote_at(address).is_some() {
            return Next::AwaitPage(address);
        }
        let source =
            Window::source_of(self.space.windows(), address).filter(|_| signal == libc::SIGBUS);
        if may_lack_block && self.program.files.inputs.lacks_late_file_at(source.unwrap_or(address))
        {
            return Next::AwaitPage(address);
        }
        if may_lack_block
            && self.program.files.load(self.space.image_base(), source.unwrap_or(address))
        {
            return Next::Resume;
        }
        // That space is all mapped, in a way that differs between nodes. But to a thread only its files are.
        let is_vacant = LATE_SPACE.contains(&address) && may_lack_block;
        let fault = if is_vacant {
            Fault { signal: libc::SIGSEGV, code: SEGV_MAPERR, ..fault }
        } else {
            fault
        };
        let Fault { signal, code, .. } = fault;
        if (signal, code) == (libc::SIGSEGV, libc::SI_KERNEL)
            && let Some(next) = self.await_instruction().or_else(|| self.on_counter_fault())
        {
            return next;
        }
        let what = match signal {
            libc::SIGSEGV if code == libc::SI_KERNEL && self.answer_cpuid() => return Next::Resume,
            _ if (signal == libc::SIGILL || (signal, code) == (libc::SIGSEGV, libc::SI_KERNEL))
                && let Some(next) = self.on_xsave_fault(fault) =>
            {
                return next;
            }
            libc::SIGSEGV if code == libc::SI_KERNEL => {
                "segmentation fault (a wild or misaligned pointer, or a privileged instruction)"
                    .into()
            }
            libc::SIGSEGV if self.is_past_a_files_end(address) => {
                let what =
                    format!("bus error at address {address:#x}, past the end of a mapped file");
                let fault = Fault { signal: libc::SIGBUS, code: libc::BUS_ADRERR, ..fault };
                return self.signal_fault(fault, format!("{what}, {}", self.whereabouts()));
            }
            libc::SIGSEGV if self.note_store_to_holes(address..address.saturating_add(1)) => {
                return Next::Resume;
            }
            libc::SIGSEGV if let Some(next) = self.on_alias_fault(address) => return next,
            libc::SIGSEGV
                if let Some(exit) = self.exit_for_doubt(address..address.saturating_add(1)) =>
            {
                return Next::Exit(exit);
            }
            libc::SIGSEGV if self.allow_first_store(address) => return Next::Resume,
            libc::SIGSEGV if self.stack_may_reach(address) => return Next::GrowStack(address),
            libc::SIGSEGV if self.has_overflowed(address) => self.overflow(),
            libc::SIGSEGV => format!("segmentation fault at address {address:#x}"),
            libc::SIGBUS if self.require(address, 1).is_err() => return Next::AwaitPage(address),
            libc::SIGBUS if self.excuse_stray(address) => return Next::Resume,
            libc::SIGBUS => format!("bus error at address {address:#x}"),
            libc::SIGILL => "illegal instruction".into(),
            libc::SIGFPE => "arithmetic exception, such as a division by zero".into(),
            _ => "breakpoint or trap".into(),
        };
        self.signal_fault(fault, format!("{what}, {}", self.whereabouts()))
    }

    /// A frame that was built without probes can land in a neighbour, where nothing faults.
    pub(super) fn has_leapt_to_a_neighbour(&self) -> bool {
        let pointer = self.state.registers[Reg::Rsp];
        let mut extents = self.space.layout().extents().iter().map(|extent| extent.range());
        (EXTENT_SPACE.contains(&pointer) || INLINE_SPACE.contains(&pointer))
            && !extents.any(|range| (range.start..=range.end).contains(&pointer))
    }

    pub(super) fn on_leap(&mut self) -> Next {
        self.on_exit(killed(libc::SIGSEGV, format!("{}, {}", self.overflow(), self.whereabouts())))
    }

    /// The running process's, as far as it has grown.
    pub(super) fn stack(&self) -> Range<u64> {
        let rooms = self.system.address_spaces.running.rooms.as_ref();
        rooms.map_or_else(|| self.space.stack(), |rooms| rooms.stack.clone())
    }

    fn stack_room_bytes(&self) -> u64 {
        let rooms = self.system.address_spaces.running.rooms.as_ref();
        rooms.map_or_else(|| self.space.stack_room_bytes(), |rooms| rooms.stack_room_bytes)
    }

    fn overflow(&self) -> String {
        let room = Size(self.stack_room_bytes());
        format!("stack overflow (it has room for {room}; `-Wl,-z,stack-size=BYTES` gives more)")
    }

    /// The node puts pages in place before it says so. So code can fault in one that may not be read yet.
    fn await_instruction(&self) -> Option<Next> {
        let start = self.state.registers[Reg::Rip];
        let is_missing = |&at: &u64| matches!(self.space.bytes(at, 1), Err(BadAddress::Missing(_)));
        (start..start.saturating_add(LONGEST_ANSWERED_BYTES)).find(is_missing).map(Next::AwaitPage)
    }

    fn answer_cpuid(&mut self) -> bool {
        if !self.space.bytes(self.state.registers[Reg::Rip], 2).is_ok_and(|code| code == CPUID) {
            return false;
        }
        self.skip_prelude();
        let registers = &mut self.state.registers;
        let answer = cpuid::answer(
            &self.program.job,
            registers[Reg::Rax] as u32,
            registers[Reg::Rcx] as u32,
        );
        for (reg, value) in [Reg::Rax, Reg::Rbx, Reg::Rcx, Reg::Rdx].into_iter().zip(answer) {
            registers[reg] = value.into();
        }
        registers[Reg::Rip] += CPUID.len() as u64;
        true
    }

    fn stack_may_reach(&self, address: u64) -> bool {
        let stack = self.stack();
        (stack.end - self.stack_room_bytes()..stack.start).contains(&address)
    }

    fn has_overflowed(&self, address: u64) -> bool {
        let stack = self.stack();
        let pointer = self.state.registers[Reg::Rsp];
        // One huge frame can leap the gap, taking the stack pointer with it.
        let gap_start = match &self.system.address_spaces.running.rooms {
            Some(rooms) => stack.end - rooms.stack_room_bytes - STACK_GAP_BYTES,
            None => self.space.layout().extents()[0].base,
        };
        let lowest = gap_start.min(pointer.saturating_sub(RED_ZONE_BYTES).max(PAGE_BYTES));
        (lowest..stack.start).contains(&address)
    }

    /// A system call may be handed a buffer in stack that the thread has claimed but not touched.
    pub(super) fn cover_red_zone(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.cover_stack(self.state.registers[Reg::Rsp].saturating_sub(RED_ZONE_BYTES), fx)
    }

    pub(super) fn cover_stack(&mut self, lowest: u64, fx: &mut Effects) -> Outcome<()> {
        if self.stack_may_reach(lowest) { self.grow_stack(lowest, fx) } else { Ok(()) }
    }

    pub(super) fn grow_stack(&mut self, address: u64, fx: &mut Effects) -> Outcome<()> {
        let stack = self.stack();
        let ahead = ((stack.end - stack.start) / 8).clamp(LEAST_GROWTH_BYTES, MOST_GROWTH_BYTES);
        let lowest = stack.end - self.stack_room_bytes();
        let down_to = ((address - ahead) & !(PAGE_BYTES - 1)).max(lowest);
        match self.afford(stack.start - down_to, fx) {
            Ok(()) if let Some(rooms) = &mut self.system.address_spaces.running.rooms => {
                rooms.stack.start = down_to;
                let access = self.space.layout().access(stack.start..stack.start + 1);
                Ok(self.space.protect(
                    down_to..stack.start,
                    access.filter(|it| it.charged).unwrap_or(Access::PLAIN),
                )?)
            }
            Ok(()) => Ok(self.space.grow_stack(down_to)?),
            Err(Stop::Errno(_)) => {
                let (size, place) = (Size(stack.end - stack.start), self.whereabouts());
                let reason =
                    format!("stack overflow (out of memory for its stack at {size}), {place}");
                Err(Stop::Exit(killed(libc::SIGSEGV, reason)))
            }
            Err(other) => Err(other),
        }
    }
}
