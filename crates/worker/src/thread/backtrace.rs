//! Says how a thread that crashed had got there, from its program's own unwind tables and symbols.
//!
//! Invariant: the text depends only on the thread's registers and memory, so a replay repeats it.

use super::Thread;
use crate::cpu::Reg;
use gimli::{BaseAddresses, CfaRule, EhFrame, LittleEndian, RegisterRule, UnwindContext};
use gimli::{UnwindSection, X86_64};
use object::read::elf::ElfFile64;
use object::{Object, ObjectSection, ObjectSymbol, SymbolKind};

const MOST_FRAMES: usize = 32;

type Elf<'a> = ElfFile64<'a, object::LittleEndian>;

/// The registers that compilers find a caller by.
#[derive(Clone, Copy)]
struct Frame {
    /// In the instruction that is running, counted from the start of the image.
    offset: u64,
    stack: u64,
    base: u64,
}

impl Thread {
    /// A line for each frame, innermost first. Its offset is what `addr2line` takes.
    pub(super) fn backtrace(&self) -> Option<String> {
        let (inputs, registers) = (&self.program.files.inputs, &self.state.registers);
        let elf = Elf::parse(inputs.contents(inputs.program())).ok()?;
        let innermost = Frame {
            offset: registers[Reg::Rip].wrapping_sub(self.space.image_base()),
            stack: registers[Reg::Rsp],
            base: registers[Reg::Rbp],
        };
        let frames = std::iter::successors(Some(innermost), |frame| self.caller(&elf, *frame));
        let frames = frames.take_while(|frame| frame.offset < self.program.files.image.end);
        let lines = frames.take(MOST_FRAMES).enumerate().map(|(depth, Frame { offset, .. })| {
            format!("\n{depth:4}: {offset:#9x} {}", name_at(&elf, offset).unwrap_or("?".into()))
        });
        Some(lines.collect::<String>()).filter(|lines| !lines.is_empty())
    }

    fn caller(&self, elf: &Elf, frame: Frame) -> Option<Frame> {
        let section = elf.section_by_name(".eh_frame")?;
        let (tables, mut context) =
            (EhFrame::new(section.data().ok()?, LittleEndian), UnwindContext::new());
        let bases = BaseAddresses::default().set_eh_frame(section.address());
        let row = tables
            .unwind_info_for_address(&bases, &mut context, frame.offset, EhFrame::cie_from_offset)
            .ok()?;
        let stack = match *row.cfa() {
            CfaRule::RegisterAndOffset { register: X86_64::RSP, offset } => {
                frame.stack.wrapping_add_signed(offset)
            }
            CfaRule::RegisterAndOffset { register: X86_64::RBP, offset } => {
                frame.base.wrapping_add_signed(offset)
            }
            _ => return None,
        };
        let saved = |register| match row.register(register) {
            RegisterRule::Offset(offset) => {
                self.space.words(stack.wrapping_add_signed(offset)).ok().map(|[word]| word)
            }
            _ => None,
        };
        // A return address may lie just past the end of a function that never returns.
        let offset = saved(X86_64::RA)?.wrapping_sub(self.space.image_base() + 1);
        Some(Frame { offset, stack, base: saved(X86_64::RBP).unwrap_or(frame.base) })
    }
}

fn name_at(elf: &Elf, offset: u64) -> Option<String> {
    let mut functions = elf.symbols().filter(|symbol| symbol.kind() == SymbolKind::Text);
    let function = functions.find(|it| offset.wrapping_sub(it.address()) < it.size())?;
    Some(format!("{:#}", rustc_demangle::demangle(function.name().ok()?)))
}
