//! The kinds of fault, and the mixes of them that rounds take in turn.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Kill,
    KillTwo,
    KillAll,
    Pause,
    PauseWithoutChildren,
    KillChild,
    PauseChild,
    Isolate,
    Split,
    Mute,
    Deafen,
    NoCalls,
    FullDisk,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    ClockJump,
}

/// Each with its odds. A child is a node's worker, or etcd itself under its supervisor.
const KINDS: [(Kind, u32); 17] = [
    (Kind::Kill, 10),
    (Kind::KillTwo, 4),
    (Kind::KillAll, 1),
    (Kind::Pause, 8),
    (Kind::PauseWithoutChildren, 5),
    (Kind::KillChild, 8),
    (Kind::PauseChild, 5),
    (Kind::Isolate, 6),
    (Kind::Split, 5),
    (Kind::Mute, 4),
    (Kind::Deafen, 4),
    (Kind::NoCalls, 4),
    (Kind::FullDisk, 6),
    (Kind::EmptyDisk, 6),
    (Kind::OldDisk, 6),
    (Kind::CorruptDisk, 6),
    (Kind::ClockJump, 6),
];

/// What one round is made of. Little moves or is restored while the catalog has no quorum, so some
/// rounds draw only nodes. Controllers and etcd are then struck on the side, one fault at a time.
pub struct Theme {
    /// Some come more than once, for better odds.
    pub tiers: &'static [&'static str],
    pub kinds: &'static [(Kind, u32)],
    pub trap_odds: f64,
    pub longest_gap_s: f64,
    /// Faults that come on top of these, and take none of their turns.
    pub aside: Option<&'static Theme>,
}

const EVERYTHING: Theme = Theme {
    tiers: &["node", "node", "node", "controller", "etcd"],
    kinds: &KINDS,
    trap_odds: 0.35,
    longest_gap_s: 1.2,
    aside: None,
};
const HEADS: Theme = Theme { tiers: &["controller", "etcd"], trap_odds: 0.0, ..EVERYTHING };
const NODES: Theme = Theme { tiers: &["node"], aside: Some(&HEADS), ..EVERYTHING };
/// A worker's threads are restored at once, so the next blow often lands in the middle of that.
const FLURRY: Theme = Theme {
    kinds: &[(Kind::KillChild, 40), (Kind::Kill, 1), (Kind::OldDisk, 1), (Kind::NoCalls, 1)],
    trap_odds: 0.03,
    longest_gap_s: 0.4,
    ..NODES
};
pub const THEMES: [Theme; 4] = [EVERYTHING, NODES, EVERYTHING, FLURRY];
