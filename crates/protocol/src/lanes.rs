//! How many lanes carry a batch of threads, and how much each takes on at a time.
//!
//! A lane is one stream and the tasks at its ends. Its *window* is the threads that it has
//! offered and not yet landed.

use std::time::Duration;

/// About what one lane carries, since one core encrypts and one lands its bytes.
const LANE_BITS_PER_S: u64 = 3_000_000_000;
/// For a link whose speed is not known.
const USUAL_LANES: usize = 4;
const SLOW_LINK_BITS_PER_S: u64 = 1_000_000_000;
pub const MAX_LANES: usize = 8;
/// Enough for 100 Gbit/s.
const MOST_KERNEL_THREADS: usize = 16;

/// A node's batches share this many lanes, and the rest wait for one. A destination that is slow can
/// keep only a part of them.
pub const MOST_OUTGOING: usize = 48;
pub const MOST_TO_ONE_NODE: usize = 16;
/// A destination turns away any more than this. Their threads stay, and are sent again later.
/// Past any of these three, a tenant that has no lane still gets one.
pub const MOST_INCOMING: usize = 64;

const WINDOW_THREADS: usize = 64;
const WINDOW_BYTES: u64 = 32 << 20;
/// A warm thread's *bulk* is this much less than its size, since most of it comes from a disk.
const WARM_DISCOUNT: u64 = 4;

/// How many lanes it takes to fill a link.
pub fn to_fill(link_bits_per_s: Option<u64>) -> usize {
    link_bits_per_s.map_or(USUAL_LANES, |bits| bits.div_ceil(LANE_BITS_PER_S).max(1) as usize)
}

/// A generous time for one of the lanes that fill a link to carry so much.
pub fn time_to_carry(bytes: u64, link_bits_per_s: Option<u64>) -> Duration {
    let link = link_bits_per_s.unwrap_or(SLOW_LINK_BITS_PER_S).max(1) as f64;
    Duration::from_secs_f64(1.2 * 8.0 * bytes as f64 * to_fill(link_bits_per_s) as f64 / link)
}

/// The lanes that each of a node's batches may have.
pub fn for_each(batches: usize, link_bits_per_s: Option<u64>, cpus: f64) -> usize {
    let most = kernel_threads(MAX_LANES, cpus);
    to_fill(link_bits_per_s).min(most).div_ceil(batches.max(1))
}

/// How many kernel threads carry a node's streams. One with a sliver of its machine has no use for many.
pub fn kernel_threads(cores: usize, cpus: f64) -> usize {
    cores.min((cpus * MAX_LANES as f64).ceil() as usize).clamp(1, MOST_KERNEL_THREADS)
}

/// Over how many streams a large thread is striped, while so many lanes share the link and the kernel threads.
pub fn stripes(open_lanes: usize, link_bits_per_s: Option<u64>, kernel_threads: usize) -> usize {
    // A link that could not be measured is faster than a core.
    let wanted = link_bits_per_s.map_or(usize::MAX, |_| to_fill(link_bits_per_s));
    (wanted.min(kernel_threads) / open_lanes.max(1)).max(1)
}

pub fn bulk(bytes: u64, warm: bool) -> u64 {
    bytes / if warm { WARM_DISCOUNT } else { 1 }
}

/// The lane for a batch's next thread, given each window's threads and bulk. It is one past the
/// last if a new lane should be opened, and `None` if the thread must wait.
pub fn next(windows: impl ExactSizeIterator<Item = (usize, u64)>, most: usize) -> Option<usize> {
    let open = windows.len();
    let has_room = |threads, bulk| threads < 2 || (threads < WINDOW_THREADS && bulk < WINDOW_BYTES);
    let roomy = windows.enumerate().filter(|&(_, (threads, bulk))| has_room(threads, bulk));
    match roomy.min_by_key(|&(_, (_, bulk))| bulk) {
        Some((at, (_, bulk))) if open >= most || bulk < WINDOW_BYTES / 8 => Some(at),
        _ => (open < most).then_some(open),
    }
}
