//! Breaks off a save to a holder that has gone down.
//!
//! A node that has stopped, as on a hung disk, may keep its connections alive. A save has no deadline, since a
//! link may be slow, so it would wait for that node for ever.

use crate::session::Handle;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_transport::Abort;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The streams of one save.
#[derive(Clone, Default)]
pub struct Streams(Arc<Mutex<Vec<(NodeId, Abort)>>>);

impl Streams {
    pub fn add(&self, holder: NodeId, stream: Abort) {
        self.0.lock().push((holder, stream));
    }

    /// Never returns.
    pub async fn abort_when_down(self, session: Handle) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let streams = self.0.lock().clone();
            session.post(move |session| {
                let is_down = |id| session.roster.get(id).is_some_and(|it| it.session.is_none());
                streams.iter().filter(|(id, _)| is_down(*id)).for_each(|(_, it)| it.abort());
            });
        }
    }
}
