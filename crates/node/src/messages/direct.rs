//! Connects a job's worker straight to its workers on the nodes that it exchanges much mail with.
//!
//! Of two nodes, the one with the lower id dials. A link lasts no longer than either worker or the
//! other node's session, since dropping it here ends it for both workers. Nodes that declare the same
//! machine give the link memory as well.

use crate::session::Session;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{Epoch, JobId, NodeId, SessionId, TenantId, ThreadId};
use tidewater_protocol::link_shares::{Limits, Usage};
use tidewater_protocol::wire::worker::{LinkId, MOST_LINKS, ToWorker};
use tidewater_transport::{DirectLink, Invitation};
use tidewater_worker::host::LinkMemory;

/// A link costs about as much as routing this many packets.
const PACKETS_BEFORE_DIALLING: usize = 32;
const REDIAL_AFTER: Duration = Duration::from_secs(1);
const CLOSE_IF_IDLE_FOR: Duration = Duration::from_secs(30);
/// A worker that has said that a link is closed has let go of its memory long before this.
const REVOKE_AFTER: Duration = Duration::from_secs(5);
/// Bounds the memory that the kernel keeps for them.
const MOST_LINKS_OF_A_TENANT: usize = 256;
/// How often links are measured: if the node's own link must be shared out, and otherwise.
const MEASURE_GAPS: [Duration; 2] = [Duration::from_millis(10), Duration::from_secs(1)];

#[derive(Default)]
pub struct State {
    measured_at: Option<Instant>,
    limits: Limits,
}

/// One worker's.
#[derive(Default)]
pub struct Links {
    open: BTreeMap<NodeId, Open>,
    /// The memory of links that the worker does not yet know to be closed, as when it is stopped.
    /// Each still counts as a link.
    closing: BTreeMap<LinkId, Loan>,
    /// For nodes with no link: the packets counted so far, and when one was last dialled.
    candidates: BTreeMap<NodeId, (usize, Option<Instant>)>,
}

impl Links {
    fn count(&self) -> usize {
        self.open.len() + self.closing.len()
    }

    pub fn memory_bytes(&self) -> u64 {
        let with_memory = self.open.values().filter(|open| open.memory.is_some()).count();
        (with_memory + self.closing.len()) as u64 * LinkMemory::BYTES
    }

    /// Closes the others.
    fn retain(&mut self, mut is_kept: impl FnMut(NodeId, &mut Open) -> bool) {
        let closed = self.open.extract_if(.., |node, open| !is_kept(*node, open));
        self.closing.extend(closed.filter_map(|(_, open)| Some((open.id, open.memory?))));
    }
}

struct Open {
    id: LinkId,
    link: DirectLink,
    session: SessionId,
    used_at: Instant,
    limit: f64,
    memory: Option<Loan>,
}

/// Memory that is taken back soon after both nodes have dropped this, or a worker could hoard it.
struct Loan(Option<LinkMemory>);

impl Loan {
    fn memory(&mut self) -> &mut LinkMemory {
        self.0.as_mut().expect("it has not been dropped")
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let (memory, runtime) = (self.0.take(), tokio::runtime::Handle::try_current());
        // With no runtime the node is ending, and its workers with it.
        let (Some(memory), Ok(runtime)) = (memory, runtime) else { return };
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(REVOKE_AFTER).await;
                match memory.revoke() {
                    // The other node may die before it gets so far.
                    Ok(false) => {}
                    Ok(true) => return,
                    Err(error) => return tracing::warn!("cannot free a link: {error}"),
                }
            }
        });
    }
}

impl Session {
    fn links_of(&mut self, job: JobId) -> Option<&mut Links> {
        Some(&mut self.jobs.get_mut(&job)?.worker.as_mut()?.links)
    }

    fn may_add_link(&self, job: JobId) -> bool {
        let Some(worker) = self.worker(job) else { return false };
        if worker.process.has_process_per_thread() {
            return false;
        }
        let of_tenant = self.jobs.values().filter(|it| it.job.tenant == self.jobs[&job].job.tenant);
        let count: usize = of_tenant.flat_map(|it| &it.worker).map(|it| it.links.count()).sum();
        worker.links.count() < MOST_LINKS && count < MOST_LINKS_OF_A_TENANT
    }

    /// The job's worker has sent mail to a thread on `node` by way of this one.
    pub fn offer_route(&self, job: JobId, thread: ThreadId, (node, epoch): (NodeId, Epoch)) {
        if let Some(open) = self.worker(job).and_then(|worker| worker.links.open.get(&node)) {
            self.tell_worker(job, ToWorker::Route(thread, epoch, open.id));
        }
    }

    /// This node has routed so many of the job's packets to or from `node`.
    pub fn count_mail(&mut self, job: JobId, node: NodeId, packets: usize) {
        let is_dialler = self.seat.node < node;
        let Some(links) =
            self.links_of(job).filter(|it| is_dialler && !it.open.contains_key(&node))
        else {
            return;
        };
        let (count, dialled_at) = links.candidates.entry(node).or_default();
        *count += packets;
        if *count >= PACKETS_BEFORE_DIALLING
            && dialled_at.is_none_or(|at| at.elapsed() > REDIAL_AFTER)
        {
            (*count, *dialled_at) = (0, Some(Instant::now()));
            self.dial(job, node);
        }
    }

    fn dial(&self, job: JobId, to: NodeId) {
        let Some(member) = self.roster.live(to).filter(|_| self.may_add_link(job)) else { return };
        let is_near = member.spec.machine == self.node.spec.machine;
        let memory = is_near.then(|| LinkMemory::create(rand::random()).ok()).flatten();
        let (from, name) = (self.seat.node, memory.as_ref().map(LinkMemory::name));
        let invitation = Invitation { job, from, secret: rand::random(), memory: name };
        let (address, node, handle) =
            (member.spec.contact(), self.node.clone(), self.handle.clone());
        tokio::spawn(async move {
            match node.endpoint.invite(&address, invitation).await {
                Ok(link) => handle.post(move |session| {
                    session.add_link(to, invitation, link, memory.map(|it| Loan(Some(it))))
                }),
                Err(error) => tracing::debug!("cannot link job {job} to {address}: {error}"),
            }
        });
    }

    /// Without the memory that it was offered, the link is an ordinary one.
    pub fn accept_link(&mut self, invitation: Invitation, link: DirectLink) {
        let memory = invitation.memory.and_then(|name| LinkMemory::open(name).ok());
        self.add_link(invitation.from, invitation, link, memory.map(|it| Loan(Some(it))));
    }

    /// Hands a link with `peer` to the job's worker, in place of any that it had.
    fn add_link(
        &mut self,
        peer: NodeId,
        Invitation { job, from, secret, .. }: Invitation,
        link: DirectLink,
        mut memory: Option<Loan>,
    ) {
        let id = LinkId(self.serial());
        self.links_of(job).into_iter().for_each(|links| links.retain(|node, _| node != peer));
        let Some(session) = self.roster.live(peer).and_then(|member| member.session) else {
            return;
        };
        let lent = memory.as_mut().map(|it| &*it.memory());
        if !self.may_add_link(job)
            || self.worker(job).is_none_or(|it| it.process.pass_link(&link, lent).is_err())
        {
            return;
        }
        self.tell_worker(job, ToWorker::Link { id, secret, is_dialler: from != peer });
        let open =
            Open { id, link, session, used_at: Instant::now(), limit: f64::INFINITY, memory };
        self.links_of(job).expect("it has a worker").open.insert(peer, open);
    }

    pub fn on_link_closed(&mut self, job: JobId, id: LinkId) {
        if let Some(links) = self.links_of(job) {
            links.retain(|_, open| open.id != id);
            links.closing.remove(&id);
        }
    }

    /// Closes the links that are idle or lead to a lost node, and paces the rest. It needs no timer
    /// of its own, since the governor steps often while there is a worker.
    pub fn tend_links(&mut self, now: Instant) {
        let link_bits_per_s = self.node.link_bits_per_s();
        let elapsed = now - *self.links.measured_at.get_or_insert(now);
        if elapsed < MEASURE_GAPS[usize::from(link_bits_per_s.is_none())] {
            return;
        }
        self.links.measured_at = Some(now);
        let mut usages: BTreeMap<TenantId, Usage> = BTreeMap::new();
        for hosted in self.jobs.values_mut() {
            let Some(worker) = &mut hosted.worker else { continue };
            worker.links.retain(|node, open| {
                let Ok((sent, received)) = open.link.measure() else { return false };
                let usage = usages.entry(hosted.job.tenant).or_default();
                usage.sent_bytes_per_s += sent as f64 / elapsed.as_secs_f64();
                (usage.weight, usage.sockets) = (hosted.weight, usage.sockets + 1);
                if sent + received > 0
                    || open.memory.as_mut().is_some_and(|it| it.memory().was_used())
                {
                    open.used_at = now;
                }
                let session = self.roster.live(node).and_then(|member| member.session);
                session == Some(open.session) && now < open.used_at + CLOSE_IF_IDLE_FOR
            });
        }
        let Some(bits_per_s) = link_bits_per_s else { return };
        self.links.limits.update(bits_per_s as f64 / 8.0, &usages);
        for hosted in self.jobs.values_mut() {
            let (limit, Some(worker)) =
                (self.links.limits.of(hosted.job.tenant), &mut hosted.worker)
            else {
                continue;
            };
            worker.links.retain(|_, open| {
                std::mem::replace(&mut open.limit, limit) == limit
                    || open.link.limit_rate(limit).is_ok()
            });
        }
    }
}
