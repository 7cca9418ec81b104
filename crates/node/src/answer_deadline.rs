//! When a worker has taken so long to answer that it is killed.
//!
//! It is counted in waits of a second, so that time for which the whole node was paused does not count.

const DEADLINE_S: u32 = 30;

/// For one answer, or for all the parts of a record, which a worker must not trickle out.
#[derive(Default)]
pub struct AnswerDeadline {
    for_this_answer_s: u32,
    /// Leaves out the time for which the node had stopped the worker for passing its rate.
    for_all_answers_s: u32,
}

impl AnswerDeadline {
    pub fn begin_answer(&mut self) {
        self.for_this_answer_s = 0;
    }

    /// Counts a second with no answer. Returns whether the deadline has just passed.
    pub fn count_second(&mut self, is_stopped: bool) -> bool {
        self.for_this_answer_s += 1;
        self.for_all_answers_s += u32::from(!is_stopped);
        self.for_this_answer_s.max(self.for_all_answers_s) == DEADLINE_S
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_killed(answers: u32, seconds_each: u32, is_stopped: bool) -> bool {
        let mut deadline = AnswerDeadline::default();
        (0..answers).any(|_| {
            deadline.begin_answer();
            (0..seconds_each).any(|_| deadline.count_second(is_stopped))
        })
    }

    #[test]
    fn a_worker_that_its_node_throttles_is_not_killed_while_it_keeps_answering() {
        assert!(!is_killed(1_000, 5, true));
        assert!(is_killed(1_000, 5, false), "it trickles of its own accord");
        assert!(is_killed(1, 30, true), "it spins, and never answers");
    }
}
