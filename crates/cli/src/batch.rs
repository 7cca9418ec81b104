//! The flags of `tidewater run` that say when a job starts, how often, and for how long.

use std::time::Duration;
use tidewater_model::api::Batch;
use tidewater_model::units::{parse_duration, parse_size};
use tidewater_model::{Array, ParseArrayError};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// What to call the job in listings [default: the program's name]
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    // This lets a script submit more than its quota holds. It is off so that a person learns at once
    // that the quota is full. Turn it on for batches. See journal/queue.md.
    /// Wait for room in the tenant's quota, instead of being refused
    #[arg(long)]
    queue: bool,
    /// Queue a task for each index, which it finds in TIDEWATER_INDEX: 0-199, 1,5,10-20:2, or
    /// 0-199%20 for at most 20 at once
    #[arg(long, value_name = "INDICES", value_parser = check_array)]
    array: Option<String>,
    /// Queue until this job has succeeded, and fail if it does not; may be repeated
    #[arg(long, value_name = "JOB", value_delimiter = ',')]
    after: Vec<String>,
    /// End the job, or each task, with status 124 once it has run for this long
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    time: Option<Duration>,
    /// Hold this much memory for each thread from its start
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    reserve: Option<u64>,
}

impl From<Args> for Batch {
    fn from(Args { name, queue, array, after, time, reserve }: Args) -> Self {
        let time_limit_s = time.map(|limit| limit.as_secs_f64());
        let reserve_bytes = reserve;
        Self { label: name, queue, array, after, time_limit_s, reserve_bytes, ..Self::default() }
    }
}

/// A mistake is caught before anything is uploaded.
fn check_array(text: &str) -> Result<String, ParseArrayError> {
    text.parse::<Array>().map(|_| text.into())
}
