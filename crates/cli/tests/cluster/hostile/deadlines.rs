//! Workers that are slow to answer their node.

use super::Scene;
use super::channel::{events, frames};
use crate::support::{launch, programs::behave, system::cpu_time, until};
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;
use tidewater_client::Launch;
use tidewater_model::{Exit, SessionId, ThreadId};
use tidewater_protocol::wire::worker::{Event, FromWorker};

#[test]
fn a_worker_that_will_not_start_or_drop_a_thread_is_killed() {
    let scene = Scene::start();
    let spawn = Event::Spawn { ordinal: 0, child: ThreadId::spawned(SessionId(9), 1) };
    let never_starts = scene.cluster.submit(&scene.with_frames(&events([spawn]), &["deaf"]));
    let exit = Event::Exited { exit: Exit { status: 0, reason: None }, holds_mail: false };
    let deaf = scene.with_frames(&frames([FromWorker::Thread(ThreadId(1), exit)]), &["deaf"]);
    let never_drops = scene.cluster.submit(&Launch { ranks: 2, ..deaf });

    scene.caught(never_starts, "did not start thread");
    scene.caught(never_drops, "did not drop thread 1 in time");
    scene.assert_unharmed();
}

#[test]
fn workers_that_stall_their_restores_hold_up_nobody_elses() {
    let scene = Scene::with(3, "", |_| ());
    let cluster = &scene.cluster;
    let start_and_save = |tenant: &str, ranks| {
        let (tenant, checkpoint_every) = (Some(tenant.into()), Some(Duration::from_secs(1)));
        let resting = launch(&behave(), ranks, &["count", "1000000", "1000000"]);
        let job = cluster.submit(&Launch { tenant, checkpoint_every, ..resting });
        until("it is saved", || {
            cluster.running(job).iter().all(|thread| thread.checkpoint_age_s.is_some())
        });
        job
    };
    let staller = start_and_save("mallory", 90);
    let others = [(); 6].map(|()| start_and_save("default", 3));
    for worker in scene.workers(staller) {
        kill_process(Pid::from_raw(worker as i32).unwrap(), Signal::STOP).unwrap();
    }

    cluster.kill("node-0").unwrap();

    for job in others {
        until("it runs elsewhere", || {
            cluster.running(job).iter().all(|thread| thread.node.as_deref() != Some("node-0"))
        });
    }
    assert!(!scene.has_logged("in time"), "the others had to wait for that");
}

#[test]
fn a_worker_that_will_not_stop_is_killed_so_one_cancel_ends_its_job() {
    let scene = Scene::start();
    let job = scene.attack(&["spin"]);
    scene.cluster.lines(job, 1);
    // It still obeys for a moment after that line.
    let spins = |&pid: &u32| cpu_time(pid) > Duration::from_secs(1);
    until("it has begun to spin", || scene.workers(job).iter().any(spins));
    scene.cluster.client().cancel(job).unwrap();
    assert!(scene.has_logged(&format!("the worker of job {job} did not stop thread 0 in time")));
    scene.assert_unharmed();
}
