//! Crash points and planted bugs, for `cargo xtask faults`.
//!
//! Invariant: without the feature `armed`, which no release build has, [`reach`] does nothing and
//! [`planted`] is `false`, so the compiler removes both along with the bugs.

use std::env;
use std::sync::LazyLock;

/// Names the one [`Bug`] that a process has.
pub const BUG_VARIABLE: &str = "TIDEWATER_BUG";
/// Names a file. While it reads `crash STEP` or `pause STEP`, the first process to reach that step
/// renames it by adding `.PID`, and then kills or stops itself.
pub const TRAP_VARIABLE: &str = "TIDEWATER_TRAP";
/// Whether to check invariants that no client could see broken.
pub const AUDITS: bool = cfg!(any(feature = "armed", debug_assertions));

macro_rules! named {
    ($(#[$doc:meta])* $kind:ident { $($(#[$about:meta])* $variant:ident $name:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $kind { $($(#[$about])* $variant,)* }

        impl $kind {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

named!(
    /// The moment just after something was done.
    Step {
        Offered "source-offered",
        IntentRecorded "source-saw-intent",
        Frozen "source-froze",
        Released "source-released",
        ReleaseSent "source-sent-release",
        Accepted "destination-accepted",
        PagesLoaded "destination-loaded-pages",
        PagesFilled "destination-filled-pages",
        ReleaseReceived "destination-got-release",
        Landed "destination-landed",
        Captured "checkpoint-captured",
        Deposited "checkpoint-sent",
        Synced "checkpoint-synced-on-both",
        HoldersRecorded "holders-recorded",
        HolderTookPages "holder-took-pages",
        HolderSynced "holder-synced",
        HolderAppended "holder-appended-log",
        ChunksSynced "chunks-synced-on-both",
        Sealed "restore-sealed",
        Restored "restore-landed",
        IntentDecided "controller-got-intent",
        CommitDecided "controller-got-commit",
        HoldDecided "controller-got-holders",
        BatchSaved "controller-saved-batch",
        OutputCopied "controller-copied-output",
        Admitted "controller-admitted-job",
    }
);

named!(
    /// A way to break a promise, which the checker must notice.
    Bug {
        /// A job-wide checkpoint leaves out the messages that are in flight.
        DropMailInFlight "drop-mail-in-flight",
        /// Output leaves before what it depends on is safe.
        ShowUnstableOutput "show-unstable-output",
        /// Workers are told that their lease never ends.
        SkipFence "skip-fence",
        /// Only a thread's full checkpoints go to its second holder.
        SkipSecondCopy "skip-second-copy",
        /// The log is confirmed without being written.
        SkipLog "skip-log",
        /// A message that is sent again is delivered again.
        SkipMailDedup "skip-mail-dedup",
        /// Output that is sent again is stored again.
        SkipOutputDedup "skip-output-dedup",
        /// What a lost copy of a rank with `--cpus` printed after its checkpoint is committed all the same.
        KeepVoidOutput "keep-void-output",
        /// A checkpoint of a rank with `--cpus` misses a page that the rank has written.
        LoseWrite "lose-write",
        /// A retried submission is taken for a new one.
        SkipSubmissionDedup "skip-submission-dedup",
        /// The planner is told that all tenants weigh the same.
        IgnoreWeights "ignore-weights",
    }
);

/// A size past which work takes another path. The campaigns' threads are small, so an armed build has a far lower one.
pub const fn threshold(bytes: u64) -> u64 {
    if cfg!(feature = "armed") { bytes / 128 } else { bytes }
}

#[inline]
pub fn planted(bug: Bug) -> bool {
    cfg!(feature = "armed") && heritage().is_some_and(|(_, name)| name == bug.name())
}

/// What a child with an empty environment needs in order to have the same bug.
#[inline]
pub fn heritage() -> Option<(&'static str, &'static str)> {
    static BUG: LazyLock<Option<String>> = LazyLock::new(|| env::var(BUG_VARIABLE).ok());
    if cfg!(feature = "armed") { Some((BUG_VARIABLE, BUG.as_deref()?)) } else { None }
}

#[cfg(not(feature = "armed"))]
#[inline]
pub fn reach(_: Step) {}

#[cfg(feature = "armed")]
pub fn reach(step: Step) {
    use rustix::process::{Signal, getpid, kill_process};
    static TRAP: LazyLock<Option<String>> = LazyLock::new(|| env::var(TRAP_VARIABLE).ok());
    let Some(trap) = &*TRAP else { return };
    let Ok(order) = std::fs::read_to_string(trap) else { return };
    let signal = match order.strip_suffix(step.name()) {
        Some("crash ") => Signal::KILL,
        Some("pause ") => Signal::STOP,
        _ => return,
    };
    if std::fs::rename(trap, format!("{trap}.{}", std::process::id())).is_ok() {
        kill_process(getpid(), signal).expect("a process may signal itself");
    }
}
