//! Collects the planner's orders to move threads, with their reasons.

use super::{Recorder, reports::positions};
use crate::trace::Order;
use tidewater_client::Client;

const PERIOD_S: f64 = 0.5;

/// `began_at` is the start of the timeline by the cluster's clock.
pub fn watch(recorder: &Recorder, client: &Client, began_at: f64) {
    let nodes = positions(recorder.trace().nodes.iter().map(|node| &node.name));
    // The last order that was seen: its serial number and its time.
    let mut last = (0, f64::NEG_INFINITY);
    recorder.every(PERIOD_S, || {
        let Ok(mut decisions) = client.decisions(last.0) else { return };
        if decisions.is_empty() {
            // A new leader numbers its orders from zero.
            last.0 = 0;
        }
        decisions
            .retain(|it| it.decided_at > last.1 || it.decided_at == last.1 && it.serial > last.0);
        for decision in decisions {
            last = (decision.serial, decision.decided_at);
            if let (Some(tenant), Some(&from), Some(&to)) = (
                recorder.tenant_of(decision.job),
                nodes.get(&decision.from),
                nodes.get(&decision.to),
            ) {
                let (at, threads, reason) =
                    (decision.decided_at - began_at, decision.threads, decision.reason);
                recorder.trace().orders.push(Order { at, tenant, from, to, threads, reason });
            }
        }
    });
}
