#!/usr/bin/env python3
"""A project has `rustflags` under `[build]` in its `.cargo/config.toml`. `tidewater build` must make the same program as `cargo build`."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

for name in ("RUSTFLAGS", "CARGO_ENCODED_RUSTFLAGS", "CARGO_TARGET_DIR"):
    os.environ.pop(name, None)
wrong = []
for table in ("target.x86_64-unknown-linux-gnu", "build"):
    crate = SCRATCH / table
    for folder in ("src", ".cargo"):
        (crate / folder).mkdir(parents=True)
    (crate / "Cargo.toml").write_text('[package]\nname = "flags"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n')
    (crate / ".cargo/config.toml").write_text(f'[{table}]\nrustflags = ["--cfg", "precise"]\n')
    (crate / "src/main.rs").write_text('#![allow(unexpected_cfgs)]\nfn main() { print!("{}", if cfg!(precise) { "f64" } else { "f32" }) }\n')
    want = subprocess.check_output(["cargo", "run", "--quiet", "--release"], cwd=crate, text=True)
    program = subprocess.check_output([BIN, "build", "--quiet"], cwd=crate, text=True).strip()
    if (got := subprocess.check_output([program], text=True)) != want:
        wrong.append(f"with flags under [{table}] the program prints {got}, and cargo's {want}")
verdict(not wrong, "; ".join(wrong) or "the project's flags were kept")
