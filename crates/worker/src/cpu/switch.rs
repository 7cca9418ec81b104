//! Switches a runner into a thread, and back out of it.
//!
//! ```text
//!            enter: vectors, FS base, registers, IRETQ or a jump
//!   runner ─────────────────────────────────────────────▶ thread
//!      ▲        the gate: saves what a call must keep       │ call GATE_ADDRESS
//!      └─ leave ◀───────────────────────────────────────────┤
//!               the handler: copies the signal frame        │ a system call, a fault, a tick
//! ```
//!
//! Invariant: registers are only ever captured while the thread's own code, or one of the gate's
//! two instructions, is running. An interrupt that lands in the worker's code just raises a flag, which
//! `enter` looks at last; one that lands after that look abandons the entry. So no thread executes
//! an instruction between an interrupt and its runner's next look at the lease.
//!
//! A thread owns the FS base, so the way back finds its [`Station`] through GS. The handler leaves
//! by a jump, not by `sigreturn`, which is sound because no signal is ever blocked.

use super::registers::{
    DEFAULT_MXCSR, DEFAULT_X87_CONTROL, FORMAT, GENERAL_COUNT, IN_USE, MXCSR, PLAIN_FLAGS,
    SSE_IN_USE, TRAP_FLAG, Zeroing,
};
use super::{Reg, Registers, vdso};
use crate::kernel::{check, counter};
use crate::probe::{ARCH_SET_CPUID, PR_SET_SYSCALL_USER_DISPATCH};
use rustix::mm::{self, MapFlags, MprotectFlags, ProtFlags};
use std::arch::{asm, global_asm};
use std::cell::Cell;
use std::mem::{self, offset_of};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{io, ptr};
use tidewater_abi::GATE_ADDRESS;
use tidewater_model::{Behaviour, CpuNeed, Job, LATE_SPACE, PAGE_BYTES};

/// Sent by a runner's timer, and by whoever wants its attention.
pub const INTERRUPT_SIGNAL: i32 = libc::SIGALRM;
/// All of the worker's own code lies above this, and all of a thread's below.
const WORKER_CODE_FROM: u64 = LATE_SPACE.end;
/// Where a call at the gate resumes. No flag is live there, so it can be reached by a plain jump.
const GATE_RETURN: u64 = GATE_ADDRESS as u64 + 8;
/// Ends a call of the vDSO by storing `r8` and `r9` at `rdx`. Threads are captured there, so it may not move.
pub(super) const STORE_TIME: u64 = GATE_RETURN + 1;
/// Leaves room to check a block of a file, and for an interrupt meanwhile.
const SIGNAL_STACK_BYTES: usize = 192 << 10;

/// Why a thread gave its runner back.
#[derive(Clone, Copy, Debug)]
pub enum Trap {
    Interrupt,
    /// The registers hold the call, and where it resumes.
    Gate,
    /// The same, for a `syscall` instruction.
    Syscall,
    /// The same, for a call in the 32-bit convention.
    Syscall32,
    Fault(Fault),
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub signal: i32,
    pub code: i32,
    pub address: u64,
    /// It is of a kind that an absent block of a file causes, so the instruction may work once that is there.
    pub may_lack_block: bool,
    /// The error code and the trap's number. Whether a page was present is left out, since a replay may differ in that.
    pub cause: [u64; 2],
}

impl Fault {
    fn new(signal: i32, info: &libc::siginfo_t, frame: &libc::ucontext_t) -> Self {
        const SEGV_ACCERR: i32 = 2;
        const PAGE_FAULT: u64 = 14;
        const WRITE_OR_FETCH: i64 = 1 << 1 | 1 << 4;
        let is_read = frame.uc_mcontext.gregs[libc::REG_ERR as usize] & WRITE_OR_FETCH == 0;
        let may_lack_block = match (signal, info.si_code) {
            (libc::SIGBUS, libc::BUS_ADRERR) => true,
            (libc::SIGSEGV, SEGV_ACCERR) => is_read,
            _ => false,
        };
        // SAFETY: the kernel fills in all of `info`, and any bits are an address.
        let address = unsafe { info.si_addr() } as u64;
        let [error, trap] =
            [libc::REG_ERR, libc::REG_TRAPNO].map(|it| frame.uc_mcontext.gregs[it as usize] as u64);
        let cause = [error & !u64::from(trap == PAGE_FAULT), trap];
        Self { signal, code: info.si_code, address, may_lack_block, cause }
    }
}

/// Which vector registers get all their bits set, whenever a thread's are cleared.
///
/// `xsave` may leave out a component that is all zeros, and whether it does depends on interrupts. A loader saves
/// them on the stack, where a program that leaves bytes unset would find a difference in its replay.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Marking {
    Nothing,
    Xmm15,
    /// And `xmm31` and `k7`.
    Avx512,
}

impl Marking {
    fn of(job: &Job) -> Self {
        match (job.cpu, FORMAT.zeroing) {
            _ if job.behaviour < Behaviour::V3 => Self::Nothing,
            (CpuNeed::Kind(_) | CpuNeed::Level(4), Zeroing::Avx512) => Self::Avx512,
            _ => Self::Xmm15,
        }
    }
}

/// What the switch keeps for one runner, at its GS base.
#[repr(C)]
pub struct Station {
    gate_entry: u64,
    gate_return: u64,
    runner_fs_base: u64,
    runner_stack: Cell<u64>,
    /// Null unless a thread is entered or being entered.
    registers: Cell<*mut Registers>,
    vectors: Cell<*mut u8>,
    default_mxcsr: u32,
    x87_control: Cell<u16>,
    zeroing: Zeroing,
    marking: Marking,
    /// Calls from this number up keep every vector register. Linux's vDSO does, and Go counts on that.
    first_keeping_call: u64,
    components: u64,
    interrupted: AtomicBool,
    came_by_gate: Cell<bool>,
    /// Set by the handler, if it is what ends an entry.
    trap: Cell<Option<Trap>>,
}

impl Station {
    /// Makes the calling kernel thread a runner, for good.
    pub fn occupy(fault_on_cpuid: bool, job: &Job) -> io::Result<&'static Self> {
        let runner_fs_base;
        // SAFETY: a worker does not start without FSGSBASE.
        unsafe { asm!("rdfsbase {}", out(reg) runner_fs_base, options(nomem, nostack)) };
        let station = &*Box::leak(Box::new(Self {
            gate_entry: tidewater_gate as *const () as u64,
            gate_return: GATE_RETURN,
            runner_fs_base,
            runner_stack: Cell::new(0),
            registers: Cell::new(ptr::null_mut()),
            vectors: Cell::new(ptr::null_mut()),
            default_mxcsr: DEFAULT_MXCSR,
            x87_control: Cell::new(0),
            zeroing: match (job.cpu, FORMAT.zeroing) {
                // Only `xrstor` takes AVX-512's registers out of use, so that the thread's `xsavec` leaves them out.
                (CpuNeed::Level(3), Zeroing::Avx512) if job.behaviour >= Behaviour::V4 => {
                    Zeroing::Xrstor
                }
                (_, zeroing) => zeroing,
            },
            marking: Marking::of(job),
            first_keeping_call: if job.behaviour >= Behaviour::V4 {
                vdso::FIRST_CALL
            } else {
                u64::MAX
            },
            components: FORMAT.mask,
            interrupted: AtomicBool::new(false),
            came_by_gate: Cell::new(false),
            trap: Cell::new(None),
        }));
        make_signal_stack()?;
        let exempt_bytes = (1 << 47) - WORKER_CODE_FROM;
        // SAFETY: the station is leaked, nothing else in the process uses GS, and
        // dispatch spares every system call that the worker's own code makes.
        unsafe {
            asm!("wrgsbase {}", in(reg) station, options(nostack));
            let dispatch = PR_SET_SYSCALL_USER_DISPATCH;
            check(libc::prctl(dispatch, 1u64, WORKER_CODE_FROM, exempt_bytes, 0u64))?;
            if fault_on_cpuid {
                check(libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 0u64))?;
            }
        }
        Ok(station)
    }

    /// Whether an interrupt has come. No thread can be entered until it is taken.
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(SeqCst)
    }

    pub fn take_interrupt(&self) -> bool {
        self.is_interrupted() && self.interrupted.swap(false, SeqCst)
    }

    /// Runs a thread until it traps.
    ///
    /// # Safety
    /// No Rust reference into the thread's memory may be alive. A thread can write anywhere in the
    /// process; one that does so harms only its own job, since the sandbox is the boundary.
    #[inline(always)]
    pub unsafe fn enter(&self, registers: &mut Registers) -> Trap {
        self.vectors.set(registers.vectors.bytes_mut().as_mut_ptr());
        // SAFETY: `occupy` made this thread's GS base `self`, which is neither `Send` nor `Sync`.
        // Every way out of the thread restores what a C function must keep.
        // It jumps rather than calls, so that the processor's stack of return addresses still
        // matches the thread's own when the same thread carries on.
        unsafe {
            asm!(
                "lea rax, [rip + 2f]; push rax; jmp {enter}",
                "2:",
                enter = sym tidewater_enter,
                in("rdi") ptr::from_mut(registers),
                in("rsi") FORMAT.mask,
                clobber_abi("C"),
            )
        };
        match (self.trap.take(), self.came_by_gate.take()) {
            (Some(trap), _) => {
                registers.vectors.keep_thread_components();
                trap
            }
            (None, true) if registers[Reg::Rdi] >= self.first_keeping_call => {
                registers.vectors.keep_thread_components();
                Trap::Gate
            }
            (None, true) => {
                registers.vectors.keep_control_words();
                Trap::Gate
            }
            (None, false) => Trap::Interrupt,
        }
    }

    /// Runs one instruction, which must not be a system call or at the gate. `None` if it has run.
    ///
    /// # Safety
    /// As for [`Station::enter`].
    pub unsafe fn step(&self, registers: &mut Registers) -> Option<Trap> {
        registers[Reg::Flags] |= TRAP_FLAG;
        // SAFETY: the caller's promise is the same.
        let trap = unsafe { self.enter(registers) };
        registers[Reg::Flags] &= !TRAP_FLAG;
        Some(trap).filter(|trap| !matches!(trap, Trap::Fault(Fault { signal: libc::SIGTRAP, .. })))
    }
}

/// Gives the calling kernel thread one, for good.
fn make_signal_stack() -> io::Result<()> {
    let stack = Box::leak(Box::<[u8]>::new_uninit_slice(SIGNAL_STACK_BYTES));
    let stack =
        libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.len() };
    // SAFETY: the stack is leaked.
    check(unsafe { libc::sigaltstack(&stack, ptr::null_mut()) }).map(drop)
}

/// Is given an address at which the worker's own code has found no page, and says whether it may try again.
static ON_ABSENT_PAGE: OnceLock<fn(u64) -> bool> = OnceLock::new();

/// Prepares the process. Call it once, on the control thread, before any runner starts.
pub fn install_gate_and_handlers(on_absent_page: fn(u64) -> bool) -> io::Result<()> {
    ON_ABSENT_PAGE.get_or_init(|| on_absent_page);
    make_signal_stack()?;
    // `jmp qword ptr gs:[0]`, which holds no address of this process, and at `GATE_RETURN` a `ret`.
    const GATE_CODE: [u8; 9] = [0x65, 0xff, 0x24, 0x25, 0, 0, 0, 0, 0xc3];
    // `mov [rdx], r8; mov [rdx + 8], r9; ret`
    const STORE_TIME_CODE: [u8; 8] = [0x4c, 0x89, 0x02, 0x4c, 0x89, 0x4a, 0x08, 0xc3];
    const _: () = assert!(offset_of!(Station, gate_entry) == 0);
    let lowest = (tidewater_gate as *const () as u64).min(libc::getpid as *const () as u64);
    if lowest < WORKER_CODE_FROM {
        return Err(io::Error::other(
            "the worker was loaded among threads' addresses; link it as a PIE",
        ));
    }
    // While CPUID still works everywhere.
    std::sync::LazyLock::force(&FORMAT);
    let (page, len) = (GATE_ADDRESS as *mut _, 2 * PAGE_BYTES as usize);
    // SAFETY: the mapping replaces nothing, and the handler keeps the module's invariant.
    unsafe {
        let flags = MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE;
        mm::mmap_anonymous(page, len, ProtFlags::READ | ProtFlags::WRITE, flags)?;
        page.cast::<[u8; 9]>().write(GATE_CODE);
        ptr::write(STORE_TIME as *mut _, STORE_TIME_CODE);
        ptr::write(vdso::ADDRESS as *mut _, *vdso::image());
        mm::mprotect(page, len, MprotectFlags::READ | MprotectFlags::EXEC)?;

        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = tidewater_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        let faults = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP];
        for signal in faults.into_iter().chain([libc::SIGSYS, INTERRUPT_SIGNAL]) {
            check(libc::sigaction(signal, &action, ptr::null_mut()))?;
        }
        check(libc::sigprocmask(libc::SIG_SETMASK, &action.sa_mask, ptr::null_mut()))?;
    }
    Ok(())
}

/// Handles a signal that is not a thread's doing. Unless it only tells of an absent page or a read of
/// the counter, nothing in this process can be trusted any more.
extern "C" fn on_own_signal(signal: i32, info: &libc::siginfo_t, frame: &libc::ucontext_t) {
    if (signal, info.si_code) == (libc::SIGSEGV, libc::SI_KERNEL) && counter::faults() {
        // A library has read the clock, as a contended lock does. The next thread to run turns this on again.
        return counter::set_faulting(false);
    }
    let fault = Fault::new(signal, info, frame);
    // SAFETY: `errno` is this kernel thread's.
    unsafe {
        let errno = *libc::__errno_location();
        if fault.may_lack_block && ON_ABSENT_PAGE.get().is_some_and(|supply| supply(fault.address))
        {
            *libc::__errno_location() = errno;
            return;
        }
    }
    let at = frame.uc_mcontext.gregs[Reg::Rip as usize];
    eprintln!("signal {signal} at {at:#x}, outside any thread");
    // SAFETY: ends the process.
    unsafe { libc::_exit(128 + signal) }
}

/// Returns true to abandon the interrupted code and go back to the runner.
///
/// # Safety
/// Only for `tidewater_signal`, which passes the kernel's arguments and has restored the FS base.
unsafe extern "C" fn on_signal(
    signal: i32,
    info: &libc::siginfo_t,
    frame: &libc::ucontext_t,
    fs_base: u64,
    station: &Station,
) -> bool {
    let general = &frame.uc_mcontext.gregs;
    let at = general[Reg::Rip as usize] as u64;
    let registers = station.registers.get();
    let trap = if signal == INTERRUPT_SIGNAL {
        station.interrupted.store(true, SeqCst);
        let entering = tidewater_entering as *const () as u64..tidewater_gate as *const () as u64;
        if entering.contains(&at) {
            return true;
        }
        if at >= WORKER_CODE_FROM {
            return false;
        }
        Trap::Interrupt
    } else if registers.is_null() || info.si_code <= 0 {
        on_own_signal(signal, info, frame);
        return false;
    } else if signal == libc::SIGSYS {
        if is_64_bit_call(info) { Trap::Syscall } else { Trap::Syscall32 }
    } else {
        Trap::Fault(Fault::new(signal, info, frame))
    };
    station.trap.set(Some(trap));
    // SAFETY: `enter` lent these for as long as the thread runs. The frame holds a standard XSAVE
    // area with every component that is enabled.
    unsafe {
        (*registers).general = std::array::from_fn(|nth| general[nth] as u64);
        (*registers).fs_base = fs_base;
        let saved = frame.uc_mcontext.fpregs.cast::<u8>();
        saved.copy_to_nonoverlapping(station.vectors.get(), FORMAT.bytes);
    }
    true
}

fn is_64_bit_call(info: &libc::siginfo_t) -> bool {
    const SI_ARCH_OFFSET: usize = 28;
    const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
    // SAFETY: the field lies inside `info` and is aligned, and the kernel fills it in for a SIGSYS.
    unsafe {
        ptr::from_ref(info).cast::<u32>().byte_add(SI_ARCH_OFFSET).read() == AUDIT_ARCH_X86_64
    }
}

unsafe extern "C" {
    fn tidewater_enter();
    fn tidewater_entering();
    fn tidewater_gate();
    fn tidewater_signal();
}

const _: () = assert!(offset_of!(Registers, general) == 0 && GENERAL_COUNT == 18);

global_asm!(
    ".globl tidewater_enter, tidewater_entering, tidewater_gate, tidewater_signal",
    ".hidden tidewater_enter, tidewater_entering, tidewater_gate, tidewater_signal",
    "tidewater_enter:",
    "push rbx; push rbp; push r12; push r13; push r14; push r15",
    "mov gs:[{runner_stack}], rsp",
    "mov gs:[{registers}], rdi",
    "tidewater_entering:",
    "cmp byte ptr gs:[{interrupted}], 0",
    "jne .Lleave",
    "mov rcx, gs:[{vectors}]",
    // After the gate no vector register is in use. The x87 unit must be as new already.
    "cmp qword ptr [rcx + {in_use}], 0; jne .Lrestore_vectors",
    "fnstsw ax; test ax, ax; jnz .Lrestore_vectors",
    "fnstcw gs:[{x87_control}]",
    "cmp word ptr gs:[{x87_control}], {default_x87_control}; jne .Lrestore_vectors",
    "cmp byte ptr gs:[{zeroing}], {avx}; jb .Lrestore_vectors; je .Lzero_avx",
    ".irp n, 16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
    "vpxord xmm\\n, xmm\\n, xmm\\n",
    ".endr",
    ".irp n, 0,1,2,3,4,5,6,7",
    "kxorw k\\n, k\\n, k\\n",
    ".endr",
    ".Lzero_avx:",
    "vzeroall; ldmxcsr [rcx + {mxcsr}]; jmp .Lvectors_done",
    ".Lrestore_vectors:",
    "mov eax, esi; xor edx, edx; xrstor64 [rcx]",
    ".Lvectors_done:",
    "test byte ptr [rcx + {in_use}], {sse}; jnz .Lmarked",
    "cmp byte ptr gs:[{marking}], {xmm15}; jb .Lmarked; je .Lmark_xmm15",
    "vpternlogd xmm31, xmm31, xmm31, 0xff; kxnorw k7, k7, k7",
    ".Lmark_xmm15:",
    "pcmpeqd xmm15, xmm15",
    ".Lmarked:",
    "mov rax, [rdi + {fs_base}]; wrfsbase rax",
    "mov rax, [rdi + 16*8]; cmp rax, gs:[{gate_return}]; je .Lregisters",
    // IRETQ sets the stack, the flags and the instruction pointer at once, with no scratch.
    "mov eax, ss; push rax; push qword ptr [rdi + 15*8]; push qword ptr [rdi + 17*8]",
    "mov eax, cs; push rax; push qword ptr [rdi + 16*8]",
    ".Lregisters:",
    "mov r8, [rdi]; mov r9, [rdi + 1*8]; mov r10, [rdi + 2*8]; mov r11, [rdi + 3*8]",
    "mov r12, [rdi + 4*8]; mov r13, [rdi + 5*8]; mov r14, [rdi + 6*8]; mov r15, [rdi + 7*8]",
    "mov rsi, [rdi + 9*8]; mov rbp, [rdi + 10*8]; mov rbx, [rdi + 11*8]; mov rdx, [rdi + 12*8]",
    "mov rax, [rdi + 13*8]; mov rcx, [rdi + 14*8]",
    "je .Lreturn_from_gate",
    "mov rdi, [rdi + 8*8]; iretq",
    ".Lreturn_from_gate:",
    "mov rsp, [rdi + 15*8]; mov rdi, [rdi + 8*8]; jmp qword ptr gs:[{gate_return}]",
    //
    "tidewater_gate:",
    "mov byte ptr gs:[{came_by_gate}], 1",
    "mov rax, gs:[{registers}]",
    "mov [rax], r8; mov [rax + 1*8], r9; mov [rax + 2*8], r10; mov [rax + 3*8], r11",
    "mov [rax + 4*8], r12; mov [rax + 5*8], r13; mov [rax + 6*8], r14; mov [rax + 7*8], r15",
    "mov [rax + 8*8], rdi; mov [rax + 9*8], rsi; mov [rax + 10*8], rbp; mov [rax + 11*8], rbx",
    "mov [rax + 12*8], rdx; mov [rax + 14*8], rcx; mov [rax + 15*8], rsp",
    "mov rcx, gs:[{gate_return}]; mov [rax + 16*8], rcx",
    "mov qword ptr [rax + 17*8], {plain_flags}",
    "rdfsbase rcx; mov [rax + {fs_base}], rcx",
    "mov rcx, gs:[{vectors}]",
    "cmp rdi, gs:[{first_keeping_call}]; jae .Lsave_vectors",
    "fnstcw [rcx]; fnstsw [rcx + 2]; stmxcsr [rcx + {mxcsr}]",
    ".Lvectors_saved:",
    "ldmxcsr gs:[{default_mxcsr}]; cld",
    "mov rax, gs:[{runner_fs_base}]; wrfsbase rax",
    ".Lleave:",
    "mov rsp, gs:[{runner_stack}]",
    "mov qword ptr gs:[{registers}], 0",
    "pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx",
    "pop rax; jmp rax",
    ".Lsave_vectors:",
    "mov eax, gs:[{components}]; xor edx, edx; xsave64 [rcx]; jmp .Lvectors_saved",
    //
    "tidewater_signal:",
    "rdgsbase r8",
    "test r8, r8; jz .Lnot_a_runner",
    // The kernel leaves the alignment check as the thread had it.
    "push {plain_flags}; popfq",
    "rdfsbase rcx; push rcx",
    "mov rax, gs:[{runner_fs_base}]; wrfsbase rax",
    "call {on_signal}",
    "test al, al; jnz .Lleave",
    "pop rcx; wrfsbase rcx",
    "ret",
    ".Lnot_a_runner:",
    "cmp edi, {sigbus}; je {on_own_signal}",
    "cmp edi, {sigsegv}; je {on_own_signal}",
    "add edi, 128; mov eax, {exit_group}; syscall; ret",
    gate_return = const offset_of!(Station, gate_return),
    runner_stack = const offset_of!(Station, runner_stack),
    runner_fs_base = const offset_of!(Station, runner_fs_base),
    registers = const offset_of!(Station, registers),
    vectors = const offset_of!(Station, vectors),
    came_by_gate = const offset_of!(Station, came_by_gate),
    interrupted = const offset_of!(Station, interrupted),
    default_mxcsr = const offset_of!(Station, default_mxcsr),
    x87_control = const offset_of!(Station, x87_control),
    zeroing = const offset_of!(Station, zeroing),
    avx = const Zeroing::Avx as u8,
    marking = const offset_of!(Station, marking),
    first_keeping_call = const offset_of!(Station, first_keeping_call),
    components = const offset_of!(Station, components),
    xmm15 = const Marking::Xmm15 as u8,
    sse = const SSE_IN_USE,
    in_use = const IN_USE.start,
    default_x87_control = const DEFAULT_X87_CONTROL,
    fs_base = const offset_of!(Registers, fs_base),
    mxcsr = const MXCSR.start,
    plain_flags = const PLAIN_FLAGS,
    exit_group = const libc::SYS_exit_group,
    sigbus = const libc::SIGBUS,
    sigsegv = const libc::SIGSEGV,
    on_signal = sym on_signal,
    on_own_signal = sym on_own_signal,
);
