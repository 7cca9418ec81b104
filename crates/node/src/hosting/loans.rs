//! Lends a thread the quota, the memory and the ids for children that run inside its worker.
//!
//! Invariant: a loan is no part of its thread's charge, and never leaves this node. A recall of the tenant's
//! quota is not answered until its loans are back, so no request is refused because of one.

use crate::session::Session;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{Amount, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::wire::worker::{Command, Loan, LoanSize};

/// Beyond its birth, a child may always use this much.
const LEAST_HEAP_BYTES: u64 = 1 << 20;
/// Half of a session's.
const MOST_LENT_IDS: u64 = 1 << 35;
/// Other tenants may be waiting for a recall, so a worker cannot put it off for longer.
const RECALL_TIMEOUT: Duration = Duration::from_secs(10);

pub type Loans = BTreeMap<ThreadKey, Lent>;

pub struct Lent {
    pub quota: Amount,
    memory_bytes: u64,
    recalled_at: Option<Instant>,
}

impl Session {
    pub fn price_of_loan(&mut self, key: ThreadKey, size: LoanSize) -> Amount {
        let least_bytes = self.hosted(key.job).job.birth_bytes + LEAST_HEAP_BYTES;
        Amount { threads: size.children, bytes: size.children * size.child_bytes.max(least_bytes) }
    }

    pub fn may_lend(&mut self, key: ThreadKey, price: Amount) -> bool {
        let tenant = |key: &ThreadKey| self.jobs[&key.job].job.tenant;
        !self.loans.contains_key(&key)
            && self
                .loans
                .iter()
                .all(|(other, it)| it.recalled_at.is_none() || tenant(other) != tenant(&key))
            && self.quota.children < MOST_LENT_IDS
            && price.bytes <= self.free_bytes() / 2
            && self.is_within_overdraft(key.job, price.bytes)
    }

    /// Its price must be spare in the purse.
    pub fn grant_loan(&mut self, key: ThreadKey, size: LoanSize) {
        let quota = self.price_of_loan(key, size);
        self.purse(key).spend(key.job, quota);
        self.loans.insert(key, Lent { quota, memory_bytes: quota.bytes, recalled_at: None });
        self.quota.charged_bytes += quota.bytes;
        self.hosted(key.job).charged_bytes += quota.bytes;
        let numbers = self.take_child_numbers(size.ids);
        let id = |number| ThreadId::spawned(self.seat.session, number).0;
        let loan = Loan {
            size: LoanSize { child_bytes: quota.bytes / size.children, ..size },
            ids: id(numbers.start)..id(numbers.end),
            node_cpus: self.node.spec.cpus,
        };
        self.thread(key).copy.wishes.need = None;
        self.command(key, Command::Loan(Some(loan)));
    }

    /// So many of the children are to have entries after all.
    pub fn spend_loan(&mut self, key: ThreadKey, children: u64) {
        let birth_bytes = self.hosted(key.job).job.birth_bytes;
        let Some(lent) = self.loans.get_mut(&key) else { return };
        let threads = children.min(lent.quota.threads);
        let tickets = Amount { threads, bytes: threads * birth_bytes };
        lent.quota -= tickets;
        self.thread(key).quota += tickets;
    }

    pub fn end_loan(&mut self, key: ThreadKey, is_returned: bool) {
        let Some(Lent { quota, memory_bytes, recalled_at }) = self.loans.remove(&key) else {
            return;
        };
        self.quota.charged_bytes -= memory_bytes;
        self.hosted(key.job).charged_bytes -= memory_bytes;
        self.sync.request();
        if is_returned && recalled_at.is_none() {
            self.purse(key).refund(key.job, quota)
        } else {
            self.purse(key).hand_over(key.job, quota)
        }
    }

    /// Each heartbeat repeats a recall until it is answered.
    pub fn recall_loans(&mut self, tenant: TenantId) {
        let borrowers = self.loans.keys().filter(|key| self.jobs[&key.job].job.tenant == tenant);
        for key in Vec::from_iter(borrowers.copied()) {
            let lent = self.loans.get_mut(&key).expect("it was just listed");
            if lent.recalled_at.get_or_insert_with(Instant::now).elapsed() < RECALL_TIMEOUT {
                self.command(key, Command::RecallLoan);
            } else {
                self.end_loan(key, false);
            }
        }
    }
}
