//! Finds out whether a program has `rdtsc` or `rdtscp`, which must fault to be logged.
//!
//! That is dear even if neither is ever run. The runner's own clock then takes a system call, and each
//! context switch writes a control register, which takes microseconds in a virtual machine. So it is
//! done only for a program that [may read](may_be_read_by) the counter. See `journal/time-stamp-counter.md`.

use iced_x86::{Code, Decoder, DecoderOptions};
use object::elf::PF_X;
use object::read::elf::{ElfFile64, ProgramHeader};
use object::{LittleEndian, Object, ObjectSegment, ObjectSymbol, SymbolKind};

pub const RDTSC: &[u8] = &[0x0f, 0x31];
pub const RDTSCP: &[u8] = &[0x0f, 0x01, 0xf9];

/// Every program has glibc's adaptive mutex. There the counter only says how long to spin before a
/// wait, and no other OS thread runs meanwhile, so nothing can depend on it.
const HARMLESS_READERS: [&str; 2] = ["pthread_mutex_lock", "pthread_mutex_cond_lock"];

/// Whether the program's code has an instruction that reads the counter. In doubt, it has.
pub fn may_be_read_by(program: &[u8]) -> bool {
    has_reader(program).unwrap_or(true)
}

/// The opcodes also occur by chance inside other instructions, so each function that has them is decoded.
fn has_reader(program: &[u8]) -> Option<bool> {
    let elf = ElfFile64::<LittleEndian>::parse(program).ok()?;
    let mut functions =
        Vec::from_iter(elf.symbols().filter(|it| it.kind() == SymbolKind::Text && it.size() > 0));
    functions.sort_by_key(ObjectSymbol::address);
    for segment in elf.segments() {
        if segment.elf_program_header().p_flags(LittleEndian) & PF_X == 0 {
            continue;
        }
        let code = segment.data().ok()?;
        for offset in [RDTSC, RDTSCP].iter().flat_map(|it| memchr::memmem::find_iter(code, it)) {
            let address = segment.address().checked_add(offset as u64)?;
            let before = &functions[..functions.partition_point(|it| it.address() <= address)];
            let function = before.last().filter(|it| address - it.address() < it.size())?;
            let aliases = before.iter().rev().take_while(|it| it.address() == function.address());
            let mut names = aliases.filter_map(|it| it.name().ok());
            if !names.any(|name| HARMLESS_READERS.contains(&name.trim_start_matches('_')))
                && may_read(segment.data_range(function.address(), function.size()).ok()??)
            {
                return Some(true);
            }
        }
    }
    Some(false)
}

fn may_read(function: &[u8]) -> bool {
    let mut instructions = Decoder::new(64, function, DecoderOptions::NONE).into_iter();
    instructions.any(|it| matches!(it.code(), Code::Rdtsc | Code::Rdtscp | Code::INVALID))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    fn is_reader(statement: &str, flags: &[&str]) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let (source, program) = (folder.path().join("main.c"), folder.path().join("main"));
        std::fs::write(&source, format!("int main(void) {{ unsigned core; {statement}; }}"))
            .unwrap();
        let mut gcc = Command::new("gcc");
        gcc.args(["-fPIE", "-static-pie"]).args(flags).arg(source).arg("-o").arg(&program);
        assert!(gcc.status().unwrap().success());
        may_be_read_by(&std::fs::read(program).unwrap())
    }

    #[test]
    fn a_reader_is_found_with_or_without_symbols() {
        for flags in [&[][..], &["-s"]] {
            assert!(is_reader("return __builtin_ia32_rdtsc()", flags));
            assert!(is_reader("return __builtin_ia32_rdtscp(&core)", flags));
        }
    }

    #[test]
    fn a_constant_that_looks_like_the_instruction_is_no_reader() {
        assert!(!is_reader("return 0x310f", &[]));
        assert!(!is_reader(r#"__asm__("kmovd %k1, %ecx"); return 0x310f"#, &[]));
    }
}
