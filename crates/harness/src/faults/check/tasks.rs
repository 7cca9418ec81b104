//! Each task of an array runs to its end once, and a job that waits for the array starts after that.

use super::{Promise, Verdict};
use crate::faults::history::{Entry, Event, Task};

pub fn check(history: &[Entry], verdict: &mut Verdict) {
    for entry in history {
        let Event::Tasks { job, count, tasks, was_overtaken } = &entry.event else { continue };
        let indices = Vec::from_iter(tasks.iter().map(|task| task.index));
        verdict.judge(Promise::TaskOnce, "arrays", indices.iter().copied().eq(0..*count), || {
            format!("{job} should have {count} tasks, and lists {indices:?}")
        });
        verdict.judge(Promise::TaskOnce, "dependencies", !was_overtaken, || {
            format!("a job that waited for {job} started before that had ended")
        });
        for Task { index, succeeded, output } in tasks {
            let value = output.split_whitespace().nth(2).unwrap_or_default();
            let is_one_life = *output == format!("began {index} {value}\nended {index} {value}\n");
            verdict.judge(Promise::TaskOnce, "tasks", *succeeded && is_one_life, || {
                format!("{job}_{index} printed {output:?}, and succeeded: {succeeded}")
            });
        }
    }
}
