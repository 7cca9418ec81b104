//! Finds where a member's Raft log ends, by reading etcd's write-ahead log. etcd cannot be asked:
//! it would have to run, and then it would vote. For a rebuild, also marks that log committed.
//!
//! ```text
//! frame:  | length:7, flag and padding:1, little-endian | Record, in protobuf | padding |
//! ```
//!
//! Each record has a checksum of its data and all data before. A torn record ends the log.

use super::admission::Position;
use bytes::{Buf, Bytes};
use prost::Message;
use std::fs;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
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
struct Metadata {
    #[prost(uint64, tag = "1")]
    member: u64,
}

#[derive(Message)]
struct State {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}

/// With no kind given, it adds or promotes a voter.
#[derive(Message)]
struct MembershipChange {
    #[prost(uint64, tag = "3")]
    member: u64,
    #[prost(string, tag = "4")]
    json: String,
}

#[derive(Message)]
struct Entry {
    #[prost(bool, tag = "1")]
    changes_membership: bool,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "bytes", tag = "4")]
    data: Bytes,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// What one file says, up to its first bad record.
#[derive(Default)]
struct Scan {
    /// The last entry, which replaces any at or after its index.
    entry: Option<Position>,
    snapshot: Option<Position>,
    metadata: Option<Metadata>,
    state: State,
    checksum: u32,
    good_bytes: usize,
}

/// `None` if etcd has written no log in `data_dir`.
pub(super) fn last_position(data_dir: &Path) -> io::Result<Option<Position>> {
    let mut snapshot = None;
    for file in files(data_dir)?.iter().rev() {
        let found = scan(file)?;
        // A snapshot from the leader stands for entries that this member never saw.
        snapshot = snapshot.max(found.snapshot);
        if found.entry.is_some() {
            return Ok(found.entry.max(snapshot));
        }
    }
    Ok(snapshot)
}

/// Prepares for `--force-new-cluster`, which drops the entries that a member does not know to be
/// committed, though they may have been confirmed. It also needs the member to be a voter, so the
/// log gains a promotion, which etcd ignores if it is one already. etcd must not be running.
pub(super) fn commit_everything(data_dir: &Path) -> io::Result<()> {
    let unreadable = || io::Error::new(io::ErrorKind::InvalidData, "etcd's log is unreadable");
    let last = last_position(data_dir)?.ok_or_else(unreadable)?;
    let path = files(data_dir)?.pop().ok_or_else(unreadable)?;
    let Scan { metadata, state, mut checksum, good_bytes, .. } = scan(&path)?;
    let member = metadata.ok_or_else(unreadable)?.member;
    let (term, index) = (state.term.max(last.term), last.index + 1);
    let json = format!(r#"{{"id":{member},"isPromote":true}}"#);
    let data = MembershipChange { member, json }.encode_to_vec().into();
    let promotion = Entry { changes_membership: true, term, index, data };
    let state = State { term, commit: index, ..state };

    let mut tail = Vec::new();
    for (kind, data) in [(ENTRY, promotion.encode_to_vec()), (STATE, state.encode_to_vec())] {
        checksum = crc32c::crc32c_append(checksum, &data);
        put_record(&mut tail, &Record { kind, checksum, data: data.into() });
    }
    let mut file = fs::File::options().append(true).open(path)?;
    file.set_len(good_bytes as u64)?;
    file.write_all(&tail)?;
    file.sync_all()
}

/// Oldest first.
fn files(data_dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = match fs::read_dir(data_dir.join("member/wal")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        listing => listing?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?,
    };
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    Ok(files)
}

/// Reads no further than the records go: etcd makes each file 64 MB long before it writes any.
fn scan(path: &Path) -> io::Result<Scan> {
    let (mut found, mut file) = (Scan::default(), BufReader::new(fs::File::open(path)?));
    while let Some((Record { kind, checksum, data }, frame_bytes)) = next_record(&mut file)? {
        if kind != CHECKSUM && checksum != crc32c::crc32c_append(found.checksum, &data) {
            break;
        }
        (found.checksum, found.good_bytes) = (checksum, found.good_bytes + frame_bytes);
        match kind {
            METADATA => found.metadata = Metadata::decode(data).ok(),
            STATE => found.state = State::decode(data).unwrap_or(found.state),
            ENTRY => {
                let entry = Entry::decode(data).ok();
                let position = entry.map(|Entry { term, index, .. }| Position { term, index });
                found.entry = position.or(found.entry);
            }
            SNAPSHOT => {
                let snapshot = Snapshot::decode(data).ok();
                let position = snapshot.map(|Snapshot { term, index }| Position { term, index });
                found.snapshot = found.snapshot.max(position);
            }
            _ => {}
        }
    }
    Ok(found)
}

fn put_record(file: &mut Vec<u8>, record: &Record) {
    let length = record.encoded_len();
    let padding = length.next_multiple_of(8) - length;
    let flag = if padding == 0 { 0 } else { 0x80 | padding as u64 };
    file.extend((flag << 56 | length as u64).to_le_bytes());
    file.extend(record.encode_to_vec());
    file.resize(file.len() + padding, 0);
}

/// The next record and the length of its frame, unless it is torn or absent.
fn next_record(file: &mut impl Read) -> io::Result<Option<(Record, usize)>> {
    let mut read = |len: usize| {
        let mut bytes = Vec::new();
        file.by_ref().take(len as u64).read_to_end(&mut bytes)?;
        io::Result::Ok((bytes.len() == len).then(|| Bytes::from(bytes)))
    };
    let Some(word) = read(8)?.map(|mut bytes| bytes.get_u64_le()) else { return Ok(None) };
    let (length, padding) = ((word << 8 >> 8) as usize, (word >> 56 & 7) as usize);
    let frame = read(length + padding)?.filter(|_| length > 0);
    let record = frame.and_then(|frame| Record::decode(frame.slice(..length)).ok());
    Ok(record.map(|record| (record, 8 + length + padding)))
}
