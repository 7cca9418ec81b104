//! How each node has been used over many plans.

use super::Layout;
use crate::parameters::{MEMORY_S, TOLERANCE, smooth};

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The part of its CPUs that no thread has wanted while tenants contended, summed over the time since little was.
    pub(super) idle_s: f64,
    /// The part of it that firm threads have lately taken.
    pub(super) usual_firm: f64,
    /// The same for those of jobs that have run for long.
    pub(super) usual_settled: f64,
}

impl Usage {
    /// Brings every site's up to date.
    pub fn note(layout: &mut Layout, elapsed_s: f64) {
        let is_contended = layout.survey.tenants.iter().any(|tenant| tenant.will_contend());
        for (site, load) in layout.survey.sites.iter_mut().zip(&layout.loads) {
            let (it, idle) = (&mut site.usage, 1.0 - load.demand / site.cpus);
            let is_idle = is_contended && idle > TOLERANCE / 3.0;
            it.idle_s = if is_idle { it.idle_s + idle * elapsed_s } else { 0.0 };
            smooth(&mut it.usual_firm, (load.firm / site.cpus).min(1.0), elapsed_s, MEMORY_S);
            let settled = (load.settled / site.steady_cpus).min(1.0);
            smooth(&mut it.usual_settled, settled, elapsed_s, MEMORY_S / 4.0);
        }
    }
}
