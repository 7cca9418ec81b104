//! How much of a tenant's quota its running jobs leave to its queue.

use super::Tenant;
use std::cmp::Reverse;
use tidewater_model::Amount;

/// What a running job holds of the quota, and how much more it is known to want.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub since: u64,
    pub held: Amount,
    pub growth: Amount,
    /// It waits for more than is free.
    pub is_blocked: bool,
    pub is_from_queue: bool,
}

impl Tenant {
    /// A job's growth is kept free for it. A blocked job could not use that, so it may be overtaken
    /// by as much as it would leave over, until only the overtakers keep it out.
    pub fn allow_for(&mut self, mut claims: Vec<Claim>) {
        claims.sort_by_key(|it| Reverse(it.since));
        let (mut overtaken_by, mut most) = (Amount::ZERO, self.left);
        for Claim { held, growth, is_blocked, is_from_queue, .. } in claims {
            let kept = if is_blocked { Amount::ZERO } else { growth };
            if is_blocked && growth.fits_in(self.left + overtaken_by) {
                most = Amount::ZERO;
            } else if is_blocked {
                most = most.at_most(self.quota - (held + growth + overtaken_by));
            }
            if is_from_queue {
                overtaken_by += held + kept;
            }
            self.left -= kept;
        }
        self.left = self.left.at_most(most);
    }
}

#[test]
fn a_blocked_job_is_overtaken_by_no_more_than_it_would_leave_over() {
    let claim = |since, held, growth, is_blocked| {
        let (held, growth) = (Amount::bytes(held), Amount::bytes(growth));
        Claim { since, held, growth, is_blocked, is_from_queue: true }
    };
    let (quota, left) = (Amount::bytes(400), Amount::bytes(220));
    let mut tenant = Tenant { quota, left, ..Tenant::default() };
    tenant.allow_for(vec![
        claim(1, 150, 0, false),
        claim(2, 0, 300, true),
        claim(3, 30, 10, false),
    ]);
    assert_eq!(tenant.left.bytes, 60);
}
