//! The process that runs one job's threads on one node, and the node's handle on it.
//!
//! A node uses [`host`], [`program`] and [`probe()`], which are safe. The rest is the worker itself,
//! entered by [`main`], and each part uses only those after it:
//!
//! | module | holds |
//! |---|---|
//! | `runtime` | the control thread, the runners, the lease, the sandbox |
//! | `thread` | one thread's record, and the answers to its calls and faults |
//! | `record` | how that record is cut into parts |
//! | `space` | its addresses, and the mappings behind them |
//! | `job_files` | the program and inputs; `mapped_files` checks their blocks, and `file_cache` keeps those, with `protected_blocks` if need be |
//! | `remote_inputs` | the inputs that its node fetches as they are read |
//! | `late_files` | the user's files that are sent once a thread wants them |
//! | `cpu` | its registers, and the switch into and out of it |
//! | `kernel` | wrappers over system calls |

#![allow(unsafe_code)]

mod cache_layout;
mod cached_blocks;
mod checksums;
mod chute;
mod clean_spans;
mod cpu;
mod earlier_files;
mod file_cache;
mod frame;
mod grants;
pub mod host;
mod image_files;
mod input_tree;
mod job_files;
mod kernel;
mod late_files;
mod mapped_files;
mod probe;
pub mod program;
mod protected_blocks;
mod record;
mod remote_inputs;
mod runtime;
mod shared_page;
mod space;
mod thread;
mod thread_times;
mod view_files;
mod wait_times;

pub use kernel::slice::{
    Slice, allowed_cores, can_leave_idle_class, runnable_on, set_cores, set_favoured, set_slice,
    thread_cpu_time, unpin,
};
pub use kernel::{keep_heap_lean, lease_clock, max_map_count, trim_heap};
pub use probe::{Features, probe};
pub use runtime::main;
pub use thread::RECORD_VERSION;
