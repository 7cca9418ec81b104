//! Does nothing but rewrite its heap, at gigabytes a second: the worst case for pre-copy.

use workloads::driver::{self, Options, Work};

struct Rewrite;

impl Work for Rewrite {
    const BATCH: u64 = 4096;

    fn result(&self, input: &[u64; 8]) -> u64 {
        input[0]
    }
}

fn main() -> anyhow::Result<()> {
    driver::run(&Options::parse(pico_args::Arguments::from_env())?, &Rewrite)
}
