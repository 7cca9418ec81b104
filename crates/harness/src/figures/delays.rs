//! What the handover cost those who had to wait: moved threads, and other tenants' messages.

use crate::{
    scenario::Bystander,
    trace::{Move, Span, Trace, Trip},
};
use serde::Serialize;
use std::collections::BTreeSet;

const SIZE_CLASSES: [(&str, u64); 5] = [
    ("up to 1MiB", 1 << 20),
    ("1MiB to 8MiB", 8 << 20),
    ("8MiB to 64MiB", 64 << 20),
    ("64MiB to 1GiB", 1 << 30),
    ("over 1GiB", u64::MAX),
];

#[derive(Clone, Debug, Serialize)]
pub struct Pauses {
    pub size: &'static str,
    pub moves: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// The most that any one move sent, as a multiple of its thread's size.
    pub most_sent_ratio: f64,
}

/// The nearest rank, which is always a value that was seen and never less than an interpolation.
pub fn percentile(values: impl IntoIterator<Item = f64>, fraction: f64) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let rank = (fraction * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied()
}

/// Of the moves within the cycle whose threads' sizes pass the test.
pub fn pauses(trace: &Trace, size: &'static str, fits: impl Fn(u64) -> bool) -> Option<Pauses> {
    let moves: Vec<_> = moves_during(trace, trace.cycle).filter(|it| fits(it.size_bytes)).collect();
    let pause_ms = |fraction| percentile(moves.iter().map(|it| it.pause_ms), fraction);
    let ratios = moves.iter().map(|it| it.sent_bytes as f64 / it.size_bytes.max(1) as f64);
    Some(Pauses {
        size,
        moves: moves.len(),
        p50_ms: pause_ms(0.5)?,
        p99_ms: pause_ms(0.99)?,
        max_ms: pause_ms(1.0)?,
        most_sent_ratio: ratios.fold(0.0, f64::max),
    })
}

pub fn pauses_by_size(trace: &Trace) -> Vec<Pauses> {
    let class = |bytes| SIZE_CLASSES.iter().find(|&&(_, most)| bytes <= most).map(|class| class.0);
    let classes = SIZE_CLASSES.iter().map(|&(size, _)| size);
    classes.filter_map(|size| pauses(trace, size, |bytes| class(bytes) == Some(size))).collect()
}

/// The nodes whose links carried moves.
pub fn busy_nodes(trace: &Trace, span: Span) -> BTreeSet<usize> {
    moves_during(trace, span).flat_map(|it| [it.from, it.to]).collect()
}

/// Trips that stayed on one node, or crossed only idle links, would dilute the figure.
pub fn bystander_p99_ms(
    trace: &Trace,
    kind: Bystander,
    busy: &BTreeSet<usize>,
    span: Span,
) -> Option<f64> {
    let trips = trace.trips.iter().filter(|trip| {
        let crossed =
            trip.from != trip.via && (busy.contains(&trip.from) || busy.contains(&trip.via));
        trip.kind == kind && crossed && span.contains(trip.due_at) && !was_timed_again(trace, trip)
    });
    percentile(trips.map(|trip| trip.took_ms), 0.99)
}

/// An observer that is lost with its node replays, and times again the trips that it had seen
/// before. Their real times are lost with it.
fn was_timed_again(trace: &Trace, trip: &Trip) -> bool {
    let timed = Span { from: trip.due_at, until: trip.due_at + trip.took_ms / 1e3 };
    trace
        .outages
        .iter()
        .any(|outage| outage.node == trip.from && timed.contains(outage.during.from))
}

fn moves_during(trace: &Trace, span: Span) -> impl Iterator<Item = &Move> {
    trace.moves.iter().filter(move |it| span.contains(it.landed_at))
}
