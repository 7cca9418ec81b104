//! Does in a user's store what the leader asks.

use crate::Node;
use std::sync::Arc;
use tidewater_model::objects::StoreError;
use tidewater_objects::Location;
use tidewater_protocol::wire::stores::{StoreCall, StoreOp, StoreReply};
use tidewater_transport::{Class, Flow};

pub async fn answer(node: Arc<Node>, call: StoreCall) -> Result<StoreReply, StoreError> {
    let flow = Flow { tenant: call.tenant, weight: 1.0, class: Class::Checkpoint };
    let work = async move || {
        let location = Location::open(&call.access, &call.url)?;
        match call.op {
            StoreOp::List { most } => location.list(most).await.map(StoreReply::Objects),
        }
    };
    node.pool.run(flow, work).await
}
