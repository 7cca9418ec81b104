//! The report's charts.

use super::chart::{Chart, shown_time};
use crate::{
    figures::{Figures, Ledger},
    trace::{Load, Node, Sent, Span, Trace},
};

/// Distinct also to those who confuse red and green.
const COLOURS: [&str; 7] =
    ["#2b7bba", "#ee8a2b", "#3aa68a", "#b569a8", "#d6b93c", "#c4553f", "#7b8794"];
pub const MOVED_COLOUR: &str = "#33415c";
pub const REPLICATED_COLOUR: &str = "#aab7cc";
const COLUMNS: usize = 300;
const MOST_LANES: usize = 48;
const MOST_DOTS: usize = 8000;

/// Like tenants, drawn as one.
pub struct Group {
    pub name: String,
    pub colour: &'static str,
    tenants: Vec<usize>,
}

pub fn groups(trace: &Trace) -> Vec<Group> {
    let all = || 0..trace.tenants.len();
    let firsts = all().filter(|&tenant| trace.group_of(tenant) == tenant);
    let groups = firsts.zip(COLOURS.iter().cycle()).map(|(first, colour)| {
        let tenants: Vec<_> = all().filter(|&tenant| trace.group_of(tenant) == first).collect();
        let name = match (&trace.tenants[first].group, tenants.len()) {
            (name, 1) => name.clone(),
            (name, count) => format!("{name} ({count} tenants)"),
        };
        Group { name, colour, tenants }
    });
    groups.collect()
}

fn times(trace: &Trace) -> Vec<f64> {
    (0..=COLUMNS).map(|nth| shown_time(trace).until * nth as f64 / COLUMNS as f64).collect()
}

pub fn cpu_by_node(trace: &Trace, figures: &Figures) -> String {
    let mut chart = lanes(trace, 22.0, |load| load.cpus, |node| node.cpus);
    if let Some(spike) = trace.spike {
        chart.moment(spike.from, "spike", true);
        if let Some(seconds) = figures.spike.handover_s {
            let is_late = seconds > spike.seconds() / 2.0;
            chart.moment(spike.from + seconds, &format!("handed over in {seconds:.2} s"), is_late);
        }
        if let Some(seconds) = figures.spike.regrow_s {
            chart.moment(spike.until + seconds, &format!("regrown in {seconds:.1} s"), false);
        }
    }
    chart.svg()
}

/// A full lane is the most that any node held.
pub fn memory_by_node(trace: &Trace) -> String {
    let nodes = trace.views.iter().flat_map(|view| &view.nodes);
    let most = nodes.map(|node| node.loads.values().map(|load| load.bytes).sum()).max();
    lanes(trace, 16.0, |load| load.bytes as f64, |_| most.unwrap_or(0_u64).max(1) as f64).svg()
}

/// One lane for each node, or for each run of nodes if there are many.
fn lanes(
    trace: &Trace,
    lane_pixels: f64,
    amount: impl Fn(&Load) -> f64,
    full: impl Fn(&Node) -> f64,
) -> Chart {
    let (times, groups) = (times(trace), groups(trace));
    let nodes = Vec::from_iter(0..trace.nodes.len());
    let lanes: Vec<_> = nodes.chunks(nodes.len().div_ceil(MOST_LANES)).collect();
    let mut chart = Chart::new(trace, lane_pixels * lanes.len() as f64);
    let pitch = 1.0 / lanes.len() as f64;
    let depth = 0.88 * pitch;
    for (nth, lane) in lanes.iter().enumerate() {
        let base = 1.0 - (nth + 1) as f64 * pitch;
        chart.rect(shown_time(trace), base, base + depth, "class='lane'");
        chart.label(base + depth / 2.0, &trace.nodes[lane[0]].name);
        let room: f64 = lane.iter().map(|&node| full(&trace.nodes[node])).sum();
        let part = |at: f64, group: &Group| {
            let view = trace.view_at(at);
            let usable = lane.iter().filter(|&&node| trace.usable(view, node));
            let loads = usable.flat_map(|&node| &view.nodes[node].loads);
            let loads = loads.filter(|(tenant, _)| group.tenants.contains(tenant));
            loads.map(|(_, load)| amount(load)).sum::<f64>() / room
        };
        // A report can catch a burst that a lane has no room for.
        let totals: Vec<f64> =
            times.iter().map(|&at| groups.iter().map(|group| part(at, group)).sum()).collect();
        let layers = groups.iter().map(|group| {
            let heights = times.iter().zip(&totals);
            (
                group.colour,
                heights.map(|(&at, total)| depth * part(at, group) / total.max(1.0)).collect(),
            )
        });
        chart.stack(&times, base, &Vec::from_iter(layers));
        for outage in trace.outages.iter().filter(|outage| lane.contains(&outage.node)) {
            chart.rect(outage.during, base, base + depth, "class='outage'");
        }
    }
    chart
}

pub fn shares(trace: &Trace) -> String {
    let (times, ledger) = (times(trace), Ledger::new(trace, &[]));
    let half_s = times[1].max(0.25) / 2.0;
    let series = groups(trace).into_iter().map(|group| {
        let accounts = times[1..COLUMNS].iter().map(|&at| {
            let account = ledger
                .joint_account(&group.tenants, Span { from: at - half_s, until: at + half_s });
            (at, [account.used_cpu_s, account.entitled_cpu_s].map(|cpu_s| cpu_s / (2.0 * half_s)))
        });
        (group.colour, accounts.collect::<Vec<_>>())
    });
    let series: Vec<_> = series.collect();
    let most = series.iter().flat_map(|it| &it.1).flat_map(|it| it.1).fold(0.0, f64::max);
    let mut chart = Chart::new(trace, 190.0);
    let top = chart.scale(most, "CPUs");
    for (colour, points) in &series {
        for (which, style) in [(1, "stroke-width='6' opacity='.25'"), (0, "stroke-width='1.5'")] {
            let points: Vec<_> = points.iter().map(|(at, cpus)| (*at, cpus[which] / top)).collect();
            chart.line(&points, &format!("stroke='{colour}' stroke-linejoin='round' {style}"));
        }
    }
    chart.svg()
}

pub fn traffic(trace: &Trace) -> String {
    let times = times(trace);
    // Nodes report only every so often, so a shorter span would show their rhythm.
    let half_s = times[1].max(1.0) / 2.0;
    let rates = |count: fn(Sent) -> u64| -> Vec<f64> {
        let by = |at| count(trace.view_at(at).sent()) as f64 / 1e6;
        times.iter().map(|&at| (by(at + half_s) - by(at - half_s)) / (2.0 * half_s)).collect()
    };
    let mut layers = [
        (MOVED_COLOUR, rates(|sent| sent.bytes_moved)),
        (REPLICATED_COLOUR, rates(|sent| sent.bytes_replicated)),
    ];
    let most = layers[0].1.iter().zip(&layers[1].1).map(|(a, b)| a + b).fold(1.0, f64::max);
    let mut chart = Chart::new(trace, 120.0);
    let top = chart.scale(most, "MB/s");
    layers.iter_mut().flat_map(|layer| &mut layer.1).for_each(|rate| *rate /= top);
    chart.stack(&times, 0.0, &layers);
    chart.svg()
}

pub fn pauses(trace: &Trace) -> String {
    let groups = groups(trace);
    let shown = || trace.moves.iter().filter(|it| shown_time(trace).contains(it.landed_at));
    let longest_ms = shown().map(|it| it.pause_ms).fold(100.0, f64::max);
    let decades = longest_ms.log10().ceil() + 1.0;
    let height = |ms: f64| (ms.max(0.1).log10() + 1.0) / decades;
    let mut chart = Chart::new(trace, 140.0);
    for ms in (-1..decades as i32).map(|power| 10_f64.powi(power)) {
        chart.rule(height(ms), &format!("{ms} ms"));
    }
    // When they must be thinned, the longest still shows.
    let mut moves: Vec<_> = shown().collect();
    moves.sort_by(|a, b| b.pause_ms.total_cmp(&a.pause_ms));
    for moved in moves.iter().step_by(moves.len().div_ceil(MOST_DOTS).max(1)) {
        let group = groups.iter().find(|group| group.tenants.contains(&moved.tenant));
        let radius = (moved.size_bytes as f64 / 1e6).cbrt().clamp(1.2, 9.0);
        chart.dot(
            moved.landed_at,
            height(moved.pause_ms),
            radius,
            group.map_or("#000", |it| it.colour),
        );
    }
    chart.svg()
}
