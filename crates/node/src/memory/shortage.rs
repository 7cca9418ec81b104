//! Works out how much memory to report as wanted, which has the planner treat this node as full,
//! and lists the requests for which the leader may have to suspend threads.
//!
//! Invariant: wants are workers' words, so a tenant's together count for no more than its quota.

use crate::session::Session;
use std::collections::BTreeMap;
use tidewater_model::{TenantId, ThreadKey};
use tidewater_protocol::wire::control::{JobLoad, Shortage};
use tidewater_protocol::wire::worker::Need;

/// Those of a job's requests that are left out of a report come into a later one.
const MOST_LISTED: usize = 64;

/// What one tenant's workers say that they are waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Wants {
    thread_bytes: u64,
    mail_bytes: u64,
}

impl Wants {
    fn within(self, quota_bytes: u64) -> Self {
        let thread_bytes = self.thread_bytes.min(quota_bytes);
        Self { thread_bytes, mail_bytes: self.mail_bytes.min(quota_bytes - thread_bytes) }
    }
}

impl Session {
    pub fn shortages(&mut self) -> Vec<Shortage> {
        let (mut shortages, mut counts) = (Vec::new(), BTreeMap::new());
        for key in self.quota.waiting() {
            let listed: &mut usize = counts.entry(key.job).or_default();
            if let Some(shortage) = (*listed < MOST_LISTED).then(|| self.shortage_of(key)).flatten()
            {
                shortages.push(shortage);
                *listed += 1;
            }
        }
        for &job in self.jobs.keys() {
            let bytes = self.mail_shortage_bytes(job).min(self.node.spec.memory_bytes);
            shortages.extend((bytes > 0).then_some(Shortage {
                job,
                thread: None,
                bytes,
                has_quota: false,
            }));
        }
        shortages
    }

    fn shortage_of(&mut self, key: ThreadKey) -> Option<Shortage> {
        let price = self.price(key);
        let copy = Some(&self.threads.get(&key)?.copy).filter(|it| !it.suspension.is_paused())?;
        let bytes = self.quota.wanted_by(key).max(price.map_or(0, |it| it.bytes));
        let is_ahead = matches!(
            copy.wishes.need,
            Some((Need::Memory { is_exact: false, .. } | Need::Loan(_), _))
        );
        let thread = copy.started.then_some((key.thread, copy.charge_bytes));
        let has_quota = price.is_none_or(|it| it.bytes == 0);
        let is_possible =
            bytes <= self.roster.largest_memory_bytes().max(self.node.spec.memory_bytes);
        (bytes > 0 && is_possible && !is_ahead).then_some(Shortage {
            job: key.job,
            thread,
            bytes,
            has_quota,
        })
    }

    /// Returns what the node is short of, and cuts the wants in `loads` down to what is believed.
    pub fn shortage_bytes(&self, loads: &mut [JobLoad]) -> u64 {
        let mut tenants = BTreeMap::<TenantId, (Wants, Option<u64>)>::new();
        for load in &*loads {
            let hosted = &self.jobs[&load.job];
            let (wants, quota_bytes) = tenants.entry(hosted.job.tenant).or_default();
            wants.thread_bytes = wants.thread_bytes.saturating_add(load.wanted_bytes);
            if hosted.is_advised {
                let mail_bytes = self.mail_shortfall_bytes(load.job);
                wants.mail_bytes = wants.mail_bytes.saturating_add(mail_bytes);
                *quota_bytes = Some(hosted.most_bytes).max(*quota_bytes);
            }
        }
        let (mut thread_bytes, mut mail_bytes) = (self.quota.wanted_bytes(), 0_u64);
        for (tenant, (said, quota_bytes)) in tenants {
            let believed = said.within(quota_bytes.unwrap_or(u64::MAX));
            mail_bytes = mail_bytes.saturating_add(believed.mail_bytes);
            if believed.thread_bytes < said.thread_bytes {
                thread_bytes -= said.thread_bytes - believed.thread_bytes;
                let own = loads.iter_mut().filter(|it| self.jobs[&it.job].job.tenant == tenant);
                let part = believed.thread_bytes as f64 / said.thread_bytes as f64;
                own.for_each(|load| scale_wants(load, part));
            }
        }
        // Nothing need move for memory that suspensions are about to free.
        let suspending_bytes: u64 = loads.iter().map(|load| load.suspending.bytes).sum();
        let are_saving = suspending_bytes > 0 && loads.iter().all(|load| load.unsaved_threads == 0);
        if are_saving && thread_bytes <= suspending_bytes + self.soon_free_bytes() {
            thread_bytes = 0;
            loads.iter_mut().for_each(|load| scale_wants(load, 0.0));
        }
        let mail_bytes = mail_bytes.min(self.node.spec.memory_bytes);
        thread_bytes.saturating_add(mail_bytes.saturating_sub(self.soon_free_bytes()))
    }
}

fn scale_wants(load: &mut JobLoad, part: f64) {
    let of_threads = load.notable.iter_mut().map(|thread| &mut thread.wanted_bytes);
    for bytes in of_threads.chain([&mut load.wanted_bytes]) {
        *bytes = (*bytes as f64 * part) as u64;
    }
}

#[test]
fn threads_and_mail_share_one_quota() {
    let wants = |thread_bytes, mail_bytes| Wants { thread_bytes, mail_bytes };
    assert_eq!(wants(30, 1 << 40).within(100), wants(30, 70));
    assert_eq!(wants(6400, 5).within(100), wants(100, 0));
    assert_eq!(wants(6400, 5).within(u64::MAX), wants(6400, 5));
}
