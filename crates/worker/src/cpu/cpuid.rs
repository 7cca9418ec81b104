//! What CPUID tells a thread, where the instruction can be made to fault.
//!
//! A job that is bound to one kind of processor sees the real one. A job whose machines differ sees
//! an imaginary one with exactly the features of an x86-64 level, which calls itself Intel whatever
//! it runs on, because glibc reads the features of known vendors only. Neither has RDRAND or RDSEED,
//! whose answers no log could repeat, so libraries turn to `getrandom`.

use super::xsave;
use crate::probe::ARCH_SET_CPUID;
use parking_lot::Mutex;
use std::arch::x86_64::{__cpuid_count, CpuidResult};
use std::collections::BTreeMap;
use std::sync::LazyLock;
use tidewater_model::{Behaviour, CpuNeed, Job};

/// What CPUID leaves in EAX, EBX, ECX and EDX. Only for a runner on which it faults.
pub fn answer(job: &Job, leaf: u32, subleaf: u32) -> [u32; 4] {
    match job.cpu {
        CpuNeed::Kind(_) if job.behaviour < Behaviour::V2 => real(leaf, subleaf),
        CpuNeed::Kind(_) => repeatable(leaf, subleaf, real(leaf, subleaf)),
        CpuNeed::Level(level) if job.behaviour < Behaviour::V4 => imaginary(level, leaf, subleaf),
        CpuNeed::Level(level) => true_to_level(level, leaf, subleaf),
    }
}

/// Hides the other instructions that depend on the core or the moment, and that cannot be logged.
fn repeatable(leaf: u32, subleaf: u32, [eax, ebx, ecx, edx]: [u32; 4]) -> [u32; 4] {
    match (leaf, subleaf) {
        // HLE and RTM; WAITPKG and RDPID.
        (7, 0) => [eax, ebx & !bits(&[4, 11]), ecx & !bits(&[5, 22]), edx],
        // MONITORX.
        (0x8000_0001, _) => [eax, ebx, ecx & !bits(&[29]), edx],
        // RDPRU.
        (0x8000_0008, _) => [eax, ebx & !bits(&[4]), ecx, edx],
        // AMD's numbers for the core and its die.
        (0x8000_001e, _) => [0, ebx & !0xff, ecx & !0xff, edx],
        (0x8000_0026, _) => [eax, ebx, ecx, 0],
        _ => [eax, ebx, ecx, edx],
    }
}

/// The processor's answers, by leaf and subleaf.
pub type Answers = BTreeMap<(u32, u32), [u32; 4]>;

static ANSWERS: Mutex<Answers> = Mutex::new(BTreeMap::new());

/// What C libraries ask as they start. A node finds that out once for all its workers, since a runner must
/// turn the faults off and on for each question, and in a virtual machine all three steps are slow.
pub fn usual_answers() -> Answers {
    static USUAL: LazyLock<Answers> = LazyLock::new(|| {
        let leaves = (0..=0x24).chain(0x8000_0000..=0x8000_0008).chain([0x8000_001d]);
        let subleaves = |leaf| match leaf {
            0xd => 0..32,
            4 | 7 | 0xb | 0x8000_001d => 0..5,
            _ => 0..1,
        };
        let questions = leaves.flat_map(|leaf| subleaves(leaf).map(move |it| (leaf, it)));
        questions.map(|(leaf, subleaf)| ((leaf, subleaf), ask(leaf, subleaf))).collect()
    });
    USUAL.clone()
}

pub fn remember(answers: Answers) {
    *ANSWERS.lock() = answers;
}

fn ask(leaf: u32, subleaf: u32) -> [u32; 4] {
    let CpuidResult { eax, ebx, ecx, edx } = __cpuid_count(leaf, subleaf);
    [eax, ebx, ecx, edx]
}

fn real(leaf: u32, subleaf: u32) -> [u32; 4] {
    const MOST_REMEMBERED: usize = 1024;
    // These have no subleaves, so callers leave anything in that register.
    let is_plain = matches!(leaf, 0..=2 | 0x8000_0000..=0x8000_0008);
    let subleaf = if is_plain { 0 } else { subleaf };
    let mut answers = ANSWERS.lock();
    if answers.len() >= MOST_REMEMBERED {
        answers.clear();
    }
    let [eax, ebx, ecx, edx] = *answers.entry((leaf, subleaf)).or_insert_with(|| {
        // SAFETY: takes no pointer, and affects only this runner.
        let allow =
            |allowed: u64| unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, allowed) };
        allow(1);
        let answer = ask(leaf, subleaf);
        allow(0);
        answer
    });
    // The core's own number goes too.
    match (leaf, subleaf) {
        (1, _) => [eax, ebx & 0xff_ffff, ecx & !(1 << 30), edx],
        (7, 0) => [eax, ebx & !(1 << 18), ecx, edx],
        (0xb | 0x1f, _) => [eax, ebx, ecx, 0],
        _ => [eax, ebx, ecx, edx],
    }
}

const fn bits(positions: &[u32]) -> u32 {
    let (mut word, mut nth) = (0, 0);
    while nth < positions.len() {
        word |= 1 << positions[nth];
        nth += 1;
    }
    word
}

/// FPU, TSC, CX8, CMOV, CLFSH, MMX, FXSR, SSE, SSE2.
const LEVEL_1_EDX: u32 = bits(&[0, 4, 8, 15, 19, 23, 24, 25, 26]);
/// SSE3, SSSE3, CX16, SSE4.1, SSE4.2, POPCNT.
const LEVEL_2_ECX: u32 = bits(&[0, 9, 13, 19, 20, 23]);
/// FMA, MOVBE, XSAVE, OSXSAVE, AVX, F16C.
const LEVEL_3_ECX: u32 = bits(&[12, 22, 26, 27, 28, 29]);
/// BMI1, AVX2, BMI2, and ERMS, which is only a hint.
const LEVEL_3_LEAF_7: u32 = bits(&[3, 5, 8, 9]);
/// AVX-512 F, DQ, CD, BW, VL.
const LEVEL_4_LEAF_7: u32 = bits(&[16, 17, 28, 30, 31]);
/// Large enough for all that any real processor saves, in any vendor's layout.
const XSAVE_BYTES: u32 = 0x4000;

/// The imaginary processor, with a model that has no more than its features, and XSAVE areas of the usual size.
fn true_to_level(level: u8, leaf: u32, subleaf: u32) -> [u32; 4] {
    /// Prescott, Nehalem, Haswell and a Skylake server. gcc chooses a function's `arch=` version by the model alone.
    const MODELS: [u32; 4] = [0xf41, 0x1_06a5, 0x3_06c3, 0x5_0654];
    const XSAVEC: u32 = 1 << 1;
    let [eax, ebx, ecx, edx] = imaginary(level, leaf, subleaf);
    match (leaf, subleaf) {
        (1, _) => [MODELS[usize::from(level.clamp(1, 4)) - 1], ebx, ecx, edx],
        (0xd, 1) if level >= 3 => [XSAVEC, XSAVE_BYTES, 0, 0],
        (0xd, 2..) if level >= 3 => xsave::describe(subleaf),
        _ => [eax, ebx, ecx, edx],
    }
}

fn imaginary(level: u8, leaf: u32, subleaf: u32) -> [u32; 4] {
    let from = |least: u8, value: u32| if level >= least { value } else { 0 };
    let word = |text: &[u8; 4]| u32::from_le_bytes(*text);
    match (leaf, subleaf) {
        (0, _) => [0xd, word(b"Genu"), word(b"ntel"), word(b"ineI")],
        // A Skylake server with 64-byte lines.
        (1, _) => [0x5_0654, 0x800, from(2, LEVEL_2_ECX) | from(3, LEVEL_3_ECX), LEVEL_1_EDX],
        // "Leaf 4 describes the caches."
        (2, _) => [0xff01, 0, 0, 0],
        (4, 0) => cache(1, 1, 32 << 10),
        (4, 1) => cache(1, 2, 32 << 10),
        (4, 2) => cache(2, 3, 1 << 20),
        (4, 3) => cache(3, 3, 16 << 20),
        (7, 0) => [0, from(3, LEVEL_3_LEAF_7) | from(4, LEVEL_4_LEAF_7), 0, 0],
        (0xd, 0) => {
            [xsave::components(level) as u32, from(3, XSAVE_BYTES), from(3, XSAVE_BYTES), 0]
        }
        (0x8000_0000, _) => [0x8000_0001, 0, 0, 0],
        // LAHF and LZCNT; SYSCALL, NX and long mode.
        (0x8000_0001, _) => [0, 0, from(2, 1) | from(3, 1 << 5), bits(&[11, 20, 29])],
        _ => [0; 4],
    }
}

fn cache(level: u32, kind: u32, bytes: u32) -> [u32; 4] {
    const WAYS: u32 = 8;
    const LINE_BYTES: u32 = 64;
    let sets = bytes / WAYS / LINE_BYTES;
    [1 << 8 | level << 5 | kind, (WAYS - 1) << 22 | (LINE_BYTES - 1), sets - 1, 0]
}
