//! Reads values as Slurm writes them. An error says what was expected.

use std::time::Duration;

pub fn count(text: &str) -> Result<u32, &'static str> {
    text.parse().ok().filter(|&it| it > 0).ok_or("write a number above 0")
}

/// The least of a range such as `2-4`.
pub fn nodes(text: &str) -> Result<u32, &'static str> {
    count(text.split_once('-').map_or(text, |it| it.0))
}

/// Bytes. Every unit is binary, and a bare number is MiB.
pub fn memory(text: &str) -> Result<u64, &'static str> {
    let text = text.to_ascii_uppercase();
    let (number, unit) =
        text.split_at(text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len()));
    let shift = match unit {
        "K" | "KB" => Some(10),
        "" | "M" | "MB" => Some(20),
        "G" | "GB" => Some(30),
        "T" | "TB" => Some(40),
        _ => None,
    };
    let bytes = number.parse::<u64>().ok().zip(shift).and_then(|(it, by)| it.checked_mul(1 << by));
    bytes.ok_or("write a whole number of K, M, G or T, as in 16G")
}

/// `None` is no limit.
pub fn time(text: &str) -> Result<Option<Duration>, &'static str> {
    const FORMS: &str =
        "write MINUTES, MINUTES:SECONDS, HOURS:MINUTES:SECONDS or DAYS-HOURS[:MINUTES[:SECONDS]]";
    if ["unlimited", "infinite", "-1"].iter().any(|it| text.eq_ignore_ascii_case(it)) {
        return Ok(None);
    }
    let (days, rest) = text.split_once('-').map_or((None, text), |it| (Some(it.0), it.1));
    let parts = Vec::from_iter(days.into_iter().chain(rest.split(':')));
    let units: &[u64] = match (days, parts.len()) {
        (Some(_), ..=4) => &[86_400, 3600, 60, 1],
        (None, 3) => &[3600, 60, 1],
        (None, ..=2) => &[60, 1],
        _ => return Err(FORMS),
    };
    let seconds =
        parts.iter().zip(units).map(|(it, unit)| Ok(u64::from(it.parse::<u32>()?) * unit));
    let seconds = seconds.sum::<Result<u64, std::num::ParseIntError>>().or(Err(FORMS))?;
    Ok((seconds > 0).then(|| Duration::from_secs(seconds)))
}

/// The jobs that must succeed first.
pub fn dependencies(text: &str) -> Result<Vec<String>, &'static str> {
    let lists = text.split(',').map(|it| it.strip_prefix("afterok:").filter(|_| !it.contains('?')));
    let lists: Option<Vec<_>> = lists.collect();
    let lists = lists.ok_or(
        "a job can wait only for all of some others to succeed; write afterok:JOB[:JOB...]",
    )?;
    Ok(lists.iter().flat_map(|it| it.split(':')).map(String::from).collect())
}

#[test]
fn times_and_sizes_mean_what_they_do_in_slurm() {
    let seconds = |text| time(text).map(|it| it.map(|it| it.as_secs()));
    for (text, expected) in [
        ("90", 5400),
        ("1:30", 90),
        ("2:00:05", 7205),
        ("1-2", 93_600),
        ("1-0:1", 86_460),
        ("1-0:0:9", 86_409),
    ] {
        assert_eq!(seconds(text), Ok(Some(expected)), "{text}");
    }
    assert_eq!([seconds("0"), seconds("UNLIMITED")], [Ok(None); 2]);
    assert!(["2h", "1:2:3:4", "1-", ":"].iter().all(|it| time(it).is_err()));
    assert_eq!(["100", "4gb", "2T"].map(memory), [Ok(100 << 20), Ok(4 << 30), Ok(2 << 40)]);
    assert!(["1.5G", "G", "99999999999T"].iter().all(|it| memory(it).is_err()));
}
