//! Shuts the worker in, before any of a tenant's code runs.
//!
//! A thread can take over its worker, so this is the real boundary. Inside it a process can use the
//! descriptors that it has, private memory, and its runners' timers. It cannot open, connect, fork
//! or execute anything, signal anyone but its own runners, or make a timer that would send it
//! SIGCONT. Anything else fails with EPERM.

use crate::cpu::INTERRUPT_SIGNAL;
use crate::file_cache::PUNCH_HOLE;
use crate::kernel::{pagemap::PAGEMAP_SCAN, userfault::WORKER_REQUESTS};
use crate::probe::ARCH_SET_CPUID;
use landlock::{ABI, Access, AccessFs, AccessNet, Ruleset, RulesetAttr, Scope};
use seccompiler::{
    BpfProgram, SeccompAction,
    SeccompCmpArgLen::{Dword, Qword},
    SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule, TargetArch, sock_filter,
};
use std::collections::BTreeMap;
use std::error::Error;
use std::os::fd::AsRawFd;

/// No kernel thread may exit by itself. Once the first has, `/proc` shows no memory for the process.
const ALWAYS_ALLOWED: [i64; 22] = [
    libc::SYS_read,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_recvmsg,
    libc::SYS_epoll_ctl,
    libc::SYS_epoll_pwait,
    libc::SYS_epoll_pwait2,
    libc::SYS_ppoll,
    libc::SYS_close,
    libc::SYS_brk,
    libc::SYS_munmap,
    libc::SYS_mremap,
    libc::SYS_mprotect,
    libc::SYS_timer_settime,
    libc::SYS_timerfd_settime,
    libc::SYS_rt_sigreturn,
    libc::SYS_restart_syscall,
    libc::SYS_sched_yield,
    libc::SYS_getrandom,
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_exit_group,
];

const ADVICE: [i32; 9] = [
    crate::kernel::MADV_GUARD_INSTALL,
    crate::kernel::MADV_GUARD_REMOVE,
    libc::MADV_DONTNEED,
    libc::MADV_FREE,
    libc::MADV_HUGEPAGE,
    libc::MADV_NOHUGEPAGE,
    libc::MADV_POPULATE_WRITE,
    libc::MADV_COLLAPSE,
    libc::MADV_COLD,
];

/// Denies the calling kernel thread, and those that it starts, every file and port, as far as the
/// kernel has Landlock.
pub fn close_file_system() -> Result<(), Box<dyn Error>> {
    let ruleset = Ruleset::default()
        .handle_access(AccessFs::from_all(ABI::V6))?
        .handle_access(AccessNet::from_all(ABI::V6))?
        .scope(Scope::from_all(ABI::V6))?;
    ruleset.create()?.restrict_self()?;
    Ok(())
}

/// Has a call at the kernel's vsyscall page raise SIGSYS, as a thread's system calls do. Only seccomp is shown those.
/// By the time of the signal the call has returned, so none that may be made again could come this way.
pub fn trap_vsyscalls() -> Result<(), Box<dyn Error>> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    const NUMBER_AT: u32 = 0;
    const CALLERS_HIGH_HALF_AT: u32 = 12;
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    // The number comes first, so that the kernel can go on remembering its verdict on every other call.
    let filter = [
        step(BPF_LD | BPF_W | BPF_ABS, NUMBER_AT, 0, 0),
        step(BPF_JMP | BPF_JEQ, libc::SYS_gettimeofday as u32, 2, 0),
        step(BPF_JMP | BPF_JEQ, libc::SYS_time as u32, 1, 0),
        step(BPF_JMP | BPF_JEQ, libc::SYS_getcpu as u32, 0, 3),
        step(BPF_LD | BPF_W | BPF_ABS, CALLERS_HIGH_HALF_AT, 0, 0),
        step(BPF_JMP | BPF_JEQ, u32::MAX, 0, 1),
        step(BPF_RET, libc::SECCOMP_RET_TRAP, 0, 0),
        // The other filter still has its say.
        step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    Ok(seccompiler::apply_filter_all_threads(&filter)?)
}

/// Filters the system calls of every kernel thread in the process.
pub fn close_system_calls(
    file_cache: &impl AsRawFd,
    ranges: Option<&impl AsRawFd>,
) -> Result<(), Box<dyn Error>> {
    let masked = |arg, mask: i32, value: i32| {
        SeccompCondition::new(
            arg,
            Dword,
            SeccompCmpOp::MaskedEq((mask as u32).into()),
            (value as u32).into(),
        )
    };
    let one_of = |arg, mask, values: &[i32]| -> Result<Vec<_>, _> {
        values.iter().map(|&value| SeccompRule::new(vec![masked(arg, mask, value)?])).collect()
    };
    // Shared and hugetlb memory would not show as the worker's own. A file may be mapped shared,
    // since the only writable ones that a worker gets are its links', which cannot grow, and its
    // cache of the job's files, which the node measures.
    let hiding = libc::MAP_SHARED | libc::MAP_HUGETLB | libc::MAP_LOCKED;
    let mut mappings = one_of(3, hiding, &[0])?;
    mappings.extend(one_of(3, -1, &[libc::MAP_SHARED])?);
    let futexes = [libc::FUTEX_WAIT, libc::FUTEX_WAKE, libc::FUTEX_WAIT_BITSET];
    let requests = WORKER_REQUESTS.into_iter().chain([PAGEMAP_SCAN]);
    let requests: Vec<_> = requests.map(|request| request as i32).collect();
    let own_runner =
        vec![masked(0, -1, std::process::id() as i32)?, masked(2, -1, INTERRUPT_SIGNAL)?];

    let mut rules: BTreeMap<_, _> = ALWAYS_ALLOWED.map(|call| (call, Vec::new())).into();
    rules.extend([
        // A negative id names another process's CPU clock.
        (libc::SYS_clock_gettime, one_of(0, i32::MIN, &[0])?),
        (libc::SYS_clock_nanosleep, one_of(0, i32::MIN, &[0])?),
        // With an address, this could connect a link's socket anew.
        (
            libc::SYS_sendto,
            vec![SeccompRule::new(vec![SeccompCondition::new(4, Qword, SeccompCmpOp::Eq, 0)?])?],
        ),
        (libc::SYS_mmap, mappings),
        (libc::SYS_madvise, one_of(2, -1, &ADVICE)?),
        (libc::SYS_fallocate, one_of(1, -1, &[PUNCH_HOLE.bits() as i32])?),
        (libc::SYS_pwrite64, one_of(0, -1, &[file_cache.as_raw_fd()])?),
        (libc::SYS_futex, one_of(1, libc::FUTEX_CMD_MASK, &futexes)?),
        (libc::SYS_ioctl, one_of(1, -1, &requests)?),
        (libc::SYS_fcntl, one_of(1, -1, &[libc::F_GETFD])?),
        (libc::SYS_arch_prctl, one_of(0, -1, &[ARCH_SET_CPUID])?),
        (libc::SYS_prctl, one_of(0, -1, &[libc::PR_SET_TSC, libc::PR_SET_THP_DISABLE])?),
        (libc::SYS_tgkill, vec![SeccompRule::new(own_runner)?]),
    ]);
    if let Some(ranges) = ranges {
        rules.insert(libc::SYS_pread64, one_of(0, -1, &[ranges.as_raw_fd()])?);
    }
    let refuse = SeccompAction::Errno(libc::EPERM as u32);
    let filter = SeccompFilter::new(rules, refuse, SeccompAction::Allow, TargetArch::x86_64)?;
    Ok(seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter)?)?)
}
