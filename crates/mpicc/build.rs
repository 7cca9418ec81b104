//! Makes what MPI programs are built with: `libmpi.a`, `mpi.h` and `mpif.h`.
//!
//! Cargo cannot give one crate of a workspace its own panic strategy, so this runs rustc itself.
//! The library is always optimised, and is one object that exports only the standard's names.

use std::{env, fmt::Write, fs, path::Path, process::Command};
use tidewater_mpi::{CONSTANTS, PROTOTYPES};

fn main() {
    let out = env::var("OUT_DIR").expect("cargo sets it");
    for input in ["../abi/src", "../mpi/src", "templates"] {
        println!("cargo::rerun-if-changed={input}");
    }
    library(&out);
    let c = |(name, value)| format!("#define {name} ({value})\n");
    header(&out, "mpi.h", CONSTANTS.iter().copied().map(c).collect::<String>() + &prototypes());
    let fortran =
        |(name, value)| format!("      integer {name}\n      parameter ({name}={value})\n");
    header(&out, "mpif.h", CONSTANTS.iter().copied().map(fortran).collect());
}

fn library(out: &str) {
    let rustc = || {
        let mut rustc = Command::new(env::var("RUSTC").expect("cargo sets it"));
        rustc.args(["--edition=2024", "-Copt-level=2", "-Cpanic=abort", "-Ccodegen-units=1"]);
        rustc
    };
    let [abi, core, archive] =
        ["libabi.rlib", "mpi.o", "libmpi.a"].map(|name| format!("{out}/{name}"));
    run(rustc().args(["--crate-type=rlib", "--crate-name=tidewater_abi"]).args([
        "../abi/src/lib.rs",
        "-o",
        &abi,
    ]));
    run(rustc()
        .args(["--crate-type=staticlib", "--crate-name=tidewater_mpi", "-Clto"])
        .args(["--cfg", "feature=\"linked\"", "--extern", &format!("tidewater_abi={abi}")])
        // The object has `core` and `alloc` in it only if something is linked too.
        .args(["../mpi/src/lib.rs", "--out-dir", out, &format!("--emit=link,obj={core}")]));
    let members = ["synchronous", "cancel"].map(|name| {
        let (source, object) = (format!("templates/{name}.c"), format!("{out}/{name}.o"));
        run(Command::new("cc").args(["-O2", "-fPIE", "-c", &source, "-o", &object]));
        object
    });
    run(Command::new("ar").args(["rcsD", &archive, &core]).args(members));
}

fn run(command: &mut Command) {
    let status = command.status().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(status.success(), "{command:?} failed");
}

fn header(out: &str, name: &str, definitions: String) {
    let template =
        fs::read_to_string(format!("templates/{name}")).expect("it is in the repository");
    let text = template.replace("@DEFINITIONS@\n", &definitions);
    fs::write(Path::new(out).join(name), text).expect("OUT_DIR is writable");
}

fn prototypes() -> String {
    let mut text = String::new();
    for call in PROTOTYPES.iter().copied().flatten().filter(|call| call.name.starts_with("MPI_")) {
        // In comments, or a program's macro of the same name would break the header.
        let parameter = |&(name, rust): &(&str, &str)| {
            let base = rust.rsplit(' ').next().unwrap_or(rust);
            let constant = if rust.contains("const") { "const " } else { "" };
            let stars = "*".repeat(rust.matches('*').count());
            format!("{constant}{base}{stars} /* {} */", name.trim_start_matches('_'))
        };
        let list = Vec::from_iter(call.parameters.iter().map(parameter)).join(", ");
        let list = if list.is_empty() { "void" } else { &list };
        write!(text, "\nint {}({list});", call.name).expect("a string takes it");
    }
    text + "\n"
}
