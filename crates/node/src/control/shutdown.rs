//! Decides when a node that has been told to stop does so.
//!
//! SIGTERM is a notice, which the node uses to have its threads and its copies taken elsewhere.
//! If there is nowhere, it checkpoints its threads, and stays as a holder until the other stopping nodes have too.
//! SIGINT, or a second SIGTERM, stops it at once.

use crate::Node;
use crate::memory::shut_out::Cut;
use crate::session::Session;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::control::{DrainProgress, Reply, Request};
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
        let why = tokio::select! {
            biased;
            _ = interrupt.recv() => "it was told to again",
            _ = terminate.recv() => "it was told to again",
            () = sleep(drain_timeout) => "its --drain-timeout has passed",
            () = controllers_fall_silent(&node) => "no controller answers",
            why = drain(&node) => why,
        };
        tracing::info!("this node is stopping: {why}");
    })
}

/// Returns why there is no more to wait for.
async fn drain(node: &Node) -> &'static str {
    let (mut last_save, mut has_saved) = (None, false);
    loop {
        let session = node.session.lock().clone();
        let Some(seat) = async { session?.query(|session| session.seat).await }.await else {
            return "it has no lease";
        };
        let request = Request::Drain(node.controllers.seen(), seat, has_saved);
        match node.controllers.ask_patiently(&request).await {
            // A thread that has left may still be owed pages.
            Some(Reply::Drain(DrainProgress::Done)) if node.lanes.outgoing() == 0 => {
                return "it is drained";
            }
            Some(Reply::Drain(DrainProgress::Impossible { have_all_saved })) => {
                has_saved = last_save.get_or_insert_with(LastSave::begin).is_over(node).await;
                if has_saved && have_all_saved {
                    return "no other node is staying";
                }
            }
            Some(Reply::Drain(_)) => (last_save, has_saved) = (None, false),
            _ => {}
        }
        sleep(ASK_EVERY).await;
    }
}

/// Uses what is left of the lease to save the threads.
async fn controllers_fall_silent(node: &Node) {
    let mut last_save = None;
    while node.controllers.silent_for() < LONGEST_SILENCE {
        match node.controllers.silent_for() < ASK_EVERY {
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
        let unsaved = async { session?.query(move |session| session.save_all(since)).await };
        let (is_any_unsaved, is_writing) = unsaved.await.unwrap_or_default();
        if is_writing {
            self.last_written_at = Instant::now();
        }
        !is_any_unsaved || self.last_written_at.elapsed() > LONGEST_STANDSTILL
    }
}

impl Session {
    /// Returns whether any thread that could have so new a checkpoint lacks one, and whether one is being written.
    fn save_all(&mut self, since: Instant) -> (bool, bool) {
        let (mut is_any_unsaved, mut is_writing) = (false, false);
        for key in Vec::from_iter(self.threads.keys().copied()) {
            let is_saved = self.ensure_checkpoint(key, since.elapsed(), Cut::OfFreshCheckpoint);
            let thread = &self.threads[&key];
            let (saving, duty) = (&thread.copy.saving, thread.copy.duty.as_ref());
            let is_arriving = matches!(thread.custody.phase(), Phase::Arriving { .. });
            if (is_saved == Some(false) || is_arriving) && saving.obstacle(&self.roster).is_none() {
                is_any_unsaved = true;
                is_writing |= duty.is_some() && !saving.is_stuck;
            }
        }
        (is_any_unsaved, is_writing)
    }
}
