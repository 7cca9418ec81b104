//! Bad input gets a clear error, harms no other job, and loses nothing.

use crate::support::{
    TestCluster, launch,
    programs::{behave, compile, rust},
    system,
};
use rand::RngCore;
use std::{fs, io::Write, net::TcpStream, time::Duration};
use tidewater_client::Launch;

/// Does the mischief on a cluster that has another job's thread on each node. Those must go on,
/// with their memory intact, and without having been restarted.
fn beside_a_bystander(mischief: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::start(2);
    let bystanders = ["node-0", "node-1"].map(|node| {
        let job = cluster.submit(&launch(&behave(), 1, &["hold", "4"]));
        cluster.lines(job, 1);
        cluster.client().move_threads(job, node, None).unwrap();
        job
    });

    mischief(&cluster);

    for job in bystanders {
        cluster.move_on(job);
        assert_eq!(cluster.next_lines(job, 2), ["intact"; 2]);
    }
    assert_eq!(cluster.take_exits(), []);
    let nodes = cluster.client().nodes().unwrap();
    assert!(nodes.iter().all(|node| node.counters.threads_restored == 0), "{nodes:?}");
}

fn run(mode: &str) -> String {
    format!("run '{}' {mode}", behave().display())
}

#[test]
fn a_program_that_is_linked_too_low_is_refused_with_how_to_build_it() {
    beside_a_bystander(|cluster| {
        compile("behave.c", "-no-pie -Wl,-Ttext-segment=0x10000", &cluster.path("dynamic"));
        compile("behave.c", "-static -Wl,-Ttext-segment=0x10000", &cluster.path("fixed"));
        cluster.tidewater("run dynamic").refused(&[
            "fixed address",
            "tidewater build",
            "-static-pie",
        ]);
        cluster.tidewater("run fixed").refused(&["tidewater build", "-static-pie"]);
    });
}

#[test]
fn a_corrupt_or_missing_program_is_refused() {
    beside_a_bystander(|cluster| {
        let good = fs::read(behave()).unwrap();
        let scrambled = [&good[..24], &[0xff; 500], &good[524..]].concat();
        for bytes in [&b""[..], b"echo hello\n", &good[..5000], &scrambled] {
            fs::write(cluster.path("corrupt"), bytes).unwrap();
            cluster.tidewater("run corrupt").refused(&["tidewater build"]);
        }
        cluster.tidewater("run absent").refused(&["absent", "no such file"]);
        cluster
            .tidewater(&format!("run --input absent '{}' greet", behave().display()))
            .refused(&["absent", "no such file"]);
        assert_eq!(cluster.client().jobs().unwrap().len(), 2);
    });
}

#[test]
fn a_segfault_fails_its_job_and_keeps_its_last_words() {
    beside_a_bystander(|cluster| {
        let ran = cluster.tidewater(&run("segfault")).failed(139, &["segmentation fault", "0x8"]);
        assert_eq!(ran.stdout, b"last words\n");
    });
}

#[test]
fn a_stack_overflow_is_called_by_its_name() {
    beside_a_bystander(|cluster| {
        drop(cluster.tidewater(&run("overflow")).failed(139, &["stack overflow"]))
    });
}

#[test]
fn an_abort_ends_the_job_as_it_would_a_process() {
    beside_a_bystander(|cluster| drop(cluster.tidewater(&run("abort")).failed(134, &["abort"])));
}

#[test]
fn a_crash_shows_the_calls_that_led_to_it() {
    let cluster = TestCluster::start(1);
    cluster
        .tidewater(&run("abort"))
        .failed(134, &["backtrace", " abort\n", " main\n", " _start\n"]);
    cluster.tidewater(&run("overflow")).failed(139, &["backtrace", " recurse"]);
}

#[test]
fn a_panic_unwinds_and_shows_its_message() {
    beside_a_bystander(|cluster| {
        let ran = cluster.tidewater(&format!("run '{}'", rust("panics").display()));
        assert_eq!(ran.failed(101, &["panicked", "the tide is out"]).stdout, b"unwound\n");
    });
}

#[test]
fn an_unsupported_system_call_gets_an_errno_and_one_line_in_the_log() {
    beside_a_bystander(|cluster| {
        let ran = cluster.tidewater(&run("trespass"));
        let stderr = String::from_utf8_lossy(&ran.stderr).into_owned();
        assert_eq!(ran.ok(), "all refused\n");
        assert_eq!(stderr.lines().filter(|line| line.contains("`socket`")).count(), 1, "{stderr}");
    });
}

#[test]
fn an_allocation_past_the_cap_fails_and_the_log_says_why() {
    beside_a_bystander(|cluster| {
        let ran = cluster
            .tidewater(&format!("run --memory 32MiB '{}' hog", behave().display()))
            .failed(3, &["32MiB", "--memory"]);
        let got_mib: u64 = String::from_utf8(ran.stdout).unwrap().trim().parse().unwrap();
        assert!((24..32).contains(&got_mib), "{got_mib}");
    });
}

#[test]
fn a_move_to_a_full_dead_or_unknown_node_is_refused_and_the_thread_runs_on() {
    let cluster = TestCluster::with(3, |layout| layout.nodes[1].memory_bytes = 64 << 20);
    let hold = Launch { checkpoint_every: None, ..launch(&behave(), 1, &["hold", "100"]) };
    let job = cluster.submit(&hold);
    cluster.lines(job, 1);
    cluster.client().move_threads(job, "node-0", None).unwrap();
    cluster.kill("node-2").unwrap();

    cluster.tidewater(&format!("move {job} --to node-1")).refused(&["node-1", "MiB"]);
    cluster.tidewater(&format!("move {job} --to node-2")).refused(&["node-2"]);
    cluster.tidewater(&format!("move {job} --to node-9")).refused(&["node-9", "tidewater nodes"]);
    cluster.tidewater(&format!("move {job} --to node-0 --rank 7")).refused(&["7"]);
    cluster.tidewater("drain node-0").refused(&["node-0", "undrain"]);

    assert_eq!(cluster.running(job)[0].node.as_deref(), Some("node-0"));
    assert_eq!(cluster.next_lines(job, 2), ["intact"; 2]);
}

#[test]
fn garbage_on_every_port_disturbs_nothing() {
    beside_a_bystander(|cluster| {
        let processes = ["controller-0", "node-0", "node-1"].map(|name| cluster.pid(name).unwrap());
        let ports: Vec<_> = processes.into_iter().flat_map(system::listening).collect();
        assert_eq!(ports.len(), 4);
        let mut noise = vec![0; 1 << 20];
        tidewater_seed::rng().fill_bytes(&mut noise);
        let like_tls = [&[0x16, 3, 1, 0x3f, 0xff, 1], &noise[..9000]].concat();
        let garbage = [&b""[..], b"GET / HTTP/1.1\r\n\r\n", &[0xff; 64], &like_tls, &noise];

        let mut left_open = Vec::new();
        for (port, bytes) in ports.iter().flat_map(|port| garbage.map(|bytes| (port, bytes))) {
            for _ in 0..5 {
                let mut socket = TcpStream::connect(port).unwrap();
                socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
                // Being hung up on is the right answer.
                let _ = socket.write_all(bytes);
                left_open.push(socket);
            }
        }
        assert_eq!(cluster.tidewater(&run("greet")).ok(), "rank 0 of 1\n");
    });
}

#[test]
fn a_member_of_the_catalog_refuses_a_version_that_it_was_not_tested_on() {
    use std::os::unix::fs::PermissionsExt;
    let dir = crate::support::scratch();
    let newer = dir.path().join("etcd");
    std::fs::write(&newer, "#!/bin/sh\necho 'etcd Version: 3.7.0'\n").unwrap();
    std::fs::set_permissions(&newer, PermissionsExt::from_mode(0o755)).unwrap();
    let ran = std::process::Command::new(crate::support::TIDEWATER)
        .args("etcd --dir data --credentials keys --index 0 --member 127.0.0.1".split(' '))
        .env("TIDEWATER_ETCD", &newer)
        .current_dir(&dir)
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(said.contains("is etcd 3.7.0") && said.contains("3.4.23"), "{said}");
    assert!(!ran.status.success() && !dir.path().join("data").exists());
}
