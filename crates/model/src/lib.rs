//! The words that every part of Tidewater shares: ids, amounts, page sets and specs.

pub mod api;
pub mod changes;
pub mod image;
pub mod late;
pub mod objects;
pub mod output_names;
pub mod pack;
pub mod stored;
pub mod thread_time;
pub mod units;
pub mod workspace;

mod amount;
mod array;
mod behaviour;
mod ids;
mod job;
mod memory;
mod node;
mod page_set;

pub use amount::Amount;
pub use array::{Array, INDEX_VARIABLE, JobRef, ParseArrayError, Task};
pub use behaviour::Behaviour;
pub use ids::{
    Digest, Epoch, JobId, NodeId, ParseIdError, SessionId, TenantId, ThreadId, ThreadKey,
};
pub use job::{
    Exit, Input, Job, JobSpec, MOST_FIXED_THREADS, Recovery, STDIN_FILE_NAME, STDIN_PIPE_NAME,
    STDIN_VARIABLE, STDIN_WAS_NOT_SENT,
};
pub use memory::{
    EXTENT_SPACE, Extent, FIXED_EXTENT, HUGE_PAGE_BYTES, INLINE_SPACE, INPUT_SPACE,
    LARGE_MEMORY_BYTES, LATE_SPACE, MIN_EXTENT_BYTES, PAGE_BYTES,
};
pub use node::{Cpu, CpuNeed, LinkMemoryName, Member, NodeSpec};
pub use page_set::PageSet;
