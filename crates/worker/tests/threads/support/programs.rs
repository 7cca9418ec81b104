//! Builds the test programs, each once, as a user would.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{self, Command};
use std::sync::LazyLock;

fn shared_programs() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/programs")
}

/// A binary of the repository's Rust package of test programs.
pub fn rust(name: &str) -> PathBuf {
    static BUILT: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
        tidewater_local::build::cargo(&shared_programs(), &["--quiet", "--workspace", "--bins"])
            .unwrap()
    });
    BUILT.iter().find(|path| path.ends_with(name)).unwrap().clone()
}

/// A C file of this crate's, or else one of the repository's.
pub fn c(name: &str) -> PathBuf {
    compile("gcc", &format!("{name}.c")).expect("Rust itself needs gcc")
}

/// `None`, saying so, if the compiler is not installed.
pub fn compile(compiler: &str, file: &str) -> Option<PathBuf> {
    static BUILT: Mutex<BTreeMap<String, Option<PathBuf>>> = Mutex::new(BTreeMap::new());
    let build = || {
        let shared = shared_programs().join("native");
        let own = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/programs").join(file);
        let program = Path::new(env!("CARGO_TARGET_TMPDIR"))
            .join(format!("worker-{}", file.replace('.', "-")));
        // Another run of the tests may be using the last build.
        let draft = program.with_extension(process::id().to_string());
        let mut command = Command::new(compiler);
        command.args(["-O2", "-fPIE", "-frounding-math", "-static-pie", "-I"]).arg(&shared);
        command
            .arg(if own.exists() { own } else { shared.join(file) })
            .args(["-lm", "-o"])
            .arg(&draft);
        let Ok(output) = command.output() else {
            eprintln!("skipped: {compiler} is not installed");
            return None;
        };
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        std::fs::rename(draft, &program).unwrap();
        Some(program)
    };
    BUILT.lock().entry(file.into()).or_insert_with(build).clone()
}

/// What the program prints as an ordinary process in `folder`.
pub fn native(program: &Path, args: &[&str], rank: u64, folder: &Path) -> String {
    let mut command = Command::new(program);
    command.args(args).current_dir(folder).env("TIDEWATER_RANK", rank.to_string());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
