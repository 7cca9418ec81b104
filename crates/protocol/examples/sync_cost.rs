//! Times the ledger's work for one sync, in a small cluster and in a large one.
//!
//! `cargo run --release -p tidewater-protocol --example sync_cost`

use std::time::{Duration, Instant};
use tidewater_model::{Amount, JobId, SessionId, TenantId};
use tidewater_protocol::ledger::{Capacity, Ledger};
use tidewater_protocol::reservation::{Class, Reservation};
use tidewater_protocol::wire::control::Want;

const SYNCS: u32 = 20_000;

fn main() {
    for size in [10, 1_000] {
        let mut ledger = Ledger::default();
        let (usable_bytes, largest_node_bytes) = (1 << 50, 1 << 40);
        ledger.set_capacity(Capacity { usable_bytes, largest_node_bytes, ..Capacity::default() });
        (0..size).for_each(|id| ledger.set_tenant(TenantId(id), "", Amount::bytes(1 << 40)));
        let began = Instant::now();
        (0..SYNCS).for_each(|turn| sync(&mut ledger, turn % size, size));
        println!("{size} nodes and tenants: {:?} for each sync", began.elapsed() / SYNCS);
    }
}

/// The node has a job of each of four tenants, a debt for each, and one request.
fn sync(ledger: &mut Ledger, node: u32, size: u32) {
    let (session, amount) = (SessionId(node), Amount::bytes(1 << 20));
    let jobs =
        [0, 1, 2, 3].map(|nth| (node + nth) % size).map(|id| (TenantId(id), JobId(id.into())));
    let held = jobs.map(|(tenant, job)| {
        [Class::Pinned, Class::MailDebt].map(|class| Reservation {
            tenant,
            job: Some(job),
            class,
            amount,
        })
    });
    let (tenant, job) = jobs[0];
    let want =
        Want { tenant, job, need: amount, extra: amount, first_asked: 0, is_essential: true };
    ledger.sync(session, held.as_flattened(), &[want], Duration::ZERO);
    std::hint::black_box(ledger.mail_debts_elsewhere(session, jobs.map(|it| it.1)));
    ledger.take_changed_bounds();
}
