//! Whether placement comes to rest.

use crate::trace::Trace;

/// How long the scheduler has to answer a change.
const SETTLING_S: f64 = 10.0;

/// The moves made when no demand and no node had changed for [`SETTLING_S`]. `None` if that was never so.
pub fn steady_moves(trace: &Trace) -> Option<u64> {
    let spans = trace.demands.iter().map(|it| it.during);
    let spans = spans.chain(trace.outages.iter().map(|it| it.during));
    let mut changes = Vec::from_iter(spans.flat_map(|span| [span.from, span.until]));
    changes.extend(trace.hindered.iter().map(|it| it.from));
    changes.sort_by(f64::total_cmp);
    let moved_by = |at| trace.view_at(at).sent().threads_moved;
    let steady = changes.windows(2).filter(|pair| pair[0] + SETTLING_S < pair[1]);
    steady.map(|pair| moved_by(pair[1]) - moved_by(pair[0] + SETTLING_S)).reduce(|a, b| a + b)
}
