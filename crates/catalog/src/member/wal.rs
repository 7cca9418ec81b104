//! Finds where a member's Raft log ends, by reading etcd's write-ahead log. etcd cannot be asked:
//! it would have to run, and then it would vote.
//!
//! ```text
//! frame:  | length:7, flag and padding:1, little-endian | Record, in protobuf | padding |
//! ```
//!
//! Each record has a checksum of its data and all data before. A torn record ends the log.

use super::admission::Position;
use bytes::{Buf, Bytes};
use prost::Message;
use std::{fs, io, path::Path};

const ENTRY: i64 = 2;
/// Starts each file, with the checksum so far.
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes = "bytes", tag = "3")]
    data: Bytes,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// `None` if etcd has written no log in `data_dir`.
pub(super) fn last_position(data_dir: &Path) -> io::Result<Option<Position>> {
    let mut files = match fs::read_dir(data_dir.join("member/wal")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        listing => listing?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?,
    };
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    let mut snapshot = None;
    for file in files.iter().rev() {
        let (last_entry, last_snapshot) = scan(fs::read(file)?.into());
        // A snapshot from the leader stands for entries that this member never saw.
        snapshot = snapshot.max(last_snapshot);
        if last_entry.is_some() {
            return Ok(last_entry.max(snapshot));
        }
    }
    Ok(snapshot)
}

/// The last entry, which replaces any at or after its index, and the newest snapshot.
fn scan(mut file: Bytes) -> (Option<Position>, Option<Position>) {
    let (mut entry, mut snapshot, mut checksum) = (None, None, 0);
    while let Some(record) = next_record(&mut file) {
        checksum = match record.kind {
            CHECKSUM => record.checksum,
            _ => crc32c::crc32c_append(checksum, &record.data),
        };
        if checksum != record.checksum {
            break;
        }
        if record.kind == ENTRY
            && let Ok(Entry { term, index }) = Entry::decode(record.data.clone())
        {
            entry = Some(Position { term, index });
        } else if record.kind == SNAPSHOT
            && let Ok(Snapshot { term, index }) = Snapshot::decode(record.data)
        {
            snapshot = snapshot.max(Some(Position { term, index }));
        }
    }
    (entry, snapshot)
}

fn next_record(file: &mut Bytes) -> Option<Record> {
    let word = file.try_get_u64_le().ok()?;
    let (length, padding) = ((word << 8 >> 8) as usize, (word >> 56 & 7) as usize);
    if length == 0 || length + padding > file.len() {
        return None;
    }
    Record::decode(file.split_to(length + padding).slice(..length)).ok()
}
