//! Keeps an attempt that a client has given up from taking effect after a later one.
//!
//! A stalled connection can deliver its request when the command has long returned, and so undo what came next.
//! So clients number the attempts at each request.
//!
//! Invariant: once a leader has let an attempt in, no earlier one goes on. A leader cannot know what its
//! predecessors let in, so [`Caller`](super::Caller) has a request sent again if it may be from their time.

use crate::error::Error;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};
use tidewater_model::TenantId;
use tidewater_model::api::ATTEMPT_HEADER;
use tokio::sync::watch;

/// By then the connection of an earlier attempt has been closed, unless that attempt has arrived.
const KEPT_FOR: Duration = super::server::IDLE_PATIENCE.saturating_mul(2);
/// A tenant that repeats more requests than this in that time has the rest go unguarded.
const MOST_PER_TENANT: usize = 4096;

#[derive(Clone, Default)]
pub struct Attempts(watch::Sender<Repeated>);

/// The requests that have been repeated.
#[derive(Default)]
struct Repeated {
    latest: HashMap<u64, u32>,
    oldest_first: VecDeque<(Instant, Option<TenantId>, u64)>,
    counts: HashMap<Option<TenantId>, usize>,
}

#[derive(Clone)]
pub struct Attempt {
    request: u64,
    number: u32,
    all: Attempts,
}

impl Attempt {
    fn of(request: &Request, all: Attempts) -> Option<Self> {
        let (request, number) =
            request.headers().get(ATTEMPT_HEADER)?.to_str().ok()?.split_once('.')?;
        Some(Self { request: request.parse().ok()?, number: number.parse().ok()?, all })
    }

    /// Ends the earlier attempts at this request.
    pub fn admit(&self, tenant: Option<TenantId>) {
        if self.number == 0 {
            return;
        }
        self.all.0.send_modify(|Repeated { latest, oldest_first, counts }| {
            let expired = oldest_first.partition_point(|(at, ..)| at.elapsed() > KEPT_FOR);
            for (_, tenant, request) in oldest_first.drain(..expired) {
                latest.remove(&request);
                counts.entry(tenant).and_modify(|count| *count -= 1);
            }
            let count = counts.entry(tenant).or_default();
            if let Some(number) = latest.get_mut(&self.request) {
                *number = self.number.max(*number);
            } else if *count < MOST_PER_TENANT {
                *count += 1;
                latest.insert(self.request, self.number);
                oldest_first.push_back((Instant::now(), tenant, self.request));
            }
        });
    }

    async fn superseded(&self) {
        let has_later = |it: &Repeated| it.latest.get(&self.request) > Some(&self.number);
        _ = self.all.0.subscribe().wait_for(has_later).await;
    }
}

pub async fn end_if_superseded(
    State(all): State<Attempts>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(attempt) = Attempt::of(&request, all) else { return next.run(request).await };
    request.extensions_mut().insert(attempt.clone());
    tokio::select! {
        biased;
        () = attempt.superseded() => {
            Error::Refused("this request has been sent again since".into()).into_response()
        }
        response = next.run(request) => response,
    }
}
