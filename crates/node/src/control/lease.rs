//! Joins the cluster, keeps the lease alive, and starts afresh when it is lost.
//!
//! Invariant: the deadline given to workers counts from when a heartbeat was *sent*, so it passes
//! before the controller's does. A lapsed lease only freezes threads. They are ended when a
//! controller says that the session is over, and carry on if it renews the lease instead.

use crate::Node;
use crate::control::controllers::RETRY;
use crate::session::{Handle, Session};
use futures::stream::{FuturesUnordered, StreamExt};
use std::pin::pin;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::control::{Counters, Reply, Request, Turn};
use tidewater_worker::{lease_clock, trim_heap};
use tokio::sync::Notify;

const BUSY_INTERVAL: Duration = Duration::from_millis(250);

const TRIM_INTERVAL: Duration = Duration::from_millis(500);

/// A request to join is repeated this often, and each is listened for this long.
const JOIN_AGAIN: Duration = Duration::from_secs(2);
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs one session after another, until `stop`.
pub async fn live(node: Arc<Node>, stop: impl Future<Output = ()>) {
    let mut stop = pin!(stop);
    loop {
        let (seat, lease) = tokio::select! {
            joined = join(&node) => joined,
            () = &mut stop => return,
        };
        tracing::info!("joined as {} in session {}", seat.node, seat.session);
        // The first lease must come with advice, which says who the other members are.
        node.controllers.be_sent_to(None);
        let urge = Arc::new(Notify::new());
        let (session, tasks) = Session::new(node.clone(), seat, urge.clone());
        let handle = session.handle.clone();
        *node.session.lock() = Some(handle.clone());
        // Whichever ends first drops the session, and so ends every worker.
        let stopped = tokio::select! {
            () = session.run(tasks) => false,
            () = renew(&node, &handle, lease, &urge) => false,
            () = &mut stop => true,
        };
        *node.session.lock() = None;
        if stopped {
            let leave = Request::Leave(node.controllers.seen(), seat);
            node.controllers.ask(&leave, Duration::from_millis(300)).await;
            return;
        }
        tracing::warn!(
            "session {} has expired, and its threads now belong to other nodes",
            seat.session
        );
    }
}

/// The leader replies only once its disk has synced. So the first request brings the reply, however
/// late, and the repeats keep the new lease from running out meanwhile.
async fn join(node: &Node) -> (Seat, Duration) {
    let mut unanswered = FuturesUnordered::new();
    for attempt in 1u64.. {
        let request = Request::Join(node.spec.clone(), node.controllers.affiliation().clone());
        unanswered.push(async move { node.controllers.ask(&request, JOIN_TIMEOUT).await });
        let reply = tokio::time::timeout(JOIN_AGAIN, unanswered.next()).await;
        match reply.inspect_err(|_| node.controllers.note_overdue()).ok().flatten().flatten() {
            Some(Reply::Joined { seat, lease, position, included }) => {
                node.controllers.affiliation().join(position, &included);
                node.was_admitted.store(true, Relaxed);
                node.joined.notify_one();
                return (seat, lease);
            }
            Some(Reply::Stranger { .. }) => {
                // The other replies would be about the catalog that it has left.
                unanswered.clear();
                node.leave_catalog();
            }
            Some(Reply::ForeignFolder(owner)) if attempt % 100 == 1 => tracing::warn!(
                "cannot join: {} is the folder of node {owner}; give this node its own, or wait \
                 until the copies of both have been made elsewhere",
                node.dir.display()
            ),
            _ => {}
        }
        if attempt.is_multiple_of(100) {
            tracing::warn!(
                "cannot join yet: no controller leads, or one refuses these credentials, or a node named {} is running",
                node.spec.name
            );
        }
        tokio::time::sleep(RETRY).await;
    }
    unreachable!("the attempts never run out")
}

/// Returns when the session has expired.
///
/// A heartbeat that is overdue is joined by another, to every controller, but is still listened
/// for. Were it given up, a leader that is merely slow would renew nobody's lease at all.
async fn renew(node: &Node, session: &Handle, lease: Duration, urge: &Notify) {
    let (mut deadline, mut turn) = (None, Turn::default());
    let mut trimmed = (Duration::ZERO, Counters::default(), 0);
    let busy_interval = BUSY_INTERVAL + crate::cpu::timer_slack(node.spec.cpus);
    let trim_interval = crate::cpu::chore_interval(TRIM_INTERVAL, node.spec.cpus);
    let mut unanswered = FuturesUnordered::new();
    while let Some(mut heartbeat) = session.query(Session::heartbeat).await {
        turn.number += 1;
        heartbeat.turn = turn;
        let seen = heartbeat.seen;
        let idle = heartbeat.report.jobs.iter().all(|job| job.threads == 0);
        let sent = lease_clock();
        // Records and pages pass through this process, and must not stay behind in its heap.
        let (counters, memory_bytes) =
            (heartbeat.report.counters, heartbeat.report.memory.used_bytes);
        let busy_since = (counters, memory_bytes) != (trimmed.1, trimmed.2);
        if busy_since && sent > trimmed.0 + trim_interval {
            trimmed = (sent, counters, memory_bytes);
            tokio::task::spawn_blocking(trim_heap);
        }
        unanswered.push(async move { (sent, node.controllers.heartbeat(heartbeat, lease).await) });
        // A successor to a silent leader takes over about now, and is found only by asking again.
        let is_running_out = deadline.is_some_and(|end| sent < end && end < sent + lease * 2 / 3);
        let patience = if is_running_out { lease / 15 } else { lease / 6 };
        let pause = match tokio::time::timeout(patience, unanswered.next()).await {
            Ok(Some((sent, Some(Reply::Renewed { lease: granted, advice })))) => {
                let until = deadline.max(Some(sent + granted)).expect("there is one");
                session.post(move |session| session.on_renewal(until, lease));
                if let Some(last) = deadline.replace(until) {
                    note_renewal(last, lease);
                }
                if let Some(advice) = advice {
                    // The others are dropped, so that advice is never followed out of order.
                    unanswered.clear();
                    node.controllers.affiliation().advance(seen, advice.position);
                    turn = Turn { advised: turn.advised + 1, is_urgent: false, ..turn };
                    node.controllers.be_sent_to(advice.steward.as_deref());
                    session.post(move |session| session.on_advice(advice));
                }
                let interval = if idle { lease / 6 } else { busy_interval.min(lease / 6) };
                // A late answer has brought little lease, but a slow leader must not be hurried.
                interval.saturating_sub(lease_clock() - sent).max(interval / 2)
            }
            Ok(Some((_, Some(Reply::Expired | Reply::Stranger { .. })))) => return,
            Ok(_) => RETRY,
            Err(_overdue) => {
                node.controllers.doubt_all(lease);
                continue;
            }
        };
        turn.is_urgent |= tokio::time::timeout(pause, urge.notified()).await.is_ok();
    }
}

/// Tells the operator of a renewal that came late, or nearly so.
fn note_renewal(last_deadline: Duration, lease: Duration) {
    let now = lease_clock();
    match last_deadline.checked_sub(now) {
        None => {
            tracing::warn!("the lease lapsed, which froze threads for {:.1?}", now - last_deadline)
        }
        Some(left) if left < lease / 2 => {
            tracing::info!("the lease was renewed with {left:.1?} left")
        }
        Some(_) => {}
    }
}
