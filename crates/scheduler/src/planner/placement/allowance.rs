//! How many orders may be open for moves that could wait.
//!
//! Every move passes through the leader, which must also renew every lease. So the bound is on the whole
//! cluster. A few more are kept for each tenant, so that one tenant's slow orders cannot stop all others.

const SHARED: usize = 800;
/// These are divided among the tenants.
const RESERVED: usize = 200;

#[derive(Debug, Default)]
pub struct Allowance {
    /// By the tenants' places in the survey.
    open: Vec<usize>,
    total: usize,
}

impl Allowance {
    pub fn new(open: Vec<usize>) -> Self {
        Self { total: open.iter().sum(), open }
    }

    pub fn has_room_for(&self, tenant: usize) -> bool {
        self.total < SHARED || self.open[tenant] < RESERVED.div_ceil(self.open.len())
    }

    pub fn charge(&mut self, tenant: usize) {
        self.open[tenant] += 1;
        self.total += 1;
    }

    pub fn refund(&mut self, tenant: usize) {
        self.open[tenant] -= 1;
        self.total -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_has_taken_all_the_shared_orders_leaves_another_its_own() {
        let mut allowance = Allowance::new(vec![SHARED, 0]);
        assert!(!allowance.has_room_for(0));
        for _ in 0..RESERVED / 2 {
            assert!(allowance.has_room_for(1));
            allowance.charge(1);
        }
        assert!(!allowance.has_room_for(1));
    }
}
