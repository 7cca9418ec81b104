//! The few of etcd's v3 messages and fields that we use, by their protobuf tags.
//!
//! They are written out so that the build needs no `protoc`. A field of a `oneof` is an `Option`.

use bytes::Bytes;
use prost::Message;

pub trait Rpc: Message {
    const PATH: &str;
    type Reply: Message + Default;
}

macro_rules! rpc {
    ($($request:ty => $reply:ty, $path:literal;)*) => {$(
        impl Rpc for $request {
            const PATH: &str = concat!("/etcdserverpb.", $path);
            type Reply = $reply;
        }
    )*};
}

rpc! {
    Range => Ranged, "KV/Range";
    Txn => TxnReply, "KV/Txn";
    Compact => (), "KV/Compact";
    Alarm => Alarms, "Maintenance/Alarm";
    Defragment => (), "Maintenance/Defragment";
    Status => StatusReply, "Maintenance/Status";
    MoveLeader => (), "Maintenance/MoveLeader";
    ListMembers => Members, "Cluster/MemberList";
    AddMember => Added, "Cluster/MemberAdd";
    RemoveMember => (), "Cluster/MemberRemove";
    UpdateMember => (), "Cluster/MemberUpdate";
    PromoteMember => (), "Cluster/MemberPromote";
}

#[derive(Clone, PartialEq, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "2")]
    pub create_revision: i64,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    /// How often it has been written.
    #[prost(int64, tag = "4")]
    pub version: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

/// Without `end`, the one key.
#[derive(Clone, Message)]
pub struct Range {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub end: String,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// Lets a member answer from its own copy, which may be behind.
    #[prost(bool, tag = "7")]
    pub local: bool,
}

impl Range {
    pub fn key(key: &str) -> Self {
        Self { key: key.into(), ..Self::default() }
    }

    /// Every key that starts with `prefix`, and goes on in ASCII.
    pub fn under(prefix: &str) -> Self {
        Self { end: format!("{prefix}\x7f"), ..Self::key(prefix) }
    }

    pub fn locally(self) -> Self {
        Self { local: true, ..self }
    }
}

#[derive(Clone, Message)]
pub struct Ranged {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub pairs: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Clone, Message)]
pub struct Op {
    #[prost(message, optional, tag = "1")]
    range: Option<Range>,
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Range>,
    #[prost(message, optional, tag = "4")]
    txn: Option<Txn>,
}

impl Op {
    pub fn range(range: Range) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub fn put(key: &str, value: impl Into<Bytes>) -> Self {
        Self { put: Some(Put { key: key.into(), value: value.into() }), ..Self::default() }
    }

    /// Deletes from `key` up to but not including `end`.
    pub fn delete(key: &str, end: &str) -> Self {
        let range = Range { key: key.into(), end: end.into(), ..Range::default() };
        Self { delete: Some(range), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "4")]
    version: Option<i64>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
    #[prost(bytes = "vec", optional, tag = "7")]
    value: Option<Vec<u8>>,
}

impl Compare {
    pub fn has_version(key: &str, version: i64) -> Self {
        const VERSION: i32 = 0;
        Self { target: VERSION, key: key.into(), version: Some(version), ..Self::default() }
    }

    /// An absent key's is 0.
    fn written_at(key: &str, revision: i64) -> Self {
        const MOD_REVISION: i32 = 2;
        let mod_revision = Some(revision);
        Self { target: MOD_REVISION, key: key.into(), mod_revision, ..Self::default() }
    }

    /// An absent key has none.
    pub fn has_value(key: &str, value: &[u8]) -> Self {
        const VALUE: i32 = 3;
        Self { target: VALUE, key: key.into(), value: Some(value.into()), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    conditions: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    ops: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    otherwise: Vec<Op>,
}

impl Txn {
    pub fn always(ops: Vec<Op>) -> Self {
        Self { ops: counted(ops), ..Self::default() }
    }

    /// Does `ops` if `key` was last written at `revision`. An absent key's is 0.
    pub fn if_written_at(key: &str, revision: i64, ops: Vec<Op>) -> Self {
        Self { conditions: vec![Compare::written_at(key, revision)], ..Self::always(ops) }
    }

    /// Has a member write [`MISJUDGED`] if it refuses this write although `witness` holds. On a sound
    /// member the witness must imply the condition, and it must rest on other bytes of the database.
    pub fn witnessed_by(mut self, mut witness: Vec<Compare>) -> Self {
        if writes(&self.ops) {
            witness.push(Compare::written_at(MISJUDGED, 0));
            let ops = vec![Op::put(MISJUDGED, "")];
            let txn = Some(Self { conditions: witness, ops, otherwise: Vec::new() });
            self.otherwise.push(Op { txn, ..Op::default() });
        }
        self
    }
}

/// Only a member that has wrongly refused a write has this key. It is written once, and not counted in
/// [`WRITES`], so that member is never ahead of a sound one.
pub const MISJUDGED: &str = "tidewater/misjudged";

/// Every transaction that writes also writes this key. So its version keeps step with the member's
/// revision, and each is a check on the other.
pub const WRITES: &str = "tidewater/writes";

fn writes(ops: &[Op]) -> bool {
    ops.iter().any(|op| op.range.is_none())
}

fn counted(mut ops: Vec<Op>) -> Vec<Op> {
    if writes(&ops) {
        ops.insert(0, Op::put(WRITES, ""));
    }
    ops
}

#[derive(Clone, Message)]
pub struct TxnReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub replies: Vec<OpReply>,
}

#[derive(Clone, Message)]
pub struct Header {
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct OpReply {
    #[prost(message, optional, tag = "1")]
    pub range: Option<Ranged>,
}

/// Discards the history before `revision`.
#[derive(Clone, Message)]
pub struct Compact {
    #[prost(int64, tag = "1")]
    pub revision: i64,
    /// Waits until it is gone from the member's file.
    #[prost(bool, tag = "2")]
    pub physical: bool,
}

/// Shrinks one member's file to what is in use.
#[derive(Clone, Message)]
pub struct Defragment {}

/// The default lists the alarms.
#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(int32, tag = "1")]
    action: i32,
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(int32, tag = "3")]
    kind: i32,
}

impl Alarm {
    pub fn clear_no_space(member_id: u64) -> Self {
        const DEACTIVATE: i32 = 2;
        const NO_SPACE: i32 = 1;
        Self { action: DEACTIVATE, member_id, kind: NO_SPACE }
    }
}

#[derive(Clone, Message)]
pub struct Alarms {
    #[prost(message, repeated, tag = "2")]
    pub raised: Vec<Raised>,
}

#[derive(Clone, Message)]
pub struct Raised {
    #[prost(uint64, tag = "1")]
    pub member_id: u64,
}

#[derive(Clone, Message)]
pub struct Status {}

#[derive(Clone, Message)]
pub struct StatusReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    /// The alarms that stand, among other things.
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
}

/// Only the member that leads etcd accepts it.
#[derive(Clone, Message)]
pub struct MoveLeader {
    #[prost(uint64, tag = "1")]
    pub to: u64,
}

#[derive(Clone, Message)]
pub struct Member {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct ListMembers {
    #[prost(bool, tag = "1")]
    pub linearizable: bool,
}

#[derive(Clone, Message)]
pub struct Members {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
}

#[derive(Clone, Message)]
pub struct AddMember {
    #[prost(string, repeated, tag = "1")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "2")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct Added {
    #[prost(message, required, tag = "2")]
    pub member: Member,
    #[prost(message, repeated, tag = "3")]
    pub members: Vec<Member>,
}

#[derive(Clone, Message)]
pub struct RemoveMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct UpdateMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "2")]
    pub peer_urls: Vec<String>,
}

#[derive(Clone, Message)]
pub struct PromoteMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}
