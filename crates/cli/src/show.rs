//! What people and scripts see: tables, JSON, notes and progress bars.

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use serde::Serialize;
use std::{
    fmt::{Debug, Display},
    io,
    os::fd::AsFd,
    time::Duration,
};
use tidewater_model::{thread_time, units::Elapsed};

#[derive(clap::Args, Clone, Copy)]
pub struct Format {
    // This gives every field, in a form that programs can read. It is off because people read
    // tables more easily. Turn it on in scripts. Nothing was measured, and no journal entry covers
    // it.
    /// Print JSON instead of a table
    #[arg(long)]
    pub json: bool,
}

impl Format {
    pub fn list<T: Serialize, const N: usize>(
        self,
        items: &[T],
        headings: [&str; N],
        cells: impl Fn(&T) -> [String; N],
    ) -> Result<()> {
        if self.json {
            return json(items);
        }
        let rows = [headings.map(String::from)].into_iter().chain(items.iter().map(cells));
        line(table(rows.collect()))
    }
}

/// JSON allows the control characters from U+007F on in a string, but some terminals obey them.
pub fn json(value: impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(&value)?;
    line(escaped(&text, |it| it.is_control() && it != '\n'))
}

/// Spells the chosen characters as JSON would.
fn escaped(text: &str, is_chosen: impl Fn(char) -> bool) -> String {
    let mut all = String::with_capacity(text.len());
    for letter in text.chars() {
        match is_chosen(letter) {
            true => all += &format!("\\u{:04x}", u32::from(letter)),
            false => all.push(letter),
        }
    }
    all
}

pub fn table<const N: usize>(rows: Vec<[String; N]>) -> String {
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let lines = rows.iter().map(|row| {
        // `format!` panics on a width past 65,535.
        let pad = |(cell, width): (&String, usize)| {
            cell.clone() + &" ".repeat(width + 2 - cell.chars().count())
        };
        let cells = row.iter().zip(widths).map(pad);
        // Tenants choose some of these words, and must not get to drive an operator's terminal.
        cells.collect::<String>().trim_end().replace(char::is_control, "?")
    });
    lines.collect::<Vec<_>>().join("\n")
}

/// Waits for room, even if another process that shares the stream has made it non-blocking, as ssh does.
pub fn write_all(stream: impl AsFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match rustix::io::write(&stream, bytes) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(len) => bytes = &bytes[len..],
            Err(Errno::AGAIN | Errno::INTR) => {
                _ = poll(&mut [PollFd::new(&stream, PollFlags::OUT)], None)
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Unlike `println!`, does not panic when the reader has gone.
pub fn line(text: impl Display) -> Result<()> {
    Ok(write_all(io::stdout().lock(), format!("{text}\n").as_bytes())?)
}

/// Takes one entry of a log at each write, and keeps it to one line of text, whatever names it has from tenants.
pub struct LogLines<W>(pub W);

impl<W: io::Write> io::Write for LogLines<W> {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(entry.strip_suffix(b"\n").unwrap_or(entry));
        self.0.write_all((escaped(&text, char::is_control) + "\n").as_bytes())?;
        Ok(entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// A remark of Tidewater's own, marked as such, on stderr.
pub fn note(text: impl Display) {
    // Tenants choose some of these words, such as why a job failed.
    let text = text.to_string().replace(|it: char| it.is_control() && it != '\n', "?");
    crate::log::write_note(&format!("tidewater: {text}\n"));
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Why threads did not run.
pub fn waits(times: &thread_time::ByState) -> String {
    or_dash(Some(thread_time::summary(times)).filter(|it| !it.is_empty()))
}

/// A state, spelt as in JSON.
pub fn word(state: impl Debug) -> String {
    format!("{state:?}").to_lowercase()
}

pub fn seconds(seconds: f64) -> Elapsed {
    Elapsed(Duration::try_from_secs_f64(seconds).unwrap_or_default())
}

/// Shown only on a terminal, and wiped when it is dropped.
pub fn bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is a constant");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_line_up_and_escapes_are_defused() {
        let rows = [["ID", "NAME"], ["123", "\x1b[2J"]].map(|row| row.map(String::from));
        assert_eq!(table(rows.into()), "ID   NAME\n123  ?[2J");
    }
}

#[test]
fn a_cell_of_any_width_is_shown() {
    let wide = "x".repeat(70_000);
    let shown = table(vec![[wide, "a".into()], ["y".into(), "b".into()]]);
    assert!(shown.lines().map(str::len).eq([70_003; 2]));
}
