//! Counts the lanes that are open. A lane can outlast its batch, and even its session.

use std::sync::Arc;

#[derive(Default)]
pub struct OpenLanes {
    outgoing: Arc<()>,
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
}
