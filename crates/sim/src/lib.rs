//! A cluster in one function call, the same for the same seed.
//!
//! Everything that decides is the code that ships: the directory, leases, warrants, custody, moves, the
//! keeper, chains, recovery, the choice of holders, and each thread's mailbox and log. Only the
//! drivers are stand-ins. Messages are lost, delayed and repeated; clocks drift; nodes crash, pause
//! and are cut off; disks come back old or empty; and threads move all the while. The [`checker`]
//! watches.

mod chains;
mod checker;
mod controller;
mod coupled;
mod dispatch;
mod faults;
mod guest;
mod moves;
mod node;
mod stewards;
mod suspensions;
mod transfer;
mod wide;
mod world;

pub use checker::{Coverage, Violation};

/// A mistake planted in the drivers, to show that the checker can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Threads run on past the lease.
    SkipFence,
    /// A write is confirmed when one holder has it.
    SkipSecondCopy,
    /// The log is confirmed without being written.
    SkipLog,
    /// A holder that has restarted is believed alone.
    TrustOldDisk,
    /// A source resumes a released thread when it has waited long enough.
    TrustTimeout,
    /// A destination takes unchanged pages from whatever checkpoint it has.
    TrustStaleReplica,
    /// A steward gives a whole lease under a warrant that has less left.
    OutlastWarrant,
    /// The leader waits for a steward's nodes no longer than for its own.
    ForgetWarrants,
    /// A holder drops the committed checkpoint when it takes a newer one.
    DropCommittedCut,
    /// A rank that was moving when its job rolled back runs on at the destination.
    MoveEscapesRollback,
    /// A rollback replays all the log that it finds, and not just up to the stable round.
    ReplayUnstableLog,
    /// A rank is told that a round is stable as soon as it is open.
    ShowUnstableOutput,
    /// Acks do not say that their sender is a cut ahead, so messages in flight are not kept.
    DropMailInFlight,
    /// Ranks stop keeping their mail before the job's first cut is committed.
    RelaxWhileJoining,
    /// Ranks are not told to keep their mail for the job's last cut.
    RelaxWhileLeaving,
    /// A wide rank is told that a checkpoint is safe as soon as it is captured.
    CommitUnsavedOutput,
    /// The store keeps what a lost copy of a wide rank printed after its checkpoint.
    KeepVoidOutput,
    /// The store confirms a wide rank's tentative record, and forgets it.
    LoseTentativeWrite,
    /// One write of a wide rank is not tracked, as when a page is marked clean while another core stores to it.
    LoseWrite,
}

pub fn run(seed: u64, bug: Option<Bug>) -> Result<Coverage, Violation> {
    world::World::new(seed, bug).run()
}

/// The same, with most leases renewed by two stewards, which suffer faults of their own.
pub fn run_in_cells(seed: u64, bug: Option<Bug>) -> Result<Coverage, Violation> {
    let mut world = world::World::new(seed, bug);
    (0..2).for_each(|_| world.add_steward());
    world.run()
}

/// As [`run`], with whole nodes ordered to empty, and threads stolen from slow destinations.
pub fn run_with_orders(seed: u64, bug: Option<Bug>) -> Result<Coverage, Violation> {
    let mut world = world::World::new(seed, bug);
    world.has_orders = true;
    world.run()
}

/// As [`run`], for a job that changes its kind of recovery.
pub fn run_changing(seed: u64, bug: Option<Bug>) -> Result<Coverage, Violation> {
    let mut world = world::World::new(seed, bug);
    world.let_recovery_change();
    world.run()
}

/// As [`run`], with threads suspended and resumed. The seed also decides how the job recovers.
pub fn run_suspending(seed: u64) -> Result<Coverage, Violation> {
    let mut world = world::World::new(seed, None);
    match seed % 3 {
        0 => world.couple_job(),
        1 => world.let_recovery_change(),
        _ => {}
    }
    world.suspend_at_random();
    world.run()
}

/// As [`run`], for ranks that race and so cannot replay. Half of the seeds suspend them too.
pub fn run_wide(seed: u64, bug: Option<Bug>) -> Result<Coverage, Violation> {
    let mut world = world::World::new(seed, bug);
    world.checker.is_wide = true;
    if seed % 2 == 1 {
        world.suspend_at_random();
    }
    world.run()
}

/// As [`run`], for a job that recovers as a whole.
pub fn run_coupled(seed: u64, bug: Option<Bug>) -> Result<Coverage, Violation> {
    let mut world = world::World::new(seed, bug);
    world.couple_job();
    world.run()
}
