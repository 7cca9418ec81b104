//! The three ways to copy a thread, and the choice between them. `journal/move-methods.md` has the
//! measurements behind it.

/// Too little to be worth copying ahead of the pause.
const SMALL_BYTES: u64 = 256 << 10;
/// The most that is copied in the pause if the thread could run meanwhile. Post-copy puts the
/// thread at the mercy of two machines and the link between them, so small threads go without.
pub const PAUSE_BYTES: u64 = 16 << 20;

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
    /// Pre-copying ends once no more than this is left.
    pub fn enough_bytes(self) -> u64 {
        match self {
            Self::Auto | Self::Pre => SMALL_BYTES,
            Self::Stop | Self::Post => u64::MAX,
        }
    }

    /// Whether what is left when the thread has stopped should follow it.
    pub fn sends_after(self, left_bytes: u64) -> bool {
        match self {
            Self::Auto => left_bytes > PAUSE_BYTES,
            Self::Post => left_bytes > 0,
            Self::Stop | Self::Pre => false,
        }
    }
}
