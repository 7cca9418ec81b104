//! How long an ended job is kept.

use super::*;
use crate::records::{History, Key};
use crate::state::{Scope, Settings, State};
use tidewater_catalog::{Catalog, Contents};

const DAY: Duration = Duration::from_secs(24 * 3600);

const TICK: Duration = Duration::from_secs(10);

/// Leads for `time` from what is `saved`, with a tick every `tick`. Returns how many jobs are left.
fn lead(saved: &mut Contents, time: Duration, tick: Duration) -> usize {
    let settings = Settings {
        address: String::new(),
        lease: LONG_LEASE,
        cell_nodes: DEFAULT_CELL_NODES,
        forget_after: LONG_LEASE,
        clock: std::sync::Arc::new(crate::clock::SystemClock),
        audits: true,
        keep_ended_jobs: None,
    };
    let mut state = State::load(saved, 1, &settings, DAY).unwrap();
    for ticks in 1..=time.div_duration_f64(tick) as u32 {
        state.set_time(DAY + tick * ticks);
        state.tick();
    }
    for (key, value) in state.take_batch().into_iter().flat_map(|(changes, _)| changes) {
        saved.retain(|(other, _)| *other != key);
        saved.extend(value.map(|value| (key, value)));
    }
    state.jobs(Scope::Admin).len()
}

fn catalog_with_an_ended_job() -> (JobId, Contents) {
    let (mut rig, _, job) = Rig::with_job(1);
    rig.cancel(job);
    rig.controller = None;
    let catalog = eventually(|| Catalog::embedded(rig.args.dir.join("catalog")).ok());
    let load = async { catalog.campaign("test").await.unwrap().load().await.unwrap() };
    (job, rig.nodes.block_on(load))
}

#[test]
fn an_ended_job_is_kept_for_two_weeks_of_leading_whatever_the_wall_clock_says() {
    let (job, mut saved) = catalog_with_an_ended_job();

    // This is how its end looks to a leader whose clock has jumped fifteen days ahead.
    let key = postcard::to_stdvec(&Key::History(job)).unwrap();
    let (_, record) = saved.iter_mut().find(|(other, _)| *other == key).unwrap();
    let mut history: History = postcard::from_bytes(record).unwrap();
    history.end.as_mut().unwrap().1 -= (15 * DAY).as_secs_f64();
    *record = postcard::to_stdvec(&history).unwrap();

    assert_eq!(lead(&mut saved, 15 * DAY, 15 * DAY), 1, "time asleep does not count");
    assert_eq!([1, 12, 2].map(|days| lead(&mut saved, days * DAY, TICK)), [1, 1, 0]);
}

#[test]
fn jobs_and_uploads_expire_though_no_leader_lasts_five_minutes() {
    let (_, mut saved) = catalog_with_an_ended_job();
    let has_uploads = |saved: &Contents| {
        saved.iter().any(|(key, _)| matches!(postcard::from_bytes(key), Ok(Key::Upload(..))))
    };
    let take_turns = |saved: &mut Contents, terms| {
        (0..terms).map(|_| lead(saved, Duration::from_secs(240), TICK)).last().unwrap()
    };
    take_turns(&mut saved, 14);
    assert!(has_uploads(&saved), "an hour has not passed");
    take_turns(&mut saved, 16);
    assert!(!has_uploads(&saved));

    assert_eq!(lead(&mut saved, 14 * DAY - Duration::from_secs(3 * 3600), TICK), 1);
    assert_eq!(take_turns(&mut saved, 60), 0);
}
