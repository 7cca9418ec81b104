//! Stores and loads the chunks that a thread asks for, and releases those that it no longer needs.
//!
//! A thread's own garbage may be what fills the disks or its quota. So it is refused a chunk only when it has
//! been checkpointed, the garbage has been released, and there is still no room, or when that checkpoint has none.

use super::Owner;
use super::read::read_chunk;
use super::write::{Appended, Appender, Batch};
use crate::session::Session;
use std::collections::BTreeSet;
use std::mem::take;
use std::time::{Duration, Instant};
use tidewater_model::ThreadKey;
use tidewater_protocol::chunks::{
    CHUNK_BYTES, ChunkId, Copies, MOST_FLUSHES, MOST_LOADS, Releases,
};
use tidewater_protocol::wire::chunks::{
    ChunkCommand, ChunkEvent, RoomRequest, Store, VolumeOp, VolumeReply,
};
use tidewater_protocol::wire::worker::Command;
use tidewater_storage::Chunk;
use tidewater_transport::Class;
use tokio::time::sleep;

const RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// A worker is sent no more chunks while it has this much to read.
const BACKLOG_BYTES: u64 = 16 * CHUNK_BYTES;

/// Dropping it makes its tasks' results void.
#[derive(Default)]
pub struct Requests {
    /// Tells it from those before it. 0 until it has a task.
    serial: u64,
    stores: Vec<Store>,
    /// So many chunks go one at a time, since a part of a batch that was refused may fit.
    singles: usize,
    appender: Option<Box<Appender>>,
    is_storing: bool,
    /// After a refusal: the horizon up to which garbage must be released before the next try.
    reclaiming: Option<ChunkId>,
    is_releasing: bool,
    /// The storage that the thread has asked after.
    room: Option<RoomRequest>,
    /// What it still needs of the storage that is kept for it, until the leader knows.
    kept_bytes: Option<u64>,
    is_finding_room: bool,
    loads: BTreeSet<ChunkId>,
    loading: BTreeSet<ChunkId>,
    /// Where the last chunk was read from.
    last_read: Option<Box<Copies>>,
    /// When it last began to wait, or had an answer.
    served_at: Option<Instant>,
}

enum Loaded {
    From(Copies, Chunk),
    Lost,
    TryAgain,
}

impl Requests {
    pub fn is_held_up(&self) -> bool {
        !self.is_idle() && self.served_at.is_some_and(|at| at.elapsed() > LONGEST_RETRY)
    }

    fn is_idle(&self) -> bool {
        self.stores.is_empty() && self.loads.is_empty() && self.room.is_none()
    }

    pub fn take(&mut self, event: ChunkEvent) {
        if self.is_idle() {
            self.served_at = Some(Instant::now());
        }
        match event {
            ChunkEvent::Store { new, wanted } => {
                self.stores.retain(|store| wanted.contains(&store.ticket));
                self.stores.extend(new);
                self.stores.truncate(MOST_FLUSHES);
            }
            ChunkEvent::FindRoom(request) => self.room = Some(request),
            ChunkEvent::ReturnRoom { kept_bytes } => self.kept_bytes = Some(kept_bytes),
            ChunkEvent::Load { new, wanted } => {
                self.loads.extend(new);
                self.loads.retain(|chunk| wanted.contains(chunk));
            }
        }
    }

    fn awaits_release(&self, releases: &Releases) -> bool {
        self.reclaiming.is_some_and(|horizon| !releases.has_released_up_to(horizon))
    }
}

impl Session {
    pub fn serve_chunks(&mut self, key: ThreadKey, now: Instant) {
        if let Some(batch) = self.next_chunks(key) {
            self.store_chunks(key, batch);
        }
        self.load_chunks(key, now);
        self.return_storage(key);
        self.find_storage(key);
        self.release_chunks(key);
        self.continue_sweep(key);
    }

    /// Some job of the thread's tenant lacks room.
    pub fn begin_sweep(&mut self, key: ThreadKey, number: u64) {
        if let Some(thread) = self.threads.get_mut(&key) {
            thread.copy.releases.begin_sweep(number);
            self.stir(key);
        }
    }

    fn continue_sweep(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        if !thread.custody.is_settled() {
            return;
        }
        let cannot_be_saved =
            thread.copy.saving.lacks_room() || !thread.entry().may_release_chunks();
        if let Some(number) = thread.copy.releases.take_swept(cannot_be_saved) {
            let answer = async move |owner: Owner| owner.ask(VolumeOp::Swept(number)).await;
            self.work_on_chunks(key, answer, |_, _| {});
        } else if thread.copy.releases.sweep_needs_checkpoint() {
            thread.copy.saving.want(true);
        }
    }

    fn requests(&mut self, key: ThreadKey) -> &mut Requests {
        &mut self.thread(key).copy.wishes.chunks
    }

    /// Does `work` in the pool. Its result is taken only if the thread still waits for it here.
    fn work_on_chunks<T: Send + 'static>(
        &mut self,
        key: ThreadKey,
        work: impl AsyncFnOnce(Owner) -> T + Send + 'static,
        then: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let (flow, epoch) =
            (self.hosted(key.job).flow(Class::Checkpoint), self.thread(key).custody.epoch());
        let (owner, handle) =
            (Owner { node: self.node.clone(), key, epoch, flow }, self.handle.clone());
        let result = self.node.pool.run(flow, async move || work(owner).await);
        if self.requests(key).serial == 0 {
            self.requests(key).serial = self.serial();
        }
        let serial = self.requests(key).serial;
        tokio::spawn(async move {
            let result = result.await;
            handle.post(move |session| {
                if session
                    .threads
                    .get(&key)
                    .is_some_and(|it| it.copy.wishes.chunks.serial == serial)
                {
                    then(session, result);
                    session.stir(key);
                }
            });
        });
    }

    fn next_chunks(&self, key: ThreadKey) -> Option<Batch> {
        let thread = &self.threads[&key];
        let (copy, requests) = (&thread.copy, &thread.copy.wishes.chunks);
        if requests.is_storing || requests.stores.is_empty() {
            return None;
        }
        let takes_cuts = thread.entry.as_ref().is_some_and(|it| it.member_in_cuts().is_some());
        let awaits_release = requests.awaits_release(&copy.releases) && !copy.saving.lacks_room();
        let count = if requests.singles > 0 { 1 } else { requests.stores.len() };
        (takes_cuts || !awaits_release).then(|| Batch {
            stores: requests.stores[..count].to_vec(),
            thread_bytes: copy.charge_bytes,
            takes_cuts,
            awaits_release,
        })
    }

    fn store_chunks(&mut self, key: ThreadKey, batch: Batch) {
        let (tracker, requests) = (self.thread(key).copy.tracker.clone(), self.requests(key));
        let mut appender = requests.appender.take().unwrap_or_default();
        requests.is_storing = true;
        let append = async move |owner| {
            let appended = appender.append(&owner, &tracker, &batch).await;
            if matches!(appended, Appended::TryAgain) {
                sleep(LONGEST_RETRY.min(RETRY * appender.failures)).await;
                appender.failures += 1;
            }
            (appender, appended)
        };
        self.work_on_chunks(key, append, move |session, (appender, appended)| {
            let requests = session.requests(key);
            (requests.appender, requests.is_storing) = (Some(appender), false);
            session.on_appended_chunks(key, appended);
        });
    }

    fn on_appended_chunks(&mut self, key: ThreadKey, appended: Appended) {
        let Requests { stores, reclaiming, singles, .. } = self.requests(key);
        let (answers, horizon) = match appended {
            Appended::TryAgain => return,
            Appended::Stored(answers, horizon) => {
                (*reclaiming, *singles) = (None, singles.saturating_sub(1));
                (answers, horizon)
            }
            Appended::Refused(why, horizon) if take(reclaiming).is_some() => {
                (stores.iter().map(|store| (store.ticket, Err(why.clone()))).collect(), horizon)
            }
            Appended::Refused(_, horizon) => {
                (*reclaiming, *singles) = (Some(horizon), stores.len());
                (Vec::new(), horizon)
            }
        };
        stores.retain(|store| answers.iter().all(|(ticket, _)| *ticket != store.ticket));
        self.requests(key).served_at = Some(Instant::now());
        self.command(key, Command::Chunks(ChunkCommand::Stored { answers, horizon }));
    }

    fn return_storage(&mut self, key: ThreadKey) {
        let requests = self.requests(key);
        let Some(kept_bytes) = requests.kept_bytes.filter(|_| !requests.is_finding_room) else {
            return;
        };
        requests.is_finding_room = true;
        let tell = async move |owner: Owner| {
            let is_heard =
                matches!(owner.ask(VolumeOp::ReturnRoom { kept_bytes }).await, VolumeReply::Done);
            if !is_heard {
                sleep(RETRY).await;
            }
            is_heard
        };
        self.work_on_chunks(key, tell, move |session, is_heard| {
            session.requests(key).is_finding_room = false;
            session.requests(key).kept_bytes.take_if(|it| is_heard && *it == kept_bytes);
        });
    }

    fn find_storage(&mut self, key: ThreadKey) {
        let requests = self.requests(key);
        let Some(request) = requests.room.filter(|_| !requests.is_finding_room) else {
            return;
        };
        requests.is_finding_room = true;
        let ask = async move |owner: Owner| {
            let free_bytes = match owner.ask(VolumeOp::FindRoom(request)).await {
                VolumeReply::Room { free_bytes } => Some(free_bytes),
                _ => None,
            };
            // A program may ignore refusals, and the leader serves all tenants.
            if free_bytes < Some(request.wanted_bytes) {
                sleep(if free_bytes.is_some() { RETRY / 10 } else { RETRY }).await;
            }
            free_bytes
        };
        self.work_on_chunks(key, ask, move |session, free_bytes| {
            session.requests(key).is_finding_room = false;
            if let Some(free_bytes) = free_bytes {
                session.requests(key).room = None;
                session.command(key, Command::Chunks(ChunkCommand::Room { free_bytes }));
            }
        });
    }

    fn release_chunks(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        if !thread.custody.is_settled() || thread.copy.wishes.chunks.is_releasing {
            return;
        }
        if thread
            .copy
            .wishes
            .chunks
            .reclaiming
            .is_some_and(|it| !thread.copy.releases.has_captured_up_to(it))
        {
            thread.copy.saving.want(true);
        }
        let Some(needed) = thread.copy.releases.due(thread.is_checkpoint_committed()).cloned()
        else {
            return;
        };
        self.requests(key).is_releasing = true;
        let release =
            async move |owner: Owner| match owner.ask(VolumeOp::Release(needed.clone())).await {
                VolumeReply::Done => Some(needed),
                _ => {
                    sleep(RETRY).await;
                    None
                }
            };
        self.work_on_chunks(key, release, move |session, released| {
            session.requests(key).is_releasing = false;
            released.into_iter().for_each(|it| session.thread(key).copy.releases.on_released(it));
        });
    }

    fn load_chunks(&mut self, key: ThreadKey, now: Instant) {
        let Requests { loads, loading, .. } = self.requests(key);
        let due =
            Vec::from_iter(loads.difference(loading).take(MOST_LOADS - loading.len()).copied());
        for id in due {
            if self.sender(key).is_some_and(|it| it.backlog_bytes() > BACKLOG_BYTES) {
                return self.stir_at(key, now + RETRY / 10);
            }
            self.requests(key).loading.insert(id);
            let known = self.requests(key).last_read.clone().filter(|it| it.name.id == id.volume());
            let load = async move |owner| {
                let loaded = load(&owner, known.map(|it| *it), id).await;
                if matches!(loaded, Loaded::TryAgain) {
                    sleep(RETRY).await;
                }
                loaded
            };
            self.work_on_chunks(key, load, move |session, it| session.on_loaded_chunk(key, id, it));
        }
    }

    fn on_loaded_chunk(&mut self, key: ThreadKey, id: ChunkId, loaded: Loaded) {
        let requests = self.requests(key);
        requests.loading.remove(&id);
        match loaded {
            Loaded::TryAgain => requests.last_read = None,
            _ if !requests.loads.remove(&id) => {}
            Loaded::From(copies, chunk) => {
                (requests.last_read, requests.served_at) =
                    (Some(copies.into()), Some(Instant::now()));
                self.command(
                    key,
                    Command::Chunks(ChunkCommand::Loaded(id, Some(chunk.into_bytes()))),
                );
            }
            // It may only have been read ahead, and have been released since.
            Loaded::Lost => self.command(key, Command::Chunks(ChunkCommand::Loaded(id, None))),
        }
    }
}

async fn load(owner: &Owner, known: Option<Copies>, id: ChunkId) -> Loaded {
    let locate = async || match owner.ask(VolumeOp::Locate(id.volume())).await {
        VolumeReply::At(copies) => Ok(copies),
        VolumeReply::Closed => Err(Loaded::Lost),
        _ => Err(Loaded::TryAgain),
    };
    let read = async {
        let copies = match known {
            Some(copies) => copies,
            None => locate().await?,
        };
        let turn = owner.node.chunk_turns.take(owner.flow.tenant).await;
        let read = read_chunk(&owner.node, owner.flow, &copies, id).await;
        drop(turn);
        Ok(match read {
            Ok(Some(chunk)) => Loaded::From(copies, chunk),
            // The volume may have been moved.
            Ok(None) if locate().await? == copies => Loaded::Lost,
            _ => Loaded::TryAgain,
        })
    };
    read.await.unwrap_or_else(|loaded| loaded)
}
