//! The programs in `tests/programs`, each built once, as a user would build it.

use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{self, Command},
    sync::LazyLock,
};
use tidewater_client::Launch;

pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// A binary of the Rust package in `tests/programs`.
pub fn rust(name: &str) -> PathBuf {
    static BUILT: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
        let options = ["--quiet", "--workspace", "--bins"];
        tidewater_local::build::cargo(&repository().join("tests/programs"), &options).unwrap()
    });
    let found = BUILT.iter().find(|path| path.ends_with(name));
    found.unwrap_or_else(|| panic!("there is no test program named {name}")).clone()
}

/// A C, C++ or Fortran file of `tests/programs/native`.
pub fn compiled(source: &str) -> PathBuf {
    static BUILT: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join(source).with_extension("");
    let mut built = BUILT.lock();
    if !built.contains(&program) {
        // Another run of the tests may be using the last build.
        let draft = program.with_extension(process::id().to_string());
        compile(source, "-static-pie", &draft);
        fs::rename(draft, &program).unwrap();
        built.insert(program.clone());
    }
    program
}

/// `behave.c`, whose first argument says what to do.
pub fn behave() -> PathBuf {
    compiled("behave.c")
}

pub fn compile(source: &str, linkage: &str, program: &Path) {
    let compiler = match source.rsplit_once('.').unwrap().1 {
        "cpp" => "g++",
        "f90" => "gfortran",
        _ => "gcc",
    };
    let mut command = Command::new(compiler);
    command.args(["-O2", "-fPIE", "-frounding-math"]).args(linkage.split(' ')).arg("-I");
    command.arg(repository().join("crates/sdk/include"));
    command.arg(repository().join("tests/programs/native").join(source));
    let output = command.arg("-lm").arg("-o").arg(program).output();
    let output = output.unwrap_or_else(|error| panic!("cannot run {compiler}: {error}"));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// What one rank of the job prints as an ordinary process, with no Tidewater beneath it.
pub fn native_stdout(launch: &Launch, rank: u64) -> Vec<u8> {
    let mut command = Command::new(&launch.program);
    command.args(&launch.args).envs(launch.env.iter().cloned());
    command.env("TIDEWATER_RANK", rank.to_string()).env("TIDEWATER_SIZE", launch.ranks.to_string());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}
