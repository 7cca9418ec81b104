//! Every system call that is answered, with the level that it came in. Any other is refused with a notice.
//!
//! The list in `docs/PROGRAMS.md` is made from this. [`super::v1`] has the answers that have changed.

use super::fibres::THREAD_FLAGS;
use super::fork::{FORK, VFORK};
use super::polling::milliseconds;
use super::signals::check_set_size;
use super::{Args, USER_ID, fail};
use crate::thread::{Outcome, Stop, Thread};
use libc::{AT_EMPTY_PATH, AT_REMOVEDIR, AT_SYMLINK_NOFOLLOW, EINVAL, ENOSYS};
use syscalls::Sysno;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

pub(super) const HERE: u64 = libc::AT_FDCWD as u64;
const CREATE: i32 = libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC;

macro_rules! table {
    (
        |$thread:ident, $args:pat_param, $fx:ident|
        $($area:literal { $($level:ident $($call:ident)|+ => $answer:expr;)* })*
    ) => {
        /// The first level that answers it.
        pub(super) fn level_of(call: Sysno) -> Option<Behaviour> {
            match call {
                $($($(Sysno::$call)|+ => Some(Behaviour::$level),)*)*
                _ => None,
            }
        }

        pub(super) fn dispatch($thread: &mut Thread, call: Sysno, $args: Args, $fx: &mut Effects) -> Outcome {
            match call {
                $($($(Sysno::$call)|+ => $answer,)*)*
                _ => $thread.refuse_call(call),
            }
        }

        #[cfg(test)]
        const AREAS: &[(&str, &[Sysno])] = &[$(($area, &[$($(Sysno::$call,)+)*]),)*];
    };
}

table! {
    |t, args @ [a, b, c, d, e, f], fx|

    "memory" {
        V1 brk => t.brk(a, fx);
        V1 mmap => t.prepare_protection(c as i32, fx).and_then(|()| t.mmap(a, b, c as i32, d as i32, (e, f), fx));
        V1 mprotect => t.prepare_protection(c as i32, fx).and_then(|()| t.mprotect(a, b, c as i32, fx));
        V1 munmap => if b == 0 { fail(EINVAL) } else { t.munmap(a, b, fx) };
        V1 mremap => t.mremap(a, b, c, d as i32, fx);
        V1 madvise => t.madvise(a, b, c as i32);
        V1 msync => t.msync(a, b, c as i32);
        V1 mlock | munlock => t.note_populating(true).check_mapped(a, b);
        V2 mlock2 => if c as u32 > 1 { fail(EINVAL) } else { t.note_populating(c as u32 == 0).check_mapped(a, b) };
        V1 mlockall | munlockall => t.note_populating(true).check_mapped(0, 0);
        V2 mincore => t.mincore(a, b, c, fx);
        V2 mbind | set_mempolicy => Ok(0);
    }
    "reading and writing" {
        V1 read => t.read(a, vec![[b, c]], None, fx);
        V1 pread64 => t.read(a, vec![[b, c]], Some(d), fx);
        V1 readv => t.buffers(b, c).and_then(|list| t.read(a, list, None, fx));
        V1 preadv => t.buffers(b, c).and_then(|list| t.read(a, list, Some(d), fx));
        V2 preadv2 => t.flagged_transfer(args).and_then(|(list, at)| t.read(a, list, at, fx));
        V1 write => t.write(a, vec![[b, c]], None, fx);
        V1 pwrite64 => t.write(a, vec![[b, c]], Some(d), fx);
        V1 writev => t.buffers(b, c).and_then(|list| t.write(a, list, None, fx));
        V1 pwritev => t.buffers(b, c).and_then(|list| t.write(a, list, Some(d), fx));
        V2 pwritev2 => t.flagged_transfer(args).and_then(|(list, at)| t.write(a, list, at, fx));
        V1 sendfile => t.sendfile(args, fx);
        V1 copy_file_range => t.copy_file_range(args, fx);
        V1 splice => t.splice(args, fx);
        V2 vmsplice => t.vmsplice(args, fx);
        V1 lseek => t.lseek(a, b as i64, c as i32, fx);
        V1 truncate => t.truncate((HERE, a), b, fx);
        V1 ftruncate => t.ftruncate(a, b, fx);
        V1 fallocate => t.fallocate(a, b as i32, c, d, fx);
        V1 fsync | fdatasync => t.advise_on_file(a, true, EINVAL);
        V1 readahead => t.advise_on_file(a, true, EINVAL);
        V1 fadvise64 => t.advise_on_file(a, d as u32 <= libc::POSIX_FADV_NOREUSE as u32, libc::ESPIPE);
        V2 sync_file_range => t.advise_on_file(a, (b | c) >> 63 == 0 && d as u32 <= 7, libc::ESPIPE);
        V2 syncfs => t.usable_file(a).and(Ok(0));
        V2 sync => Ok(0);
    }
    "descriptors" {
        V1 open => t.open((HERE, a), b as i32, c, fx);
        V1 openat => t.open((a, b), c as i32, d, fx).inspect_err(|stop| t.system.additions.is_rust_starting &= !matches!(stop, Stop::Errno(_)));
        V1 creat => t.open((HERE, a), CREATE, b, fx);
        V2 memfd_create => t.memfd_create(a, b as u32);
        V1 close => t.close(a, fx);
        V2 close_range => t.close_range(a as u32, b as u32, c as u32, fx);
        V1 dup => t.duplicate(a, 0, false);
        V1 dup2 => t.dup2(a, b, fx);
        V1 dup3 => t.dup3(a, b, c as i32, fx);
        V1 fcntl => t.fcntl(a, b as i32, c, fx);
        V1 flock => t.flock(a, b as i32, fx);
        V1 ioctl => t.ioctl(a, b as u32, c);
    }
    "names" {
        V1 getcwd => t.getcwd(a, b);
        V1 chdir => t.chdir((HERE, a));
        V1 fchdir => t.fchdir(a);
        V1 getdents64 => t.getdents(a, b, c);
        V1 mkdir => t.mkdir((HERE, a), b, fx);
        V1 mkdirat => t.mkdir((a, b), c, fx);
        V1 unlink => t.unlink((HERE, a), 0, fx);
        V1 rmdir => t.unlink((HERE, a), AT_REMOVEDIR, fx);
        V1 unlinkat => t.unlink((a, b), c as i32, fx);
        V1 rename => t.rename((HERE, a), (HERE, b), fx);
        V1 renameat => t.rename((a, b), (c, d), fx);
        V2 renameat2 => t.renameat2((a, b), (c, d), e as u32, fx);
        V2 link => t.link((HERE, a), (HERE, b), 0, fx);
        V2 linkat => t.link((a, b), (c, d), e as i32, fx);
        V2 symlink => t.symlink(a, (HERE, b), fx);
        V2 symlinkat => t.symlink(a, (b, c), fx);
        V1 readlink => t.readlink((HERE, a), b, c);
        V1 readlinkat => t.readlink((a, b), c, d);
        V2 mknod => t.mknod((HERE, a), b, fx);
        V2 mknodat => t.mknod((a, b), c, fx);
    }
    "files' attributes" {
        V1 stat => t.stat((HERE, a), b, 0, fx);
        V1 lstat => t.stat((HERE, a), b, AT_SYMLINK_NOFOLLOW, fx);
        V1 fstat => t.fstat(a, b, fx);
        V1 newfstatat => t.stat((a, b), c, d as i32, fx);
        V1 statx => t.statx((a, b), c as i32, d as u32, e, fx);
        V1 statfs => t.lookup((HERE, a), 0).and_then(|node| t.statfs(&node, b));
        V1 fstatfs => t.open_file(a).map(|it| it.node.clone()).and_then(|node| t.statfs(&node, b));
        V1 access => t.access((HERE, a), b as i32, 0);
        V1 faccessat => t.access((a, b), c as i32, 0);
        V1 faccessat2 => t.access((a, b), c as i32, d as i32);
        V1 umask => t.umask(a);
        V1 chmod => t.chmod((HERE, a), b, 0, fx);
        V1 fchmodat => t.chmod((a, b), c, 0, fx);
        V2 fchmodat2 => t.chmod((a, b), c, d as i32, fx);
        V1 fchmod => t.usable_file(a).map(|it| it.node.clone()).and_then(|node| t.chmod_node(node, b, fx));
        V2 chown => t.chown((HERE, a), [b, c], 0);
        V2 lchown => t.chown((HERE, a), [b, c], AT_SYMLINK_NOFOLLOW);
        V1 fchown => t.usable_file(a).map(drop).and_then(|()| t.chown((a, 0), [b, c], AT_EMPTY_PATH));
        V2 fchownat => t.chown((a, b), [c, d], e as i32);
        V1 utimensat => t.utimensat((a, b), c, d as i32, fx);
        V2 utime => t.utime((HERE, a), b, fx);
        V2 utimes => t.utimes((HERE, a), b, fx);
        V2 futimesat => t.utimes((a, b), c, fx);
    }
    "pipes and events" {
        V2 pipe => t.pipe2(a, 0, fx);
        V2 pipe2 => t.pipe2(a, b as i32, fx);
        V2 eventfd => t.eventfd(a as u32, 0);
        V2 eventfd2 => t.eventfd(a as u32, b as i32);
        V1 poll => t.poll(a, b as u32, milliseconds(c), fx);
        V1 ppoll => t.ppoll(args, fx);
        V2 select => t.select(args, fx);
        V2 pselect6 => t.pselect(args, fx);
        V2 epoll_create => if a as i32 > 0 { t.epoll_create(0) } else { fail(EINVAL) };
        V2 epoll_create1 => t.epoll_create(a as i32);
        V2 epoll_ctl => t.epoll_ctl(a, b as i32, c, d);
        V2 epoll_wait => t.epoll_wait([a, b, c, d, 0, 0], milliseconds(d), fx);
        V2 epoll_pwait => t.epoll_wait(args, milliseconds(d), fx);
        V2 epoll_pwait2 => t.timeout(d).and_then(|timeout_ns| t.epoll_wait(args, timeout_ns, fx));
    }
    "pairs of sockets" {
        V2 socketpair => t.socketpair(a as i32, b as i32, d, fx);
        V2 sendto => t.sendto(args, fx);
        V2 recvfrom => t.recvfrom(args, fx);
        V2 shutdown => t.shutdown(a, b as i32, fx);
        V2 getsockname | getpeername => t.getsockname(a, b, c);
        V2 getsockopt => t.getsockopt(args);
    }
    "processes" {
        V1 clone => if a as i32 & THREAD_FLAGS == THREAD_FLAGS { t.start_fibre(args) } else { t.fork(args, fx) };
        V2 fork => t.fork(FORK, fx);
        V2 vfork => t.fork(VFORK, fx);
        V2 execve => t.execve((HERE, a), b, c, 0, fx);
        V2 execveat => t.execve((a, b), c, d, e as i32, fx);
        V1 exit_group => t.exit_group(a);
        V2 wait4 => t.wait4(a as i32, b, c as i32, d, fx);
        V2 waitid => t.waitid(args, fx);
        V1 getpid => Ok(t.getpid());
        V1 getppid => Ok(t.getppid());
        V2 getpgrp => t.getpgid(0);
        V2 getpgid => t.getpgid(a);
        V2 setpgid => t.setpgid(a, b as i32);
        V2 getsid => t.getsid(a);
        V2 setsid => t.setsid();
        V1 getrlimit => t.prlimit(0, a as u32, 0, b);
        V1 setrlimit => t.prlimit(0, a as u32, b, 0);
        V1 prlimit64 => t.prlimit(a, b as u32, c, d);
        V1 getpriority => t.priority(a as u32, b, None);
        V1 setpriority => t.priority(a as u32, b, Some(c as i32)).and(Ok(0));
        V1 prctl => t.prctl(a as i32, b);
    }
    "OS threads" {
        V1 exit => if t.state.process.fibres.has_siblings() { t.end_fibre() } else { t.exit_group(a) };
        V1 futex => t.futex_call(args, fx);
        V1 gettid => Ok(t.fibre_id());
        V1 set_tid_address => t.set_tid_address(a);
        V1 set_robust_list => t.set_robust_list(a);
        V1 arch_prctl => t.arch_prctl(a, b);
        V1 sched_yield => t.sched_yield();
        V1 sched_getaffinity => t.sched_getaffinity(b, c);
        V1 sched_setaffinity | sched_getscheduler => Ok(0);
        V2 sched_get_priority_min | sched_get_priority_max => Ok(0);
        V2 sched_getparam => Ok(t.space.put(b, &[0; 4]).map(|()| 0)?);
    }
    "signals" {
        V1 rt_sigaction => check_set_size(d).and_then(|()| t.sigaction(a as i32, b, c));
        V1 rt_sigprocmask => check_set_size(d).and_then(|()| t.sigprocmask(a as i32, b, c));
        V1 rt_sigpending => t.sigpending(a);
        V1 rt_sigreturn => t.sigreturn();
        V1 rt_sigsuspend => t.sigsuspend(a, b, fx);
        V1 rt_sigtimedwait => check_set_size(d).and_then(|()| t.sigtimedwait(a, b, c, fx));
        V1 sigaltstack => t.sigaltstack(a, b);
        V1 pause => t.pause(fx);
        V1 kill => t.kill(a as i32, b as i32);
        V1 tkill => t.tgkill(None, a, b as i32);
        V1 tgkill => t.tgkill(Some(a), b, c as i32);
        V2 rt_sigqueueinfo => t.sigqueueinfo(a, None, b as i32, c);
        V2 rt_tgsigqueueinfo => t.sigqueueinfo(a, Some(b), c as i32, d);
        V2 signalfd => t.signalfd(a, b, c, 0);
        V2 signalfd4 => t.signalfd(a, b, c, d as i32);
    }
    "clocks and timers" {
        V1 clock_gettime => t.clock_gettime(a as i32, b, fx).inspect(|_| t.count_clock_read());
        V1 gettimeofday => t.gettimeofday(a, b, fx).inspect(|_| t.count_clock_read());
        V1 time => t.time(a, fx).inspect(|_| t.count_clock_read());
        V1 times => t.times(a, fx).inspect(|_| t.count_clock_read());
        V1 getrusage => t.usage(a as i32, b, fx).inspect(|_| t.count_clock_read());
        V1 clock_getres => if a as i32 == -1 || a as i32 > libc::CLOCK_TAI { fail(EINVAL) } else { t.put_if_wanted(b, &[0, 1]) };
        V1 nanosleep => t.clock_nanosleep(libc::CLOCK_MONOTONIC, 0, a, b, fx);
        V1 clock_nanosleep => t.clock_nanosleep(a as i32, b as i32, c, d, fx);
        V2 alarm => t.alarm_call(a as u32, fx);
        V2 getitimer => t.itimer(a as i32, None, b, fx);
        V2 setitimer => t.itimer(a as i32, Some(b), c, fx);
        V2 timer_create => t.timer_create(a as i32, b, c);
        V2 timer_settime => t.posix_timer(a).and_then(|key| t.timer_settime(key, b as i32, c, d, fx));
        V2 timer_gettime => t.posix_timer(a).and_then(|key| t.timer_gettime(key, b, fx));
        V2 timer_getoverrun => t.timer_getoverrun(a);
        V2 timer_delete => t.posix_timer(a).and_then(|key| t.delete_timer(key));
        V2 timerfd_create => t.timerfd_create(a as i32, b as i32);
        V2 timerfd_settime => t.timer_of_descriptor(a).and_then(|key| t.timer_settime(key, b as i32, c, d, fx));
        V2 timerfd_gettime => t.timer_of_descriptor(a).and_then(|key| t.timer_gettime(key, b, fx));
    }
    "the machine and its user" {
        V1 uname => t.uname(a);
        V1 sysinfo => t.sysinfo(a);
        V1 getcpu => t.getcpu(a, b);
        V1 getrandom => if c as u32 > 7 { fail(EINVAL) } else { t.getrandom(a, b) };
        V1 getuid | geteuid | getgid | getegid => Ok(USER_ID);
        V2 getresuid | getresgid => t.put_user_ids([a, b, c]);
        V2 getgroups => Ok(0);
        V2 setuid | setgid => super::machine::keep_user(&[a]);
        V2 setreuid | setregid => super::machine::keep_user(&[a, b]);
        V2 setresuid | setresgid => super::machine::keep_user(&[a, b, c]);
    }
    "fail with no notice, since programs try them and do without" {
        V1 rseq | clone3 | membarrier => fail(ENOSYS);
        V2 pidfd_open | openat2 => fail(ENOSYS);
        V1 get_mempolicy => fail(EINVAL);
        V2 getxattr | lgetxattr | fgetxattr | listxattr | llistxattr | flistxattr => fail(libc::EOPNOTSUPP);
        V2 setxattr | lsetxattr | fsetxattr | removexattr | lremovexattr | fremovexattr => fail(libc::EOPNOTSUPP);
        V2 setsockopt => t.socket_of(a).and(fail(libc::ENOPROTOOPT));
    }
}

/// With `UPDATE_DOCS=1`, it writes the list anew.
#[test]
fn the_manual_lists_every_call() {
    const HEAD: &str = "| area | calls |\n|---|---|\n";
    let rows = AREAS.iter().map(|(area, calls)| {
        let names = Vec::from_iter(calls.iter().map(|call| call.name()));
        format!("| {area} | `{}` |", names.join(" "))
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/PROGRAMS.md");
    let (rows, manual) = (Vec::from_iter(rows).join("\n"), std::fs::read_to_string(path).unwrap());
    let (before, rest) = manual.split_once(HEAD).unwrap();
    let (listed, after) = rest.split_once("\n\n").unwrap();
    if std::env::var_os("UPDATE_DOCS").is_some() {
        return std::fs::write(path, format!("{before}{HEAD}{rows}\n\n{after}")).unwrap();
    }
    assert_eq!(listed, rows, "run this test with UPDATE_DOCS=1");
}
