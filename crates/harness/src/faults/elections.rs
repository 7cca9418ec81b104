//! Notes each change of leader, since no thread can be restored while there is none.

use super::{audit::Audit, calm, history::Event, site::tier};
use std::{thread, time::Duration};

const POLL: Duration = Duration::from_millis(100);

pub fn watch(audit: &Audit) {
    let client = audit.cluster.client().with_patience(Duration::ZERO);
    let count = || -> usize {
        let terms = |name: &String| {
            String::from_utf8_lossy(&calm::log(audit.cluster, name))
                .matches("leading in term")
                .count()
        };
        tier("controller").iter().map(terms).sum()
    };
    let (mut elections, mut answered_s) = (count(), audit.recorder.now_s());
    while !audit.is_over() {
        let (has_answered, now_s) = (client.nodes().is_ok(), audit.recorder.now_s());
        if std::mem::replace(&mut elections, count()) < elections {
            audit.recorder.note(Event::Elected { unled_from_s: answered_s });
        }
        if has_answered {
            answered_s = now_s;
        }
        thread::sleep(POLL);
    }
}
