//! Who is asking.

use crate::controller::Controller;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::{Scope, State, TokenHash};
use axum::extract::FromRequestParts;
use axum::http::{header, request::Parts};
use std::sync::Arc;
use tidewater_model::JobId;

/// The holder of a valid token, who has reached the leader.
pub struct Caller {
    pub leader: Arc<Leader>,
    pub scope: Scope,
}

/// The holder of the administrator's token.
pub struct Admin(pub Arc<Leader>);

impl Caller {
    /// Decides something about the caller's job whose id starts with `prefix`.
    pub async fn with_job<T>(
        &self,
        prefix: &str,
        decision: impl FnOnce(&mut State, JobId) -> T,
    ) -> Result<T> {
        let decision = |state: &mut State| {
            let job = state.find_job(self.scope, prefix)?;
            Ok(decision(state, job))
        };
        self.leader.decide(decision).await?
    }
}

impl FromRequestParts<Arc<Controller>> for Caller {
    type Rejection = Error;

    async fn from_request_parts(request: &mut Parts, controller: &Arc<Controller>) -> Result<Self> {
        let token = request.headers.get(header::AUTHORIZATION);
        let token = token.and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        // Hashes are compared, so how long that takes says nothing about a token.
        let token = TokenHash::of(token.ok_or(Error::UnknownToken)?);
        let leader = controller.leader()?;
        let scope = match token == controller.admin_token {
            true => Scope::Admin,
            // Nobody has a token before it is durable, and a revocation may safely act early.
            false => leader.decide_at_once(|state| state.scope_of(token))?,
        };
        Ok(Self { leader, scope })
    }
}

impl FromRequestParts<Arc<Controller>> for Admin {
    type Rejection = Error;

    async fn from_request_parts(request: &mut Parts, controller: &Arc<Controller>) -> Result<Self> {
        match Caller::from_request_parts(request, controller).await? {
            Caller { leader, scope: Scope::Admin } => Ok(Self(leader)),
            _ => Err(Error::Forbidden("only the administrator's token may do this".into())),
        }
    }
}
