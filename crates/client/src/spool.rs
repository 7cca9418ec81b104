//! Keeps any amount of output that cannot be shown yet.
//!
//! Invariant: nothing is lost. What the temporary file has no room for stays in memory.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};

/// Memory is emptied into the file whenever it has grown by this much.
const MEMORY_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Spool {
    /// The first `file_bytes` of it come before all that is in `memory`.
    file: Option<File>,
    file_bytes: u64,
    memory: Vec<u8>,
}

impl Spool {
    pub fn push(&mut self, bytes: &[u8]) {
        let steps_before = self.memory.len() / MEMORY_BYTES;
        self.memory.extend(bytes);
        if self.memory.len() / MEMORY_BYTES > steps_before && self.copy_to_file().is_ok() {
            self.file_bytes += self.memory.len() as u64;
            self.memory.clear();
        }
    }

    pub fn write_to(self, out: &mut impl Write) -> io::Result<()> {
        if let Some(mut file) = self.file {
            file.rewind()?;
            io::copy(&mut file.take(self.file_bytes), out)?;
        }
        out.write_all(&self.memory)
    }

    fn copy_to_file(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile()?),
        };
        file.seek(SeekFrom::Start(self.file_bytes))?;
        file.write_all(&self.memory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks that all comes out in order, and returns how much was in memory before that.
    fn memory_after_5_mib(mut spool: Spool) -> usize {
        let bytes = Vec::from_iter((0..5 * MEMORY_BYTES).map(|nth| (nth % 251) as u8));
        bytes.chunks(100_000).for_each(|chunk| spool.push(chunk));
        let (memory_bytes, mut out) = (spool.memory.len(), Vec::new());
        spool.write_to(&mut out).unwrap();
        assert!(out == bytes);
        memory_bytes
    }

    #[test]
    fn little_stays_in_memory() {
        assert!(memory_after_5_mib(Spool::default()) < MEMORY_BYTES);
    }

    #[test]
    fn a_full_disk_loses_nothing() {
        let full = File::options().read(true).write(true).open("/dev/full").unwrap();
        memory_after_5_mib(Spool { file: Some(full), ..Spool::default() });
    }
}
