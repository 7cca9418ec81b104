//! Two OS threads of rank 1 share the messages of rank 0. Each message starts with its own length.

fn receive_half() {
    for _ in 0..2000 {
        let (_, message) = tidewater::recv();
        assert_eq!(message.first_chunk(), Some(&message.len().to_le_bytes()));
        // An uneven number of calls lets a turn end at each of them.
        (0..message.len() % 3).for_each(|_| _ = std::process::id());
    }
}

fn main() {
    if tidewater::rank() == 0 {
        for len in (0..4000usize).map(|nth| 1000 + nth * 7919 % 1009) {
            let mut message = vec![0; len];
            message[..8].copy_from_slice(&len.to_le_bytes());
            tidewater::send(tidewater::peer(1), &message);
        }
    } else {
        let other = std::thread::spawn(receive_half);
        receive_half();
        other.join().unwrap();
    }
}
