//! Counts the lanes that are open. A lane can outlast its batch, and even its session.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::TenantId;
use tidewater_protocol::lanes::MOST_INCOMING;

#[derive(Default)]
pub struct OpenLanes {
    outgoing: Arc<()>,
    incoming: Mutex<BTreeMap<TenantId, Arc<()>>>,
}

/// Its lane is counted until it is dropped.
pub struct Counted {
    _count: Arc<()>,
}

impl OpenLanes {
    pub fn outgoing(&self) -> usize {
        Arc::strong_count(&self.outgoing) - 1
    }

    pub(super) fn count_outgoing(&self) -> Counted {
        Counted { _count: self.outgoing.clone() }
    }

    /// `None` if there are too many already, and the tenant has some of them.
    pub(super) fn count_incoming(&self, tenant: TenantId) -> Option<Counted> {
        let mut incoming = self.incoming.lock();
        incoming.retain(|_, count| Arc::strong_count(count) > 1);
        let open: usize = incoming.values().map(|count| Arc::strong_count(count) - 1).sum();
        (open < MOST_INCOMING || !incoming.contains_key(&tenant))
            .then(|| Counted { _count: incoming.entry(tenant).or_default().clone() })
    }
}

#[test]
fn a_tenant_that_holds_every_incoming_lane_leaves_one_for_another() {
    let lanes = OpenLanes::default();
    let open_all = |id| Vec::from_iter(std::iter::from_fn(|| lanes.count_incoming(TenantId(id))));
    let (hogs, others) = (open_all(1), open_all(2));
    assert_eq!((hogs.len(), others.len()), (MOST_INCOMING, 1));
}
