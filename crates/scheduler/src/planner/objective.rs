//! What a placement of threads costs. Every move is made to lower this, and for no other reason.
//!
//! The cost is a sum over the nodes, but for idle CPU, and each node's part follows from a few sums
//! over its threads. So trying a move takes the same short time in a cluster of any size.

use super::survey::Site;
use crate::parameters::{HOLD_PRICE, HORIZON_S, HUDDLE_PRICE, MEMORY_S, TOLERANCE, USABLE_MEMORY};
use std::ops::{Add, Sub};

/// The price of what must not be, in CPUs for each CPU of the node: a thread on a node that is
/// draining, or one that waits for memory.
const FORBIDDEN: f64 = 100.0;

/// Sums over the threads that are on one node, or are bound for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub threads: f64,
    /// The CPUs that they are due for as long as the forecast holds: those of tenants that contend,
    /// and those of tenants that get all they want.
    pub tickets: f64,
    pub sated: f64,
    /// The contenders' tickets if each job's were divided among its threads by their memory.
    pub bulk: f64,
    /// The contenders' tickets again, counting for more the worse their tenants could spare a CPU.
    pub exposed: f64,
    /// The sum of the squares of the tickets of each contender that need not be packed.
    pub huddled: f64,
    /// The same for those that are too small ever to be packed.
    pub small_huddled: f64,
    /// The part of the CPUs that they are due now which could not be made up on another node.
    pub firm: f64,
    /// The CPUs that slow down when the firm ones do not fit, more if their tenants are owed.
    pub stake: f64,
    /// The CPUs that they could keep busy now.
    pub appetite: f64,
    pub bytes: f64,
    /// Those that wait for more memory than the node would have even if it were empty.
    pub outgrown: f64,
    /// The tickets of those that are outside their tenants' homes, and the number of such tenants.
    pub stray: f64,
    pub stray_tenants: f64,
    /// The price of the messages that coupled jobs send to and from the node.
    pub split: f64,
    /// Memory that is still held by threads that are bound for other nodes.
    pub leaving_bytes: f64,
    /// The time that its link needs for the moves, each way.
    pub sending_s: f64,
    pub receiving_s: f64,
    /// The CPU seconds that those moves cost besides.
    pub fees: f64,
}

/// The terms of the cost. All but the last are rates, in CPUs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub drain: f64,
    pub memory: f64,
    /// Threads are outside their tenant's home.
    pub stray: f64,
    /// The node has more tickets than its part, or fewer.
    pub uneven: f64,
    /// In a change of cost, the part of `uneven` from nodes where it rises.
    pub less_even: f64,
    pub split: f64,
    /// A tenant's threads are heaped on the node.
    pub huddle: f64,
    /// Firm tickets do not fit, now.
    pub overload: f64,
    /// CPU stands idle while some tenant wants more, now.
    pub idle: f64,
    /// In CPU seconds.
    pub travel: f64,
}

/// What the cost depends on besides the nodes' own loads.
#[derive(Debug, Default)]
pub struct Climate {
    pub cpus: f64,
    /// The contenders' tickets, for each CPU that is open to them.
    pub even_load: f64,
    pub is_placing: bool,
    /// The part of the cluster that is not due to tenants whose demand comes and goes.
    pub calm: f64,
    /// The CPUs that must stand idle because nobody wants them.
    pub unwanted_cpus: f64,
}

impl Load {
    /// This with `times` the other added.
    pub fn plus(&self, times: f64, other: &Self) -> Self {
        Self {
            threads: self.threads + times * other.threads,
            tickets: self.tickets + times * other.tickets,
            sated: self.sated + times * other.sated,
            exposed: self.exposed + times * other.exposed,
            bulk: self.bulk + times * other.bulk,
            huddled: self.huddled + times * other.huddled,
            small_huddled: self.small_huddled + times * other.small_huddled,
            firm: self.firm + times * other.firm,
            stake: self.stake + times * other.stake,
            appetite: self.appetite + times * other.appetite,
            bytes: self.bytes + times * other.bytes,
            outgrown: self.outgrown + times * other.outgrown,
            stray: self.stray + times * other.stray,
            stray_tenants: self.stray_tenants + times * other.stray_tenants,
            split: self.split + times * other.split,
            leaving_bytes: self.leaving_bytes + times * other.leaving_bytes,
            sending_s: self.sending_s + times * other.sending_s,
            receiving_s: self.receiving_s + times * other.receiving_s,
            fees: self.fees + times * other.fees,
        }
    }

    /// The CPUs over which contenders are spread. A node counts whole unless others leave next to none
    /// of it. So the small jobs that come and go on it move nobody, and memory is even too.
    pub fn open_cpus(&self, site: &Site) -> f64 {
        let left = (site.cpus - self.sated) / (3.0 * TOLERANCE);
        if site.draining { 0.0 } else { left.clamp(0.0, site.cpus) }
    }

    pub fn idle_cpus(&self, site: &Site) -> f64 {
        if site.draining { 0.0 } else { (site.cpus - self.appetite).max(0.0) }
    }

    /// All of the node's cost but that of idle CPU.
    pub fn cost(&self, site: &Site, climate: &Climate) -> Cost {
        let fullness = self.bytes / site.memory_bytes;
        let tight = (fullness - USABLE_MEMORY).max(0.0);
        let lacking = if fullness > 1.0 + 1e-12 { fullness - 1.0 + TOLERANCE } else { 0.0 };
        // Room can be made on a node that is large enough, so even all of one lacking is the lesser evil.
        let hopeless = 2.0 * FORBIDDEN * climate.cpus * self.outgrown;

        // Weights make up for a little unevenness. Memory is spread evenly too, since a handover
        // lasts as long as its fullest node takes to empty.
        let off = |tickets: f64| {
            let off = (tickets - climate.even_load * self.open_cpus(site)).abs() / site.cpus;
            (off - TOLERANCE / 2.0).max(0.0).powi(2)
        };
        // Placing costs no move, so it also prefers the emptiest of nodes that are all even enough.
        let crowding = match climate.is_placing {
            true => {
                let crowding =
                    (self.tickets + self.sated).powi(2) + 2.0 * self.sated * self.exposed;
                crowding / 50.0 + self.huddled / 2.0
            }
            false => (1.0 - climate.calm) * self.huddled,
        };
        let uneven = off(self.tickets) + 2.0 * off(self.bulk) + crowding / site.cpus.powi(2);

        // The square equals the true loss at the tolerance, and makes the worst node the first to be mended.
        let over = (self.firm / site.cpus - 1.0).max(0.0);
        // A busy link delays all that wait for it, so bytes are spread over the links.
        let link = |seconds: f64| seconds / 2.0 + seconds * seconds / MEMORY_S;
        Cost {
            drain: if site.draining { FORBIDDEN * self.threads } else { 0.0 },
            memory: site.cpus * (tight * tight / TOLERANCE + FORBIDDEN * lacking) + hopeless,
            stray: self.stray + HOLD_PRICE * site.cpus * self.stray_tenants,
            uneven: site.cpus * uneven,
            less_even: 0.0,
            huddle: HUDDLE_PRICE * self.small_huddled / site.cpus,
            // Later arrivals can even nodes out for nothing, but only moves can gather a job.
            split: self.split * if climate.is_placing { 4.0 } else { 1.0 },
            overload: self.stake.max(0.0) * over * over / (TOLERANCE / 2.0 + over)
                * (1.0 + over / 2.0),
            idle: 0.0,
            travel: link_price(site) * (link(self.sending_s) + link(self.receiving_s)) + self.fees,
        }
    }
}

/// The CPUs that a full link is worth. Carrying a Gbit/s takes about one.
pub fn link_price(site: &Site) -> f64 {
    site.cpus.min(1.0)
}

impl Climate {
    /// The cost of so many idle CPUs in the whole cluster. It equals their number at the tolerance.
    pub fn idle_cost(&self, idle_cpus: f64) -> f64 {
        if self.is_placing {
            return 0.0;
        }
        let wasted_cpus = idle_cpus - self.unwanted_cpus - TOLERANCE / 5.0 * self.cpus;
        wasted_cpus.max(0.0).powi(2) / (TOLERANCE * self.cpus).max(1e-9)
    }
}

impl Cost {
    /// The terms that follow the forecast.
    pub fn lasting(&self) -> f64 {
        self.drain + self.memory + self.stray + self.uneven + self.split + self.huddle
    }

    /// The terms that may be over in a moment.
    pub fn present(&self) -> f64 {
        self.overload + self.idle
    }

    /// What this change of the cost comes to, in CPU seconds. A present loss is expected to go on for
    /// as long as it has already, but a new one for good, so that no two moves undo each other.
    pub fn total(&self, trouble_s: f64, uneven_s: f64) -> f64 {
        let present_s = if self.present() < 0.0 { trouble_s } else { HORIZON_S };
        let evener = self.uneven - self.less_even;
        let uneven_s = HORIZON_S.min(1.0 + 3.0 * uneven_s);
        HORIZON_S * (self.lasting() - evener)
            + uneven_s * evener
            + present_s * self.present()
            + self.travel
    }

    /// Why a move that changes the cost by this much is made.
    pub fn reason(&self) -> &'static str {
        if self.stray > 0.0 && self.present() < -self.stray {
            return "fair share needs more machines than the fewest, and it comes before packing";
        }
        let terms = [
            (self.drain, "the node is draining"),
            (self.memory, "the node is short of memory"),
            (self.stray, "its tenant's share fits on fewer machines"),
            (self.uneven, "the node's threads are due more of its CPUs than the other's are"),
            (self.split, "its threads wait for one another, and can be on fewer nodes"),
            (self.huddle, "its tenant depends on too few nodes for weights to keep its share"),
            (self.overload, "the node cannot give its threads their shares"),
            (self.idle, "CPU stands idle on the other node"),
            (self.travel / HORIZON_S, "its threads are leaving anyway, and get there sooner"),
        ];
        terms.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are terms").1
    }

    fn plus(self, times: f64, other: Self) -> Self {
        Self {
            drain: self.drain + times * other.drain,
            memory: self.memory + times * other.memory,
            stray: self.stray + times * other.stray,
            uneven: self.uneven + times * other.uneven,
            less_even: self.less_even + times * other.less_even,
            split: self.split + times * other.split,
            huddle: self.huddle + times * other.huddle,
            overload: self.overload + times * other.overload,
            idle: self.idle + times * other.idle,
            travel: self.travel + times * other.travel,
        }
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.plus(1.0, other)
    }
}

impl Sub for Cost {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.plus(-1.0, other)
    }
}
