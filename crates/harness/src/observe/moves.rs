//! Collects the record that each node keeps of the moves that landed on it.

use super::{Recorder, reports::positions};
use crate::trace::Move;
use tidewater_client::Client;

const PERIOD_S: f64 = 1.0;

/// `began_at` is the start of the timeline by the cluster's clock.
pub fn watch(recorder: &Recorder, client: &Client, began_at: f64) {
    let nodes = positions(recorder.trace().nodes.iter().map(|node| &node.name));
    // For each node, its process and the serial number that comes next from it.
    let mut cursors = vec![(0, None); nodes.len()];
    recorder.every(PERIOD_S, || {
        for info in client.nodes().unwrap_or_default() {
            let Some(&to) = nodes.get(&info.name) else { continue };
            let struck = {
                let trace = recorder.trace();
                trace.views.last().is_some_and(|view| !trace.usable(view, to))
            };
            if struck {
                continue;
            }
            if cursors[to].0 != info.pid {
                cursors[to] = (info.pid, None);
            }
            let next = &mut cursors[to].1;
            if info.counters.threads_moved == next.unwrap_or(0) {
                continue;
            }
            for arrival in client.arrivals(&info.name, next.unwrap_or(0)).unwrap_or_default() {
                if next.is_some_and(|next| next < arrival.serial) {
                    recorder
                        .note("moves came too fast to collect, and some pauses are missing".into());
                }
                *next = Some(arrival.serial + 1);
                if let (Some(tenant), Some(&from)) =
                    (recorder.tenant_of(arrival.job), nodes.get(&arrival.from))
                {
                    recorder.trace().moves.push(Move {
                        landed_at: arrival.landed_at - began_at,
                        tenant,
                        from,
                        to,
                        size_bytes: arrival.size_bytes,
                        sent_bytes: arrival.sent_bytes,
                        pause_ms: arrival.pause_ms,
                    });
                }
            }
        }
    });
}
