//! Decides when a node that has been told to stop does so.
//!
//! SIGTERM is a notice, which the node uses to have its threads and its copies taken elsewhere.
//! SIGINT, or a second SIGTERM, stops it at once.

use crate::Node;
use std::io;
use std::sync::Arc;
use std::time::Duration;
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
    loop {
        let session = node.session.lock().clone();
        let Some(seat) = async { session?.query(|session| session.seat).await }.await else {
            return "it has no lease";
        };
        match node.controllers.ask_patiently(&Request::Drain(node.controllers.seen(), seat)).await {
            // A thread that has left may still be owed pages.
            Some(Reply::Drain(DrainProgress::Done)) if node.lanes.outgoing() == 0 => {
                return "it is drained";
            }
            Some(Reply::Drain(DrainProgress::Impossible)) => return "no other node is staying",
            _ => sleep(ASK_EVERY).await,
        }
    }
}

async fn controllers_fall_silent(node: &Node) {
    while node.controllers.silent_for() < LONGEST_SILENCE {
        sleep(ASK_EVERY).await;
    }
}
