//! `panics [caught]`: panics, and prints `unwound` on the way out.
//!
//! With an argument it catches the panic and prints `carried on`.

struct Witness;

impl Drop for Witness {
    fn drop(&mut self) {
        println!("unwound");
    }
}

fn fail() {
    let _witness = Witness;
    panic!("the tide is out");
}

fn main() {
    if std::env::args().len() == 1 {
        fail();
    }
    assert!(std::panic::catch_unwind(fail).is_err());
    println!("carried on");
}
