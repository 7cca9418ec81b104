//! Carries threads' output to the controller, and tells each thread how much of it is safe.

use crate::control::controllers::RETRY;
use crate::session::Session;
use std::collections::{BTreeSet, VecDeque};
use tidewater_model::ThreadKey;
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
    turns: VecDeque<ThreadKey>,
    in_flight: bool,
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
            self.output.turns.push_back(key);
        }
    }

    pub fn send_output(&mut self) {
        if self.output.in_flight {
            return;
        }
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while bytes < REQUEST_BYTES
            && let Some(key) = self.output.turns.pop_front()
        {
            self.output.ready.remove(&key);
            let thread = self.threads.get(&key).filter(|it| !it.must_warn_before_output());
            let Some(thread) = thread else { continue };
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
            handle.post(move |session| session.on_stored(keys.into_iter().zip(stored).collect()));
        });
    }

    fn on_stored(&mut self, stored: Vec<(ThreadKey, Mark)>) {
        let mut advanced = false;
        for of_one in stored.chunk_by(|a, b| a.0 == b.0) {
            let (key, upto) = of_one[of_one.len() - 1];
            let Some(thread) = self.threads.get_mut(&key) else { continue };
            if thread.copy.wishes.output.release(upto.offset) {
                advanced = true;
                self.command(key, Command::Stored(upto));
            }
            self.stir(key);
        }
        if advanced {
            self.output.in_flight = false;
        } else {
            self.handle.post_after(RETRY / 5, |session| session.output.in_flight = false);
        }
    }
}
