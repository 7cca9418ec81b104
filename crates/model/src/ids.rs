//! One type for each kind of name, so that none can be mistaken for another.

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

id!(
    /// 48 random bits, shown as twelve hex digits.
    JobId(u64), "{:012x}"
);
id!(
    /// Names a thread within its job. A rank's id is its rank.
    ThreadId(u64), "{}"
);
id!(
    /// Stands for a node's name, and survives its restarts.
    NodeId(u32), "n{}"
);
id!(
    /// One unbroken lease of one node. Counts up from 1 and is never reused.
    SessionId(u32), "s{}"
);
id!(
    /// Stands for a tenant's name, and is never reused.
    TenantId(u32), "t{}"
);
id!(
    /// Counts one thread's ownership decisions. Aborted moves advance it too.
    Epoch(u64), "e{}"
);

impl ThreadId {
    const SPAWN_BITS: u32 = 36;

    /// The id of the `nth` thread that a session lets be spawned. Sessions start at 1, so this
    /// lies above every rank.
    pub fn spawned(session: SessionId, nth: u64) -> Self {
        assert!(nth >> Self::SPAWN_BITS == 0 && session.0 >> (64 - Self::SPAWN_BITS) == 0);
        Self(u64::from(session.0) << Self::SPAWN_BITS | nth)
    }

    /// The thread's rank, unless it was spawned.
    pub fn rank(self) -> Option<u64> {
        (self.0 >> Self::SPAWN_BITS == 0).then_some(self.0)
    }
}

impl Epoch {
    /// The epoch at which a move's destination runs the thread.
    pub fn moved(self) -> Self {
        Self(self.0 + 1)
    }

    /// The epoch of any other decision. It skips the one that a destination may have used.
    pub fn settled(self) -> Self {
        Self(self.0 + 2)
    }
}

/// Names a thread anywhere in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ThreadKey {
    pub job: JobId,
    pub thread: ThreadId,
}

impl fmt::Display for ThreadKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.job, self.thread)
    }
}

/// The BLAKE3 hash that names a program or an input file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("`{text}` is not {wanted}")]
pub struct ParseIdError {
    text: String,
    wanted: &'static str,
}

impl FromStr for JobId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        u64::from_str_radix(text, 16)
            .map(Self)
            .map_err(|_| ParseIdError { text: text.into(), wanted: "a job id" })
    }
}

impl FromStr for Digest {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let error = || ParseIdError { text: text.into(), wanted: "64 hex digits" };
        if text.len() != 64 || !text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Err(error());
        }
        let mut digest = [0; 32];
        for (at, byte) in digest.iter_mut().enumerate() {
            *byte = u8::from_str_radix(&text[2 * at..][..2], 16).map_err(|_| error())?;
        }
        Ok(Self(digest))
    }
}
