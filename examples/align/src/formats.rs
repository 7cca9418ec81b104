//! FASTA and FASTQ in, SAM out.

use crate::{Alignment, Index, dna};
use anyhow::{Context, bail, ensure};
use std::io::{self, Write};

/// A record of a FASTQ file, which takes four lines.
pub struct Read<'a> {
    pub name: &'a [u8],
    pub bases: &'a [u8],
    pub qualities: &'a [u8],
}

/// Each sequence's name and bases.
pub fn parse_fasta(text: &[u8]) -> anyhow::Result<Vec<(String, Vec<u8>)>> {
    let mut sequences: Vec<(String, Vec<u8>)> = Vec::new();
    for line in lines(text).filter(|line| !line.is_empty()) {
        match (line.strip_prefix(b">"), sequences.last_mut()) {
            (Some(title), _) => {
                sequences.push((String::from_utf8_lossy(first_word(title)).into(), Vec::new()));
            }
            (None, Some((_, bases))) => bases.extend_from_slice(line),
            (None, None) => bail!("not FASTA: the first line does not start with `>`"),
        }
    }
    Ok(sequences)
}

pub fn parse_fastq(text: &[u8]) -> impl Iterator<Item = anyhow::Result<Read<'_>>> {
    let mut lines = lines(text);
    std::iter::from_fn(move || {
        let title = lines.find(|line| !line.is_empty())?;
        Some(parse_read(title, std::array::from_fn(|_| lines.next().unwrap_or_default())))
    })
}

fn parse_read<'a>(title: &'a [u8], rest: [&'a [u8]; 3]) -> anyhow::Result<Read<'a>> {
    let [bases, separator, qualities] = rest;
    let shown = || title[..title.len().min(60)].escape_ascii();
    let name = title.strip_prefix(b"@").with_context(|| format!("not FASTQ: `{}`", shown()))?;
    ensure!(
        separator.starts_with(b"+") && bases.len() == qualities.len(),
        "`{}` is not followed by bases, a `+` and as many qualities",
        shown()
    );
    Ok(Read { name: first_word(name), bases, qualities })
}

/// Where the first FASTQ record after `offset` starts, so that a file can be cut into parts
/// without reading it all. Offset 0 is always a boundary.
pub fn fastq_boundary(text: &[u8], offset: usize) -> usize {
    let next_line = |at: usize| {
        text[at..].iter().position(|byte| *byte == b'\n').map_or(text.len(), |len| at + len + 1)
    };
    // Qualities may start with `@` too, but then bases come two lines later, not a `+`.
    let is_title = |at| text[at] == b'@' && text.get(next_line(next_line(at))) == Some(&b'+');
    let mut at = offset;
    if at > 0 {
        at = next_line(at);
        while at < text.len() && !is_title(at) {
            at = next_line(at);
        }
    }
    at
}

pub fn write_sam_header(out: &mut impl Write, index: &Index) -> io::Result<()> {
    writeln!(out, "@HD\tVN:1.6\tSO:unsorted")?;
    for nth in 0..index.sequence_count() {
        writeln!(out, "@SQ\tSN:{}\tLN:{}", index.name(nth), index.sequence(nth).len())?;
    }
    writeln!(out, "@PG\tID:align\tPN:align")
}

pub fn write_sam_record(
    out: &mut impl Write,
    index: &Index,
    read: &Read,
    found: Option<&Alignment>,
) -> io::Result<()> {
    out.write_all(read.name)?;
    let (mut bases, mut qualities) = (read.bases.to_ascii_uppercase(), read.qualities.to_vec());
    match found {
        None => write!(out, "\t4\t*\t0\t0\t*")?,
        Some(found) => {
            let (flag, name) = (if found.is_reverse { 16 } else { 0 }, index.name(found.sequence));
            write!(out, "\t{flag}\t{name}\t{}\t{}\t", found.position + 1, found.quality)?;
            for (len, operation) in &found.cigar {
                write!(out, "{len}{}", char::from(*operation as u8))?;
            }
            // SAM shows every read on the reference's strand.
            if found.is_reverse {
                bases = dna::reverse_complement(&bases);
                qualities.reverse();
            }
        }
    }
    out.write_all(&[b"\t*\t0\t0", &bases[..], &qualities].join(&b'\t'))?;
    match found {
        Some(found) => writeln!(out, "\tAS:i:{}", found.score),
        None => writeln!(out),
    }
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii_end)
}

fn first_word(title: &[u8]) -> &[u8] {
    title.split(u8::is_ascii_whitespace).next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_anywhere_loses_and_repeats_no_read() {
        let text = b"@a x\nAC\n+\n@I\n@b\nGG\n+b\n+@\n@c\r\nT\r\n+\r\n@\r\n";
        for offset in 0..=text.len() {
            let (front, back) = text.split_at(fastq_boundary(text, offset));
            let reads = parse_fastq(front).chain(parse_fastq(back));
            let names: Vec<_> = reads.map(|read| read.unwrap().name).collect();
            assert_eq!(names, [b"a", b"b", b"c"]);
        }
    }

    #[test]
    fn a_record_that_is_cut_short_is_an_error() {
        assert!(parse_fastq(b"@a\nACGT\n+\nII").next().unwrap().is_err());
    }
}
