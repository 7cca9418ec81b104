//! Checkpoints and logs.
//!
//! | role | modules |
//! |---|---|
//! | the thread's owner | [`saves`] writes them, [`restore`] reads them back, and both heed [`late_answers`]; [`job_recovery`] is for jobs that recover as a whole |
//! | the node that keeps a copy | [`holder`], [`access`], [`tending`] |
//! | its disk | [`disk_watch`], [`disk_probe`] |

pub mod access;
pub mod disk_probe;
pub mod disk_watch;
pub mod holder;
pub mod job_recovery;
pub mod late_answers;
pub mod restore;
pub mod saves;
pub mod serve;
pub mod spool;
pub mod tending;
