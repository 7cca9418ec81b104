//! Carries threads' output to the controller, and tells each thread how much of it is safe.
//!
//! Invariant: tenants take turns, and one whose output is not being stored rests alone.

use crate::control::controllers::RETRY;
use crate::session::Session;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use tidewater_model::{TenantId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Mark, OutputChunk, Reply};
use tidewater_protocol::wire::worker::Command;

const REQUEST_BYTES: usize = 2 << 20;
/// One thread's part of a request, so that a flood of output holds up nobody else's.
const TURN_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct State {
    ready: BTreeSet<ThreadKey>,
    /// No queue is empty.
    turns: BTreeMap<TenantId, VecDeque<ThreadKey>>,
    last_served: Option<TenantId>,
    /// Nothing of what they last offered was stored.
    resting: BTreeSet<TenantId>,
    in_flight: bool,
}

impl State {
    fn next_turn(&mut self) -> Option<(TenantId, ThreadKey)> {
        let later = self.turns.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let tenant = *later.chain(&self.turns).find(|it| !self.resting.contains(it.0))?.0;
        let queue = self.turns.get_mut(&tenant)?;
        let key = queue.pop_front()?;
        if queue.is_empty() {
            self.turns.remove(&tenant);
        }
        self.last_served = Some(tenant);
        self.ready.remove(&key);
        Some((tenant, key))
    }
}

/// One thread's output that is not yet safe.
#[derive(Default)]
pub struct Backlog {
    chunks: VecDeque<OutputChunk>,
    bytes: usize,
}

pub fn weight(chunk: &OutputChunk) -> usize {
    chunk.bytes.len() + chunk.stream.name_bytes() + size_of::<OutputChunk>()
}

impl Backlog {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives the size of the backlog.
    pub fn push(&mut self, chunk: OutputChunk) -> usize {
        self.bytes += weight(&chunk);
        self.chunks.push_back(chunk);
        self.bytes
    }

    /// Says whether anything was released.
    fn release(&mut self, stored: u64) -> bool {
        let before = self.chunks.len();
        while let Some(chunk) = self
            .chunks
            .pop_front_if(|chunk| chunk.offset.saturating_add(chunk.bytes.len() as u64) <= stored)
        {
            self.bytes -= weight(&chunk);
        }
        self.chunks.len() < before
    }
}

impl Session {
    pub fn queue_output(&mut self, key: ThreadKey) {
        let thread = self.thread(key);
        // Until custody is settled the controller would take it for a stale copy's.
        let believed = !matches!(thread.custody.phase(), Phase::Unsettled { .. });
        if believed && !thread.copy.wishes.output.chunks.is_empty() && self.output.ready.insert(key)
        {
            let tenant = self.hosted(key.job).job.tenant;
            self.output.turns.entry(tenant).or_default().push_back(key);
        }
    }

    pub fn send_output(&mut self) {
        if self.output.in_flight {
            return;
        }
        let (mut chunks, mut bytes, mut tenants) = (Vec::new(), 0, BTreeSet::new());
        while bytes < REQUEST_BYTES
            && let Some((tenant, key)) = self.output.next_turn()
        {
            let thread = self.threads.get(&key).filter(|it| !it.must_warn_before_output());
            let Some(thread) = thread else { continue };
            tenants.insert(tenant);
            let turn_ends = bytes + TURN_BYTES;
            for chunk in &thread.copy.wishes.output.chunks {
                chunks.push((key, thread.custody.epoch(), chunk.clone()));
                bytes += weight(chunk);
                if bytes >= turn_ends {
                    break;
                }
            }
        }
        if chunks.is_empty() {
            return;
        }
        self.output.in_flight = true;
        let keys: Vec<_> = chunks.iter().map(|(key, ..)| *key).collect();
        let (node, handle) = (self.node.clone(), self.handle.clone());
        tokio::spawn(async move {
            let stored = match node.controllers.put(&Question::Output(chunks)).await {
                Some(Reply::Stored(stored, _)) => stored,
                _ => vec![Mark::default(); keys.len()],
            };
            handle.post(move |session| {
                session.on_stored(keys.into_iter().zip(stored).collect(), tenants)
            });
        });
    }

    fn on_stored(&mut self, stored: Vec<(ThreadKey, Mark)>, mut fruitless: BTreeSet<TenantId>) {
        for of_one in stored.chunk_by(|a, b| a.0 == b.0) {
            let (key, upto) = of_one[of_one.len() - 1];
            let Some(thread) = self.threads.get_mut(&key) else { continue };
            if thread.copy.wishes.output.release(upto.offset) {
                fruitless.remove(&self.hosted(key.job).job.tenant);
                self.command(key, Command::Stored(upto));
            }
            self.stir(key);
        }
        self.output.in_flight = false;
        for tenant in fruitless {
            self.output.resting.insert(tenant);
            self.handle.post_after(RETRY / 5, move |it| _ = it.output.resting.remove(&tenant));
        }
    }
}
