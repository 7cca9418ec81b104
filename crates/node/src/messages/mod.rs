//! Routes what threads send one another.
//!
//! [`mail`] sends each packet to where [`locations`] last heard its receiver to be, unless [`direct`]
//! has connected the two workers. [`recoveries`] tells senders when to send again, and [`vigil`]
//! decides when to poll for the next packet.

pub mod direct;
pub mod locations;
pub mod mail;
pub mod recoveries;
pub mod vigil;
