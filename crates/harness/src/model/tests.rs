//! A small spike in the model: that it repeats, and that it obeys its hardware.

use super::*;
use crate::{figures::Figures, places};

const SCENARIO: &str = r#"
limit_s = 40
margin_s = 2
nodes = [{ count = 8, per_rack = 4, cpus = 1, memory_mib = 4096, link_mbit = 1000 }]
tenants = [{ name = "borrower" }, { name = "owner" }]
timeline = [
  { at = 0, tenant = "borrower", submit = "long" },
  { at = 10, until = 30, tenant = "owner", submit = "many", spike = true },
]
job.long.run = { program = "p", threads = 400, args = "--mean-kib 8000 --largest-kib 64000" }
job.many.run = { program = "p", threads = 40 }
"#;

fn figures(warm: bool, change: impl FnOnce(&mut Hardware)) -> Figures {
    let text = SCENARIO.replace("64000", if warm { "64000 --checkpoint" } else { "64000" });
    let mut hardware = hardware(&places::scenarios().join("hardware/racks.toml")).unwrap();
    change(&mut hardware);
    let trace = run(&Scenario::parse(&text).unwrap(), hardware, Conditions::default());
    Figures::of(&trace.unwrap())
}

#[test]
fn a_seed_gives_the_same_figures_and_they_say_that_they_are_a_models() {
    let [first, second] = [(); 2].map(|()| serde_json::to_value(figures(true, |_| ())).unwrap());
    assert_eq!(first, second);
    assert_eq!(first["tier"], "model");
    assert!(first["handover_s"].is_f64() && first["pause_p99_ms"].is_null());
}

#[test]
fn a_cold_handover_is_bound_by_the_links_or_else_by_the_cores() {
    let by_links = figures(false, |_| ()).spike;
    let part_sent = by_links.handover_bytes_moved as f64 / by_links.displaced_bytes as f64;
    let floors = by_links.packed_s.unwrap() / by_links.floor_s.unwrap();
    // It may keep one spare machine of the four that the floor has it leave.
    assert!(part_sent > 0.7 && (0.75..1.7).contains(&floors), "{by_links:?}");

    // Each of at most five receivers lands 50 MB a second.
    let by_cores = figures(false, |it| it.move_cpus = 0.05 * it.receive_cpu_s_per_gb).spike;
    assert!(by_cores.packed_s.unwrap() > by_cores.handover_bytes_moved as f64 / 250e6);
}

#[test]
fn a_cold_handover_takes_under_eight_fifths_of_its_floor() {
    let spike = figures(false, |_| ()).spike;
    assert!(spike.packed_s.unwrap() < 1.6 * spike.floor_s.unwrap(), "{spike:?}");
}

#[test]
fn a_warm_handover_sends_only_what_has_changed() {
    let warm = figures(true, |_| ()).spike;
    assert!(warm.packed_s.unwrap() < warm.floor_s.unwrap() / 2.0, "{warm:?}");
    assert!(warm.handover_bytes_moved < warm.displaced_bytes / 2, "{warm:?}");
}

fn on_one_machine(scenario: &str, seed: u64) -> Figures {
    let path = places::scenarios().join(format!("{scenario}.toml"));
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
    let hardware = hardware(&places::scenarios().join("hardware/one-machine.toml")).unwrap();
    Figures::of(&run(&scenario, hardware, Conditions { seed, ..Conditions::default() }).unwrap())
}

#[test]
fn a_borrower_of_large_hot_threads_has_its_share_back_as_fast_as_the_links_allow() {
    let figures = serde_json::to_value(on_one_machine("spike-hot", 0)).unwrap();
    // Real nodes lose about 0.04 more than the model's do.
    assert!(figures["share_error"].as_f64().unwrap() < 0.06, "{figures}");
}

/// With these seeds threads once went cold: to a spare machine, or after a large one had strayed.
#[test]
fn a_borrower_on_whole_cores_goes_to_its_checkpoints_and_back() {
    for seed in [77, 87, 115] {
        let spike = on_one_machine("spike-cores", seed).spike;
        assert!(spike.working_s.unwrap() <= 3.0 && spike.regrow_s.unwrap() <= 4.0, "{spike:?}");
    }
}

#[test]
fn the_shipped_hardware_parses() {
    for entry in std::fs::read_dir(places::scenarios().join("hardware")).unwrap() {
        hardware(&entry.unwrap().path()).unwrap();
    }
}
