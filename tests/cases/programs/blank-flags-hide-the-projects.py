#!/usr/bin/env python3
"""A project's `rustflags` are blank for its target, or come from `--config`. `tidewater build` must make the same program as `cargo build`, but static."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

TARGET, VARIABLE = "target.x86_64-unknown-linux-gnu", "CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUSTFLAGS"
BUILD = 'build.rustflags = ["--cfg", "a"]\n'
PROJECTS = {  # The configuration file, the options and the environment.
    "a blank string": (BUILD + f'{TARGET}.rustflags = " "', [], {}),
    "a blank variable": (BUILD, [], {VARIABLE: " "}),
    "a variable beside a blank string": (BUILD + f'{TARGET}.rustflags = ""', [], {VARIABLE: "--cfg b"}),
    "a string in an option": ("", ["--config", 'build.rustflags="--cfg b"'], {}),
    "an option that replaces a string": ('build.rustflags = "--cfg a"', ['--config=build.rustflags="--cfg b"'], {}),
    "an option for the target": (BUILD, ["--config", f'{TARGET}.rustflags=["--cfg", "b"]'], {}),
    "an option that blanks the target's": (BUILD + f'{TARGET}.rustflags = "--cfg b"', ["--config", f'{TARGET}.rustflags=""'], {}),
    "an option that names a file": (BUILD, ["--config", "more.toml"], {}),
}
for name in ("RUSTFLAGS", "CARGO_ENCODED_RUSTFLAGS", "CARGO_TARGET_DIR"):
    os.environ.pop(name, None)
crate = SCRATCH / "flags"
for folder in ("src", ".cargo"):
    (crate / folder).mkdir(parents=True)
(crate / "Cargo.toml").write_text('[package]\nname = "flags"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n')
(crate / "more.toml").write_text('[target."cfg(unix)"]\nrustflags = "--cfg b"\n')
(crate / "src/main.rs").write_text('#![allow(unexpected_cfgs)]\nfn main() { print!("a={} b={} static={}", cfg!(a), cfg!(b), cfg!(target_feature = "crt-static")) }\n')
wrong = []
for name, (config, options, variables) in PROJECTS.items():
    (crate / ".cargo/config.toml").write_text(config)
    there = dict(cwd=crate, env=os.environ | variables, text=True)
    want = subprocess.check_output(["cargo", "run", "--quiet", "--release", *options], **there).replace("static=false", "static=true")
    built = subprocess.run([BIN, "build", "--quiet", *options], stdout=subprocess.PIPE, **there)
    got = subprocess.check_output([built.stdout.strip()], text=True) if built.returncode == 0 else "no program"
    if got != want:
        wrong.append(f"with {name} it gives {got}, and not {want}")
verdict(not wrong, "; ".join(wrong) or "the project's flags were kept")
