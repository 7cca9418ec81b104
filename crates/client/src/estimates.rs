//! Finds `rcpps`, `rsqrtps` and their scalar forms, which `-ffast-math` emits. Their last bits differ between processors.

use iced_x86::{Decoder, DecoderOptions, Mnemonic};
use object::read::elf::{FileHeader, ProgramHeader};
use object::{LittleEndian as LE, ReadCache, elf};
use std::{fs::File, path::Path};

/// Decoding that starts anywhere falls into step with the real instructions within far less than this.
const LEAD_BYTES: usize = 256;

/// Whether the file is a program or a library that has one.
pub fn are_in(path: &Path) -> bool {
    let search = || {
        let file = &ReadCache::new(path.is_file().then(|| File::open(path))?.ok()?);
        let headers = elf::FileHeader64::<LE>::parse(file).ok()?.program_headers(LE, file).ok()?;
        let mut segments = headers.iter().filter(|it| it.p_flags(LE) & elf::PF_X != 0);
        Some(segments.any(|it| it.data(LE, file).is_ok_and(are_in_code)))
    };
    search().unwrap_or(false)
}

/// The opcodes also occur by chance inside other instructions, so the code before each is decoded.
fn are_in_code(code: &[u8]) -> bool {
    use Mnemonic::{Rcpps, Rcpss, Rsqrtps, Rsqrtss, Vrcpps, Vrcpss, Vrsqrtps, Vrsqrtss};
    code.windows(4).enumerate().any(|(at, bytes)| {
        let start = at.saturating_sub(LEAD_BYTES);
        matches!(bytes[3], 0x52 | 0x53)
            && matches!(bytes, [_, _, 0x0f, _] | [_, 0xc5, _, _] | [0xc4, ..])
            && Decoder::with_ip(64, &code[start..], start as u64, DecoderOptions::NONE)
                .into_iter()
                .find(|it| it.next_ip() > at as u64 + 3)
                .is_some_and(|it| {
                    matches!(
                        it.mnemonic(),
                        Rcpps | Rcpss | Rsqrtps | Rsqrtss | Vrcpps | Vrcpss | Vrsqrtps | Vrsqrtss
                    )
                })
    })
}
