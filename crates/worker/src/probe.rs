//! Finds out what this processor and this kernel can do.

use crate::kernel::{tracker::Tracker, userfault::Userfault};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use std::arch::x86_64::{__cpuid, __cpuid_count};
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use tidewater_model::Cpu;

pub(crate) const ARCH_SET_CPUID: i32 = 0x1012;
pub(crate) const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Features {
    pub cpu: Cpu,
    /// Without it, every move and checkpoint copies all of a thread's pages.
    pub dirty_tracking: bool,
    /// Whether a thread can land with pages still missing.
    pub post_copy: bool,
    /// Without it, a worker holds all of its program in memory, and only it can free its cache of inputs.
    pub userfault: bool,
    /// Without it, seccomp alone keeps a worker from the file system.
    pub landlock: bool,
    /// Set if no worker can run here at all, to what is lacking.
    pub missing: Option<&'static str>,
}

/// Probes on the first call, and remembers.
pub fn probe() -> Features {
    static FEATURES: OnceLock<Features> = OnceLock::new();
    *FEATURES.get_or_init(|| {
        let tracks = Tracker::new().is_some();
        Features {
            cpu: Cpu { kind: cpu_kind(), level: cpu_level(), can_mask: can_mask_cpuid() },
            dirty_tracking: tracks,
            post_copy: tracks,
            userfault: Userfault::for_absent_pages().is_ok(),
            landlock: has_landlock(),
            missing: missing().or_else(|| {
                hides_protected_pages().then_some(
                    "a /proc/PID/mem that reads protected pages; boot with proc_mem.force_override=always",
                )
            }),
        }
    })
}

pub(crate) fn missing() -> Option<&'static str> {
    const HWCAP2_FSGSBASE: usize = 2;
    // SAFETY: turns off what is not on, and takes no pointer.
    let dispatch = unsafe { libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, 0u64, 0u64, 0u64, 0u64) };
    if dispatch != 0 {
        Some("Syscall User Dispatch, which came with Linux 5.11")
    } else if rustix::param::linux_hwcap().1 & HWCAP2_FSGSBASE == 0 {
        Some("the FSGSBASE instructions")
    } else if !is_x86_feature_detected!("xsave") {
        Some("the XSAVE instructions")
    } else {
        None
    }
}

/// On such a kernel, a thread that has protected a page could be neither saved nor moved.
fn hides_protected_pages() -> bool {
    let Ok(memory) = std::fs::File::open("/proc/self/mem") else { return false };
    // SAFETY: replaces nothing.
    let page =
        unsafe { mmap_anonymous(std::ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE) };
    let Ok(page) = page else { return false };
    let read = memory.read_at(&mut [0], page as u64);
    // SAFETY: it was mapped just now, and nothing refers to it.
    let _ = unsafe { munmap(page, 1) };
    read.is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

fn has_landlock() -> bool {
    const ASK_VERSION: u64 = 1;
    // SAFETY: asking for the version takes no pointer.
    unsafe { libc::syscall(libc::SYS_landlock_create_ruleset, 0u64, 0u64, ASK_VERSION) > 0 }
}

/// Leaves CPUID working on the calling thread.
pub(crate) fn can_mask_cpuid() -> bool {
    // SAFETY: allows CPUID, as it already is; this fails where it could not be forbidden.
    unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1u64) == 0 }
}

/// Hashes what a program could choose its code by, and nothing that differs between cores.
fn cpu_kind() -> u64 {
    let (vendor, basic, extended) = (__cpuid(0), __cpuid(1), __cpuid(0x8000_0001));
    let (more, most, saved) = (__cpuid_count(7, 0), __cpuid_count(7, 1), __cpuid_count(0xd, 0));
    // Leaves out the bits that only describe mitigations, which microcode updates change.
    const INSTRUCTIONS_IN_EDX: u32 = 0x03c1_411c;
    let words = [
        [vendor.ebx, vendor.ecx, vendor.edx, basic.eax & !0xf],
        [basic.ecx, basic.edx, extended.ecx, extended.edx],
        [more.ebx, more.ecx, more.edx & INSTRUCTIONS_IN_EDX, most.eax],
        [saved.eax, saved.ebx, 0, 0],
    ];
    let bytes: Vec<u8> = words.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect();
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

fn cpu_level() -> u8 {
    macro_rules! has {
        ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
    }
    let levels = [
        has!("cmpxchg16b", "popcnt", "sse3", "ssse3", "sse4.1", "sse4.2"),
        has!("avx", "avx2", "bmi1", "bmi2", "f16c", "fma", "lzcnt", "movbe"),
        has!("avx512f", "avx512bw", "avx512cd", "avx512dq", "avx512vl"),
    ];
    1 + levels.iter().take_while(|&&has| has).count() as u8
}
