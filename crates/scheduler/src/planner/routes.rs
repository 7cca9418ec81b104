//! Pairs the sites that threads leave with those that they reach, and issues the orders.
//!
//! Threads go first to where their checkpoints are. The rest go in a few lots from each source,
//! each lot to the link that would otherwise finish soonest, so that all links finish together.

use super::balance::{Flow, Part};
use super::books::Books;
use super::orders::{Open, Orders, Purpose};
use super::retreat::FAN_OUT;
use super::survey::Survey;
use std::collections::BTreeMap;
use tidewater_model::JobId;
use tidewater_protocol::wire::control::Order;

/// What sending a thread to a node that has its checkpoint costs, as a part of its size.
pub const WARM_COST: f64 = 0.15;
/// A byte that leaves its rack counts as this many, since uplinks are shared.
const UPLINK_COST: f64 = 3.0;
/// Threads that do not wait for one another need not end up evenly spread. A site may take this
/// many times its part of them, if that makes the move quicker.
const LEEWAY: u64 = 2;

/// Each lot costs two handshakes and five kernel threads, so a smaller one gains no time.
const LEAST_LOT_BYTES: u64 = 64 << 20;

/// The moves of one tenant, made for one reason.
pub struct Convoy<'a> {
    pub tenant: usize,
    pub purpose: Purpose,
    pub reason: &'a str,
}

/// What each site can still take of one job, and when its link will be done with what it has.
struct Sinks<'a> {
    survey: &'a mut Survey,
    quotas: BTreeMap<usize, u64>,
    busy_s: &'a mut [f64],
    lots: BTreeMap<(usize, usize), u64>,
}

struct Source {
    site: usize,
    left: u64,
    thread_bytes: u64,
}

impl Convoy<'_> {
    /// Orders so many of one part's threads to one site.
    pub fn send(
        &self,
        survey: &mut Survey,
        books: &Books,
        orders: &mut Orders,
        part: Part,
        threads: u64,
        to: usize,
    ) {
        let flow = Flow { out: [(part.site, threads)].into(), into: [(to, threads)].into() };
        self.dispatch(survey, books, orders, BTreeMap::from([(part.job, flow)]));
    }

    pub fn dispatch(
        &self,
        survey: &mut Survey,
        books: &Books,
        orders: &mut Orders,
        flows: BTreeMap<JobId, Flow>,
    ) {
        let standing = &survey.tenants[self.tenant];
        // Threads that have yet to start all look as if they waited for nothing.
        let lenient = self.purpose == Purpose::Shrink
            && standing.has_threads_to_spare()
            && standing.established;
        let (tenant, rate) = (standing.id, standing.entitled / standing.demand.max(1e-9));
        let mut busy_s = vec![0.0; survey.sites.len()];

        for (job, flow) in flows {
            let leeway = if lenient { LEEWAY } else { 1 };
            let room = |site: usize| books.nodes[&survey.sites[site].id].threads_left(job);
            let quotas = flow.into.iter().map(|(&at, &n)| (at, room(at).min(leeway * n))).collect();
            let mut sinks = Sinks { survey, quotas, busy_s: &mut busy_s, lots: BTreeMap::new() };
            sinks.fill(books, job, &flow.out);
            for ((from, to), threads) in sinks.lots {
                let source = survey.sites[from].id;
                let load = &books.nodes[&source].loads[&job];
                let bytes = threads * load.thread_bytes();
                // The count decides. A ceiling on bytes only stops a node from sending its largest.
                // An order to empty a node allows for threads that it has not reported yet.
                let (most, ceiling) = match flow.out[&from] < load.reported.threads {
                    true => (threads, 2 * bytes + load.reported.largest_thread_bytes),
                    false if self.purpose.empties_the_source() => {
                        (threads + threads.div_ceil(8), u64::MAX)
                    }
                    false => (threads, u64::MAX),
                };

                let cpus = match self.purpose {
                    Purpose::Shrink => 0.0,
                    _ => threads as f64 * load.busy() * rate,
                };
                survey.sites[to].inbound_cpus += cpus;
                let order =
                    Order { id: 0, job, to: survey.sites[to].id, threads: most, bytes: ceiling };
                let purpose = self.purpose;
                let open =
                    Open { order, from: source, tenant, purpose, bytes, cpus, done_at: None };
                orders.issue(open, self.reason);
            }
        }
    }
}

impl Sinks<'_> {
    fn fill(&mut self, books: &Books, job: JobId, out: &BTreeMap<usize, u64>) {
        let mut sources = Vec::new();
        for (&site, &left) in out {
            let load = &books.nodes[&self.survey.sites[site].id].loads[&job];
            let mut source = Source { site, left, thread_bytes: load.thread_bytes() };
            for &(holder, threads) in &load.reported.warm {
                if let Some(to) = self.survey.site(holder) {
                    self.send(&mut source, to, threads, WARM_COST);
                }
            }
            sources.push(source);
        }
        sources.sort_by_key(|source| std::cmp::Reverse(source.left * source.thread_bytes));
        // Sources take turns, so that none is left with only the sinks that are already busiest.
        for lots_left in (1..=FAN_OUT as u64).rev() {
            for source in &mut sources {
                let lots = lots_left
                    .min((source.left * source.thread_bytes).div_ceil(LEAST_LOT_BYTES))
                    .max(1);
                let then_left = source.left - source.left.div_ceil(lots);
                while source.left > then_left
                    && let Some(to) = self.soonest(source, source.left - then_left)
                {
                    self.send(source, to, source.left - then_left, 1.0);
                }
            }
        }
    }

    /// The sink that would be the first to finish receiving a lot from the source.
    fn soonest(&self, source: &Source, threads: u64) -> Option<usize> {
        let rack = self.survey.sites[source.site].rack;
        let finish_s = |&to: &usize| {
            let site = &self.survey.sites[to];
            let cost = if site.rack == rack { 1.0 } else { UPLINK_COST };
            self.busy_s[to] + cost * (threads * source.thread_bytes) as f64 / site.link_bytes_per_s
        };
        let open = self.quotas.iter().filter(|&(&to, &quota)| {
            quota > 0 && self.survey.sites[to].spare_bytes() >= source.thread_bytes
        });
        let timed = open.map(|(to, _)| (finish_s(to), *to));
        timed.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, to)| to)
    }

    /// Sends as many of `threads` as the source has and the sink can take.
    fn send(&mut self, source: &mut Source, to: usize, threads: u64, cost: f64) {
        let Some(quota) = self.quotas.get_mut(&to) else { return };
        let site = &mut self.survey.sites[to];
        let fit = site.spare_bytes().checked_div(source.thread_bytes).unwrap_or(u64::MAX);
        let threads = threads.min(source.left).min(*quota).min(fit);
        if threads > 0 {
            let bytes = threads * source.thread_bytes;
            source.left -= threads;
            *quota -= threads;
            site.inbound_bytes += bytes;
            self.busy_s[to] += cost * bytes as f64 / site.link_bytes_per_s;
            *self.lots.entry((source.site, to)).or_default() += threads;
        }
    }
}
