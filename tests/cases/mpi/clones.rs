//! Sends each of so many values through a fresh clone of one sender, or through that sender itself.
fn main() {
    let clones = std::env::args().nth(1).unwrap() == "clones";
    let (sender, receiver) = tidewater::channel::<u64>();
    let mut sum = 0;
    for _ in 0..1_000_000 {
        if clones { sender.clone().send(1) } else { sender.send(1) }.unwrap();
        sum += receiver.recv().unwrap();
    }
    println!("{sum}");
}
