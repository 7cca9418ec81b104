//! `mincore`. Which pages are present differs between runs, so each run of them goes through the log.
//!
//! Only private, anonymous memory is ever said to be absent. The worker makes no page present ahead of its use,
//! so once a thread has asked for that, all are said to be. They are charged, and none is swapped out.

use crate::kernel::tracker::present_parts;
use crate::thread::{Outcome, Thread, ready};
use tidewater_model::{Behaviour, PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;

impl Thread {
    /// Must come before a call that locks or populates memory.
    pub(super) fn note_populating(&mut self, populates: bool) -> &mut Self {
        self.system.v4.has_populated |= populates && self.behaves_as(Behaviour::V4);
        self
    }

    pub(super) fn mincore(
        &mut self,
        address: u64,
        len: u64,
        into: u64,
        fx: &mut Effects,
    ) -> Outcome {
        super::mappings::page_range(address, 0).and(self.check_mapped(address, len))?;
        let count = len.div_ceil(PAGE_BYTES);
        let answers = self.space.bytes_mut(into, count)?;
        if self.program.job.behaviour < Behaviour::V4 || self.system.v4.has_populated {
            answers.fill(1);
            return Ok(0);
        }
        let regions = self.space.layout().own_regions(address..address + count * PAGE_BYTES);
        let anonymous: PageSet =
            regions.filter(|(_, it)| !it.lasting).map(|(part, _)| part).collect();
        let present = anonymous.runs().iter().cloned().flat_map(present_parts).collect();
        let absent = anonymous.difference(&present);
        let index = |at: u64| (at - address) / PAGE_BYTES;
        let mut done = self.call_progress().unwrap_or(0);
        while done < count {
            let next = absent.runs().partition_point(|it| index(it.end) <= done);
            let (end, is_present) = match absent.runs().get(next) {
                Some(run) if index(run.start) <= done => (index(run.end), false),
                later => (later.map_or(count, |it| index(it.start)), true),
            };
            let logged = ready(self.io.try_observe(end << 1 | u64::from(is_present), fx))?;
            let end = (logged >> 1).clamp(done + 1, count);
            self.space.bytes_mut(into + done, end - done)?.fill(logged as u8 & 1);
            (done, self.call_in_hand().progress) = (end, Some(end));
        }
        Ok(0)
    }
}
