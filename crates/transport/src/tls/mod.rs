//! From a TCP connection to an authenticated, encrypted [`Channel`].
//!
//! rustls does the handshake and the key schedule. The records that follow are sealed and opened
//! in place by [`record`], as a kernel with TLS offload would.

mod greeting;
mod handshake;
mod record;
mod trust;

pub(crate) use greeting::{Channel, Name, Purpose, accept, dial};
pub(crate) use record::{Draft, Opener, Sealer};
pub(crate) use trust::Trust;
