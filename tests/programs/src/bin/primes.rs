use std::ops::Range;

const BLOCK: u64 = 100_000;

fn main() {
    tidewater::main(|| {
        let blocks: u64 = std::env::args().nth(1).map_or(400, |n| n.parse().unwrap());
        let helpers: Vec<_> =
            (0..4).map(|_| tidewater::spawn(help, tidewater::me()).unwrap()).collect();

        let mut total = 0;
        for block in 0..blocks {
            // Whoever reports first gets the next block.
            let (helper, found) = tidewater::recv();
            total += u64::from_le_bytes(found.try_into().unwrap());
            tidewater::send(helper, &block.to_le_bytes());
            if block % 100 == 0 {
                tidewater::checkpoint();
                println!("block {block} of {blocks}");
            }
        }
        for helper in helpers {
            total += u64::from_le_bytes(tidewater::recv_from(helper.id()).try_into().unwrap());
            tidewater::send(helper.id(), &[]);
            helper.join().unwrap();
        }
        println!("{total} primes below {}", blocks * BLOCK);
    })
}

/// Reports a count and takes a block, until it is sent nothing.
fn help(boss: tidewater::ThreadId) {
    let mut found = 0u64;
    loop {
        tidewater::send(boss, &found.to_le_bytes());
        let Ok(block) = tidewater::recv_from(boss).try_into() else { return };
        let start = u64::from_le_bytes(block) * BLOCK;
        found = count_primes(start..start + BLOCK);
        tidewater::progress(BLOCK);
    }
}

fn count_primes(numbers: Range<u64>) -> u64 {
    numbers.filter(|&n| n > 1 && (2..=n.isqrt()).all(|d| n % d != 0)).count() as u64
}
