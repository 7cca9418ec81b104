//! Carries a program's own XSAVE areas between machines that differ.
//!
//! glibc's loader saves the vector registers on the stack as it binds a function. The [imaginary processor](super::cpuid)
//! has `xsavec`, so that takes no more stack than it does natively. But the real processor runs the instructions, and it
//! refuses two things: `xsavec`, if it is older than that, and an area that names a component which it lacks.
//!
//! ```text
//! │ x87 and SSE │ header: those in use, those with room │ AVX │ MPX │ AVX-512 │ others │
//! ```

use super::registers::{DEFAULT_MXCSR, HEADER_END, IN_USE, MXCSR, SSE_IN_USE};
use std::ops::Range;

/// Which components have room in a compact area. It is zero in a standard one.
pub(super) const WITH_ROOM: Range<usize> = 520..528;
const COMPACT: u64 = 1 << 63;
/// The size of each component that can lie after the header. Real processors save those that a level lacks too.
const SIZES: [(u32, u32); 10] = [
    (2, 256),
    (3, 64),
    (4, 64),
    (5, 64),
    (6, 512),
    (7, 1024),
    (9, 8),
    (17, 64),
    (18, 8192),
    (19, 128),
];

/// Those that a job at this x86-64 level is told of.
pub(super) fn components(level: u8) -> u64 {
    match level {
        ..3 => 0,
        3 => 0b111,
        _ => 0b1110_0111,
    }
}

/// What CPUID says of one: its size, its place on Intel's processors, and whether it is aligned in a compact area.
pub(super) fn describe(component: u32) -> [u32; 4] {
    const PLACES: [u32; SIZES.len()] = [576, 960, 1024, 1088, 1152, 1664, 2688, 2752, 2816, 960];
    let is_aligned = matches!(component, 17 | 18);
    let nth = SIZES.iter().position(|it| it.0 == component);
    nth.map_or([0; 4], |nth| [SIZES[nth].1, PLACES[nth], u32::from(is_aligned) << 1, 0])
}

/// The room that these components take after the header, in a compact area.
fn room_bytes(components: u64) -> usize {
    SIZES.iter().filter(|it| components >> it.0 & 1 == 1).map(|it| it.1 as usize).sum()
}

fn word(area: &[u8], place: Range<usize>) -> u64 {
    u64::from_le_bytes(area[place].try_into().expect("eight bytes"))
}

/// How much of the area that begins with `head` [`make_portable`] needs. `None` if it would change nothing.
pub fn unportable_bytes(head: &[u8], level: u8) -> Option<usize> {
    let (in_use, with_room) = (word(head, IN_USE), word(head, WITH_ROOM));
    let known = components(level) | if level > 3 { COMPACT } else { 0 };
    ((in_use | with_room) & !known != 0)
        .then(|| HEADER_END + if level > 3 { room_bytes(with_room & 0xff) } else { 0 })
}

/// Rewrites an area so that every processor of this level can load it, with all that the job can have put there.
pub fn make_portable(area: &mut [u8], level: u8) {
    const MPX: u64 = 0b1_1000;
    let (in_use, mut with_room) = (word(area, IN_USE), word(area, WITH_ROOM));
    if level > 3 {
        let after_avx = HEADER_END + room_bytes(with_room & 0b100);
        area.copy_within(after_avx + room_bytes(with_room & MPX).., after_avx);
        with_room &= components(level) | COMPACT;
    } else {
        // The two forms differ only in that the compact one leaves out MXCSR with the SSE registers.
        if with_room & COMPACT != 0 && in_use & SSE_IN_USE == 0 {
            area[MXCSR].copy_from_slice(&DEFAULT_MXCSR.to_le_bytes());
        }
        with_room = 0;
    }
    area[IN_USE].copy_from_slice(&(in_use & components(level)).to_le_bytes());
    area[WITH_ROOM].copy_from_slice(&with_room.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each component is filled with its number.
    fn compact(components: u64) -> Vec<u8> {
        let mut area = vec![0; HEADER_END];
        area[IN_USE].copy_from_slice(&components.to_le_bytes());
        area[WITH_ROOM].copy_from_slice(&(components | COMPACT).to_le_bytes());
        for (bit, bytes) in SIZES.into_iter().filter(|it| components >> it.0 & 1 == 1) {
            area.extend(vec![bit as u8; bytes as usize]);
        }
        area
    }

    fn portable(mut area: Vec<u8>, level: u8) -> Vec<u8> {
        let len = unportable_bytes(&area, level).unwrap();
        make_portable(&mut area[..len], level);
        assert_eq!(unportable_bytes(&area, level), None);
        area
    }

    #[test]
    fn level_4_keeps_avx512_without_what_lay_before_and_after_it() {
        assert!(portable(compact(0xee | 1 << 19), 4).starts_with(&compact(0xe6)));
    }

    #[test]
    fn level_3_gets_a_standard_area() {
        let area = portable(compact(0xe4), 3);
        assert_eq!((word(&area, IN_USE), word(&area, WITH_ROOM)), (0b100, 0));
        assert_eq!(area[MXCSR], DEFAULT_MXCSR.to_le_bytes());
        assert_eq!(area[HEADER_END..][..256], [2; 256]);
    }
}
