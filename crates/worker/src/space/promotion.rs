//! Decides when a thread's memory, and its job's mapped inputs, are copied into huge pages.
//!
//! That is done a little at a time, in the thread's own CPU time, and the thread cannot tell. Passes
//! go over its writable memory, and promote each span that two in a row find dense. So memory that is
//! soon freed is left alone. Each byte that the thread has may be promoted once at full speed. All the
//! rest, such as promoting again what was written after a checkpoint, has a small share of its time.

use super::Space;
use super::backing::Density;
use crate::clean_spans::CleanSpans;
use crate::kernel::own_cpu_time;
use std::collections::BTreeSet;
use std::{mem, time::Duration};
use tidewater_model::{HUGE_PAGE_BYTES, LARGE_MEMORY_BYTES};

/// A thread takes a step each time that it has run for this long.
const PERIOD: Duration = Duration::from_millis(2);
const LONGEST_STEP_S: f64 = 0.001;
/// At full speed, steps take one part in so many of its time.
const FULL_SHARE: f64 = 3.0;
/// The same for all the rest, which may be saved up to `MOST_CREDIT_S`.
const SHARE: f64 = 32.0;
const MOST_CREDIT_S: f64 = 2.0;
/// The rest between passes doubles while they find nothing.
const LEAST_REST: Duration = Duration::from_millis(100);
const MOST_REST: Duration = Duration::from_millis(1600);

#[derive(Default)]
pub struct Promotion {
    /// Since the last step.
    run_time: Duration,
    /// What the next step may take. It is negative after one that overran.
    step_s: f64,
    credit_s: f64,
    promoted_bytes: u64,
    /// How far the pass has come.
    cursor: u64,
    rest: Duration,
    rest_left: Duration,
    /// The spans that were dense in the last pass, and those that are newly so in this one.
    were_dense: BTreeSet<u64>,
    are_dense: BTreeSet<u64>,
}

/// What one piece of the work came to.
enum Work {
    None,
    Free,
    OnCredit,
}

impl Promotion {
    fn end_pass(&mut self) {
        let rest = if self.are_dense.is_empty() { 2 * self.rest } else { Duration::ZERO };
        self.rest = rest.clamp(LEAST_REST, MOST_REST);
        (self.cursor, self.rest_left) = (0, self.rest);
        self.were_dense = mem::take(&mut self.are_dense);
    }
}

impl Space {
    /// The thread has run for that long.
    pub fn promote_pages(&mut self, run_time: Duration, clean_spans: &CleanSpans) {
        let state = &mut self.promotion;
        // A step may hold up all of its CPUs.
        state.run_time += run_time / (self.cpus.len() + 1) as u32;
        if state.run_time < PERIOD || !self.backing.may_have_huge_pages() {
            return;
        }
        let run_time = mem::take(&mut state.run_time);
        state.credit_s = (state.credit_s + run_time.as_secs_f64() / SHARE).min(MOST_CREDIT_S);
        state.step_s = (state.step_s + run_time.as_secs_f64() / FULL_SHARE).min(LONGEST_STEP_S);
        state.rest_left = state.rest_left.saturating_sub(run_time);
        let mut now = own_cpu_time();
        while self.promotion.step_s > 0.0 && self.promotion.credit_s > 0.0 {
            let work = match self.promote_input() {
                Work::None => self.promote_own(clean_spans),
                work => work,
            };
            let before = mem::replace(&mut now, own_cpu_time());
            let spent_s = (now - before).as_secs_f64();
            self.promotion.step_s -= spent_s;
            match work {
                Work::None => return,
                Work::Free => {}
                Work::OnCredit => self.promotion.credit_s -= spent_s,
            }
        }
    }

    /// An input that is still being loaded may be read just once.
    fn promote_input(&self) -> Work {
        let cache = self.files.cache();
        match cache.promote_one() {
            false => Work::None,
            true if cache.has_loaded_within(LEAST_REST) => Work::OnCredit,
            true => Work::Free,
        }
    }

    fn promote_own(&mut self, clean_spans: &CleanSpans) -> Work {
        let is_large = self.layout.used_bytes >= LARGE_MEMORY_BYTES;
        if !is_large || self.missing.is_faulting || !self.promotion.rest_left.is_zero() {
            return Work::None;
        }
        let state = &mut self.promotion;
        let Some((region, access)) = self.layout.regions.within(state.cursor..u64::MAX).next()
        else {
            state.end_pass();
            return Work::None;
        };
        let start = region.start.next_multiple_of(HUGE_PAGE_BYTES);
        if !access.is_plain() || start + HUGE_PAGE_BYTES > region.end {
            state.cursor = region.end;
            return Work::OnCredit;
        }
        state.cursor = start + HUGE_PAGE_BYTES;
        let Some(mut density) = self.backing.density(start) else { return Work::OnCredit };
        if !state.were_dense.contains(&start) {
            state.are_dense.insert(start);
            return Work::OnCredit;
        }
        if matches!(density, Density::FullAndUnwritten) && self.cpus.running().next().is_some() {
            // The span is marked as unwritten again afterwards, so a write meanwhile would be in no checkpoint.
            self.cpus.stop_all();
            let Some(still) = self.backing.density(start) else { return Work::OnCredit };
            density = still;
        }
        let mut promote = || self.backing.promote(start, density);
        let promoted = match density {
            Density::NearlyAllWritten => Some(promote()),
            Density::FullAndUnwritten => clean_spans.while_named(start, promote),
        };
        let Some(promoted) = promoted else {
            state.cursor = start;
            return Work::None;
        };
        // A failure may leave addresses where any touch brings a huge page, so the worker must not go on.
        promoted.expect("the worker is at its limit of mappings; raise vm.max_map_count");
        if state.promoted_bytes >= self.layout.used_bytes {
            return Work::OnCredit;
        }
        state.promoted_bytes += HUGE_PAGE_BYTES;
        Work::Free
    }
}
