//! One HTML page about a run. It has no scripts and fetches nothing.

mod chart;
mod panels;

use crate::{figures::Figures, trace::Trace};
use chart::escape;
use tidewater_model::units::Size;

pub fn html(trace: &Trace, figures: &Figures) -> String {
    let run = &trace.conditions;
    let (title, tier, seed) = (escape(&run.scenario), escape(&run.tier), run.seed);
    let cpus: f64 = trace.nodes.iter().map(|node| node.cpus).sum();
    let tenants: String = panels::groups(trace).iter().map(|it| key(it.colour, &it.name)).collect();
    let traffic =
        key(panels::MOVED_COLOUR, "moves") + &key(panels::REPLICATED_COLOUR, "checkpoints");
    let sections = [
        (
            "Who had each machine",
            "Each lane is a node's CPU. The spike is shaded.",
            panels::cpu_by_node(trace, figures),
        ),
        (
            "CPU against entitlement",
            "The line is what the kernel delivered. The pale band is the tenant's fair share.",
            panels::shares(trace),
        ),
        ("Bytes in flight", &traffic, panels::traffic(trace)),
        (
            "Pauses",
            "How long each move stopped its thread. Larger dots are larger threads.",
            panels::pauses(trace),
        ),
        (
            "Where the memory was",
            "A full lane is the most that any node held.",
            panels::memory_by_node(trace),
        ),
    ];
    let sections =
        sections.map(|(title, caption, svg)| format!("<h2>{title}</h2><p>{caption}</p>{svg}\n"));
    let rows = figures.rows().into_iter().map(|(key, value, aside)| {
        format!("<tr><td>{key}</td><td>{value}</td><td>{}</td></tr>\n", escape(&aside))
    });
    let notes = run.notes.iter().map(|note| format!("<p>Note: {}</p>", escape(note)));
    format!(
        "<!doctype html><html lang='en'><meta charset='utf-8'>\
         <meta name='viewport' content='width=device-width'><title>Tidewater: {title}</title>\
         <style>{}</style>\n<h1>Tidewater: {title}</h1>\
         <p>{} threads of {} tenants on {} nodes, with {cpus:.1} CPUs in all. Tier: {tier}. Seed {seed}.</p>\n\
         <div class='cards'>{}</div><p>{tenants}</p>\n{}<h2>Figures</h2><table>{}</table>{}</html>\n",
        include_str!("style.css"),
        figures.threads,
        trace.tenants.len(),
        figures.nodes,
        cards(figures),
        sections.concat(),
        String::from_iter(rows),
        String::from_iter(notes),
    )
}

fn key(colour: &str, name: &str) -> String {
    format!("<span class='key'><i style='background:{colour}'></i>{}</span>", escape(name))
}

fn cards(figures: &Figures) -> String {
    let shown = |value: Option<f64>, decimals: usize, unit| {
        value.map_or("–".into(), |value| format!("{value:.decimals$}{unit}"))
    };
    let percent = |value: Option<f64>| shown(value.map(|value| 100.0 * value), 0, "%");
    let checked = figures.right_answers + figures.wrong_answers;
    let cards = [
        (shown(figures.spike.handover_s, 2, " s"), "to hand over".to_owned()),
        (shown(figures.net.net_handover_s, 2, " s"), "to hand over, net".into()),
        (shown(figures.spike.packed_s, 2, " s"), "to make room".into()),
        (shown(figures.spike.share_s, 2, " s"), "to a lasting share".into()),
        (shown(figures.net.net_share_s, 2, " s"), "to a lasting share, net".into()),
        (figures.threads_moved.to_string(), format!("moves, {}", Size(figures.bytes_moved))),
        (shown(figures.pause_p99_ms, 0, " ms"), "pause, at p99".into()),
        (percent(figures.useful_work), "of native work".into()),
        (percent(figures.net.overhead), "overhead".into()),
    ];
    let cards =
        cards.map(|(value, caption)| format!("<div class='card'><b>{value}</b>{caption}</div>"));
    let verdict = if figures.wrong_answers == 0 { "card" } else { "card bad" };
    let right = figures.right_answers;
    format!(
        "{}<div class='{verdict}'><b>{right} of {checked}</b>answers right</div>",
        cards.concat()
    )
}
