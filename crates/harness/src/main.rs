//! What `cargo xtask` runs for every command but `test`.

use clap::Parser;
use tidewater_harness::{bench, demo, faults, growth, interrupt, pack, random, soak};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Command {
    /// Runs a scenario on real processes, and prints its figures.
    Bench(bench::Args),
    /// Runs a small spike on this machine, and writes a report.
    Demo(demo::Args),
    /// Injects random faults under load, and checks every promise.
    Faults(faults::Args),
    /// Plots how the costs in several runs' figures grow with the number of nodes.
    Growth(growth::Args),
    /// Makes a folder in which scenarios run without a compiler.
    Pack(pack::Args),
    /// Plays scenarios that are drawn from seeds on the model, and judges their shares.
    Random(random::Args),
    /// Repeats spikes, spawns and faults for an hour, and checks that nothing keeps growing.
    Soak(soak::Args),
}

fn main() {
    let outcome = interrupt::catch().and_then(|()| match Command::parse() {
        Command::Bench(args) => bench::main(args),
        Command::Demo(args) => demo::main(args),
        Command::Faults(args) => faults::main(args),
        Command::Growth(args) => growth::main(args),
        Command::Pack(args) => pack::main(args),
        Command::Random(args) => random::main(args),
        Command::Soak(args) => soak::main(args),
    });
    let outcome = outcome.and(std::io::Write::flush(&mut std::io::stdout()).map_err(Into::into));
    let outcome = outcome.inspect_err(|error| eprintln!("error: {error:#}"));
    // aws-lc's destructor would abort a thread that then begins its first handshake.
    signal_hook::low_level::exit(outcome.is_err().into())
}
