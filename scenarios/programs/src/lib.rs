//! What the scenarios' programs share.
//!
//! A long job has to outlast a cycle on any machine, so it works until a deadline. Its answer must
//! still be one that a native run can give cheaply, and be spoilt by any page that is lost or
//! stale. [`Heap`] provides that, and [`driver`] runs it on a cluster or natively.

pub mod clock;
pub mod driver;
mod heap;
pub mod noise;
pub mod sizes;

pub use heap::Heap;
