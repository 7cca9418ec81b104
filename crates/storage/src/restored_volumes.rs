//! Takes in the volumes that an operator has unpacked from backups, each archive in a folder of its own.
//!
//! Invariant: no chunk that reads back is lost, here or in an archive. Either may be the last good copy.

use crate::VolumeStore;
use std::path::Path;
use std::{fs, io};
use tidewater_protocol::chunks::{ChunkId, VolumeName, checksum};

impl VolumeStore {
    /// Empties `restored/*/volumes`. It can be repeated after a crash at any step.
    pub fn absorb(&self, restored: &Path) -> io::Result<()> {
        if !restored.try_exists()? {
            return Ok(());
        }
        for archive in fs::read_dir(restored)? {
            let dir = archive?.path().join("volumes");
            if dir.is_dir() {
                let archive = Self::open(&dir)?;
                archive
                    .names()
                    .into_iter()
                    .try_for_each(|name| self.absorb_volume(&archive, name))?;
            }
        }
        Ok(())
    }

    fn absorb_volume(&self, archive: &Self, name: VolumeName) -> io::Result<()> {
        let writer = self.writer(name)?;
        for id in name.id.chunks().map(ChunkId) {
            if self.read(name, id)?.is_none()
                && let Some(mut chunk) = archive.read(name, id)?
            {
                let checksum = checksum(&chunk);
                writer.write(id, &mut chunk, checksum)?;
            }
        }
        writer.sync()?;
        archive.delete(name)
    }
}
