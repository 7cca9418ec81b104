//! `relay ROUNDS MIB`: in each round, every rank spawns two children that hold a heap, and joins them.

use std::hint::black_box;

fn hold(mib: usize) -> usize {
    black_box(Vec::<u8>::with_capacity(mib << 20)).capacity() >> 20
}

fn main() {
    tidewater::main(|| {
        let mut args = std::env::args().skip(1).map(|arg| arg.parse::<usize>().unwrap());
        let (rounds, mib) = (args.next().unwrap(), args.next().unwrap());
        for _ in 0..rounds {
            let children = [(); 2].map(|()| tidewater::spawn(hold, mib).unwrap());
            assert_eq!(children.map(|child| child.join().unwrap()), [mib; 2]);
        }
    })
}
