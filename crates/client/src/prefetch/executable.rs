//! Tells what kind of executable a file is, and so what must go with it. The cluster checks it in full.

use crate::Error;
use crate::pack::ordinary_file_bytes;
use object::read::elf::{Dyn, FileHeader, ProgramHeader};
use object::{LittleEndian as LE, ReadCache, ReadRef, elf};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use tidewater_model::image::{SHEBANG_BYTES, shebang};

pub enum Executable {
    Static {
        is_fixed: bool,
    },
    /// A library names no loader.
    Dynamic {
        loader: Option<PathBuf>,
        is_fixed: bool,
    },
    Script {
        interpreter: PathBuf,
        argument: Option<String>,
    },
    Other,
}

impl Executable {
    pub fn read(path: &Path) -> Result<Self, Error> {
        ordinary_file_bytes(path)?;
        let (file, mut head) = (File::open(path).map_err(Error::file(path))?, Vec::new());
        (&file).take(SHEBANG_BYTES as u64).read_to_end(&mut head).map_err(Error::file(path))?;
        Ok(match shebang(&head) {
            Some((path, argument)) => {
                Self::Script { interpreter: path.into(), argument: argument.map(String::from) }
            }
            None if head.starts_with(&elf::ELFMAG) => {
                Self::read_elf(&ReadCache::new(file)).unwrap_or(Self::Other)
            }
            None => Self::Other,
        })
    }

    /// Whether threads can share its pages.
    pub fn is_code(&self) -> bool {
        matches!(self, Self::Static { .. } | Self::Dynamic { .. })
    }

    /// Whether it is linked at fixed addresses.
    pub fn is_fixed(&self) -> bool {
        matches!(self, Self::Static { is_fixed: true } | Self::Dynamic { is_fixed: true, .. })
    }

    fn read_elf(file: &ReadCache<File>) -> Option<Self> {
        let header = elf::FileHeader64::<LE>::parse(file).ok()?;
        let is_fixed = match (header.e_machine(LE), header.e_type(LE)) {
            (elf::EM_X86_64, elf::ET_DYN) => false,
            (elf::EM_X86_64, elf::ET_EXEC) => true,
            _ => return None,
        };
        let (mut loader, mut has_needs) = (None, false);
        for segment in header.program_headers(LE, file).ok()? {
            if let Some(path) = segment.interpreter(LE, file).ok()? {
                loader.get_or_insert(PathBuf::from(str::from_utf8(path).ok()?));
            }
            let entries = segment.dynamic(LE, file).ok()?.unwrap_or_default();
            has_needs |= entries.iter().any(|entry| entry.tag32(LE) == Some(elf::DT_NEEDED));
        }
        Some(if loader.is_some() || has_needs {
            Self::Dynamic { loader, is_fixed }
        } else {
            Self::Static { is_fixed }
        })
    }
}

/// The folders in a program's `DT_RPATH`, where the loader also looks for what its modules need.
pub fn inherited_search_path(program: &Path) -> Option<Vec<PathBuf>> {
    let folders = folders_in(program, elf::DT_RPATH)
        .filter(|_| folders_in(program, elf::DT_RUNPATH).is_none())?;
    Some(folders.into_iter().filter(|it| it.is_dir()).collect())
}

/// All the folders that it has the loader look in.
pub fn search_path(program: &Path) -> Vec<PathBuf> {
    [elf::DT_RPATH, elf::DT_RUNPATH]
        .into_iter()
        .flat_map(|tag| folders_in(program, tag))
        .flatten()
        .collect()
}

/// Whether it takes one of the functions that execute a program from a library.
pub fn may_execute_others(program: &Path) -> bool {
    const STARTS: [&str; 5] = ["execl", "execv", "popen", "posix_spawn", "system"];
    let has_one = || {
        let file = &ReadCache::new(File::open(program).ok()?);
        let sections = elf::FileHeader64::<LE>::parse(file).ok()?.sections(LE, file).ok()?;
        let symbols = sections.symbols(LE, file, elf::SHT_DYNSYM).ok()?;
        let mut names = symbols.iter().flat_map(|it| symbols.symbol_name(LE, it));
        Some(names.any(|name| STARTS.iter().any(|it| name.starts_with(it.as_bytes()))))
    };
    has_one() == Some(true)
}

/// Refuses a script whose first line an editor has spoilt in a way that no editor shows.
pub fn check_text(path: &Path) -> Result<(), Error> {
    let mut head = Vec::new();
    let file = File::open(path).map_err(Error::file(path))?;
    file.take(SHEBANG_BYTES as u64).read_to_end(&mut head).map_err(Error::file(path))?;
    let why = match shebang(&head) {
        None if head.starts_with("\u{feff}#!".as_bytes()) => {
            "it has a byte order mark (BOM) before its `#!`; save it as UTF-8 without one".into()
        }
        Some((interpreter, argument))
            if let name =
                argument.filter(|_| interpreter.ends_with("/env")).unwrap_or(interpreter)
                && name.ends_with('\r') =>
        {
            format!(
                "its `#!` line names {name:?}, since it ends as on Windows; save it with Unix line endings"
            )
        }
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!("cannot run {}: {why}", path.display())))
}

fn folders_in(program: &Path, tag: u32) -> Option<Vec<PathBuf>> {
    let real = program.canonicalize().ok()?;
    let file = &ReadCache::new(File::open(&real).ok()?);
    let segments = elf::FileHeader64::<LE>::parse(file).ok()?.program_headers(LE, file).ok()?;
    let entries = segments.iter().find_map(|it| it.dynamic(LE, file).ok()?)?;
    let value = |tag| Some(entries.iter().find(|it| it.tag32(LE) == Some(tag))?.d_val(LE));
    let offset = value(tag)?;
    let address = value(elf::DT_STRTAB)?.checked_add(offset)?;
    let list = segments.iter().filter(|it| it.p_type(LE) == elf::PT_LOAD).find_map(|it| {
        let (start, len) = it.file_range(LE);
        let inside = address.checked_sub(it.p_vaddr(LE)).filter(|it| *it < len)?;
        file.read_bytes_at_until(start.checked_add(inside)?..start.checked_add(len)?, 0).ok()
    })?;
    let origin = real.parent()?.to_str()?;
    let list = str::from_utf8(list).ok()?.replace("${ORIGIN}", origin).replace("$ORIGIN", origin);
    Some(list.split(':').map(PathBuf::from).filter(|it| it.is_absolute()).collect())
}
