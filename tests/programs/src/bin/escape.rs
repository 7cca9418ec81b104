//! `escape`: pairs of ranks send each other the processor's cycle counter for ever. With an
//! argument they only print it.
//!
//! No log can replay that, so the job must fail with a clear error when a rank is restored.

use std::time::Duration;

fn main() {
    test_programs::use_native_counter();
    let partner = tidewater::peer(tidewater::rank() ^ 1);
    loop {
        // SAFETY: every x86-64 processor has the instruction.
        let cycles = unsafe { std::arch::x86_64::_rdtsc() };
        if std::env::args().len() > 1 {
            println!("{cycles:020}");
        } else {
            tidewater::send(partner, &cycles.to_le_bytes());
            tidewater::recv_from(partner);
        }
        tidewater::progress(1);
        std::thread::sleep(Duration::from_millis(10));
    }
}
