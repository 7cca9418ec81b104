//! The three ways to copy a thread, and the choice between them. `journal/move-methods.md` has the
//! measurements behind it.

use tidewater_protocol::migration::{LONG_PAUSE_BYTES, Limits};

/// Too little to be worth copying ahead of the pause.
pub(super) const SMALL_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Method {
    /// Pre-copy while that pays, and then one pause, or post-copy if much is left
    #[default]
    Auto,
    /// Stop each thread, and copy all of it
    Stop,
    /// Copy while the thread runs, and then stop it for whatever is left
    Pre,
    /// Resume the thread at once, and send its pages after it
    Post,
}

impl Method {
    /// `post_copy` says whether the destination can run a thread that lacks pages.
    pub fn limits(self, post_copy: bool, is_coupled: bool) -> Limits {
        let enough_bytes = match self {
            // While one rank of a coupled job is stalled, the others write nothing. Pre-copying would
            // take them for cold, and then stall the job again for each. So they all stop at once.
            Self::Auto if is_coupled && post_copy => u64::MAX,
            Self::Auto | Self::Pre => SMALL_BYTES,
            Self::Stop | Self::Post => u64::MAX,
        };
        let in_pause_bytes = match self {
            // Post-copy puts a thread at the mercy of two machines, so small ones go without.
            Self::Auto if post_copy => LONG_PAUSE_BYTES,
            Self::Post if post_copy => 0,
            _ => u64::MAX,
        };
        Limits { enough_bytes, in_pause_bytes }
    }
}
