//! The frames that wait to go out on one connection.
//!
//! Each lane is bounded in bytes, and refuses new frames while it is over the bound.

use super::frame::{Encoded, LANES};
use crate::tls::{Draft, Sealer};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use std::collections::VecDeque;
use tokio::sync::Notify;

const MAX_LANE_BYTES: usize = 64 << 20;
/// What is sealed is past overtaking, so only this much is sealed ahead.
const BATCH_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: Mutex<[Lane; LANES]>,
    pub(super) filled: Notify,
}

#[derive(Default)]
struct Lane {
    frames: VecDeque<Bytes>,
    bytes: usize,
}

impl Outbox {
    /// False if the lane is full.
    pub fn push(&self, frame: Encoded) -> bool {
        {
            let lane = &mut self.lanes.lock()[frame.lane];
            if lane.bytes > MAX_LANE_BYTES {
                return false;
            }
            lane.bytes += frame.bytes.len();
            lane.frames.push_back(frame.bytes);
        }
        self.filled.notify_one();
        true
    }

    pub(super) fn clear(&self) {
        *self.lanes.lock() = Default::default();
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lanes.lock().iter().all(|lane| lane.frames.is_empty())
    }

    /// Moves the most urgent bytes to `wire`, as records.
    pub(super) fn seal_batch(&self, sealer: &mut Sealer, wire: &mut Vec<u8>) {
        for (number, lane) in self.lanes.lock().iter_mut().enumerate() {
            while !lane.frames.is_empty() && wire.len() < BATCH_BYTES {
                let draft = Draft::begin(wire);
                wire.push(number as u8);
                while let (room @ 1.., Some(frame)) = (draft.room(wire), lane.frames.front_mut()) {
                    let taken = room.min(frame.len());
                    wire.extend_from_slice(&frame[..taken]);
                    frame.advance(taken);
                    lane.bytes -= taken;
                    if frame.is_empty() {
                        lane.frames.pop_front();
                    }
                }
                sealer.seal(draft, wire);
            }
        }
    }
}
