//! A job's standard output and error, a page at a time.
//!
//! Output is any bytes at all, so a page is not JSON. Numbers are little-endian:
//!
//! ```text
//! page    │ next_offset u64 │ ended u8 │ record │ record │ …
//! record  │ thread u64 │ stream u8: 1 or 2 │ length u32 │ bytes │
//! ```
//!
//! In an array's log, 128 is added to the stream, and the task's index follows it as a u32.

/// The output that follows some offset.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogPage {
    /// Where to ask from next. Opaque but for 0, the start; good after restarts and failovers.
    pub next_offset: u64,
    /// The job has ended, and nothing follows this page.
    pub ended: bool,
    pub records: Vec<LogRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    pub task: Option<u32>,
    pub thread: u64,
    pub stream: LogStream,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogStream {
    Stdout = 1,
    Stderr = 2,
}

#[derive(Debug, thiserror::Error)]
#[error("a page of the log is cut short or malformed")]
pub struct BadLogPage;

impl LogRecord {
    /// Tells its thread from all others, in an array too. In any other job it is the thread's id.
    pub fn author(&self) -> u128 {
        u128::from(self.task.unwrap_or(0)) << 64 | u128::from(self.thread)
    }
}

const HAS_TASK: u8 = 128;

impl LogPage {
    /// The header of a page's reply that has the offset at which the log ends so far.
    pub const END_HEADER: &str = "tidewater-log-end";

    pub fn encode(&self) -> Vec<u8> {
        let mut page = self.next_offset.to_le_bytes().to_vec();
        page.push(self.ended.into());
        for record in &self.records {
            let length = u32::try_from(record.bytes.len()).expect("a record is under 4 GiB");
            page.extend(record.thread.to_le_bytes());
            page.push(record.stream as u8 | record.task.map_or(0, |_| HAS_TASK));
            page.extend(record.task.into_iter().flat_map(u32::to_le_bytes));
            page.extend(length.to_le_bytes());
            page.extend(&record.bytes);
        }
        page
    }

    pub fn decode(mut page: &[u8]) -> Result<Self, BadLogPage> {
        let next_offset = u64::from_le_bytes(take(&mut page)?);
        let ended = take(&mut page)? != [0];
        let mut records = Vec::new();
        while !page.is_empty() {
            let thread = u64::from_le_bytes(take(&mut page)?);
            let [kind] = take(&mut page)?;
            let task = (kind & HAS_TASK != 0)
                .then(|| take(&mut page))
                .transpose()?
                .map(u32::from_le_bytes);
            let stream = match kind & !HAS_TASK {
                1 => LogStream::Stdout,
                2 => LogStream::Stderr,
                _ => return Err(BadLogPage),
            };
            let length = u32::from_le_bytes(take(&mut page)?) as usize;
            let bytes = page.split_off(..length).ok_or(BadLogPage)?.to_vec();
            records.push(LogRecord { task, thread, stream, bytes });
        }
        Ok(Self { next_offset, ended, records })
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], BadLogPage> {
    let (first, rest) = bytes.split_first_chunk().ok_or(BadLogPage)?;
    *bytes = rest;
    Ok(*first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_survive_and_a_cut_record_is_noticed() {
        let record = LogRecord {
            task: Some(7),
            thread: 3,
            stream: LogStream::Stderr,
            bytes: vec![0, 255, 10],
        };
        let page = LogPage { next_offset: 77, ended: true, records: vec![record] };
        let bytes = page.encode();
        assert_eq!(LogPage::decode(&bytes).unwrap(), page);
        assert!(LogPage::decode(&bytes[..bytes.len() - 1]).is_err());
    }
}
