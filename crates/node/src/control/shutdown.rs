//! Decides when a node that has been told to stop does so.
//!
//! SIGTERM is a notice, which the node uses to have its threads and its copies taken elsewhere.
//! If there is nowhere, it checkpoints its threads, and stays as a holder until the other stopping nodes have too.
//! If it would leave one machine alone, it first stays as a holder for that one's checkpoints.
//! SIGINT, or a second SIGTERM, stops it at once.

use crate::Node;
use crate::memory::shut_out::Cut;
use crate::session::Session;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::control::{DrainProgress, Reply, Request};
use tidewater_protocol::wire::peer::{self, Unsaved};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// If not even a follower answers for this long, the controllers have been stopped too, or cannot be reached.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);
/// A checkpoint that has not begun by then waits for something that is gone, such as another rank's node.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(2);

/// Catches the signals from now on. The future ends when the node should leave.
pub fn listen(node: Arc<Node>, drain_timeout: Duration) -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => return,
            _ = terminate.recv() => {}
        }
        tracing::info!(
            "draining for up to {drain_timeout:?}; another signal stops this node at once"
        );
        let answered_at = Mutex::new(Instant::now());
        let why = tokio::select! {
            biased;
            _ = interrupt.recv() => "it was told to again",
            _ = terminate.recv() => "it was told to again",
            () = sleep(drain_timeout) => "its --drain-timeout has passed",
            () = controllers_fall_silent(&node, &answered_at) => "no controller answers",
            why = drain(&node, &answered_at) => why,
        };
        tracing::info!("this node is stopping: {why}");
    })
}

/// Returns why there is no more to wait for.
async fn drain(node: &Node, answered_at: &Mutex<Instant>) -> &'static str {
    let (mut last_save, mut has_saved, mut survivors_save) = (None, false, None);
    loop {
        let session = node.session.lock().clone();
        let Some(seat) = async { session?.query(|session| session.seat).await }.await else {
            return "it has no lease";
        };
        let request = Request::Drain(node.controllers.seen(), seat, has_saved);
        let reply = node.controllers.ask_patiently(&request).await;
        match reply.inspect(|_| *answered_at.lock() = Instant::now()) {
            // A thread that has left may still be owed pages.
            Some(Reply::Drain(DrainProgress::Done)) if node.lanes.outgoing() == 0 => {
                let save = survivors_save.get_or_insert_with(LastSave::begin);
                if save.is_over_on_last_machine(node).await {
                    return "it is drained";
                }
            }
            Some(Reply::Drain(DrainProgress::Impossible { have_all_saved })) => {
                has_saved = last_save.get_or_insert_with(LastSave::begin).is_over(node).await;
                if has_saved && have_all_saved {
                    return "no other node is staying";
                }
            }
            Some(Reply::Drain(_)) => (last_save, has_saved, survivors_save) = (None, false, None),
            _ => {}
        }
        sleep(ASK_EVERY).await;
    }
}

/// Uses what is left of the lease to save the threads, also if only followers answer.
async fn controllers_fall_silent(node: &Node, leader_answered_at: &Mutex<Instant>) {
    let mut last_save = None;
    while node.controllers.silent_for() < LONGEST_SILENCE {
        let has_leader = leader_answered_at.lock().elapsed() < LONGEST_SILENCE / 2;
        match has_leader && node.controllers.silent_for() < ASK_EVERY {
            true => last_save = None,
            false => _ = last_save.get_or_insert_with(LastSave::begin).is_over(node).await,
        }
        sleep(ASK_EVERY).await;
    }
}

/// A checkpoint of each thread that has nowhere to go.
struct LastSave {
    began_at: Instant,
    last_written_at: Instant,
}

impl LastSave {
    fn begin() -> Self {
        Self { began_at: Instant::now(), last_written_at: Instant::now() }
    }

    /// Asks for those that are lacking. Says whether no more can be expected.
    async fn is_over(&mut self, node: &Node) -> bool {
        let (session, since) = (node.session.lock().clone(), self.began_at);
        let unsaved =
            async { session?.query(move |session| session.save_all(since.elapsed())).await };
        self.is_over_with(unsaved.await.unwrap_or_default())
    }

    /// The same for the threads of the only machine that stays, if there is just one.
    async fn is_over_on_last_machine(&mut self, node: &Node) -> bool {
        let (session, mut unsaved) = (node.session.lock().clone(), Unsaved::default());
        let contacts = async { session?.query(|session| session.last_machine()).await };
        for contact in contacts.await.unwrap_or_default() {
            let request = peer::Request::SaveAll { most_age: self.began_at.elapsed() };
            if let Ok(peer::Reply::Unsaved(theirs)) =
                node.endpoint.call(&contact, &request, LONGEST_STANDSTILL).await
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

impl Session {
    /// The addresses of the nodes that stay, if all are on one machine.
    fn last_machine(&self) -> Vec<String> {
        let staying =
            Vec::from_iter(self.roster.live_after(self.seat.node).filter(|it| !it.draining));
        let is_one = staying.iter().all(|it| it.spec.machine == staying[0].spec.machine);
        staying.iter().filter(|_| is_one).map(|it| it.spec.contact()).collect()
    }

    pub fn save_all(&mut self, most_age: Duration) -> Unsaved {
        let (mut is_any, mut is_writing) = (false, false);
        for key in Vec::from_iter(self.threads.keys().copied()) {
            let is_saved = self.ensure_checkpoint(key, most_age, Cut::OfFreshCheckpoint);
            let thread = &self.threads[&key];
            let (saving, duty) = (&thread.copy.saving, thread.copy.duty.as_ref());
            let is_arriving = matches!(thread.custody.phase(), Phase::Arriving { .. });
            if (is_saved == Some(false) || is_arriving) && saving.obstacle(&self.roster).is_none() {
                is_any = true;
                is_writing |= duty.is_some() && !saving.is_retry_in_doubt();
            }
        }
        Unsaved { is_any, is_writing }
    }
}
