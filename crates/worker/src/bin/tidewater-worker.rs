//! A worker on its own, for this crate's tests and benchmarks. Nodes run `tidewater worker`.

fn main() {
    tidewater_worker::main()
}
