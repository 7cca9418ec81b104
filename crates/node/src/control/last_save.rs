//! The checkpoints that a stopping node waits for: its own threads', and those of a machine that it would leave alone.

use crate::Node;
use crate::memory::shut_out::Cut;
use crate::session::Session;
use futures::stream::{self, StreamExt};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::peer::{Reply, Request, Unsaved};

/// A checkpoint that has not begun by then waits for something that is gone, such as another rank's node.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(2);
const PINGS_AT_ONCE: usize = 8;

/// A checkpoint of each thread that has nowhere to go.
pub struct LastSave {
    began_at: Instant,
    last_written_at: Instant,
}

/// A node that is up and not draining, as far as the directory knows.
struct Survivor {
    machine: String,
    contact: String,
}

impl LastSave {
    pub fn begin() -> Self {
        Self { began_at: Instant::now(), last_written_at: Instant::now() }
    }

    /// Asks for those that are lacking. Says whether no more can be expected.
    pub async fn is_over(&mut self, node: &Node) -> bool {
        let since = self.began_at;
        let unsaved = ask(node, move |session| session.save_all(since.elapsed())).await;
        self.is_over_with(unsaved)
    }

    /// Asks for them too, while no leader answers.
    ///
    /// A leader that still renews the lease is only slow, and will record its moves. Otherwise their threads are taken back.
    pub async fn go_on_without_leader(&mut self, node: &Node) {
        if node.controllers.is_leaderless() || ask(node, |session| session.is_behind()).await {
            ask(node, Session::take_back_unrecorded_moves).await;
        }
        self.is_over(node).await;
    }

    /// As [`LastSave::is_over`], for the threads of the only machine that stays, if there is just one.
    ///
    /// A silent machine may be dead or stopping, so nothing is over until it answers, or the directory knows.
    pub async fn is_over_on_survivors(&mut self, node: &Node) -> bool {
        let survivors = ask(node, |session| session.survivors()).await;
        let machines = BTreeSet::from_iter(survivors.iter().map(|it| it.machine.as_str()));
        if !do_machines_answer(node, &survivors, machines.len().min(2)).await {
            *self = Self::begin();
            return false;
        }
        let mut unsaved = Unsaved::default();
        for Survivor { contact, .. } in survivors.iter().filter(|_| machines.len() == 1) {
            let request = Request::SaveAll { most_age: self.began_at.elapsed() };
            if let Ok(Reply::Unsaved(theirs)) =
                node.endpoint.call(contact, &request, LONGEST_STANDSTILL).await
            {
                unsaved.is_any |= theirs.is_any;
                unsaved.is_writing |= theirs.is_writing;
            }
        }
        self.is_over_with(unsaved)
    }

    fn is_over_with(&mut self, Unsaved { is_any, is_writing }: Unsaved) -> bool {
        if is_writing {
            self.last_written_at = Instant::now();
        }
        !is_any || self.last_written_at.elapsed() > LONGEST_STANDSTILL
    }
}

/// A node with no session has no threads, and knows of no other nodes.
async fn ask<T: Default + Send + 'static>(
    node: &Node,
    question: impl FnOnce(&mut Session) -> T + Send + 'static,
) -> T {
    let session = node.session.lock().clone();
    async { session?.query(question).await }.await.unwrap_or_default()
}

async fn do_machines_answer(node: &Node, survivors: &[Survivor], count: usize) -> bool {
    let ping = async |nth: usize| {
        let Survivor { machine, contact } = &survivors[nth];
        let reply = node.endpoint.call::<Reply>(contact, &Request::Stay, LONGEST_STANDSTILL).await;
        reply.is_ok().then_some(machine)
    };
    let mut answers = stream::iter(0..survivors.len()).map(ping).buffer_unordered(PINGS_AT_ONCE);
    let mut machines = BTreeSet::new();
    while machines.len() < count
        && let Some(answer) = answers.next().await
    {
        machines.extend(answer);
    }
    machines.len() >= count
}

impl Session {
    fn survivors(&self) -> Vec<Survivor> {
        let staying = self.roster.live_after(self.seat.node).filter(|it| !it.draining);
        staying
            .map(|it| Survivor { machine: it.spec.machine.clone(), contact: it.spec.contact() })
            .collect()
    }

    fn take_back_unrecorded_moves(&mut self) {
        for key in Vec::from_iter(self.threads.keys().copied()) {
            if let Phase::Leaving { recorded: false, .. } = self.thread(key).custody.phase() {
                self.keep_here(key);
            }
            let thread = self.thread(key);
            if thread.custody.is_kept_back() {
                thread.copy.saving.skips_settling = true;
                self.stir(key);
            }
        }
    }

    pub fn save_all(&mut self, most_age: Duration) -> Unsaved {
        let (mut is_any, mut is_writing) = (false, false);
        for key in Vec::from_iter(self.threads.keys().copied()) {
            let is_saved = self.ensure_checkpoint(key, most_age, Cut::OfFreshCheckpoint);
            let thread = &self.threads[&key];
            let (saving, duty) = (&thread.copy.saving, thread.copy.duty.as_ref());
            let is_coming =
                matches!(thread.custody.phase(), Phase::Arriving { .. } | Phase::Unsettled { .. });
            if is_saved.map_or(is_coming, |it| !it) && saving.obstacle(&self.roster).is_none() {
                is_any = true;
                is_writing |= duty.is_some() && !saving.is_retry_in_doubt();
            }
        }
        Unsaved { is_any, is_writing }
    }
}
