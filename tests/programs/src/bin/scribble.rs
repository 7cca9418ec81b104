//! `scribble MIB HOT_MIB PAGES_PER_MS sweep|random`: fills a heap, then rewrites its first `HOT_MIB`
//! for ever, and panics on any page that is not as it left it. With 0 pages a millisecond it never
//! rests. Says `progress(1)` once the heap is full, and prints `checked` each time it has read it all.

use std::time::Duration;

const WORDS: usize = 512;

fn stamp(page: usize, generation: u32) -> u64 {
    (page as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(generation) << 17
}

fn write(page: &mut [u64; WORDS], stamp: u64) {
    page.iter_mut().zip(1..).for_each(|(word, at)| *word = stamp.wrapping_mul(2 * at + 1));
}

fn check(page: &[u64; WORDS], stamp: u64) {
    let intact = page.iter().zip(1..).all(|(word, at)| *word == stamp.wrapping_mul(2 * at + 1));
    assert!(intact, "a page is stale or torn");
}

fn main() {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [pages, hot, pace] = [(0, 256), (1, 256), (2, 1)]
        .map(|(at, scale)| args[at].parse::<usize>().expect("a number") * scale);
    let (mut heap, mut generations) = (vec![[0; WORDS]; pages], vec![0; pages]);
    heap.iter_mut().enumerate().for_each(|(at, page)| write(page, stamp(at, 0)));
    tidewater::progress(1);

    for step in 0.. {
        let at =
            if args[3] == "random" { (stamp(step, 0) >> 24) as usize % hot } else { step % hot };
        check(&heap[at], stamp(at, generations[at]));
        generations[at] += 1;
        write(&mut heap[at], stamp(at, generations[at]));
        if pace > 0 && step % pace == 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        if step % (4 * pages) == 4 * pages - 1 {
            heap.iter().enumerate().for_each(|(at, page)| check(page, stamp(at, generations[at])));
            println!("checked");
        }
    }
}
