//! Datatypes, each flattened when it is made into the runs of bytes that one element covers.
//!
//! A message is those runs, one after another, so sender and receiver may lay it out differently.

use crate::constants::*;
use crate::table::{Global, Table};
use alloc::{rc::Rc, vec::Vec};

const FIRST_DERIVED: i32 = 128;

pub static DERIVED: Global<Table<Rc<Datatype>>> =
    Global::new(Table::new("datatype", FIRST_DERIVED));

#[derive(Clone, Debug, Default)]
pub struct Datatype {
    /// In the order of sending. Neighbours are merged.
    pub runs: Vec<Runs>,
    /// The sum of the runs.
    pub size: usize,
    pub lower: isize,
    /// From one element to the next.
    pub extent: isize,
    /// The predefined type that it is made of, if there is just one.
    pub element: Option<i32>,
    /// Otherwise how many of which types it has, in the order of sending.
    parts: Vec<(usize, Rc<Datatype>)>,
    alignment: usize,
    /// The bounds were set by the program, and outrank those of other parts.
    resized: bool,
}

/// `count` runs of `len` bytes, each `stride` bytes from the one before.
#[derive(Clone, Copy, Debug)]
pub struct Runs {
    pub offset: isize,
    pub len: usize,
    pub count: u32,
    stride: i32,
}

impl Runs {
    pub fn offset_of(&self, nth: u32) -> isize {
        self.offset + nth as isize * self.stride as isize
    }

    /// With one more run, if that keeps to the pattern.
    fn followed_by(self, next: Self) -> Option<Self> {
        let stride = i32::try_from(next.offset - self.offset_of(self.count - 1)).ok()?;
        let fits = next.len == self.len && (self.count == 1 || stride == self.stride);
        fits.then_some(Self { count: self.count.checked_add(1)?, stride, ..self })
    }
}

/// So many elements in a row, at an offset in bytes.
pub type Block = (isize, usize, Rc<Datatype>);

impl Datatype {
    pub fn get(handle: i32) -> Rc<Self> {
        static PREDEFINED: Global<[Option<Rc<Datatype>>; FIRST_DERIVED as usize]> =
            Global::new([const { None }; FIRST_DERIVED as usize]);
        let Some((size, extent, alignment)) = predefined(handle) else {
            return DERIVED.with(|derived| derived.get(handle).clone());
        };
        let make = || {
            let runs = match handle {
                MPI_SHORT_INT => &[(0, 2), (4, 4)][..],
                _ => &[(0, size)],
            };
            let runs = runs
                .iter()
                .map(|&(offset, len)| Runs { offset, len, count: 1, stride: 0 })
                .collect();
            let element = Some(handle);
            Rc::new(Self { runs, size, extent, alignment, element, ..Self::default() })
        };
        PREDEFINED.with(|made| made[handle as usize].get_or_insert_with(make).clone())
    }

    pub fn register(self) -> i32 {
        DERIVED.with(|derived| derived.insert(Rc::new(self)))
    }

    pub fn of(blocks: impl IntoIterator<Item = Block>) -> Self {
        let mut whole = Self { alignment: 1, ..Self::default() };
        let mut bounds: Option<(isize, isize)> = None;
        // A part with no data adds nothing, unless the program has set its bounds.
        let counts = |(_, count, part): &Block| *count > 0 && (part.size > 0 || part.resized);
        for (offset, count, part) in blocks.into_iter().filter(counts) {
            if whole.size == 0 || whole.element != part.element {
                whole.element = part.element.filter(|_| whole.size == 0);
            }
            part.each_run(count, |at, len| whole.push(offset + at, len));
            whole.alignment = whole.alignment.max(part.alignment);
            if part.resized && !whole.resized {
                (whole.resized, bounds) = (true, None);
            }
            if part.resized == whole.resized {
                let (first, last) = (offset + part.lower, (count as isize - 1) * part.extent);
                let (low, high) = (first + last.min(0), first + last.max(0) + part.extent);
                bounds = Some(bounds.map_or((low, high), |(l, h)| (l.min(low), h.max(high))));
            }
            match whole.parts.last_mut() {
                Some((before, last)) if Rc::ptr_eq(last, &part) => *before += count,
                _ => whole.parts.push((count, part)),
            }
        }
        whole.fold_last_run();
        if whole.element.is_some() {
            whole.parts = Vec::new();
        }
        let (low, high) = bounds.unwrap_or_default();
        (whole.lower, whole.extent) = (low, high - low);
        whole.padded()
    }

    /// Rounds the extent up as a C compiler pads a struct. The standard asks that of every type.
    fn padded(mut self) -> Self {
        if !self.resized {
            self.extent = (self.extent as usize).next_multiple_of(self.alignment) as isize;
        }
        self
    }

    pub fn resized(self, lower: isize, extent: isize) -> Self {
        Self { lower, extent, resized: true, ..self }
    }

    /// How many basic values a message of `bytes` has, unless it ends inside one.
    pub fn values_in(&self, bytes: usize) -> Option<usize> {
        let Some(mut rest) = bytes.checked_rem(self.size) else { return Some(0) };
        if let Some(element) = self.element {
            let size = Self::get(element).size;
            let (each, first_bytes) = match element {
                MPI_2DOUBLE_PRECISION => (2, 8),
                MPI_FLOAT_INT..=MPI_LONG_DOUBLE_INT => (2, size - 4),
                _ => (1, size),
            };
            return Some(
                bytes / size * each + [0, first_bytes].iter().position(|&it| it == bytes % size)?,
            );
        }
        let in_part = |(count, part): &(usize, Rc<Self>)| {
            let (all_bytes, last_bytes) = (count * part.size, rest.min(count * part.size));
            rest -= last_bytes;
            Some(bytes / self.size * part.values_in(all_bytes)? + part.values_in(last_bytes)?)
        };
        self.parts.iter().map(in_part).sum()
    }

    /// Whether `count` elements are one run.
    pub fn is_dense(&self, count: usize) -> bool {
        matches!(self.runs[..], [Runs { count: 1, .. }])
            && (count == 1 || self.extent == self.size as isize)
    }

    pub fn each_run(&self, count: usize, mut visit: impl FnMut(isize, usize)) {
        if self.is_dense(count) {
            return visit(self.runs[0].offset, count * self.size);
        }
        for index in 0..count as isize {
            for runs in &self.runs {
                (0..runs.count)
                    .for_each(|nth| visit(index * self.extent + runs.offset_of(nth), runs.len));
            }
        }
    }

    /// The first offset that `count` elements touch, and the one past their last.
    pub fn span(&self, count: usize) -> (isize, isize) {
        let ends = self
            .runs
            .iter()
            .flat_map(|it| [0, it.count - 1].map(|nth| (it.offset_of(nth), it.len)));
        let low = ends.clone().map(|(at, _)| at).min().unwrap_or(0);
        let high = ends.map(|(at, len)| at + len as isize).max().unwrap_or(0);
        let last = count.saturating_sub(1) as isize * self.extent;
        (low + last.min(0), high + last.max(0))
    }

    fn push(&mut self, offset: isize, len: usize) {
        self.size += len;
        match self.runs.last_mut() {
            Some(last) if last.offset + last.len as isize == offset => last.len += len,
            _ => {
                self.fold_last_run();
                self.runs.push(Runs { offset, len, count: 1, stride: 0 });
            }
        }
    }

    /// The last run stands alone for as long as it may grow.
    fn fold_last_run(&mut self) {
        if let [.., before, last] = &mut self.runs[..]
            && let Some(both) = before.followed_by(*last)
        {
            *before = both;
            self.runs.pop();
        }
    }
}

/// Size, extent and alignment.
fn predefined(handle: i32) -> Option<(usize, isize, usize)> {
    Some(match handle {
        MPI_INT8_T..=MPI_CXX_BOOL => (1, 1, 1),
        MPI_INT16_T..=MPI_UNSIGNED_SHORT => (2, 2, 2),
        MPI_INT32_T..=MPI_UNSIGNED | MPI_FLOAT..=MPI_REAL4 => (4, 4, 4),
        MPI_INT64_T..=MPI_UNSIGNED_LONG_LONG | MPI_DOUBLE..=MPI_REAL8 => (8, 8, 8),
        MPI_LONG_DOUBLE => (16, 16, 16),
        MPI_C_FLOAT_COMPLEX..=MPI_COMPLEX8 | MPI_FLOAT_INT | MPI_2INT..=MPI_2REAL => (8, 8, 4),
        MPI_C_DOUBLE_COMPLEX..=MPI_COMPLEX16 | MPI_2DOUBLE_PRECISION => (16, 16, 8),
        MPI_DOUBLE_INT | MPI_LONG_INT => (12, 16, 8),
        MPI_SHORT_INT => (6, 8, 4),
        MPI_LONG_DOUBLE_INT => (20, 32, 16),
        _ => return None,
    })
}
