//! Sizes, rates and durations as people write them: `512MiB`, `10Gbit`, `60s`.

use std::{fmt, time::Duration};

#[derive(Debug, thiserror::Error)]
#[error("`{text}` is not {wanted}")]
pub struct ParseUnitError {
    text: String,
    wanted: &'static str,
}

const SIZES: &[(&[&str], u64)] = &[
    (&["", "b"], 1),
    (&["k", "kib"], 1 << 10),
    (&["m", "mib"], 1 << 20),
    (&["g", "gib"], 1 << 30),
    (&["t", "tib"], 1 << 40),
    (&["kb"], 1_000),
    (&["mb"], 1_000_000),
    (&["gb"], 1_000_000_000),
    (&["tb"], 1_000_000_000_000),
];

const RATES: &[(&[&str], u64)] = &[
    (&["bit", "bit/s", "bps"], 1),
    (&["kbit", "kbit/s", "kbps"], 1_000),
    (&["mbit", "mbit/s", "mbps"], 1_000_000),
    (&["gbit", "gbit/s", "gbps"], 1_000_000_000),
];

const NANOSECONDS: &[(&[&str], u64)] = &[
    (&["us"], 1_000),
    (&["ms"], 1_000_000),
    (&["", "s"], 1_000_000_000),
    (&["m", "min"], 60_000_000_000),
    (&["h"], 3_600_000_000_000),
    (&["d"], 86_400_000_000_000),
];

/// Bytes. `K`, `M`, `G` and `T` are binary, like `KiB`; `KB` and its kin are decimal.
pub fn parse_size(text: &str) -> Result<u64, ParseUnitError> {
    scaled(text, SIZES, "a size, such as 512MiB or 2GiB")
}

/// Bits a second.
pub fn parse_rate(text: &str) -> Result<u64, ParseUnitError> {
    scaled(text, RATES, "a rate, such as 100Mbit or 10Gbit")
}

/// A bare number is seconds.
pub fn parse_duration(text: &str) -> Result<Duration, ParseUnitError> {
    scaled(text, NANOSECONDS, "a duration, such as 250ms, 60s or 2h").map(Duration::from_nanos)
}

fn scaled(
    text: &str,
    units: &[(&[&str], u64)],
    wanted: &'static str,
) -> Result<u64, ParseUnitError> {
    let value = || {
        let text = text.trim();
        let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
        let (number, unit) = text.split_at(digits);
        let unit = unit.trim_start().to_ascii_lowercase();
        let &(_, scale) = units.iter().find(|(names, _)| names.contains(&unit.as_str()))?;
        // Whole numbers stay exact, which a float cannot promise.
        if let Ok(whole) = number.parse::<u64>() {
            return whole.checked_mul(scale);
        }
        let value = (number.parse::<f64>().ok()? * scale as f64).round();
        (value < u64::MAX as f64).then_some(value as u64)
    };
    value().ok_or_else(|| ParseUnitError { text: text.into(), wanted })
}

/// Shows bytes in the largest binary unit that fits, to one decimal: `1.5GiB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const UNITS: [&str; 7] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
        let power = self.0.checked_ilog2().unwrap_or(0) / 10;
        let number = format!("{:.1}", self.0 as f64 / (1u64 << (10 * power)) as f64);
        f.pad(&format!("{}{}", number.trim_end_matches(".0"), UNITS[power as usize]))
    }
}

/// Shows a duration roughly, for people: `250ms`, `4.2s`, `3m07s`, `2h05m`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Elapsed(pub Duration);

impl fmt::Display for Elapsed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self.0.as_secs() {
            0 => format!("{}ms", self.0.as_millis()),
            1..60 => format!("{:.1}s", self.0.as_secs_f64()),
            seconds @ 60..3600 => format!("{}m{:02}s", seconds / 60, seconds % 60),
            seconds => format!("{}h{:02}m", seconds / 3600, seconds / 60 % 60),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_what_people_write() {
        assert_eq!(parse_size("512MiB").unwrap(), 512 << 20);
        assert_eq!(parse_size("1.5 g").unwrap(), 3 << 29);
        assert_eq!(parse_size("2GB").unwrap(), 2_000_000_000);
        assert_eq!(parse_size("18446744073709551615").unwrap(), u64::MAX);
        assert_eq!(parse_rate("10Gbit").unwrap(), 10_000_000_000);
        assert_eq!(parse_duration("0.25s").unwrap(), Duration::from_millis(250));
        assert_eq!(parse_duration("2m").unwrap(), Duration::from_secs(120));
    }

    #[test]
    fn refuses_nonsense_and_overflow() {
        for text in ["", "MiB", "-1MiB", "1..2G", "1XB", "99999999999TiB", "99999999999.5TiB"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
        assert!(parse_rate("10").is_err());
    }

    #[test]
    fn shows_round_figures() {
        let shown = [0, 1000, 10 << 10, 3 << 29, u64::MAX].map(|bytes| Size(bytes).to_string());
        assert_eq!(shown, ["0B", "1000B", "10KiB", "1.5GiB", "16EiB"]);
        assert_eq!(Elapsed(Duration::from_secs(187)).to_string(), "3m07s");
    }
}
