//! Holds a node's question about a [late file](tidewater_model::late) until its job's client has answered.

use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::Found;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::late::LateKey;
use tidewater_protocol::wire::control::Reply;
use tokio::time::Instant;

/// The node then asks again, which shows that it still has the want.
const LONGEST_HOLD: Duration = Duration::from_secs(2);

pub async fn find(leader: &Leader, sender: &str, job: JobId, key: &LateKey) -> Result<Reply> {
    let deadline = Instant::now() + LONGEST_HOLD;
    while Instant::now() < deadline {
        match leader.decide(|state| state.find_late_file(sender, job, key)).await?? {
            Found::Bound(file) => return Ok(Reply::LateFile(Some(file))),
            Found::Vacant => return Ok(Reply::LateFile(None)),
            Found::Never(why) => return Err(Error::Refused(why)),
            Found::Awaited(mut bell) => {
                leader.wait_for(bell.changed(), deadline - Instant::now()).await
            }
        }
    }
    Ok(Reply::Noted)
}
