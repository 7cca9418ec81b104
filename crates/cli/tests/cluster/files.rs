//! Input and output files, on a cluster that shares no file system with its user.

use crate::support::{
    TIDEWATER, TestCluster,
    command::Running,
    eventually, launch,
    programs::{behave, compiled},
};
use rand::RngCore;
use std::io::{self, Write};
use std::process::Command;
use std::{fs, thread, time::Duration};
use tidewater_client::{CONFIG_VARIABLE, Launch};

fn random_bytes(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    tidewater_seed::rng().fill_bytes(&mut bytes);
    bytes
}

#[test]
fn files_and_folders_are_read_by_their_paths_even_after_the_originals_are_gone() {
    let cluster = TestCluster::start(2);
    fs::create_dir_all(cluster.path("here/data/deep")).unwrap();
    for (name, text) in [("a.txt", "one "), ("data/empty", ""), ("data/deep/b", "two")] {
        fs::write(cluster.path("here").join(name), text).unwrap();
    }
    let options = "--detach --input here/a.txt --input here/data/";
    let words = format!(
        "run {options} '{}' copy here/a.txt here/data/empty here/data/deep/b",
        behave().display()
    );
    let job = cluster.tidewater(&words).job();
    fs::remove_dir_all(cluster.path("here")).unwrap();

    assert_eq!(cluster.succeeded(job), "one two");
}

#[test]
fn a_file_is_uploaded_once_whatever_it_is_called() {
    let cluster = TestCluster::start(1);
    let bytes = random_bytes(3 << 20);
    let uploads = ["first", "second"].map(|name| {
        fs::write(cluster.path(name), &bytes).unwrap();
        let job = Launch { inputs: vec![cluster.path(name)], ..Launch::new(behave()) };
        let mut uploaded = false;
        cluster.client().prepare(&job, &mut |_| uploaded = true).unwrap();
        uploaded
    });
    assert_eq!(uploads, [true, false]);
}

#[test]
fn an_open_file_keeps_its_position_through_moves() {
    let cluster = TestCluster::start(3);
    let bytes = random_bytes(300_000);
    fs::write(cluster.path("input"), &bytes).unwrap();
    let copy =
        Launch { inputs: vec![cluster.path("input")], ..launch(&behave(), 1, &["copy", "input"]) };

    let mut moves = 0;
    while moves < 20 {
        let job = cluster.submit(&copy);
        moves += cluster.shuffle(job).moves;
        cluster.succeeded(job);
        assert!(cluster.stdout_of(job, 0) == bytes);
    }
}

#[test]
fn a_mapped_input_is_neither_charged_to_a_thread_nor_sent_with_it() {
    let cluster = TestCluster::start(2);
    let bytes = random_bytes(64 << 20);
    let sum = bytes.iter().map(|&byte| u64::from(byte)).sum::<u64>().to_string();
    fs::write(cluster.path("index"), bytes).unwrap();
    let job = cluster.submit(&Launch {
        inputs: vec![cluster.path("index")],
        memory_cap_bytes: Some(16 << 20),
        ..launch(&behave(), 1, &["map", "index"])
    });
    assert_eq!(cluster.lines(job, 1), [sum.as_str()]);

    let node = cluster.move_on(job);

    assert_eq!(cluster.next_lines(job, 3), [sum.as_str(); 3]);
    let arrival =
        eventually("it is recorded", || cluster.client().arrivals(&node, 0).unwrap().pop());
    assert!(arrival.size_bytes < 1 << 20 && arrival.sent_bytes < 1 << 20, "{arrival:?}");
}

#[test]
fn the_files_that_a_job_writes_come_back_and_none_overwrites_another() {
    let cluster = TestCluster::start(2);
    cluster.tidewater(&format!("run -n 2 '{}' leave result 300000", behave().display())).ok();
    let job = cluster.client().jobs().unwrap()[0].id;
    let fetched = cluster.tidewater(&format!("fetch {job} --output-dir again")).ok();

    assert_eq!(fetched, "again/result\nagain/result.thread-1\n");
    for (name, rank) in [("result", 0), ("result.thread-1", 1), ("again/result", 0)] {
        let text = fs::read_to_string(cluster.path(name)).unwrap();
        assert!(text == format!("rank {rank}\n").repeat(300_000), "{name}");
    }
}

#[test]
fn a_rank_that_fails_for_want_of_a_file_is_told_which_files_it_can_see() {
    let cluster = TestCluster::start(1);
    let ran = cluster.tidewater(&format!("run -n 2 '{}' copy absent", behave().display()));
    ran.failed(1, &["could not find \"/", "/absent\"", "another rank"]);
}

#[test]
fn standard_input_appends_renamed_folders_and_empty_files_work_as_on_linux() {
    let cluster = TestCluster::start(1);
    fs::create_dir(cluster.path("case")).unwrap();
    fs::write(cluster.path("case/result"), "an older and longer result").unwrap();
    fs::write(cluster.path("lines"), "ebb\nflow\n").unwrap();
    let options = "--input case --stdin lines --env WORD=tide --output-dir out";
    cluster.tidewater(&format!("run {options} '{}'", compiled("tidy.c").display())).ok();

    let left = [("case/result", "1 ebb\n2 flow\n"), ("kept/deep/word", "tide"), ("done", "")];
    for (name, text) in left {
        assert_eq!(fs::read_to_string(cluster.path("out").join(name)).unwrap(), text);
    }
}

/// Takes a job's input to four of five nodes, lets `spoil` at each process's copy, and then takes
/// it to the fifth, which is the first to be told to fetch it from another node.
fn an_input_reaches_a_fifth_node(spoil: impl Fn(&str, &std::path::Path)) {
    let (cluster, bytes) = (TestCluster::start(5), random_bytes(3 << 20));
    fs::write(cluster.path("input"), &bytes).unwrap();
    let idle = Launch { inputs: vec![cluster.path("input")], ..launch(&behave(), 1, &["idle"]) };
    let digest = cluster.client().prepare(&idle, &mut |_| ()).unwrap().inputs[0].digest;
    let copy_on = |name: &str| cluster.dir_of(name).join("blobs").join(digest.to_string());
    cluster.tidewater("drain node-4").ok();
    let job = cluster.submit(&idle);
    cluster.running(job);
    let first = ["node-0", "node-1", "node-2", "node-3"];
    first.iter().for_each(|node| _ = cluster.client().move_threads(job, node, None).unwrap());

    first.into_iter().chain(["controller-0"]).for_each(|name| spoil(name, &copy_on(name)));
    cluster.client().undrain("node-4").unwrap();
    cluster.client().move_threads(job, "node-4", None).unwrap();
    assert!(fs::read(copy_on("node-4")).unwrap() == bytes);
}

#[test]
fn nodes_pass_an_input_on_without_the_controller() {
    an_input_reaches_a_fifth_node(|name, copy| {
        if name.starts_with("controller") {
            fs::remove_file(copy).unwrap();
        }
    });
}

#[test]
fn a_rotten_input_on_one_node_is_not_passed_on() {
    an_input_reaches_a_fifth_node(|name, copy| {
        if name.starts_with("node") {
            fs::remove_file(copy).unwrap();
            fs::write(copy, vec![0; 3 << 20]).unwrap();
        }
    });
}

#[test]
fn a_file_that_the_job_did_not_see_is_replaced_only_when_that_is_asked_for() {
    let cluster = TestCluster::start(1);
    let text = |name: &str| fs::read_to_string(cluster.path(name)).unwrap();
    let job =
        cluster.tidewater(&format!("run --detach '{}' leave result 1", behave().display())).job();
    cluster.succeeded(job);
    fs::write(cluster.path("result"), "years of work\n").unwrap();
    cluster.tidewater(&format!("fetch {job}")).failed(125, &["result", "--overwrite"]);
    let beside = format!("result.job-{job}");
    assert_eq!([text("result"), text(&beside)], ["years of work\n", "rank 0\n"]);

    let again = cluster.tidewater(&format!("fetch {job}"));
    assert_eq!((again.status, again.stdout), (Some(125), format!("./{beside}\n").into_bytes()));
    fs::write(cluster.path(&beside), "edited\n").unwrap();
    cluster.tidewater(&format!("fetch {job}")).failed(125, &["result"]);
    assert_eq!([text("result"), text(&beside)], ["years of work\n", "edited\n"]);

    cluster.tidewater(&format!("fetch {job} --overwrite")).ok();
    assert_eq!(text("result"), "rank 0\n");
}

#[test]
fn piped_standard_input_is_delivered_however_late_it_comes() {
    let (cluster, bytes) = (TestCluster::start(1), random_bytes(300_000));
    let (from, mut pipe) = io::pipe().unwrap();
    let words = format!("run '{}' copy /dev/stdin", behave().display());
    let config = cluster.config_path();
    let mut run = Running::reading(from.into(), &cluster.path(""), Some(&config), &words);
    thread::sleep(Duration::from_secs(1));
    pipe.write_all(&bytes).unwrap();
    drop(pipe);

    let ran = run.finish();
    assert!(ran.status == Some(0) && ran.stdout == bytes, "{:?}", ran.status);
}

/// As under `ssh` or a test runner, whose pipe may never be closed.
#[test]
fn a_silent_inherited_pipe_holds_up_no_job_and_is_never_shown_as_empty() {
    let cluster = TestCluster::start(1);
    let run = |args: &str| {
        let (from, _open) = io::pipe().unwrap();
        let line = format!("'{}' run '{}' {args}; exit $?", TIDEWATER, behave().display());
        let mut shell = Command::new("sh");
        shell.args(["-c", &line]).env(CONFIG_VARIABLE, cluster.config_path());
        shell.current_dir(cluster.path("")).stdin(from).output().unwrap()
    };
    assert!(run("leave result 1").status.success());
    let read = run("copy /dev/stdin");
    assert!(!read.status.success() && String::from_utf8_lossy(&read.stderr).contains("--stdin -"));
}
