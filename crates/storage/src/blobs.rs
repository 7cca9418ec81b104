//! Programs and input files: immutable, and named by their BLAKE3 hash.
//!
//! Invariant: a file gets its digest as its name only once its bytes have matched that digest
//! and been synced, unless its writer waives the sync. Anything else in the folder is an interrupted write.

use crate::folder;
use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;
use tidewater_model::Digest;

const PARTIAL_PREFIX: &str = "partial-";

/// A writer syncs this often, so that a large file never builds a backlog of dirty pages for
/// other syncs on the disk to wait behind.
const SYNC_EVERY_BYTES: usize = 32 << 20;
/// Written in these pieces, a file is cached in huge pages, which speeds up threads that map it.
const PIECE_BYTES: usize = 2 << 20;
/// But every thread maps its program anew, and the kernel locks a whole piece while it visits all
/// its mappings. With 15,000 threads and one large piece, that stalled a worker for 0.4 s at a time.
const PROGRAM_PIECE_BYTES: usize = 16 << 10;
const PROGRAM_MAGIC: &[u8] = b"\x7fELF";

#[derive(Clone, Debug)]
pub struct Blobs {
    dir: PathBuf,
}

impl Blobs {
    /// Opens or creates the folder, and clears away interrupted writes.
    pub fn open(dir: impl AsRef<Path>) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        folder::create(&dir)?;
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(PARTIAL_PREFIX) {
                folder::remove(&entry.path())?;
            }
        }
        // A process may have died between a rename and its sync.
        folder::sync(&dir)?;
        Ok(Self { dir })
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.path(digest).is_file()
    }

    /// Where the blob is, or would be. The path is absolute and the file read-only.
    pub fn path(&self, digest: Digest) -> PathBuf {
        self.dir.join(digest.to_string())
    }

    /// Starts to store a blob. Several writers of one digest may race.
    pub fn writer(&self, digest: Digest) -> io::Result<BlobWriter> {
        Ok(BlobWriter {
            file: NamedTempFile::with_prefix_in(PARTIAL_PREFIX, &self.dir)?,
            piece: Vec::new(),
            is_program: false,
            blobs: self.clone(),
            digest,
            hasher: blake3::Hasher::new(),
            unsynced_bytes: 0,
            sync_failed: false,
        })
    }

    /// Up to `len` bytes from `offset`: fewer only where the blob ends.
    pub fn read(&self, digest: Digest, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.path(digest))?;
        let left = file.metadata()?.len().saturating_sub(offset);
        let mut bytes = vec![0; left.min(len as u64) as usize];
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    /// Whether the blob is here and still matches its digest. One that has rotted is removed,
    /// so that it can be fetched again.
    pub fn verify(&self, digest: Digest) -> io::Result<bool> {
        self.verify_with(digest, &mut |_| (), &|| ())
    }

    /// The same, with a call to `on_read` with each piece that the disk gives, and one to `on_rot`
    /// if the copy has rotted.
    pub fn verify_with(
        &self,
        digest: Digest,
        on_read: &mut dyn FnMut(&[u8]),
        on_rot: &dyn Fn(),
    ) -> io::Result<bool> {
        let file = match File::open(self.path(digest)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            file => file?,
        };
        let file = Watched { file, on_read };
        let sound = *blake3::Hasher::new().update_reader(file)?.finalize().as_bytes() == digest.0;
        if !sound {
            let removed = self.remove(digest);
            on_rot();
            removed?;
        }
        Ok(sound)
    }

    /// Removing a blob that is not here is no error.
    pub fn remove(&self, digest: Digest) -> io::Result<()> {
        folder::remove(&self.path(digest))
    }

    pub fn list(&self) -> io::Result<Vec<Digest>> {
        let mut digests = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            digests.extend(entry?.file_name().to_string_lossy().parse::<Digest>());
        }
        digests.sort();
        Ok(digests)
    }
}

struct Watched<'a> {
    file: File,
    on_read: &'a mut dyn FnMut(&[u8]),
}

impl Read for Watched<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|&len| (self.on_read)(&buffer[..len]))
    }
}

/// A blob on its way to disk. Dropping it unfinished leaves nothing behind.
#[derive(Debug)]
pub struct BlobWriter {
    file: NamedTempFile,
    /// At most `PIECE_BYTES`, and not written yet.
    piece: Vec<u8>,
    is_program: bool,
    blobs: Blobs,
    digest: Digest,
    hasher: blake3::Hasher,
    unsynced_bytes: usize,
    /// The kernel reports lost writes once. A second sync would succeed without them.
    sync_failed: bool,
}

impl BlobWriter {
    /// Checks the hash, and returns once the blob would survive a loss of power.
    /// Bytes that do not match the digest are an error of kind `InvalidData`.
    pub fn finish(mut self) -> io::Result<()> {
        self.complete()?;
        self.sync()?;
        self.file.persist(self.blobs.path(self.digest))?;
        folder::sync(&self.blobs.dir)
    }

    /// The same with no sync. It is for a copy that is verified after every restart, and can be fetched again.
    pub fn finish_unsynced(mut self) -> io::Result<()> {
        self.complete()?;
        Ok(self.file.persist(self.blobs.path(self.digest)).map(drop)?)
    }

    fn complete(&mut self) -> io::Result<()> {
        let found = Digest(*self.hasher.finalize().as_bytes());
        if found != self.digest {
            let (len, wanted) = (self.hasher.count(), self.digest);
            let text = format!("{len} bytes hash to {found}, not {wanted}; send the file again");
            return Err(io::Error::new(io::ErrorKind::InvalidData, text));
        }
        self.write_piece()?;
        self.file.as_file().set_permissions(Permissions::from_mode(0o444))
    }

    fn write_piece(&mut self) -> io::Result<()> {
        let is_first = self.hasher.count() == self.piece.len() as u64;
        self.is_program |= is_first && self.piece.starts_with(PROGRAM_MAGIC);
        let bytes = if self.is_program { PROGRAM_PIECE_BYTES } else { PIECE_BYTES };
        let written = self.piece.chunks(bytes).try_for_each(|part| self.file.write_all(part));
        // Part of it may have been written, so the file is spoilt.
        written.inspect_err(|_| self.sync_failed = true)?;
        self.piece.clear();
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.sync_failed {
            return Err(io::Error::other("the disk lost part of this file; send it again"));
        }
        self.unsynced_bytes = 0;
        self.file.as_file().sync_all().inspect_err(|_| self.sync_failed = true)
    }
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.sync()?;
        }
        if self.piece.len() == PIECE_BYTES {
            self.write_piece()?;
        }
        let written = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..written]);
        self.hasher.update(&bytes[..written]);
        self.unsynced_bytes += written;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store(blobs: &Blobs, named_for: &[u8], bytes: &[u8]) -> io::Result<Digest> {
        let digest = Digest(*blake3::hash(named_for).as_bytes());
        let mut writer = blobs.writer(digest)?;
        writer.write_all(bytes)?;
        writer.finish().map(|()| digest)
    }

    #[test]
    fn a_finished_blob_is_there_after_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let digest = store(&Blobs::open(dir.path()).unwrap(), b"genome", b"genome").unwrap();

        let blobs = Blobs::open(dir.path()).unwrap();
        assert_eq!(blobs.list().unwrap(), [digest]);
        assert_eq!(blobs.read(digest, 2, 100).unwrap(), b"nome");
        assert_eq!(blobs.read(digest, 50, 100).unwrap(), b"");
    }

    #[test]
    fn wrong_or_interrupted_bytes_never_get_a_name() {
        let dir = tempfile::tempdir().unwrap();
        let blobs = Blobs::open(dir.path()).unwrap();
        let error = store(&blobs, b"genome", b"gnome").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        std::mem::forget(blobs.writer(Digest([1; 32])).unwrap());

        Blobs::open(dir.path()).unwrap();
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_blob_that_has_rotted_is_found_and_removed() {
        let dir = tempfile::tempdir().unwrap();
        let blobs = Blobs::open(dir.path()).unwrap();
        let digest = store(&blobs, b"genome", b"genome").unwrap();
        assert!(blobs.verify(digest).unwrap());

        fs::remove_file(blobs.path(digest)).unwrap();
        fs::write(blobs.path(digest), b"genoms").unwrap();
        assert!(!blobs.verify(digest).unwrap());
        assert!(!blobs.has(digest));
    }
}
