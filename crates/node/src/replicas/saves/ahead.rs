//! Decides whether a checkpoint writes a thread's pages ahead of its pause, or buffers them all within it.
//!
//! Writing ahead needs no buffer, and keeps the disks busy from the first page. But each page that the thread
//! writes again meanwhile costs it a fault, which is dearer than the copy. Programs keep their habits, so one
//! for which it has not paid is buffered the next few times. The figures are in `journal/fast-checkpoints.md`.

/// A pause that copies no more than this is not worth shortening.
pub const ENOUGH_BYTES: u64 = 16 << 20;
/// A thread that waits for its checkpoint gains nothing from a buffer. This much fits one that is at hand.
const AWAITED_ENOUGH_BYTES: u64 = 1 << 20;
/// The further scans cost about as much as buffering this part of the thread.
const SCANS_DIVISOR: u64 = 32;
/// Copying this much into a buffer takes a few hundredths of a second. Any more is always written ahead.
const SHORT_PAUSE_BYTES: u64 = 256 << 20;
/// Writing ahead has paid if it left no more than this part for the pause.
const PAID_DIVISOR: u64 = 4;
const BUFFERED_TURNS: u8 = 15;
/// A thread is quiet if it writes less than this part of what is copied meanwhile.
const QUIET_DIVISOR: u64 = 16;
const QUIET_GROWTH: u64 = 4;

/// For how many more checkpoints a thread is buffered: of those that it does not wait for, and those that it does.
#[derive(Default)]
pub struct History([u8; 2]);

#[derive(Clone, Copy)]
pub struct Plan {
    /// So much may be left for the pause.
    pub enough_bytes: u64,
    unsaved_bytes: u64,
    is_awaited: bool,
}

impl Plan {
    /// For so few pages that nothing need be asked about the thread.
    pub fn if_small(unsaved_bytes: u64) -> Option<Self> {
        let plan = Self { enough_bytes: AWAITED_ENOUGH_BYTES, unsaved_bytes, is_awaited: false };
        (!plan.writes_ahead()).then_some(plan)
    }

    pub fn writes_ahead(&self) -> bool {
        self.unsaved_bytes > self.enough_bytes
    }
}

impl History {
    pub fn plan(&mut self, is_awaited: bool, present_bytes: u64, unsaved_bytes: u64) -> Plan {
        let enough_bytes = match is_awaited {
            true => (present_bytes / SCANS_DIVISOR).clamp(AWAITED_ENOUGH_BYTES, ENOUGH_BYTES),
            false => ENOUGH_BYTES,
        };
        let mut plan = Plan { enough_bytes, unsaved_bytes, is_awaited };
        let turns = &mut self.0[usize::from(is_awaited)];
        if plan.writes_ahead() && *turns > 0 && unsaved_bytes <= SHORT_PAUSE_BYTES {
            (*turns, plan.enough_bytes) = (*turns - 1, unsaved_bytes);
        }
        plan
    }

    /// The plan wrote ahead, and left `paused_bytes` for the pause.
    pub fn note(&mut self, plan: Plan, paused_bytes: u64) {
        let has_paid = paused_bytes <= plan.enough_bytes.max(plan.unsaved_bytes / PAID_DIVISOR);
        self.0[usize::from(plan.is_awaited)] = if has_paid { 0 } else { BUFFERED_TURNS };
    }
}

/// How much to copy before the next scan. Each costs as much as the thread is large, so a quiet one has few.
pub fn bytes_until_scan(copied_bytes: u64, written_bytes: u64) -> u64 {
    if QUIET_DIVISOR * written_bytes < copied_bytes { QUIET_GROWTH * copied_bytes } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 200 << 20;

    /// Which of 32 timed checkpoints write ahead, if that leaves so much for the pause.
    fn written_ahead(history: &mut History, bytes: u64, paused_bytes: u64) -> Vec<u32> {
        let writes_ahead = |_: &u32| {
            let plan = history.plan(false, bytes, bytes);
            if plan.writes_ahead() {
                history.note(plan, paused_bytes);
            }
            plan.writes_ahead()
        };
        (0..32).filter(writes_ahead).collect()
    }

    #[test]
    fn a_thread_that_rewrites_its_pages_is_buffered_until_it_has_cooled() {
        let mut history = History::default();
        assert_eq!(written_ahead(&mut history, SIZE, SIZE), [0, 16]);
        assert_eq!(written_ahead(&mut history, SIZE, SIZE / 10).len(), 32);
    }

    #[test]
    fn a_hot_thread_is_still_written_ahead_while_it_waits_or_if_it_is_too_large_to_buffer() {
        let mut history = History::default();
        assert_eq!(written_ahead(&mut history, 2 * SIZE, 2 * SIZE).len(), 32);
        assert!(history.plan(true, SIZE, SIZE).writes_ahead());
        assert!(!history.plan(false, SIZE, SIZE).writes_ahead());
    }

    #[test]
    fn a_few_pages_of_a_large_thread_are_not_worth_more_scans() {
        assert!(!History::default().plan(true, SIZE, SIZE / 100).writes_ahead());
    }
}
