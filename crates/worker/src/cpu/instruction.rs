//! Decodes just enough of the instructions that waiting loops are made of to say what they can change, and two of XSAVE's.
//!
//! Invariant: an instruction that has a footprint depends on nothing but registers and memory. It changes
//! only registers, the word below the stack pointer, and the bytes at its one memory operand.

use super::{Reg, Registers};

pub const LONGEST_BYTES: u64 = 15;
/// An AVX operand, and the immediate value that may lie between a displacement and the next instruction.
const OPERAND_BYTES: u64 = 32 + 4;
/// Where the kernel's signal frame has each register, by its number in an instruction.
const PLACES: [usize; 16] = [13, 14, 12, 11, 15, 10, 9, 8, 0, 1, 2, 3, 4, 5, 6, 7];

/// The memory that the instruction at the start of `code` can change, as addresses and lengths.
/// `None` if it is not accepted.
pub fn footprint(code: &[u8], registers: &Registers) -> Option<[(u64, u64); 2]> {
    let mut rest = code.iter().copied();
    let (mut segment, mut first) = (0, rest.next()?);
    while let 0x2e | 0x3e | 0x64 | 0x66 | 0xf0 | 0xf2 | 0xf3 = first {
        segment = if first == 0x64 { registers.fs_base } else { segment };
        first = rest.next()?;
    }
    let mut rex = 0;
    if let 0x40..=0x4f = first {
        (rex, first) = (first, rest.next()?);
    }
    let has_operand = match first {
        0x0f => two_byte(rest.next()?)?,
        0xc5 => rest.nth(1).filter(|&opcode| is_vector(opcode)).is_some().then_some(true)?,
        0xc4 => {
            let (extension, opcode) = (rest.next()?, rest.nth(1)?);
            rex = !extension >> 5;
            (extension & 0x1f == 1 && is_vector(opcode)).then_some(true)?
        }
        // The others of these two groups begin and abort transactions.
        0xc6 | 0xc7 => (rest.clone().next()? & 0x38 == 0).then_some(true)?,
        opcode => one_byte(opcode)?,
    };
    let stack = (registers[Reg::Rsp].wrapping_sub(8), 8);
    if !has_operand || rest.clone().next()? >= 0xc0 {
        return Some([stack, (0, 0)]);
    }
    let offset = code.len() - rest.len();
    let (address, _) = address(&code[offset..], offset as u64, rex, registers)?;
    Some([stack, (segment.wrapping_add(address), OPERAND_BYTES)])
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Xsave {
    SaveCompactly,
    Restore,
}

/// If `code` starts with `xsavec` or `xrstor`: which, the address of its area, and its own length.
pub fn xsave(code: &[u8], registers: &Registers) -> Option<(Xsave, u64, u64)> {
    let (segment, rest) =
        code.strip_prefix(&[0x64]).map_or((0, code), |it| (registers.fs_base, it));
    let (rex, rest) = match rest {
        [rex @ 0x40..=0x4f, rest @ ..] => (*rex, rest),
        _ => (0, rest),
    };
    let kind = match rest {
        [0x0f, 0xc7, form @ ..0xc0, ..] if form >> 3 & 7 == 4 => Xsave::SaveCompactly,
        [0x0f, 0xae, form @ ..0xc0, ..] if form >> 3 & 7 == 5 => Xsave::Restore,
        _ => return None,
    };
    let offset = (code.len() - rest.len() + 2) as u64;
    let (address, len) = address(&rest[2..], offset, rex, registers)?;
    Some((kind, segment.wrapping_add(address), offset + len))
}

/// Whether a ModR/M byte follows the opcode, if that is accepted.
fn one_byte(opcode: u8) -> Option<bool> {
    match opcode {
        // Arithmetic, logic and comparison.
        0x00..=0x3f if opcode & 7 < 6 => Some(opcode & 7 < 4),
        0x63 | 0x69 | 0x6b | 0x80 | 0x81 | 0x83..=0x8b | 0x8d => Some(true),
        0xc0 | 0xc1 | 0xd0..=0xd3 | 0xf6 | 0xf7 | 0xfe | 0xff => Some(true),
        // The stack, jumps, `pause`, and constants.
        0x50..=0x5f | 0x68 | 0x6a | 0x70..=0x7f | 0x90..=0x99 | 0xa8 | 0xa9 => Some(false),
        0xb0..=0xbf | 0xc3 | 0xc9 | 0xe8 | 0xe9 | 0xeb => Some(false),
        _ => None,
    }
}

fn two_byte(opcode: u8) -> Option<bool> {
    match opcode {
        0x80..=0x8f => Some(false),
        // Hints, conditional moves and flags.
        0x18 | 0x1e | 0x1f | 0x40..=0x4f | 0x90..=0x9f => Some(true),
        // Bit tests, products, atomic exchanges and widening moves.
        0xa3 | 0xaf | 0xb0 | 0xb1 | 0xb6 | 0xb7 | 0xba | 0xbe | 0xbf | 0xc0 | 0xc1 => Some(true),
        _ => is_vector(opcode).then_some(true),
    }
}

/// Moves, conversions, comparisons and logic.
fn is_vector(opcode: u8) -> bool {
    matches!(opcode, 0x10 | 0x11 | 0x28..=0x2a | 0x2c..=0x2f | 0x54..=0x57 | 0x5a)
        || matches!(opcode, 0x6e | 0x6f | 0x7e | 0x7f | 0xd6 | 0xef)
}

/// `operand` starts with the ModR/M byte, which is `offset` bytes into the instruction. Also gives its length.
fn address(operand: &[u8], offset: u64, rex: u8, registers: &Registers) -> Option<(u64, u64)> {
    let register = |number: u8| registers.general()[PLACES[usize::from(number)]];
    let (&form, mut rest) = operand.split_first()?;
    let (mode, mut base, mut scaled) = (form >> 6, form & 7, 0);
    if base == 4 {
        let (&sib, after) = rest.split_first()?;
        let index = sib >> 3 & 7 | (rex & 2) << 2;
        scaled = if index == 4 { 0 } else { register(index) << (sib >> 6) };
        (base, rest) = (sib & 7, after);
    }
    let long = || Some(i32::from_le_bytes(*rest.first_chunk()?));
    let (from, displacement) = match mode {
        0 if form & 7 == 5 => (registers[Reg::Rip] + offset + 5, long()?),
        0 if base == 5 => (0, long()?),
        0 => (register(base | (rex & 1) << 3), 0),
        1 => (register(base | (rex & 1) << 3), (*rest.first()? as i8).into()),
        _ => (register(base | (rex & 1) << 3), long()?),
    };
    let displacement_bytes = match mode {
        0 if base != 5 => 0,
        1 => 1,
        _ => 4,
    };
    let len = (operand.len() - rest.len() + displacement_bytes) as u64;
    Some((from.wrapping_add(scaled).wrapping_add_signed(displacement.into()), len))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn operand(code: &[u8]) -> Option<u64> {
        let mut registers = Registers::at_entry(0x1000, 0x2000);
        (registers[Reg::Rdi], registers[Reg::R9], registers[Reg::R10]) = (0x3000, 0x4000, 3);
        registers.fs_base = 0x5000;
        footprint(code, &registers).map(|[_, (address, _)]| address)
    }

    #[test]
    fn every_form_of_address_is_found() {
        let forms: [(&str, &[u8], u64); 8] = [
            ("pause", &[0xf3, 0x90], 0),
            ("lock decl (%rdi)", &[0xf0, 0xff, 0x0f], 0x3000),
            ("mov %eax,-4(%rsp)", &[0x89, 0x44, 0x24, 0xfc], 0x1ffc),
            ("incq 16(%rip)", &[0x48, 0xff, 0x05, 16, 0, 0, 0], 0x1017),
            ("xadd %eax,256(%r9,%r10,8)", &[0x43, 0x0f, 0xc1, 0x84, 0xd1, 0, 1, 0, 0], 0x4118),
            ("incl %fs:-8", &[0x64, 0xff, 0x04, 0x25, 0xf8, 0xff, 0xff, 0xff], 0x4ff8),
            ("vmovsd %xmm0,(%rdi)", &[0xc5, 0xfb, 0x11, 0x07], 0x3000),
            ("vmovsd %xmm0,(%r9)", &[0xc4, 0xc1, 0x7b, 0x11, 0x01], 0x4000),
        ];
        for (text, code, address) in forms {
            assert_eq!(operand(code), Some(address), "{text}");
        }
    }

    #[test]
    fn xsavec_and_xrstor_are_found_with_their_areas_and_lengths() {
        let registers = Registers::at_entry(0x1000, 0x2000);
        let forms: [(&[u8], _, u64); 4] = [
            (&[0x0f, 0xc7, 0x64, 0x24, 0x40], Xsave::SaveCompactly, 0x2040),
            (&[0x48, 0x0f, 0xc7, 0x25, 0x38, 0, 0, 0], Xsave::SaveCompactly, 0x1040),
            (&[0x0f, 0xae, 0x2c, 0x24], Xsave::Restore, 0x2000),
            (&[0x0f, 0xae, 0xac, 0x24, 0, 1, 0, 0], Xsave::Restore, 0x2100),
        ];
        for (code, kind, area) in forms {
            assert_eq!(xsave(code, &registers), Some((kind, area, code.len() as u64)));
        }
        assert_eq!(xsave(&[0x0f, 0xae, 0xe8], &registers), None, "lfence");
    }

    #[test]
    fn nothing_is_accepted_that_asks_the_machine_or_writes_elsewhere() {
        let refused: [(&str, &[u8]); 7] = [
            ("syscall", &[0x0f, 0x05]),
            ("rdtsc", &[0x0f, 0x31]),
            ("rdrand", &[0x0f, 0xc7, 0xf0]),
            ("xbegin", &[0xc7, 0xf8, 0, 0, 0, 0]),
            ("pushf", &[0x9c]),
            ("rep stos", &[0xf3, 0xaa]),
            ("bts %eax,(%rdi)", &[0x0f, 0xab, 0x07]),
        ];
        for (text, code) in refused {
            assert_eq!(operand(code), None, "{text}");
        }
    }
}
