//! What the parts say to one another, one module for each conversation.

pub mod cell;
pub mod chunks;
pub mod control;
pub mod mail;
mod manners;
pub mod peer;
pub mod stores;
pub mod worker;
