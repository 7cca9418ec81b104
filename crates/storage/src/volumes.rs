//! The chunks of large files, in one sparse file for each volume.
//!
//! ```text
//! volume   slot │ slot │ …                one for each of its ids
//! slot     header page │ the chunk's pages
//! header   secret: u64 │ id: u64 │ length: u64 │ checksum of the pages: u64      all little-endian
//! ```
//!
//! On a disk with larger blocks than a page, each slot is padded to whole ones, and the file's name ends with their size.
//!
//! Invariant: a read succeeds only if the whole header is right. The catalog says which slots must be whole, so
//! there is no journal. I/O bypasses the page cache.

use crate::{Block, DiskBlock, PAGE, folder, losses::Losses};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom, seek};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;
use tidewater_protocol::chunks::{
    CHUNK_BYTES, ChunkId, Runs, VOLUME_CHUNKS, VolumeId, VolumeName, checksum,
};
use tidewater_protocol::lineage::{ClusterId, Position};

const SLOT_BYTES: u64 = PAGE as u64 + CHUNK_BYTES;
/// A new buffer costs as much in page faults as filling it does.
const MOST_SPARE_BUFFERS: usize = 8;

static SPARE_BUFFERS: Mutex<Vec<Block>> = Mutex::new(Vec::new());

pub struct VolumeStore {
    dir: PathBuf,
    block: DiskBlock,
    /// Those that should be here, so that one whose file vanishes is missed.
    names: Mutex<BTreeSet<VolumeName>>,
    losses: Mutex<Losses<VolumeName>>,
}

/// Writes one volume. Nothing is durable before [`VolumeWriter::sync`].
pub struct VolumeWriter {
    name: VolumeName,
    file: File,
    block: DiskBlock,
}

/// A chunk's bytes, with room for its header before them. At first they may be another chunk's.
pub struct Chunk {
    slot: Option<Block>,
    len: usize,
}

impl VolumeStore {
    pub fn open(dir: impl AsRef<Path>) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        Ok(Self {
            names: list(&dir)?.into(),
            block: DiskBlock::of_folder(&dir)?,
            dir,
            losses: Mutex::default(),
        })
    }

    /// Those that should be here, and have no file.
    pub fn vanished(&self) -> io::Result<Vec<VolumeName>> {
        let (mut names, present) = (self.names(), list(&self.dir)?);
        names.retain(|name| !present.contains(name));
        Ok(names)
    }

    pub fn names(&self) -> Vec<VolumeName> {
        self.names.lock().iter().copied().collect()
    }

    /// The disk had lost some of this volume, which has been written again.
    pub fn note_loss(&self, name: VolumeName) {
        self.losses.lock().note(name, Instant::now());
    }

    pub fn keeps_losing_copies(&self) -> bool {
        self.losses.lock().keep_coming(Instant::now())
    }

    /// Whether so many bytes more would leave `reserve_bytes` free, or an eighth of a small disk, and
    /// `checkpoint_bytes` besides, or half of the disk. A larger checkpoint could not be replaced there anyway.
    pub fn has_room(
        &self,
        bytes: u64,
        reserve_bytes: u64,
        checkpoint_bytes: u64,
    ) -> io::Result<bool> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let disk_bytes = disk.f_blocks * disk.f_frsize;
        let reserve_bytes =
            reserve_bytes.min(disk_bytes / 8) + checkpoint_bytes.min(disk_bytes / 2);
        Ok(disk.f_bavail * disk.f_frsize >= bytes.saturating_add(reserve_bytes))
    }

    /// How many of these chunks' bytes have no space on the disk yet.
    pub fn unallocated_bytes(&self, name: VolumeName, chunks: &[(ChunkId, u32)]) -> u64 {
        let file = self.file(name, File::options().read(true)).ok();
        let is_allocated = |id, len| {
            file.as_ref().is_some_and(|(file, block)| {
                let at = offset_of(id, *block);
                seek(file, SeekFrom::Hole(at)).is_ok_and(|hole| hole >= at + PAGE as u64 + len)
            })
        };
        let chunks = chunks.iter().map(|&(id, len)| (id, u64::from(len)));
        chunks.filter(|&(id, len)| !is_allocated(id, len)).map(|(_, len)| len).sum()
    }

    pub fn writer(&self, name: VolumeName) -> io::Result<VolumeWriter> {
        self.names.lock().insert(name);
        let (file, block) = self.file(name, File::options().write(true).create(true))?;
        if file.metadata()?.len() == 0 {
            folder::sync(&self.dir)?;
        }
        Ok(VolumeWriter { name, file, block })
    }

    /// `None` if the chunk is missing or damaged. An error may pass.
    pub fn read(&self, name: VolumeName, id: ChunkId) -> io::Result<Option<Chunk>> {
        use rustix::io::Errno;
        let mut chunk = Chunk::new(0)?;
        let read = self
            .file(name, File::options().read(true))
            .and_then(|(file, block)| file.read_at(chunk.slot(), offset_of(id, block)));
        let read_bytes = match read.as_ref().map_err(Errno::from_io_error) {
            Err(Some(Errno::NOENT | Errno::IO | Errno::BADMSG | Errno::UCLEAN)) => 0,
            _ => read?,
        };
        let len = u64::from_le_bytes(chunk.slot().as_chunks().0[2]);
        chunk.len = (len as usize).min(read_bytes.saturating_sub(PAGE));
        let header = header(name, id, &chunk, checksum(&chunk));
        Ok((read_bytes > PAGE && chunk.slot().starts_with(&header)).then_some(chunk))
    }

    /// Frees every slot before `below` that is not among `chunks`. Returns one of those, if it is plainly missing.
    pub fn trim(
        &self,
        name: VolumeName,
        chunks: &Runs<u32>,
        below: ChunkId,
    ) -> io::Result<Option<ChunkId>> {
        let last = chunks.last_range_value().map(|(run, _)| ChunkId(run.end - 1));
        let (file, block) = match self.file(name, File::options().write(true)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(last),
            file => file?,
        };
        for gap in chunks.gaps(&(name.id.chunks().start..below.0)) {
            let (offset, len) =
                (offset_of(ChunkId(gap.start), block), (gap.end - gap.start) * slot_spacing(block));
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            if let Err(error) = rustix::fs::fallocate(&file, flags, offset, len) {
                tracing::debug!(%error, "could not return a volume's space to the filesystem");
            }
        }
        let len = file.metadata()?.len();
        Ok(last.filter(|&last| len <= offset_of(last, block)))
    }

    pub fn delete(&self, name: VolumeName) -> io::Result<()> {
        self.names.lock().remove(&name);
        folder::remove(&self.find(name).0).inspect_err(|_| _ = self.names.lock().insert(name))
    }

    fn file(
        &self,
        name: VolumeName,
        options: &mut fs::OpenOptions,
    ) -> io::Result<(File, DiskBlock)> {
        let (path, block) = self.find(name);
        let file = options.mode(0o600).open(path)?;
        // The heap has warned of a filesystem that cannot.
        let _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT);
        Ok((file, block))
    }

    /// Where the volume's file is, or would be made. One that was made on another disk keeps its layout.
    fn find(&self, VolumeName { id, secret, opened_at: at }: VolumeName) -> (PathBuf, DiskBlock) {
        let words = [id.0, secret, at.cluster.0, at.term, at.nonce, at.batch];
        let path = self.dir.join(words.map(|word| format!("{word:x}")).join("-"));
        let place = |block: DiskBlock| match block {
            DiskBlock::PAGE => (path.clone(), block),
            block => (path.with_extension(block.bytes().to_string()), block),
        };
        let mut places = [self.block].into_iter().chain(DiskBlock::ALL).map(place);
        places.find(|it| it.0.exists()).unwrap_or_else(|| place(self.block))
    }
}

/// Makes the folder if there is none.
fn list(dir: &Path) -> io::Result<BTreeSet<VolumeName>> {
    if !dir.try_exists()? {
        folder::create(dir)?;
    }
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(dir)? {
        names.extend(entry?.file_name().to_str().and_then(parse_name));
    }
    Ok(names)
}

fn parse_name(text: &str) -> Option<VolumeName> {
    let is_block = |it: &str| it.parse().ok().and_then(DiskBlock::of_bytes).is_some();
    let text = text.split_once('.').filter(|it| is_block(it.1)).map_or(text, |it| it.0);
    let words = text.split('-').map(|word| u64::from_str_radix(word, 16).ok());
    let [id, secret, cluster, term, nonce, batch] = *words.collect::<Option<Vec<_>>>()? else {
        return None;
    };
    let opened_at = Position { cluster: ClusterId(cluster), term, nonce, batch };
    Some(VolumeName { id: VolumeId(id), secret, opened_at })
}

fn slot_spacing(block: DiskBlock) -> u64 {
    SLOT_BYTES.next_multiple_of(block.bytes())
}

fn offset_of(id: ChunkId, block: DiskBlock) -> u64 {
    id.0 % VOLUME_CHUNKS * slot_spacing(block)
}

fn header(name: VolumeName, id: ChunkId, bytes: &[u8], checksum: u64) -> Vec<u8> {
    [name.secret, id.0, bytes.len() as u64, checksum].map(u64::to_le_bytes).concat()
}

impl VolumeWriter {
    /// `checksum` is the sender's, so bytes that were damaged on their way do not read back.
    pub fn write(&self, id: ChunkId, chunk: &mut Chunk, checksum: u64) -> io::Result<()> {
        let (mut header, len) = (header(self.name, id, chunk, checksum), chunk.len);
        header.resize(PAGE, 0);
        chunk.slot()[..PAGE].copy_from_slice(&header);
        self.file.write_all_at(&chunk.slot()[..PAGE + len], offset_of(id, self.block))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

impl Chunk {
    pub fn new(len: u32) -> io::Result<Self> {
        if u64::from(len) > CHUNK_BYTES || !(len as usize).is_multiple_of(PAGE) {
            return Err(io::Error::other(format!("no chunk has {len} bytes")));
        }
        let spare = SPARE_BUFFERS.lock().pop();
        let slot = spare.or_else(|| Some(Block::zeroed(SLOT_BYTES as usize)));
        Ok(Self { slot, len: len as usize })
    }

    /// For a queue, which counts only the length. So a short chunk does not keep its whole buffer.
    pub fn into_bytes(self) -> bytes::Bytes {
        match self.len as u64 >= CHUNK_BYTES / 2 {
            true => bytes::Bytes::from_owner(self),
            false => bytes::Bytes::copy_from_slice(&self),
        }
    }

    pub fn free_spare_buffers() {
        SPARE_BUFFERS.lock().clear();
    }

    fn slot(&mut self) -> &mut [u8] {
        self.slot.as_mut().expect("taken only on drop")
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let mut spare = SPARE_BUFFERS.lock();
        let has_room = spare.len() < MOST_SPARE_BUFFERS;
        spare.extend(self.slot.take_if(|_| has_room));
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.slot.as_ref().expect("taken only on drop")[PAGE..][..self.len]
    }
}

impl DerefMut for Chunk {
    fn deref_mut(&mut self) -> &mut [u8] {
        let len = self.len;
        &mut self.slot()[PAGE..][..len]
    }
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[test]
fn a_chunk_reads_back_until_it_is_damaged_misplaced_or_trimmed() {
    let dir = tempfile::tempdir().unwrap();
    let name = VolumeName { id: VolumeId(3), secret: 7, ..VolumeName::default() };
    let ids = [0, 1, 2, 3].map(|nth| ChunkId(name.id.chunks().start + nth));
    let writer = VolumeStore::open(&dir).unwrap().writer(name).unwrap();
    for id in ids {
        let mut chunk = Chunk::new(2 * PAGE as u32).unwrap();
        chunk.fill(9);
        writer.write(id, &mut chunk, checksum(&[9; 2 * PAGE])).unwrap();
    }
    let store = VolumeStore::open(&dir).unwrap();
    assert_eq!(store.names(), [name]);
    let file = File::options().read(true).write(true).open(store.find(name).0).unwrap();
    let offset_of = |id| offset_of(id, store.block);
    let mut first_header = [0; PAGE];
    file.read_exact_at(&mut first_header, 0).unwrap();
    file.write_all_at(&first_header, offset_of(ids[1])).unwrap();
    file.write_all_at(&[8], offset_of(ids[2]) + 5000).unwrap();
    let kept = Runs::from_iter([(ids[1].0..ids[3].0 + 1, 0)]);
    assert_eq!(store.trim(name, &kept, ids[3]).unwrap(), None);

    let read = ids.map(|id| store.read(name, id).unwrap().map(|chunk| chunk.to_vec()));
    assert!(read == [None, None, None, Some(vec![9; 2 * PAGE])]);
    file.set_len(offset_of(ids[3])).unwrap();
    assert_eq!(store.trim(name, &kept, ids[3]).unwrap(), Some(ids[3]));
}

#[test]
fn a_torn_block_costs_no_earlier_chunk_and_the_file_reads_on_any_disk() {
    let (dir, block) = (tempfile::tempdir().unwrap(), DiskBlock::of_bytes(64 << 10).unwrap());
    let name = VolumeName { id: VolumeId(3), secret: 7, ..VolumeName::default() };
    let [first, second] = [0, 1].map(|nth| ChunkId(name.id.chunks().start + nth));
    let writer = VolumeStore { block, ..VolumeStore::open(&dir).unwrap() }.writer(name).unwrap();
    let mut chunk = Chunk::new(CHUNK_BYTES as u32).unwrap();
    chunk.fill(9);
    let sum = checksum(&chunk);
    writer.write(first, &mut chunk, sum).unwrap();
    let store = VolumeStore::open(&dir).unwrap();
    let (file, at) =
        (File::options().write(true).open(store.find(name).0).unwrap(), offset_of(second, block));
    file.write_all_at(&vec![0xa5; block.bytes() as usize], at - at % block.bytes()).unwrap();
    assert_eq!(store.names(), [name]);
    assert!(store.read(name, first).unwrap().is_some_and(|it| *it == *chunk));
}
