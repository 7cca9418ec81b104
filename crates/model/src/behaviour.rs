//! Keeps a running job's answers the same across an upgrade.
//!
//! A replay works out again every answer that is not in the thread's log: which calls are refused,
//! where `mmap` puts things, when a fibre's turn ends, and the text of notices. It fails if any of
//! them has changed. So a change to one applies only from some level on:
//!
//! ```
//! # use tidewater_model::Behaviour;
//! # let behaviour = Behaviour::CURRENT;
//! if behaviour >= Behaviour::V4 { /* the new answer */ }
//! ```
//!
//! All the changes of one release share a level. What no replay repeats needs none.

use serde::{Deserialize, Serialize};

/// The level of answers that a job gets, which is fixed when it is admitted. It is also the version
/// of its threads' logs, since it decides which entries they have and what those mean.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Behaviour {
    /// Release 0.1.0, which recorded no level.
    #[default]
    V1,
    /// Release 0.2.0.
    V2,
    /// Release 0.3.0.
    V3,
    V4,
}

impl Behaviour {
    /// What new jobs are admitted under.
    pub const CURRENT: Self = Self::V4;
}
