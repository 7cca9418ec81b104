//! Counts the lanes that are open. A lane can outlast its batch, and even its session.

use std::sync::Arc;
use tidewater_protocol::lanes::MOST_INCOMING;

#[derive(Default)]
pub struct OpenLanes {
    outgoing: Arc<()>,
    incoming: Arc<()>,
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

    /// `None` if there are too many already.
    pub(super) fn count_incoming(&self) -> Option<Counted> {
        let counted = Counted { _count: self.incoming.clone() };
        (Arc::strong_count(&self.incoming) - 1 <= MOST_INCOMING).then_some(counted)
    }
}
