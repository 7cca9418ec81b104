//! A thread's memory: inputs that never change, and results that are rewritten pass after pass.
//!
//! ```text
//! inputs   │ noise, from the seed and the rank                      │
//! results  │ result │ noise, from the page and the pass │ …one page each
//! ```
//!
//! Invariant: after one full pass the digest no longer depends on how many more follow, unless a
//! page was found stale or damaged, or a result came out differently.

use crate::noise::{digest, fold, words};

const PAGE_WORDS: usize = 512;

pub struct Heap {
    key: u64,
    inputs: Vec<u64>,
    results: Vec<u64>,
    /// How many pages have been rewritten, in all passes.
    visits: u64,
    damage: u64,
    sweeps: bool,
}

impl Heap {
    pub fn new(key: u64, bytes: usize, rewritten_percent: usize) -> Self {
        let pages = (bytes / 8 / PAGE_WORDS).max(2);
        let hot = (pages * rewritten_percent / 100).clamp(1, pages - 1);
        let mut results = Vec::with_capacity(hot * PAGE_WORDS);
        (0..hot).for_each(|page| results.extend(stamp(key, page, 0)));
        let inputs = words(key, (pages - hot) * PAGE_WORDS).collect();
        Self { key, inputs, results, visits: 0, damage: 0, sweeps: false }
    }

    /// Makes each pass read every word of the inputs, and not just a few for each result.
    pub fn sweeping(self) -> Self {
        Self { sweeps: true, ..self }
    }

    pub fn pages(&self) -> u64 {
        (self.results.len() / PAGE_WORDS) as u64
    }

    pub fn passes(&self) -> u64 {
        self.visits / self.pages()
    }

    /// Rewrites the next page of results, with what `work` makes of some words of the inputs.
    pub fn visit(&mut self, work: impl FnOnce(&[u64; 8]) -> u64) {
        let (page, pass) = ((self.visits % self.pages()) as usize, self.passes());
        let offset = page * ((self.inputs.len() - 8) / self.pages() as usize);
        let mut result = work(self.inputs[offset..].first_chunk().expect("eight words were left"));
        if self.sweeps {
            let edge = |page: usize| page * self.inputs.len() / self.pages() as usize;
            let part = self.inputs[edge(page)..edge(page + 1)].iter();
            result = part.fold(result, |sum, word| sum.wrapping_add(*word));
        }
        let repeats = pass == 0 || self.page(page)[0] == result;
        self.damage += u64::from(!repeats || !self.is_intact(page, pass));

        let slot = &mut self.results[page * PAGE_WORDS..][..PAGE_WORDS];
        slot.iter_mut().zip(stamp(self.key, page, pass + 1)).for_each(|(word, new)| *word = new);
        slot[0] = result;
        self.visits += 1;
    }

    pub fn digest(&self) -> u64 {
        let start = fold(digest(&self.inputs), self.damage);
        (0..self.pages()).fold(start, |digest, page| {
            let pass = self.passes() + u64::from(page < self.visits % self.pages());
            let page = page as usize;
            fold(fold(digest, self.page(page)[0]), self.is_intact(page, pass).into())
        })
    }

    /// Whether every page is as it should be, and always was. It needs no native run to compare with.
    pub fn is_sound(&self) -> bool {
        let pass = |page| self.passes() + u64::from(page < self.visits % self.pages());
        self.damage == 0
            && self.inputs.iter().copied().eq(words(self.key, self.inputs.len()))
            && (0..self.pages()).all(|page| self.is_intact(page as usize, pass(page)))
    }

    fn page(&self, page: usize) -> &[u64] {
        &self.results[page * PAGE_WORDS..][..PAGE_WORDS]
    }

    fn is_intact(&self, page: usize, pass: u64) -> bool {
        let pairs = self.page(page).iter().zip(stamp(self.key, page, pass)).skip(1);
        pairs.fold(0, |differing, (word, expected)| differing | (word ^ expected)) == 0
    }
}

fn stamp(key: u64, page: usize, pass: u64) -> impl Iterator<Item = u64> {
    words(fold(fold(key, page as u64), pass), PAGE_WORDS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(visits: usize, mut heap: Heap) -> Heap {
        (0..visits).for_each(|_| heap.visit(|words| words[3]));
        heap
    }

    fn fresh() -> Heap {
        Heap::new(5, 100 * 4096, 10)
    }

    #[test]
    fn the_digest_does_not_depend_on_how_long_it_ran() {
        assert_eq!(after(10, fresh()).digest(), after(137, fresh()).digest());
    }

    #[test]
    fn a_stale_page_spoils_the_digest_whether_or_not_it_is_rewritten() {
        for later_visits in [0, 50] {
            let mut heap = after(20, fresh());
            heap.results[..PAGE_WORDS].copy_from_slice(after(10, fresh()).page(0));
            let heap = after(later_visits, heap);
            assert_ne!(heap.digest(), after(10, fresh()).digest());
            assert!(!heap.is_sound() && after(13, fresh()).is_sound());
        }
    }

    #[test]
    fn one_changed_input_bit_spoils_the_digest() {
        let mut heap = after(10, fresh());
        heap.inputs[4321] ^= 1;
        assert_ne!(heap.digest(), after(10, fresh()).digest());
    }
}
