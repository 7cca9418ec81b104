//! A vDSO whose functions call the gate, which costs far less than the signal that a system call raises.
//!
//! It lies in the page after the gate's, in every worker. Threads keep pointers into it and are captured while they run it,
//! so it is a stored format: nothing in it may move.

use super::{Reg, Registers};
use std::arch::global_asm;
use tidewater_abi::GATE_ADDRESS;
use tidewater_model::PAGE_BYTES;

pub const ADDRESS: u64 = GATE_ADDRESS as u64 + PAGE_BYTES;
/// Plus a system call's number, it is a call at the gate.
pub(super) const FIRST_CALL: u64 = 1 << 30;

pub(super) fn image() -> &'static [u8; PAGE_BYTES as usize] {
    unsafe extern "C" {
        safe static tidewater_vdso: [u8; PAGE_BYTES as usize];
    }
    &tidewater_vdso
}

/// Turns a call at the gate into the system call that it stands for, and says whether there is one.
pub fn take_call(registers: &mut Registers) -> bool {
    let number = registers[Reg::Rdi].wrapping_sub(FIRST_CALL);
    let is_ours =
        matches!(number as i64, libc::SYS_clock_gettime | libc::SYS_gettimeofday | libc::SYS_time);
    if is_ours {
        (registers[Reg::Rax], registers[Reg::Rdi], registers[Reg::Rsi]) =
            (number, registers[Reg::Rsi], registers[Reg::Rdx]);
    }
    is_ours
}

global_asm!(
    ".pushsection .rodata.tidewater_vdso, \"a\"",
    ".globl tidewater_vdso; .hidden tidewater_vdso; .balign 8",
    "tidewater_vdso: .Lvdso:",
    // The header, of a shared object with two segments and no sections.
    ".byte 0x7f, 'E', 'L', 'F', 2, 1, 1; .zero 9; .short 3, 62; .long 1; .quad 0, 64, 0; .long 0; .short 64, 56, 2, 0, 0, 0",
    // PT_LOAD and PT_DYNAMIC.
    ".long 1, 5; .quad 0, 0, 0, {page}, {page}, {page}",
    ".long 2, 4; .rept 3; .quad .Lvdso_dynamic - .Lvdso; .endr; .quad 9 * 16, 9 * 16, 8",
    // DT_HASH, DT_STRTAB, DT_SYMTAB, DT_STRSZ, DT_SYMENT, DT_VERSYM, DT_VERDEF and DT_VERDEFNUM.
    ".Lvdso_dynamic:",
    ".quad 4, .Lvdso_hash - .Lvdso, 5, .Lvdso_names - .Lvdso, 6, .Lvdso_symbols - .Lvdso",
    ".quad 10, .Lvdso_clock_gettime - .Lvdso_names, 11, 24",
    ".quad 0x6ffffff0, .Lvdso_versions - .Lvdso, 0x6ffffffc, .Lvdso_version - .Lvdso, 0x6ffffffd, 1, 0, 0",
    ".Lvdso_symbols: .zero 24",
    ".irp name, clock_gettime, gettimeofday, time",
    ".long .Lvdso_name_\\name - .Lvdso_names; .byte 0x12, 0; .short 1; .quad .Lvdso_\\name - .Lvdso, 16",
    ".endr",
    // One bucket, whose chain has them all.
    ".Lvdso_hash: .long 1, 4, 1, 0, 2, 3, 0",
    ".Lvdso_versions: .short 0, 2, 2, 2",
    ".Lvdso_version: .short 1, 0, 2, 1; .long 0x3ae75f6, 20, 0, 1, 0",
    ".Lvdso_names: .byte 0; .asciz \"LINUX_2.6\"",
    ".irp name, clock_gettime, gettimeofday, time",
    ".Lvdso_name_\\name: .asciz \"__vdso_\\name\"",
    ".endr",
    ".Lvdso_clock_gettime: mov rdx, rsi; mov rsi, rdi; mov edi, {clock_gettime}; jmp .Lvdso - {page}",
    ".Lvdso_gettimeofday: mov rdx, rsi; mov rsi, rdi; mov edi, {gettimeofday}; jmp .Lvdso - {page}",
    ".Lvdso_time: mov rdx, rsi; mov rsi, rdi; mov edi, {time}; jmp .Lvdso - {page}",
    ".org .Lvdso + {page}",
    ".popsection",
    page = const PAGE_BYTES,
    clock_gettime = const FIRST_CALL + libc::SYS_clock_gettime as u64,
    gettimeofday = const FIRST_CALL + libc::SYS_gettimeofday as u64,
    time = const FIRST_CALL + libc::SYS_time as u64,
);
