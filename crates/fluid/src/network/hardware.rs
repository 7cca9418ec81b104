//! What the machines can do, and what a move costs them. These are a model's only free numbers.

use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hardware {
    // This makes the model match a cluster on one machine. Its gain was not measured alone. It is
    // off because real nodes have cores of their own. Turn it on to compare with a local run. See
    // journal/fleet-600.md.
    /// All the nodes really share one host, and so one set of `move_cpus`.
    #[serde(default)]
    pub one_host: bool,
    // This makes the model show what a crash costs a job that recovers thread by thread. Its gain
    // was not measured alone. It is off because a job that recovers as a whole has no such wait.
    // Turn it on for loads with crashes under such jobs. See journal/one-planner.md.
    /// A lost rank redoes its work since its checkpoint, and the ranks that depend on it wait. Without
    /// this, all ranks work on at once, as they do in a job that recovers as a whole.
    #[serde(default)]
    pub replays: bool,
    /// The part of a link's bytes that are a thread's.
    pub payload: f64,
    /// A rack's links together are this many times its uplink.
    pub oversubscription: f64,
    /// The cores that a machine has for moves. Tenants lose none to them.
    pub move_cpus: f64,
    pub send_cpu_s_per_gb: f64,
    pub receive_cpu_s_per_gb: f64,
    /// For each thread, at each end.
    pub move_cpu_ms: f64,
    /// From an order until its first byte: the order's own trip, handshakes and the first offers.
    pub start_ms: f64,
    /// The leader's time to place one job, for each node of the cluster. It places one at a time.
    pub placing_us_per_node: f64,
}
