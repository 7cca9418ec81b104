//! Measures the transport against its yardsticks. It needs iproute2 and `unshare`, but not root.
//!
//! ```text
//! cargo bench -p tidewater-transport --bench link -- loopback
//! cargo bench -p tidewater-transport --bench link -- storm GBITS MODE[,MODE] [PATTERN,...]
//! ```
//!
//! A mode is `on`, `off`, or `unknown` for storm control that is not told the link's speed.

mod loopback;
mod machine;
mod storm;

fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["storm", gbits, modes] => storm::run(gbits.parse().unwrap(), modes, storm::PATTERNS),
        ["storm", gbits, modes, patterns] => storm::run(gbits.parse().unwrap(), modes, patterns),
        [] | ["loopback"] => loopback::run(),
        _ => eprintln!("usage: link loopback | link storm GBITS MODES [PATTERNS]"),
    }
}

/// Each stream has a kernel thread to itself here, and waits on that thread's runtime.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    use tokio::runtime::{Builder, Runtime};
    thread_local!(static RUNTIME: Runtime = Builder::new_current_thread().enable_all().build().unwrap());
    RUNTIME.with(|runtime| runtime.block_on(future))
}

/// Of this whole process, the kernel's part included.
fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn percentile(samples: &mut [f64], fraction: f64) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[(samples.len() as f64 * fraction) as usize]
}
