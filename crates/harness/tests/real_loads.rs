//! Random loads that miss P4 on real processes, and that the model cannot play.
//!
//! Each needs root, eight idle cores and some minutes, so `cargo xtask test` does not run them. Use
//! `cargo build --release && cargo test --release --test real_loads -- --ignored`.

use std::process::Command;

/// The nodes' own work takes a third of their quotas of CPU, and small tenants lose more than a large one.
#[test]
#[ignore = "expected to fail, and takes minutes"]
fn small_tenants_keep_their_shares_while_nodes_copy_checkpoints_after_a_crash() {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_tidewater-harness"));
    bench.args(["bench", "random-farms", "--seed", "62007", "--fit", "6,8"]);
    assert!(bench.status().unwrap().success());
}
