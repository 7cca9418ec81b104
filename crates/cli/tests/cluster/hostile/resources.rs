//! CPU, memory and disk beyond the tenant's due, and refusing to stop or to move.

use super::{Scene, hostile};
use crate::support::{launch, programs::behave, system::cpu_time, until};
use std::{fs, time::Duration, time::Instant};
use tidewater_client::{Client, Config, Launch};
use tidewater_model::{JobId, api::JobState};

/// The jobs' CPUs over the next while, by the kernel's accounting.
fn cpus<const N: usize>(scene: &Scene, jobs: [JobId; N]) -> [f64; N] {
    const ENOUGH_TO_TELL: Duration = Duration::from_secs(15);
    let read = || jobs.map(|job| scene.workers(job).into_iter().map(cpu_time).sum::<Duration>());
    let (since, before) = (Instant::now(), read());
    std::thread::sleep(ENOUGH_TO_TELL);
    let (elapsed, after) = (since.elapsed(), read());
    std::array::from_fn(|n| after[n].saturating_sub(before[n]).div_duration_f64(elapsed))
}

#[test]
fn blocking_preemption_or_forging_the_shared_page_wins_no_cpu() {
    let scene = Scene::with(1, "", |layout| layout.nodes[0].cpus = 0.2);
    let honest = scene.cluster.submit(&launch(&behave(), 1, &["spin"]));
    for trick in ["spin", "scribble"] {
        let job = scene.attack(&[trick]);
        scene.cluster.lines(job, 1);
        // The bystander is the honest job's tenant's too, so the two have half the node together.
        let got @ [honest, bystander, hostile] = cpus(&scene, [honest, scene.bystander, job]);
        assert!(
            honest + bystander > 0.097 && (0.01..0.12).contains(&hostile),
            "{trick}: {got:.3?}"
        );
        scene.end(job);
    }
    scene.assert_unharmed();
}

#[test]
fn claiming_threads_to_run_and_running_none_takes_no_cpu_from_others() {
    let scene = Scene::with(1, "", |layout| layout.nodes[0].cpus = 0.2);
    let honest = scene.cluster.submit(&launch(&behave(), 1, &["spin"]));
    let job = scene.cluster.submit(&scene.with_frames(&[], &["deaf"]));
    scene.cluster.lines(job, 1);
    // Time enough for its tenant to run up a lag.
    std::thread::sleep(Duration::from_secs(20));

    let got @ [honest, bystander] = cpus(&scene, [honest, scene.bystander]);

    assert!(honest + bystander > 0.097, "{got:.3?}");
    scene.assert_unharmed();
}

#[test]
fn a_worker_that_ignores_its_lease_is_stopped_from_outside() {
    let scene = Scene::start();
    let job = scene.attack(&["spin"]);
    scene.cluster.lines(job, 1);
    assert!(cpus(&scene, [job])[0] > 0.01);

    scene.cluster.kill("controller-0").unwrap();
    // Twice its lease.
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(cpus(&scene, [job]), [0.0]);
    scene.cluster.restart("controller-0").unwrap();
    scene.cluster.wait_until_up().unwrap();

    scene.end(job);
    scene.assert_unharmed();
}

#[test]
fn a_worker_that_will_not_give_up_a_thread_does_not_stop_a_drain() {
    let scene = Scene::with(3, "", |layout| layout.nodes.iter_mut().for_each(|it| it.cpus = 0.2));
    let job = scene.attack(&["spin"]);
    scene.cluster.lines(job, 1);
    let node = scene.cluster.running(job).remove(0).node.unwrap();
    let worker = scene.workers(job)[0];
    until("it is spinning", || cpu_time(worker) > Duration::from_millis(300));

    until("the node is empty", || {
        scene.cluster.client().drain(&node, Duration::from_secs(1)).unwrap().threads_left == 0
    });

    until("its worker there is gone", || !scene.workers(job).contains(&worker));
    scene.caught(job, "did not answer in time");
    scene.assert_unharmed();
}

#[test]
fn memory_that_was_never_granted_ends_the_worker_at_the_tenants_quota() {
    let scene = Scene::start();
    for kind in ["touch", "tables"] {
        scene.caught(scene.attack(&["hoard", kind]), "took");
    }
    scene.assert_unharmed();
}

#[test]
fn a_worker_cannot_hide_its_memory_by_ending_its_first_kernel_thread() {
    let scene = Scene::start();
    scene.caught(scene.attack(&["hoard", "headless"]), "took");
    scene.assert_unharmed();
}

#[test]
fn with_no_quota_it_ends_the_worker_when_the_node_is_full() {
    let scene = Scene::with(1, "", |layout| layout.nodes[0].memory_bytes = 256 << 20);
    scene.caught(scene.attack(&["hoard", "touch"]), "took");
    scene.assert_unharmed();
}

#[test]
fn written_files_stop_at_the_tenants_memory_and_then_at_its_storage() {
    let scene = Scene::with(1, "--max-memory 64MiB --max-storage 8MiB", |_| ());
    let write = |lines: u64| {
        let words = format!("run --tenant mallory '{}' leave file {lines}", behave().display());
        scene.cluster.tidewater(&words)
    };
    write(3_000_000).failed(1, &["a write to a file failed", "--max-storage"]);
    // This file outgrows the thread's memory, and goes on to the nodes' disks.
    scene.cluster.tidewater("tenant set mallory --max-storage 100MiB").ok();
    write(30_000_000).failed(1, &["a write to a file failed", "--max-storage"]);
    let tenants = scene.cluster.client().tenants().unwrap();
    assert!(tenants.iter().any(|it| it.name == "mallory" && it.storage_bytes <= 100 << 20));
    scene.cluster.tidewater("tenant set mallory --max-storage 1GiB --max-memory 24MiB").ok();
    write(30_000_000).failed(1, &["quota"]);
    scene.assert_unharmed();
}

#[test]
fn output_and_uploads_stop_at_the_tenants_storage_limit() {
    let scene = Scene::with(1, "--max-storage 8MiB", |_| ());
    let cluster = &scene.cluster;
    let token = cluster.client().new_token("mallory").unwrap();
    let mallory = Client::new(&Config { token, ..cluster.config().clone() }).unwrap();

    fs::write(cluster.path("large"), vec![7; 9 << 20]).unwrap();
    let upload = Launch { inputs: vec![cluster.path("large")], ..hostile(&[]) };
    let refusal = mallory.start(&upload).unwrap_err().to_string();
    assert!(refusal.contains("--max-storage"), "{refusal}");

    let flood = mallory.start(&launch(&behave(), 1, &["babble", "1000000000000"])).unwrap().id;
    let ended = cluster.ended(flood);
    assert!(ended.state == JobState::Failed && ended.reason.unwrap().contains("--max-storage"));
    assert!((4 << 20..=8 << 20).contains(&mallory.tenants().unwrap()[0].storage_bytes));
    scene.assert_unharmed();
}
