//! How the threads of a job depend on one another, as the program `synthetic` is told it.
//!
//! Invariant: what this says of a pattern is true of `scenarios/programs/src/bin/synthetic.rs`.

use std::fmt;

/// The parts of a CPU that a client and a server use at the best pace. A server has three clients,
/// and its reply takes a quarter of the time of a client's step.
const CLIENT_WORK: f64 = 0.8;
const SERVER_WORK: f64 = 0.6;
const RANKS_PER_SERVER: usize = 4;
/// There and back, on a local network.
const ROUND_TRIP_S: f64 = 400e-6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pattern {
    pub coupling: Coupling,
    /// The CPU time of the busiest rank's step, or of one child.
    pub step_ms: f64,
    /// The first rank has this many times the work of the last, and the others lie between.
    pub skew: f64,
    /// What each rank sends in a step.
    pub message_kib: f64,
    /// How many children each rank has at a time, if it spawns.
    pub children: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coupling {
    Lockstep,
    AllToAll,
    RequestReply,
    Spawning,
}

const NAMES: [(Coupling, &str); 4] = [
    (Coupling::Lockstep, "lockstep"),
    (Coupling::AllToAll, "all-to-all"),
    (Coupling::RequestReply, "request-reply"),
    (Coupling::Spawning, "spawning"),
];

/// The word that follows `flag` in a program's arguments.
pub fn value_of<T: std::str::FromStr>(args: &str, flag: &str) -> Option<T> {
    args.split_whitespace().skip_while(|&word| word != flag).nth(1)?.parse().ok()
}

impl Coupling {
    pub fn name(self) -> &'static str {
        NAMES.iter().find(|it| it.0 == self).map_or("", |it| it.1)
    }
}

impl Pattern {
    /// `None` if the threads run free.
    pub fn parse(args: &str) -> Option<Self> {
        let name: String = value_of(args, "--pattern")?;
        Some(Self {
            coupling: NAMES.iter().find(|it| it.1 == name)?.0,
            step_ms: value_of(args, "--step-ms")?,
            skew: value_of(args, "--skew").unwrap_or(1.0),
            message_kib: value_of(args, "--message-kib").unwrap_or(0.0),
            children: value_of(args, "--children").unwrap_or(1),
        })
    }

    /// The part of a CPU that a rank uses when the job runs at its best pace.
    pub fn work(&self, rank: usize, ranks: usize) -> f64 {
        match self.coupling {
            Coupling::Lockstep | Coupling::AllToAll => {
                self.skew.powf(-(rank as f64) / (ranks - 1).max(1) as f64)
            }
            Coupling::RequestReply if rank.is_multiple_of(RANKS_PER_SERVER) => SERVER_WORK,
            Coupling::RequestReply => CLIENT_WORK,
            Coupling::Spawning => 0.0,
        }
    }

    /// The CPUs that plain processes would use on these nodes, given as CPUs and bytes a second.
    /// They are placed greedily and every message is taken to leave its node, so it is never too many.
    pub fn native_cpus(&self, ranks: usize, nodes: &[(f64, f64)]) -> f64 {
        let mut works = match self.coupling {
            Coupling::Spawning => vec![1.0; ranks * self.children],
            _ => Vec::from_iter((0..ranks).map(|rank| self.work(rank, ranks))),
        };
        works.sort_by(|a, b| b.total_cmp(a));
        // For each node: the time of a step there, in steps at the best pace, for CPU and for messages.
        let mut times = vec![(0.0, 0.0); nodes.len()];
        let step_s = self.step_ms / 1e3;
        for &work in &works {
            let with = |node: usize| {
                let ((computing, sending), (cpus, link)): ((f64, f64), _) =
                    (times[node], nodes[node]);
                (computing + work / cpus, sending + self.message_kib * 1024.0 / link / step_s)
            };
            let total = |node: usize| with(node).0.max(1.0) + with(node).1;
            let best = (0..nodes.len()).min_by(|&a, &b| total(a).total_cmp(&total(b)));
            let best = best.expect("a scenario has nodes");
            times[best] = with(best);
        }
        let computing = times.iter().map(|it| it.0).fold(1.0, f64::max);
        let sending = times.iter().map(|it| it.1).fold(0.0, f64::max);
        works.iter().sum::<f64>() / (computing + sending + ROUND_TRIP_S / step_s)
    }
}

/// As arguments.
impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "--pattern {} --step-ms {}", self.coupling.name(), self.step_ms)?;
        match self.coupling {
            Coupling::Spawning => write!(f, " --children {}", self.children),
            Coupling::RequestReply => write!(f, " --message-kib {}", self.message_kib),
            _ => write!(f, " --skew {} --message-kib {}", self.skew, self.message_kib),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn native_use_is_bound_by_the_busiest_rank_the_nodes_and_the_links() {
        let args = "--pattern lockstep --step-ms 100 --skew 4 --message-kib 1024";
        let pattern = Pattern::parse(args).unwrap();
        assert_eq!(pattern.to_string(), args);
        let near =
            |nodes: &[_], cpus: f64| (pattern.native_cpus(3, nodes) / cpus - 1.0).abs() < 0.01;
        assert!(near(&[(1.0, f64::INFINITY); 3], 1.75));
        assert!(near(&[(0.5, f64::INFINITY); 3], 0.875));
        assert!(near(&[(1.0, 10.0 * 1048576.0); 3], 0.875));
    }
}
