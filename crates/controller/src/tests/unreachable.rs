//! Nodes that other nodes cannot reach.

use super::*;
use crate::state::{Settings, State};
use tidewater_catalog::Catalog;
use tidewater_protocol::wire::control::{ControlReport, JobLoad, Report};

const NAMES: [&str; 3] = ["first", "second", "third"];

fn renewed_after_a_minute(is_cut: impl Fn(u32, u32) -> bool) -> Vec<bool> {
    renewed_with(0, 0, is_cut)
}

/// Three nodes report for a minute. The first has a thread of `bytes`, and is silent for the first `pause_s`.
/// `is_cut` says whether one cannot reach another. Returns which of them still have their leases renewed.
fn renewed_with(bytes: u64, pause_s: u64, is_cut: impl Fn(u32, u32) -> bool) -> Vec<bool> {
    let (mut rig, first, job) = Rig::with_job(1);
    let seats = [first, rig.join(NAMES[1], 1).unwrap(), rig.join(NAMES[2], 1).unwrap()];
    rig.controller = None;
    let catalog = eventually(|| Catalog::embedded(rig.args.dir.join("catalog")).ok());
    let saved = rig.nodes.block_on(async { catalog.campaign("test").await.unwrap().load().await });
    let settings = Settings {
        address: String::new(),
        lease: LONG_LEASE,
        cell_nodes: DEFAULT_CELL_NODES,
        keep_ended_jobs: None,
        forget_after: LONG_LEASE,
        clock: std::sync::Arc::new(crate::clock::SystemClock),
        audits: true,
    };
    let mut state = State::load(&saved.unwrap(), 1, &settings, Duration::ZERO).unwrap();
    let beat = |state: &mut State, name, seat: Seat| {
        let others = seats.iter().map(|it| it.node).filter(|it| *it != seat.node);
        let (unreached, reached) = others.partition(|other| is_cut(seat.node.0, other.0));
        let (threads, memory_bytes, largest_thread_bytes) = (1, bytes, bytes);
        let load =
            JobLoad { job, threads, memory_bytes, largest_thread_bytes, ..JobLoad::default() };
        let jobs = Vec::from_iter((seat == first).then_some(load));
        let control = ControlReport { reached, unreached, ..Default::default() };
        let report = Report { jobs, control, ..Report::default() };
        let (turn, wall_clock, members_version, also_jobs) = Default::default();
        let (boot, seen) = (1, rig.seen());
        let heartbeat =
            Heartbeat { seat, boot, seen, turn, wall_clock, members_version, report, also_jobs };
        state.heartbeat(name, heartbeat).is_some()
    };
    let mut renewed = Vec::new();
    for second in 1..=60 {
        state.set_time(Duration::from_secs(second));
        let awake = NAMES.iter().zip(seats).skip(usize::from(second <= pause_s));
        renewed = awake.map(|(name, it)| beat(&mut state, name, it)).collect();
        state.tick();
    }
    renewed
}

#[test]
fn a_node_that_is_cut_off_with_threads_loses_its_lease_and_its_own_reports_harm_nobody() {
    assert_eq!(renewed_after_a_minute(|from, to| from == 1 || to == 1), [false, true, true]);
}

#[test]
fn no_lease_is_lost_while_somebody_reaches_the_node_or_nobody_reaches_anybody() {
    assert_eq!(renewed_after_a_minute(|from, to| from + to == 3), [true; 3]);
    assert_eq!(renewed_after_a_minute(|_, _| true), [true; 3]);
}

#[test]
fn a_node_that_was_paused_within_its_lease_keeps_it_until_it_can_be_pinged_again() {
    assert_eq!(renewed_with(0, 55, |_, to| to == 1), [true; 3]);
}

#[test]
fn a_node_keeps_its_lease_while_no_other_has_room_for_its_thread() {
    assert_eq!(renewed_with(5 << 30, 0, |_, to| to == 1), [true; 3]);
}
