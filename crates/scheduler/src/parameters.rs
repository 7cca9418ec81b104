//! The numbers that shape the scheduler's behaviour, and the one way in which it averages.
//!
//! None of them belongs to a workload. When a load is served badly, ask which reading or which rule
//! is wrong before changing one.

/// The error in a tenant's share that promise P4 allows.
pub const TOLERANCE: f64 = 0.1;
/// The window over which P4 is judged.
pub const HORIZON_S: f64 = 60.0;
/// The most that a tenant can be owed or owe, in seconds of its share. A swing from one bound to the
/// other is all the error that a window allows.
pub const LAG_BOUND_S: f64 = TOLERANCE * HORIZON_S / 2.0;
/// A lag is paid back over about this time. It is several times the delay of the reports.
pub const PAYBACK_S: f64 = 3.0;
/// Load that comes and goes faster than this is planned for as its average.
pub const MEMORY_S: f64 = 20.0;
/// How long any change of demand must last before threads move for it.
pub const CONFIRM_S: f64 = 0.25;
/// Measured work and capacity are averaged over this time.
pub const READING_S: f64 = 1.5;
/// A busy node reports several times in this time. Until then, the latest facts may be incomplete.
pub const REPORTS_DUE_S: f64 = 0.6;

/// A node may have this part more than its part of a load, or less, before any thread is moved.
pub const DEAD_BAND: f64 = 0.15;
/// A tenant's threads are put on this many nodes even if fewer would hold them, so that weights can
/// make up on one for what it loses on another.
pub const WIDTH: usize = 16;
/// With this many threads of a job on a node, their differences average out.
pub const MANY_THREADS: f64 = 30.0;
/// The most of its time for which moves may pause a coupled job, unless it must make way.
pub const PAUSED_PART: f64 = 0.04;
/// A job that is more than this part of its tenant's demand cannot be made up for by the others.
pub const MAJOR_PART: f64 = 0.15;
/// The part of a node's memory that is used freely. The rest is for threads to grow into.
pub const USABLE_MEMORY: f64 = 0.9;
/// About the CPU time that a move takes on the two nodes: for the thread, and for each of its bytes.
pub const MOVE_CPU_S: f64 = 0.002;
pub const MOVE_CPU_S_PER_BYTE: f64 = 5e-9;

/// Moves an exponential average, whose time constant is `memory_s`, towards a new reading.
pub fn smooth(mean: &mut f64, reading: f64, elapsed_s: f64, memory_s: f64) {
    *mean += (1.0 - (-elapsed_s / memory_s).exp()) * (reading - *mean);
}

/// `part / whole`, or zero if the whole is nothing.
pub fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 1e-12 { part / whole } else { 0.0 }
}
