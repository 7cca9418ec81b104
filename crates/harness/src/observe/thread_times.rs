//! Samples what the leader says of each tenant's threads' time.

use super::{Recorder, reports::positions};
use crate::trace::ThreadTimes;
use tidewater_client::Client;
use tidewater_model::thread_time::ByState;

const PERIOD_S: f64 = 0.125;

pub fn watch(recorder: &Recorder, client: &Client) {
    let tenants = positions(recorder.trace().tenants.iter().map(|it| &it.name));
    let mut totals = vec![ByState::new(); tenants.len()];
    let mut last: Vec<Option<ByState>> = vec![None; tenants.len()];
    recorder.every(PERIOD_S, || {
        for share in client.share().unwrap_or_default() {
            let Some(&tenant) = tenants.get(&share.tenant) else { continue };
            let now = share.thread_time.total_s;
            // What came before the run is no part of it, and a new leader's totals begin again.
            let before = last[tenant].replace(now.clone()).unwrap_or_else(|| now.clone());
            for (state, total_s) in now {
                let grown_s = total_s - before.get(&state).unwrap_or(&0.0);
                *totals[tenant].entry(state).or_default() += grown_s.max(0.0);
            }
        }
        let sample = ThreadTimes { at: recorder.now(), total_s: totals.clone() };
        recorder.trace().thread_times.push(sample);
    });
}
