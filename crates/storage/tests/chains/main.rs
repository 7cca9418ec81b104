//! The store of checkpoints and logs, through its public API and on real filesystems.

mod damage;
mod full_disk;
mod kept;
mod kit;
mod offload;
mod power_loss;
mod released;
mod rules;
mod space;
mod torn;
