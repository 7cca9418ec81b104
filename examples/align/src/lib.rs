//! Aligns short DNA reads to a reference genome, by seed and extend. Knows nothing of Tidewater.
//!
//! ```
//! let genome = align::simulate::genome(1, 50_000);
//! let bytes = align::Index::build(&genome);
//! let index = align::Index::open(&bytes).unwrap();
//! let found = index.align(&index.sequence(1)[700..850]).unwrap();
//! assert_eq!((found.sequence, found.position), (1, 700));
//! ```

#![forbid(unsafe_code)]

mod dna;
mod extend;
pub mod formats;
mod index;
mod search;
pub mod simulate;

pub use extend::Operation;
pub use index::Index;
pub use search::Alignment;
