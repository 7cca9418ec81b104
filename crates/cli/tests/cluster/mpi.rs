//! MPI programs, built as a user would build them. A calm run must print what Open MPI prints, and
//! a run with moves or crashes what a calm one does.

use crate::support::{TIDEWATER, TestCluster, launch, programs::repository, scratch};
use std::{
    fs,
    path::Path,
    process::{Command, Output},
    time::Duration,
};
use tidewater_client::Launch;
use tidewater_model::{Recovery, api::JobState};

/// A file of `tests/programs/mpi`, and how to run it.
struct Case {
    source: &'static str,
    ranks: u64,
    argument: &'static str,
}

const SURVEY: Case = Case { source: "survey.c", ranks: 6, argument: "24" };
const FARM: Case = Case { source: "farm.cpp", ranks: 4, argument: "600" };
const PLATE: Case = Case { source: "plate.f90", ranks: 6, argument: "600" };
const MIXED: Case = Case { source: "mixed.c", ranks: 4, argument: "30" };
const PROGRESS: Case = Case { source: "progress.c", ranks: 3, argument: "" };

impl Case {
    fn wrapper(&self) -> &str {
        match self.source.rsplit_once('.').unwrap().1 {
            "cpp" => "mpicxx",
            "f90" => "mpifort",
            _ => "mpicc",
        }
    }

    fn compile(&self, compiler: &mut Command, program: &Path) {
        let source = repository().join("tests/programs/mpi").join(self.source);
        stdout(compiler.arg("-O2").arg(source).arg("-o").arg(program));
    }

    fn job(&self, cluster: &TestCluster, options: &[&str]) -> Launch {
        let program = cluster.path("program");
        self.compile(tidewater(self.wrapper()).args(options), &program);
        launch(&program, self.ranks, &[self.argument])
    }

    fn agrees_with_open_mpi(&self) {
        let cluster = TestCluster::start(3);
        let ours = cluster.succeeded(cluster.submit(&self.job(&cluster, &[])));

        let program = cluster.path("reference");
        let mut compiler = Command::new(format!("{}.openmpi", self.wrapper()));
        self.compile(&mut compiler, &program);
        let mut mpirun = Command::new("mpirun.openmpi");
        mpirun.args(["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]);
        mpirun.args(["--mca", "mpi_yield_when_idle", "1", "--mca", "btl", "self,vader"]);
        mpirun.args(["--mca", "oob_tcp_if_include", "lo", "-n", &self.ranks.to_string()]);
        assert_eq!(ours, stdout(mpirun.arg(program).arg(self.argument)));
    }

    fn survives_moves_and_crashes(&self) {
        let cluster = TestCluster::start(4);
        let job = self.job(&cluster, &[]);
        let by_thread = Launch { recovery: Some(Recovery::Thread), ..job.clone() };
        let printed = cluster.repeats_through_moves_and_crashes(&by_thread);
        // As a whole, which is the default: from its birth, and from cuts that keep coming.
        for checkpoint_every in [None, Some(Duration::from_millis(30))] {
            let job = Launch { checkpoint_every, ..job.clone() };
            assert_eq!(cluster.repeats_through_moves_and_crashes(&job), printed);
        }
    }
}

fn tidewater(wrapper: &str) -> Command {
    let mut command = Command::new(TIDEWATER);
    command.arg(wrapper).env("XDG_CACHE_HOME", env!("CARGO_TARGET_TMPDIR"));
    command
}

#[track_caller]
fn stdout(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Compiles and links a `main` with this body, as `program` in `dir`.
fn build_main(dir: &Path, body: &str) -> Output {
    let start = "#include <mpi.h>\nint main(void) { int rank, word[2]; MPI_Init(0, 0); \
                 MPI_Comm_rank(MPI_COMM_WORLD, &rank);";
    fs::write(dir.join("main.c"), format!("{start} {body} }}")).unwrap();
    tidewater("mpicc").args(["main.c", "-o", "program"]).current_dir(dir).output().unwrap()
}

#[test]
fn every_family_of_calls_agrees_with_openmpi_at_any_size() {
    for ranks in [1, 2, 3, 6, 8] {
        Case { ranks, argument: "12", ..SURVEY }.agrees_with_open_mpi();
    }
}

#[test]
fn collectives_on_long_data_agree_with_openmpi() {
    for ranks in [1, 2, 5, 8] {
        Case { source: "long.c", ranks, argument: "" }.agrees_with_open_mpi();
    }
}

#[test]
fn random_traffic_of_every_length_and_mode_agrees_with_openmpi() {
    for (ranks, argument) in [(1, "30:1"), (2, "40:2"), (3, "40:3"), (7, "40:4")] {
        Case { ranks, argument, ..MIXED }.agrees_with_open_mpi();
    }
}

#[test]
fn random_traffic_needs_no_rank_to_listen_to_all_the_others() {
    let cluster = TestCluster::start(3);
    let printed = |options| cluster.succeeded(cluster.submit(&MIXED.job(&cluster, options)));
    assert_eq!(printed(&["-DPLAIN"]), printed(&[]));
}

#[test]
fn random_traffic_survives_moves_and_crashes() {
    MIXED.survives_moves_and_crashes();
}

#[test]
fn collectives_give_the_same_bits_wherever_the_ranks_are() {
    let alone = TestCluster::start(1);
    // Two of the nodes declare one machine, so their workers talk through memory.
    let cluster = TestCluster::with(4, |it| it.nodes[1].machine = it.nodes[0].machine.clone());
    let job = Case { source: "placed.c", ranks: 7, argument: "400" }.job(&cluster, &[]);
    for ranks in [4, 7, 12] {
        let printed = |on: &TestCluster| on.succeeded(on.submit(&Launch { ranks, ..job.clone() }));
        assert_eq!(printed(&cluster), printed(&alone));
    }
    let printed = alone.succeeded(alone.submit(&job));
    assert_eq!(cluster.repeats_through_moves_and_crashes(&job), printed);
}

#[test]
fn a_cpp_task_farm_agrees_with_openmpi() {
    FARM.agrees_with_open_mpi();
}

#[test]
fn a_fortran_solver_agrees_with_openmpi() {
    PLATE.agrees_with_open_mpi();
}

#[test]
fn every_family_of_calls_survives_moves_and_crashes() {
    SURVEY.survives_moves_and_crashes();
}

#[test]
fn wildcards_polls_and_clocks_of_a_cpp_task_farm_are_never_taken_back() {
    FARM.survives_moves_and_crashes();
}

#[test]
fn a_fortran_solver_survives_moves_and_crashes() {
    PLATE.survives_moves_and_crashes();
}

#[test]
fn a_fortran_solver_prints_the_same_with_openmp() {
    let cluster = TestCluster::start(2);
    let printed = |options| cluster.succeeded(cluster.submit(&PLATE.job(&cluster, options)));
    assert_eq!(printed(&["-fopenmp"]), printed(&[]));
}

#[test]
fn a_send_finishes_once_its_receive_is_posted_whatever_the_receiver_waits_for() {
    let cluster = TestCluster::start(3);
    for options in [&[][..], &["-DSYNCHRONOUS"]] {
        let job = cluster.submit(&PROGRESS.job(&cluster, options));
        assert_eq!(cluster.succeeded(job), "finished\n");
    }
}

#[test]
fn a_mistake_ends_the_job_and_names_the_call() {
    let cluster = TestCluster::start(2);
    let receive = "MPI_Recv(word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, 0);";
    let send = "MPI_Send(word, 2, MPI_INT, 0, 0, MPI_COMM_WORLD);";
    let mistakes = [
        (format!("if (rank) {send} else {receive}"), "MPI_Recv on rank 0: a message of 8 bytes"),
        (format!("if (!rank) {receive}"), "MPI_Recv on rank 0: rank 1 has ended"),
        ("MPI_Bcast(word, 1, MPI_INT, 2, MPI_COMM_WORLD);".into(), "there is no rank 2 among 2"),
        (format!("if (rank) MPI_Abort(MPI_COMM_WORLD, 256); {receive}"), "with code 256"),
    ];
    for (body, complaint) in mistakes {
        assert!(build_main(&cluster.path(""), &body).status.success());
        let job = cluster.submit(&launch(&cluster.path("program"), 2, &[]));
        assert_eq!(cluster.ended(job).state, JobState::Failed);
        assert!(cluster.stderr(job).contains(complaint), "{}", cluster.stderr(job));
    }
}

#[test]
fn a_call_that_is_not_supported_does_not_build() {
    let built = build_main(scratch().path(), "MPI_Win_fence(0, 0);");
    assert!(!built.status.success());
    assert!(String::from_utf8_lossy(&built.stderr).contains("MPI_Win_fence"));
}

#[test]
fn objects_compiled_apart_link_into_a_program_that_also_runs_alone() {
    let dir = scratch();
    let source = repository().join("tests/programs/mpi/survey.c");
    stdout(tidewater("mpicc").args(["-c", "-Werror"]).arg(source).current_dir(&dir));
    std::os::unix::fs::symlink(TIDEWATER, dir.path().join("mpicc")).unwrap();
    let mut link = Command::new(dir.path().join("mpicc"));
    link.env("XDG_CACHE_HOME", dir.path());
    stdout(link.args(["-static", "survey.o", "-lm"]).current_dir(&dir));
    assert_eq!(stdout(Command::new(dir.path().join("a.out")).arg("2")).lines().count(), 12);
}

#[test]
fn an_mpi_job_recovers_as_a_whole_unless_it_can_spawn() {
    let cluster = TestCluster::start(2);
    let recovery = |job| cluster.ended(job).recovery;
    assert_eq!(recovery(cluster.submit(&PROGRESS.job(&cluster, &[]))), Recovery::Job);

    let spawning = Case { source: "spawning.c", ranks: 2, argument: "" }.job(&cluster, &[]);
    let job = cluster.submit(&spawning);
    assert_eq!((cluster.succeeded(job).as_str(), recovery(job)), ("42\n42\n", Recovery::Thread));
    let job = cluster.submit(&Launch { recovery: Some(Recovery::Job), ..spawning });
    assert!(cluster.succeeded(job).contains("--recovery thread"));
}
