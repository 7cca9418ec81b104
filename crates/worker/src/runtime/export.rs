//! Hands a captured record to the node, as fast as the node passes it on.

use crate::record::Writer;
use tidewater_protocol::wire::worker::{Event, PARTS_AHEAD};

#[derive(Default)]
pub struct Export {
    record: Option<Box<Writer>>,
    /// The thread's mail when it was last counted, and how much it has let go since the capture.
    mail_bytes: u64,
    freed_bytes: u64,
}

impl Export {
    /// `record` is what follows the part that was in the capture.
    pub fn start(record: Writer, mail_bytes: u64, events: &mut Vec<Event>) -> Self {
        let record = (record.left_bytes() > 0).then(|| record.into());
        let mut export = Self { record, mail_bytes, freed_bytes: 0 };
        (0..PARTS_AHEAD).for_each(|_| export.send_part(events));
        export
    }

    pub fn send_part(&mut self, events: &mut Vec<Event>) {
        events.extend(self.record.as_mut().map(|record| Event::Part(record.next_part())));
        self.record.take_if(|record| record.left_bytes() == 0);
    }

    /// At most how much mail only the record still holds, now that the thread has `mail_bytes`.
    pub fn count_retained_bytes(&mut self, mail_bytes: u64) -> u64 {
        let Some(record) = &self.record else { return 0 };
        self.freed_bytes += self.mail_bytes.saturating_sub(mail_bytes);
        self.mail_bytes = mail_bytes;
        self.freed_bytes.min(record.left_bytes())
    }
}
