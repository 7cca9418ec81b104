//! Unmodified programs are moved at any instruction, and never know.

use crate::support::{
    TestCluster, launch,
    programs::{behave, compiled, native_stdout, rust},
    system, until,
};
use tidewater_client::Launch;

/// Runs the job again and again under forced moves, until there have been `moves` of them. Every
/// rank of every run must print exactly what it does natively.
fn survives_moves(job: &Launch, moves: u64) {
    let cluster = TestCluster::start(4);
    let native: Vec<_> = (0..job.ranks).map(|rank| native_stdout(job, rank)).collect();
    assert!(native.iter().all(|stdout| !stdout.is_empty()));

    let mut moved = 0;
    while moved < moves {
        let id = cluster.submit(job);
        let run = cluster.shuffle(id);
        cluster.succeeded(id);
        for (rank, native) in (0..).zip(&native) {
            let moved = cluster.stdout_of(id, rank);
            assert_eq!(String::from_utf8_lossy(&moved), String::from_utf8_lossy(native));
        }
        assert!(run.moves > 0, "the job ended before any thread could be moved");
        moved += run.moves;
    }
    // A thread that was lost and run again would have printed the same.
    assert!(
        cluster.client().nodes().unwrap().iter().all(|node| node.counters.threads_restored == 0)
    );
}

#[test]
fn ten_thousand_moves_do_not_change_what_a_rust_program_prints() {
    survives_moves(&launch(&rust("globals"), 16, &["500"]), 10_000);
}

#[test]
fn a_c_program_keeps_its_statics_heap_registers_and_buffers() {
    survives_moves(&launch(&compiled("state.c"), 8, &["500"]), 1000);
}

#[test]
fn a_cpp_program_can_be_moved_while_it_unwinds() {
    survives_moves(&launch(&compiled("unwind.cpp"), 8, &["500"]), 500);
}

#[test]
fn a_fortran_program_keeps_its_arrays_and_its_runtimes_state() {
    survives_moves(&launch(&compiled("heat.f90"), 8, &["1000"]), 500);
}

#[test]
fn a_thread_that_outgrows_its_first_extent_moves_with_all_the_others() {
    survives_moves(&launch(&behave(), 4, &["sprawl", "100"]), 300);
}

#[test]
fn a_loop_that_never_calls_the_runtime_shares_its_cpu_and_moves() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&behave(), 8, &["spin"]));
    assert_eq!(cluster.lines(job, 8), ["spinning"; 8]);

    for to in ["node-0", "node-1", "node-0"] {
        cluster.client().move_threads(job, to, None).unwrap();
    }

    assert!(cluster.running(job).iter().all(|thread| thread.moves >= 2));
    assert_eq!(cluster.stdout(job), "spinning\n".repeat(8));
}

#[test]
fn a_sleeping_thread_moves_and_is_woken_neither_early_nor_never() {
    let cluster = TestCluster::start(3);
    let job = cluster.submit(&launch(&behave(), 1, &["nap", "500"]));
    // Were each move to start the sleep afresh, it would never end.
    until("it has slept three times over", || {
        cluster.move_on(job);
        cluster.stdout(job).lines().count() >= 3
    });
}

#[test]
fn a_heap_grows_past_two_gigabytes_moves_and_shrinks_again() {
    let cluster = TestCluster::start(2);
    let breathe = launch(&behave(), 1, &["breathe", "2200"]);
    let job = cluster.submit(&Launch { checkpoint_every: None, ..breathe });
    let charged = || cluster.running(job)[0].memory_bytes;
    let resident_kib = || -> u64 {
        let workers = ["node-0", "node-1"].into_iter().flat_map(|node| cluster.workers(node));
        workers.filter_map(|worker| system::status_number(worker, "RssAnon")).sum()
    };

    until("it has grown", || charged() >= 2200 << 20 && resident_kib() >= 2200 << 10);
    cluster.move_on(job);

    // It checks every word before it says that it has shrunk.
    assert!(cluster.next_lines(job, 2).contains(&"shrunk".into()));
    until("it has shrunk", || charged() < 64 << 20 && resident_kib() < 256 << 10);
    assert!(cluster.running(job)[0].moves >= 1);
}
