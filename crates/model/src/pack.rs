//! A *pack* is one upload that holds many of a job's inputs, so that their number is not bounded by the
//! job's record, nor by the mappings that a process may have.
//!
//! ```text
//! | count:4 | version:4 | for each: bytes:8, name, 0 | zeros | first file | zeros | second file | zeros | ...
//! ```
//!
//! Numbers are little-endian. Zeros fill each part up to a whole page, so that a file can be mapped.

use crate::PAGE_BYTES;
use std::ffi::CStr;

/// The first release had the upper half of a longer count here, which was always zero.
const VERSION: u32 = 0;

/// All that comes before the first file, for files with these names and sizes.
pub fn index<'a>(files: impl ExactSizeIterator<Item = (&'a str, u64)>) -> Vec<u8> {
    let count = u32::try_from(files.len()).expect("so many names do not fit in memory");
    let mut index = [count.to_le_bytes(), VERSION.to_le_bytes()].concat();
    for (name, bytes) in files {
        index.extend([&bytes.to_le_bytes(), name.as_bytes(), &[0]].concat());
    }
    index.resize(index.len().next_multiple_of(PAGE_BYTES as usize), 0);
    index
}

/// Each file's name and contents. `None` if this is no pack, or one of another version.
pub fn files(pack: &[u8]) -> Option<Vec<(&str, &[u8])>> {
    let (count, rest) = pack.split_first_chunk()?;
    let mut rest = rest.strip_prefix(&VERSION.to_le_bytes())?;
    let mut listed = Vec::new();
    for _ in 0..u32::from_le_bytes(*count) {
        let (bytes, after) = rest.split_first_chunk()?;
        let name = CStr::from_bytes_until_nul(after).ok()?.to_str().ok()?;
        rest = &after[name.len() + 1..];
        listed.push((name, u64::from_le_bytes(*bytes) as usize));
    }
    let mut end = pack.len() - rest.len();
    let find = |(name, bytes)| {
        let start = end.next_multiple_of(PAGE_BYTES as usize);
        let contents = pack.get(start..)?.get(..bytes)?;
        end = start + bytes;
        Some((name, contents))
    };
    listed.into_iter().map(find).collect()
}

#[test]
fn a_pack_gives_its_files_back_and_a_cut_one_gives_nothing() {
    let mut pack = index([("a", 2), ("empty/", 0), ("b", 3)].into_iter());
    pack.extend(b"aa");
    pack.resize(2 * PAGE_BYTES as usize, 0);
    pack.extend(b"bbb");
    assert_eq!(files(&pack).unwrap(), [("a", &b"aa"[..]), ("empty/", b""), ("b", b"bbb")]);
    assert!((0..pack.len()).all(|len| files(&pack[..len]).is_none()));
    pack[4] += 1;
    assert_eq!(files(&pack), None, "another version");
}
