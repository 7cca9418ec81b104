//! Bounds what a node keeps for workers that do not read what it sends them.
//!
//! Each worker may always have a little, which is part of what it counts for against its tenant's quota.
//! Beyond that, all of one tenant's workers on the node share one bound, so more jobs gain it nothing.

use tidewater_worker::host::Sender;

const OWN_BYTES: u64 = 1 << 20;
const TENANT_BYTES: u64 = 32 << 20;

fn is_within(worker: &Sender, times: u64) -> bool {
    worker.backlog_bytes() < times * OWN_BYTES || worker.backlogs().bytes() < times * TENANT_BYTES
}

/// If not, mail for it is dropped, and its senders try again.
pub fn has_room_for_mail(worker: &Sender) -> bool {
    is_within(worker, 1)
}

/// If not, it is not listened to, since each of its requests earns an answer. An honest worker reads
/// whether or not it can write.
pub fn has_room_for_answers(worker: &Sender) -> bool {
    is_within(worker, 2)
}
