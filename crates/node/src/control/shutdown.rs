//! Decides when a node that has been told to stop does so.
//!
//! SIGTERM is a notice, which the node uses to have its threads and its copies taken elsewhere.
//! If there is nowhere, it checkpoints its threads, and stays as a holder until the other stopping nodes have too.
//! If it would leave one machine alone, it first stays as a holder for that one's checkpoints.
//! SIGINT, or a second SIGTERM, stops it at once.

use super::last_save::LastSave;
use crate::Node;
use parking_lot::Mutex;
use std::io;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_protocol::wire::control::{DrainProgress, Reply, Request};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// If not even a follower answers for this long, the controllers have been stopped too, or cannot be reached.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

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
        node.is_stopping.store(true, Relaxed);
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
                if save.is_over_on_survivors(node).await {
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
            false => last_save.get_or_insert_with(LastSave::begin).go_on_without_leader(node).await,
        }
        sleep(ASK_EVERY).await;
    }
}
