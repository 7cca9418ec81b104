//! What Tidewater keeps on a machine's disk. Every call blocks, and every type can be shared
//! between threads.
//!
//! [`Blobs`] holds programs and input files, and [`VolumeStore`] the files that threads write.
//! [`Chains`] holds checkpoints and logs, in two files:
//!
//! ```text
//! journal   header │ the table │ changes, synced in groups │ blank, written ahead
//!                       │ names each thread's spans, with their checksums
//!                       ▼
//! heap      layer (pages, index) │ head (present, record) │ free │ layer │ …
//! ```
//!
//! The heap is never overwritten where a durable table points, and is synced before the journal
//! names it. So whenever power fails, the journal describes a state that is whole.

mod blobs;
mod chains;
mod checkpoint;
mod chore;
mod disk_block;
pub mod folder;
mod free_list;
mod heap;
mod image;
mod journal;
mod ledger;
mod losses;
mod merge;
mod offload;
mod reclaim;
mod restored_volumes;
mod saving;
mod scatter;
mod sectors;
pub mod small_file;
mod spill;
mod store;
mod table;
mod turnstile;
mod volumes;

pub use blobs::{BlobWriter, Blobs};
pub use chains::Chains;
pub use checkpoint::Checkpoint;
pub use disk_block::DiskBlock;
pub use heap::Block;
pub use saving::{Finished, Saving};
pub use sectors::VERSION as DISK_VERSION;
pub use spill::Spill;
pub use volumes::{Chunk, VolumeStore, VolumeWriter};

use tidewater_model::stored::encode;
use tidewater_protocol::chain::Refusal;

const PAGE: usize = tidewater_model::PAGE_BYTES as usize;

pub fn disk_failed(error: std::io::Error) -> Refusal {
    use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    match error.kind() {
        StorageFull | QuotaExceeded | FileTooLarge => Refusal::Full,
        _ => Refusal::Disk(error.to_string()),
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<table::Table>("table")
        .root::<table::Change>("change")
        .root::<image::HeadTrailer>("head")
        .assert_reads_released("checkpoints");
}
