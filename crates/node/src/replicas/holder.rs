//! The node as a keeper of checkpoints and logs, its own threads' and others'. All of it blocks.
//!
//! Invariant: a write is taken only if it was meant for this very boot of this very disk. A holder
//! that has restarted may have an old disk, so it is left out until an owner has given it a fresh
//! checkpoint and the directory has recorded it anew.

use crate::Node;
use crate::replicas::access::{self, Name};
use crate::replicas::disk_watch::DiskWatch;
use crate::transfers::streams::{Committed, Deposit, Head};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::{Epoch, NodeId, PageSet, ThreadKey};
use tidewater_protocol::chain::{Append, Refusal, Save, Stamp};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::lineage::Position;
use tidewater_protocol::wire::peer::Reply;
use tidewater_sabotage::{Step, reach};
use tidewater_storage::{Checkpoint, Finished, Saving};

fn check(node: &Node, holder: Holder) -> Result<(), Refusal> {
    if (holder.disk, holder.boot) != (node.chains.disk_id(), node.spec.boot) {
        Err(Refusal::Restarted)
    } else if node.disk.is_hung() {
        Err(Refusal::Disk("the disk does not answer".into()))
    } else {
        Ok(())
    }
}

/// Cached files give way, so that the write may succeed when it is tried again. The disk is called full
/// only once there are none.
fn make_room_if_refused<'a>(
    node: &Node,
    answers: impl IntoIterator<Item = &'a mut Result<(), Refusal>>,
) {
    let refusals = answers.into_iter().filter_map(|answer| answer.as_mut().err());
    let refusals =
        Vec::from_iter(refusals.filter(|it| matches!(it, Refusal::Disk(_) | Refusal::Full)));
    if !refusals.is_empty() && !node.disk.is_hung() && node.library.make_room() {
        for refusal in refusals.into_iter().filter(|it| **it == Refusal::Full) {
            *refusal = Refusal::Disk("cached files had taken its space".into());
        }
    }
}

/// Acts on the items that are allowed, and answers the others with `refusal`.
fn act_on_allowed<T, A>(
    mut items: Vec<T>,
    allowed: Vec<bool>,
    refusal: Refusal,
    act: impl FnOnce(Vec<T>) -> Vec<Result<A, Refusal>>,
) -> Vec<Result<A, Refusal>> {
    let mut each = allowed.iter();
    items.retain(|_| each.next() == Some(&true));
    let mut answers = act(items).into_iter();
    let answer = |is: bool| is.then(|| answers.next()).flatten().unwrap_or(Err(refusal.clone()));
    allowed.into_iter().map(answer).collect()
}

/// Here and below, no `sender` is this node itself.
pub fn append(
    node: &Arc<Node>,
    sender: Option<&Name>,
    holder: Holder,
    appends: Vec<(ThreadKey, Append)>,
    seen: Position,
) -> Reply {
    let mut answers = match check(node, holder) {
        Ok(()) => {
            let chains = Vec::from_iter(appends.iter().map(|(key, _)| *key));
            let allowed = access::allow(node, sender, &chains);
            act_on_allowed(appends, allowed, Refusal::Fenced, |appends| {
                node.disk.time(|| node.rest_on(appends.iter().map(|(key, _)| key.job), seen));
                append_what_fits(node, appends)
            })
        }
        Err(refusal) => vec![Err(refusal); appends.len()],
    };
    make_room_if_refused(node, &mut answers);
    reach(Step::HolderAppended);
    Reply::Appended(answers)
}

fn append_what_fits(node: &Node, appends: Vec<(ThreadKey, Append)>) -> Vec<Result<(), Refusal>> {
    let fits = node.log_room.admit(&node.chains, &appends);
    act_on_allowed(appends, fits, Refusal::LongLog, |it| node.disk.time(|| node.chains.append(it)))
}

pub fn seal(
    node: &Arc<Node>,
    sender: Option<&Name>,
    keys: Vec<(ThreadKey, Epoch, Option<Stamp>)>,
    seen: Position,
) -> Reply {
    // Only the disk and the boot matter to the asker, whose connection is to this node by name.
    let holder =
        Holder { node: NodeId::default(), disk: node.chains.disk_id(), boot: node.spec.boot };
    let answers = match check(node, holder) {
        Ok(()) => {
            let chains = Vec::from_iter(keys.iter().map(|(key, ..)| *key));
            let allowed = access::allow(node, sender, &chains);
            let revert = |keys: Vec<(ThreadKey, _, _)>| {
                node.disk.time(|| {
                    node.rest_on(keys.iter().map(|(key, ..)| key.job), seen);
                    node.chains.revert(keys)
                })
            };
            act_on_allowed(keys, allowed, Refusal::Fenced, revert)
        }
        Err(refusal) => vec![Err(refusal); keys.len()],
    };
    Reply::Sealed(holder, answers)
}

pub fn stamps(
    node: &Node,
    holder: Holder,
    keys: &[ThreadKey],
) -> Result<Vec<Option<Stamp>>, Refusal> {
    check(node, holder).map(|()| keys.iter().map(|key| node.chains.stamp(*key)).collect())
}

/// Takes a batch of checkpoints, and syncs them together.
pub struct Intake {
    node: Arc<Node>,
    open: Option<(ThreadKey, Result<Saving, Refusal>)>,
    finished: Vec<(ThreadKey, Finished)>,
    refused: Committed,
    /// Those that keep a checkpoint.
    keeping: BTreeMap<ThreadKey, Save>,
    seen: Position,
}

impl Intake {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            node: node.clone(),
            open: None,
            finished: Vec::new(),
            refused: Vec::new(),
            keeping: BTreeMap::new(),
            seen: Position::default(),
        }
    }

    /// `bytes` are those of `Deposit::Pages`.
    pub fn take(&mut self, deposit: &Deposit, bytes: &[u8]) {
        let node = self.node.clone();
        node.disk.time(|| match deposit {
            Deposit::Begin(key, save) => {
                self.keeping.extend(save.keep.map(|_| (*key, *save)));
                self.open = Some((*key, node.chains.begin(*key, *save)));
            }
            Deposit::Pages(pages) => self.write(|saving| saving.write(pages, bytes)),
            Deposit::Part(part) => self.write(|saving| saving.write_record(part)),
            Deposit::Finish { record, present, log_from } => match self.open.take() {
                Some((key, Ok(saving))) => self
                    .finished
                    .push((key, saving.finish(record.clone(), present.clone(), *log_from))),
                Some((key, Err(refusal))) => self.refused.push((key, Err(refusal))),
                None => {}
            },
            Deposit::Commit(seen) => (self.open, self.seen) = (None, *seen),
        })
    }

    fn write(&mut self, write: impl FnOnce(&mut Saving) -> Result<(), Refusal>) {
        if let Some((_, state)) = &mut self.open
            && let Ok(saving) = state
            && let Err(refusal) = write(saving)
        {
            *state = Err(refusal);
        }
    }

    pub fn commit(self, sender: Option<&Name>) -> Committed {
        let node = &self.node;
        let (keys, finished): (Vec<_>, Vec<_>) = self.finished.into_iter().unzip();
        let allowed = access::allow(node, sender, &keys);
        let jobs = keys.iter().zip(&allowed).filter(|(_, is)| **is).map(|(key, _)| key.job);
        node.disk.time(|| node.rest_on(jobs, self.seen));
        let commit = |finished| node.disk.time(|| node.chains.commit(finished));
        let answers = act_on_allowed(finished, allowed, Refusal::Fenced, commit);
        if answers.iter().any(Result::is_ok) {
            super::disk_probe::measure_space(node);
        }
        let committed = keys.into_iter().zip(answers).chain(self.refused);
        let mut committed = Committed::from_iter(committed);
        for (key, answer) in committed.iter_mut().filter(|it| it.1 == Err(Refusal::Full)) {
            if let Some(save) = self.keeping.get(key)
                && access::allow(node, sender, &[*key]) == [true]
                && node.chains.drop_outdated(*key, *save)
            {
                *answer = Err(Refusal::Disk("an outdated checkpoint had taken its space".into()));
            }
        }
        make_room_if_refused(node, committed.iter_mut().map(|(_, answer)| answer));
        committed
    }
}

/// The thread's checkpoint on this disk, if it is whole as far as is known and `is_it` agrees.
pub fn open(node: &Node, key: ThreadKey, is_it: impl FnOnce(Stamp) -> bool) -> Option<Checkpoint> {
    node.disk
        .time(|| node.chains.open_checkpoint(key))
        .ok()?
        .filter(|checkpoint| is_it(checkpoint.stamp()))
}

/// `None` if the record is corrupt. All of it is checked, since a restore acts on its first bytes.
pub fn head(disk: &DiskWatch, checkpoint: &Checkpoint) -> Option<Head> {
    let (mut first, mut record_bytes) = (None, 0);
    let mut note = |part: &[u8]| {
        first.get_or_insert_with(|| Bytes::copy_from_slice(part));
        record_bytes += part.len() as u64;
    };
    let scan = |on_progress: &dyn Fn()| {
        checkpoint.scan_record(|part| {
            on_progress();
            note(part);
        })
    };
    disk.time_steps(scan).ok()?;
    Some(Head { record: first?, record_bytes, present: checkpoint.present().clone() })
}

/// Shows `sink` the record's parts, none of them empty. Returns whether they may be believed.
pub fn scan_record(checkpoint: &Checkpoint, mut sink: impl FnMut(Bytes)) -> bool {
    let copy = |part: &[u8]| {
        if !part.is_empty() {
            sink(Bytes::copy_from_slice(part));
        }
    };
    checkpoint.scan_record(copy).is_ok()
}

/// Reads one chunk into the front of `buffer`, unless it is corrupt.
pub fn read<'a>(
    disk: &DiskWatch,
    checkpoint: &Checkpoint,
    pages: &PageSet,
    buffer: &'a mut [u8],
) -> Option<&'a [u8]> {
    let bytes = &mut buffer[..pages.bytes() as usize];
    disk.time(|| checkpoint.read(pages, bytes))
        .inspect_err(|refusal| tracing::warn!("cannot read a checkpoint: {refusal}"))
        .ok()?;
    Some(bytes)
}
