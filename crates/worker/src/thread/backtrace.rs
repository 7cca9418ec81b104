//! Says how a thread that crashed had got there, from the unwind tables and symbols of its program and libraries.
//!
//! Invariant: the text depends only on the thread's registers and memory, so a replay repeats it.

use super::Thread;
use crate::cpu::Reg;
use crate::space::Window;
use gimli::{BaseAddresses, CfaRule, EhFrame, LittleEndian, RegisterRule, UnwindContext};
use gimli::{UnwindSection, X86_64};
use object::read::elf::ElfFile64;
use object::{Object, ObjectSection, ObjectSegment, ObjectSymbol, SymbolKind};

const MOST_FRAMES: usize = 32;

type Elf<'a> = ElfFile64<'a, object::LittleEndian>;

/// A place in the code.
#[derive(Clone, Copy)]
struct Place {
    file: &'static [u8],
    /// That of a file in the job's image.
    path: Option<&'static str>,
    /// As `addr2line` takes it.
    offset: u64,
}

/// The registers that compilers find a caller by.
#[derive(Clone, Copy)]
struct Frame {
    /// In the instruction that is running.
    place: Place,
    stack: u64,
    base: u64,
}

impl Thread {
    /// Where the thread is, in the form that `addr2line` takes.
    pub(super) fn whereabouts(&self) -> String {
        match self.locate(self.state.registers[Reg::Rip]) {
            Some(Place { offset, path, .. }) => {
                format!("at offset {offset:#x} in {}", path.unwrap_or(&self.program.job.spec.name))
            }
            None => "outside the program's code".into(),
        }
    }

    /// A line for each frame, innermost first.
    pub(super) fn backtrace(&self) -> Option<String> {
        let registers = &self.state.registers;
        let place = self.locate(registers[Reg::Rip])?;
        let innermost = Frame { place, stack: registers[Reg::Rsp], base: registers[Reg::Rbp] };
        let frames = std::iter::successors(Some(innermost), |frame| self.caller(*frame));
        let lines = frames.take(MOST_FRAMES).enumerate().map_while(|(depth, frame)| {
            Some(format!("\n{depth:4}: {:#9x} {}", frame.place.offset, frame.place.name()?))
        });
        Some(lines.collect::<String>()).filter(|lines| !lines.is_empty())
    }

    fn locate(&self, address: u64) -> Option<Place> {
        let (inputs, image) = (&self.program.files.inputs, &self.program.files.image);
        if self.executable.is_none() {
            let offset = address.wrapping_sub(self.space.image_base());
            let file = inputs.contents(inputs.program());
            return (offset < image.end).then_some(Place { file, path: None, offset });
        }
        let source = Window::source_of(self.space.windows(), address)?;
        let (path, file) = inputs.code_at(source)?;
        let in_file = source - file.as_ptr() as u64;
        let offset = Elf::parse(file).ok()?.segments().find_map(|segment| {
            let (start, len) = segment.file_range();
            in_file.checked_sub(start).filter(|&at| at < len)?.checked_add(segment.address())
        })?;
        Some(Place { file, path: Some(path), offset })
    }

    fn caller(&self, frame: Frame) -> Option<Frame> {
        let Place { file, offset, .. } = frame.place;
        let elf = Elf::parse(file).ok()?;
        let section = elf.section_by_name(".eh_frame")?;
        let (tables, mut context) =
            (EhFrame::new(section.data().ok()?, LittleEndian), UnwindContext::new());
        let bases = BaseAddresses::default().set_eh_frame(section.address());
        let row = tables
            .unwind_info_for_address(&bases, &mut context, offset, EhFrame::cie_from_offset)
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
        let place = self.locate(saved(X86_64::RA)?.wrapping_sub(1))?;
        Some(Frame { place, stack, base: saved(X86_64::RBP).unwrap_or(frame.base) })
    }
}

impl Place {
    /// `None` if the file cannot be read.
    fn name(self) -> Option<String> {
        let elf = Elf::parse(self.file).ok()?;
        // A distribution's libraries keep only the names that they export.
        let symbols = elf.symbols().chain(elf.dynamic_symbols().filter(|_| self.path.is_some()));
        let mut functions = symbols.filter(|symbol| symbol.kind() == SymbolKind::Text);
        let function = functions.find(|it| self.offset.wrapping_sub(it.address()) < it.size());
        let name = rustc_demangle::demangle(function.and_then(|it| it.name().ok()).unwrap_or("?"));
        Some(match self.path {
            Some(path) => format!("{name:#} in {path}"),
            None => format!("{name:#}"),
        })
    }
}
