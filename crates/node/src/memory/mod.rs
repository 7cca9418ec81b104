//! Charges memory to this node and to tenants' quotas.
//!
//! | about | modules |
//! |---|---|
//! | what the leader is told, and reclaims | [`reservations`] |
//! | threads | [`quota`], [`peaks`] |
//! | messages | [`mail_room`], [`mail_debt`], [`saved_mail`], [`unread`], [`stalls`] |
//! | the node's own | [`overhead`], [`log_room`], [`file_caches`], [`kept_programs`] |
//! | when it runs short | [`shortage`], [`mappings`], [`suspension`], [`remains`], [`shut_out`] |
//! | workers that take more | [`warden`] |
//! | the timer for all of them | [`upkeep`] |

pub mod file_caches;
pub mod kept_programs;
pub mod log_room;
pub mod mail_debt;
pub mod mail_room;
pub mod mappings;
pub mod overhead;
pub mod peaks;
pub mod quota;
pub mod remains;
pub mod reservations;
mod reserves;
pub mod saved_mail;
pub mod shortage;
pub mod shut_out;
pub mod stalls;
pub mod suspension;
pub mod unread;
pub mod upkeep;
pub mod warden;
