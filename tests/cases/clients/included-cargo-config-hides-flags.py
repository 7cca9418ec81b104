#!/usr/bin/env python3
"""A project's cargo configuration includes a file that has `rustflags`. `tidewater build` must keep those and add its own."""
import os

from client_rig import native, write
from rig import BIN, verdict

for name in ("RUSTFLAGS", "CARGO_ENCODED_RUSTFLAGS", "CARGO_TARGET_DIR"):
    os.environ.pop(name, None)
write({
    "Cargo.toml": '[package]\nname = "flags"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n',
    ".cargo/config.toml": 'include = ["lab/all.toml", { path = "mine.toml", optional = true }]\n',
    ".cargo/lab/all.toml": 'include = [{ path = "flags.toml" }]\n',
    ".cargo/lab/flags.toml": '[target.x86_64-unknown-linux-gnu]\nrustflags = ["--cfg", "precise"]\n',
    "src/main.rs": '#![allow(unexpected_cfgs)]\nfn main() { print!("{} {}", cfg!(precise), cfg!(target_feature = "crt-static")) }\n',
})
status, program = native(BIN, "build", "--quiet")
got = native(program.strip())[1] if status == 0 else None
verdict(got == "true true", f"whether the program has the project's flags, and Tidewater's: {got}")
