//! Tells a holder whose disk is slow from one whose disk hangs: the slow one answers in the end.
//!
//! A write that has timed out is still listened for. If it is answered, the next may take twice as long, so a
//! holder that makes progress gets its work done. One that never answers gains no time.

use crate::Node;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_protocol::wire::peer::{Reply, Request};
use tokio::time::timeout;

/// The longest that a holder [waits for its own disk](super::disk_watch).
const LISTEN_FOR: Duration = Duration::from_secs(16 * 60);
/// Beyond the time of the next write.
const REMEMBER_FOR: Duration = Duration::from_secs(60);

/// By the holders' addresses.
#[derive(Default)]
pub struct LateAnswers(Mutex<BTreeMap<String, Allowance>>);

struct Allowance {
    timeout: Duration,
    until: Instant,
}

impl LateAnswers {
    /// How long this holder needs for a write, if it has been late of late.
    pub fn needed_by(&self, address: &str, now: Instant) -> Option<Duration> {
        self.0.lock().get(address).filter(|it| now < it.until).map(|it| it.timeout)
    }

    /// It has synced a write in the usual time, so it is slow no more.
    pub fn forget(&self, address: &str) {
        self.0.lock().remove(address);
    }

    fn note(&self, address: &str, took: Duration, now: Instant) {
        let (mut all, timeout) = (self.0.lock(), 2 * took);
        all.retain(|_, it| now < it.until);
        // Writes that share a sync are answered together, and the last to come has waited least.
        if all.get(address).is_none_or(|it| it.timeout <= timeout) {
            all.insert(address.into(), Allowance { timeout, until: now + timeout + REMEMBER_FOR });
        }
    }
}

/// Asks a holder for something that it must sync. It waits for the `usual` time, or for as long as `needed`.
pub async fn call(
    node: &Arc<Node>,
    address: &str,
    request: Request,
    usual: Duration,
    needed: Option<Duration>,
) -> Option<Reply> {
    let began = Instant::now();
    let mut answer = Box::pin(node.endpoint.begin_call(address, &request).ok()?);
    drop(request);
    if let Ok(reply) = timeout(usual, &mut answer).await {
        return reply.ok();
    }
    let (node, address) = (node.clone(), address.to_owned());
    let listener = tokio::spawn(async move {
        let reply = timeout(LISTEN_FOR, answer).await.ok()?.ok()?;
        node.late_answers.note(&address, began.elapsed(), Instant::now());
        Some(reply)
    });
    timeout(needed?.saturating_sub(usual), listener).await.ok()?.ok()?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_holder_that_has_answered_late_is_given_longer_and_only_for_a_time() {
        let (late, now, seconds) = (LateAnswers::default(), Instant::now(), Duration::from_secs);
        late.note("slow", seconds(7), now);
        late.note("slow", seconds(4), now);
        assert_eq!(late.needed_by("slow", now), Some(seconds(14)));
        assert_eq!(late.needed_by("hung", now), None);
        assert_eq!(late.needed_by("slow", now + seconds(14) + REMEMBER_FOR), None);
    }
}
