//! Who is asking, and what the request holds of its tenant's [limits](super::limits).

use super::attempts::Attempt;
use super::connections::Connection;
use super::limits::TenantLimits;
use super::server::SentAfter;
use crate::clock;
use crate::controller::Controller;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::{Scope, State, TokenHash};
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::{Method, header, request::Parts};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{JobRef, api::CONTROLLERS_HEADER};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The holder of a valid token, who has reached the leader.
#[derive(Clone)]
pub struct Caller {
    pub leader: Arc<Leader>,
    pub scope: Scope,
    /// `None` for the administrator.
    pub limits: Option<Arc<TenantLimits>>,
    pub is_local_cluster: bool,
    token: TokenHash,
    slot: Slot,
    /// Its decisions do not wait for the catalog. See [`Caller::prepare`].
    is_preparing: bool,
}

/// The holder of the administrator's token.
pub struct Admin(pub Arc<Leader>);

/// A request's place among those that its tenant may have under way.
#[derive(Clone, Default)]
struct Slot(Arc<Mutex<Permits>>);

#[derive(Default)]
struct Permits {
    request: Option<OwnedSemaphorePermit>,
    listing: Option<OwnedSemaphorePermit>,
}

impl Caller {
    /// As [`Leader::decide`], but between plans. It charges the time to the caller's tenant, and
    /// decides nothing if the caller's token has been revoked meanwhile.
    pub async fn decide<T>(&self, decision: impl FnOnce(&mut State) -> T) -> Result<T> {
        let turns = OptionFuture::from(self.limits.as_ref().map(|it| it.leader_turns())).await;
        let (between_plans, mut began) = (self.leader.between_plans().await, Duration::ZERO);
        let held = self.leader.hold(|state| {
            began = clock::now();
            if self.scope != Scope::Admin {
                state.scope_of(self.token)?;
            }
            Ok(decision(state))
        });
        let ended = clock::now();
        drop(between_plans);
        turns.into_iter().flatten().for_each(|turn| turn.charge(began, ended));
        if self.is_preparing { held.peek() } else { self.leader.release(held).await? }
    }

    /// Takes steps whose result the client hears of only after a further decision, whose wait for the catalog
    /// then covers them all. Otherwise each would wait for other requests' commits. An error is held here.
    pub async fn prepare<T>(&self, steps: impl AsyncFnOnce(Self) -> Result<T>) -> Result<T> {
        let outcome = steps(Self { is_preparing: true, ..self.clone() }).await;
        if outcome.is_err() {
            self.decide(|_| ()).await?;
        }
        outcome
    }

    /// Decides something about the caller's job or task that `prefix` names.
    pub async fn with_job<T>(
        &self,
        prefix: &str,
        decision: impl FnOnce(&mut State, JobRef) -> T,
    ) -> Result<T> {
        let decision = |state: &mut State| {
            let job = state.find(self.scope, prefix)?;
            Ok(decision(state, job))
        };
        self.decide(decision).await?
    }

    /// Waits for one of its tenant's few turns to hold a listing, which lasts until the reply has left.
    pub async fn begin_listing(&self) {
        if let Some(limits) = &self.limits {
            let permit = limits.listings.clone().acquire_owned().await.expect("it is never closed");
            self.slot.0.lock().listing = Some(permit);
        }
    }

    /// As [`Leader::wait_for`]. A request that only waits holds nothing, so it gives up its slot.
    pub async fn wait_for<T>(&self, future: impl Future<Output = T>, patience: Duration) {
        let slots = self.slot.0.lock().request.take().map(|permit| permit.semaphore().clone());
        self.leader.wait_for(future, patience).await;
        if let Some(slots) = slots {
            self.slot.take_from(slots).await;
        }
    }
}

impl Slot {
    async fn take_from(&self, slots: Arc<Semaphore>) {
        let permit = slots.acquire_owned().await.expect("it is never closed");
        self.0.lock().request = Some(permit);
    }
}

/// Keeps a request's slot taken until its reply has left, so that unread replies cannot pile up.
pub async fn hold_slot(mut request: Request, next: Next) -> Response {
    struct Reply {
        bytes: Bytes,
        _slot: Slot,
    }
    impl AsRef<[u8]> for Reply {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    let slot = Slot::default();
    request.extensions_mut().insert(slot.clone());
    let (head, body) = next.run(request).await.into_parts();
    let attach = move |bytes| Bytes::from_owner(Reply { bytes, _slot: slot.clone() });
    let body = match body.size_hint().exact() {
        Some(_) => attach(axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default()).into(),
        None => Body::from_stream(body.into_data_stream().map_ok(attach)),
    };
    Response::from_parts(head, body)
}

impl FromRequestParts<Arc<Controller>> for Caller {
    type Rejection = Error;

    async fn from_request_parts(request: &mut Parts, controller: &Arc<Controller>) -> Result<Self> {
        let token = request.headers.get(header::AUTHORIZATION);
        let token = token.and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        // Hashes are compared, so how long that takes says nothing about a token.
        let token = TokenHash::of(token.ok_or(Error::UnknownToken)?);
        let leader = controller.leader()?;
        check_not_a_stray(request, &leader)?;
        let connection = request.extensions.get::<Arc<Connection>>();
        let (scope, limits) = match token == controller.admin_token {
            true => (Scope::Admin, None),
            // Nobody has a token before it is durable, and a revocation may safely act early.
            false => leader.decide_at_once(|state| {
                let scope = state.scope_of(token)?;
                let limits = scope.tenant().map(|tenant| controller.limits.of(tenant));
                // In the same decision, so that no revocation can miss it.
                limits.iter().zip(connection).for_each(|(limits, it)| limits.note_connection(it));
                Result::Ok((scope, limits))
            })?,
        };
        connection.inspect(|it| it.identify(scope));
        if let Some(attempt) = request.extensions.get::<Attempt>() {
            if request.extensions.get().is_some_and(|SentAfter(at)| *at < leader.began_at) {
                return Err(Error::Unavailable("the leader has changed; ask again".into()));
            }
            attempt.admit(scope.tenant());
        }
        let slot: Slot = request.extensions.remove().expect("`hold_slot` wraps every route");
        if let Some(limits) = &limits {
            let path = request.uri.path();
            let is_long =
                request.method == Method::PUT || path.ends_with("/file") || path.ends_with("/move");
            let slots = match is_long {
                true => &limits.long_requests,
                false if request.method == Method::POST && path.ends_with("/jobs") => {
                    &limits.submissions
                }
                false => &limits.short_requests,
            };
            slot.take_from(slots.clone()).await;
        }
        Ok(Self {
            leader,
            scope,
            limits,
            is_local_cluster: controller.is_local_cluster,
            token,
            slot,
            is_preparing: false,
        })
    }
}

/// A head that is started without its flags founds a cluster of its own, with the same authority and
/// administrator. Only the client knows that there should be three. Two addresses may be one controller's.
///
/// A real single controller may be listed among three too. It has nodes or jobs, and the client finds no other.
fn check_not_a_stray(request: &Parts, leader: &Leader) -> Result<()> {
    let said =
        request.headers.get(CONTROLLERS_HEADER).and_then(|it| it.to_str().ok()).unwrap_or("");
    let (listed, rest) = said.split_once(';').unwrap_or((said, ""));
    let is_real =
        || rest.trim() == "no-other" && leader.decide_at_once(|state| state.has_nodes_or_jobs());
    match listed.trim().parse() {
        Ok(listed @ 3..) if leader.store.others().next().is_none() && !is_real() => {
            Err(Error::Alone { listed })
        }
        _ => Ok(()),
    }
}

impl FromRequestParts<Arc<Controller>> for Admin {
    type Rejection = Error;

    async fn from_request_parts(request: &mut Parts, controller: &Arc<Controller>) -> Result<Self> {
        match Caller::from_request_parts(request, controller).await? {
            Caller { leader, scope: Scope::Admin, .. } => Ok(Self(leader)),
            _ => Err(Error::Forbidden("only the administrator's token may do this".into())),
        }
    }
}
