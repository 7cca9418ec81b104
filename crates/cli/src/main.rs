//! The `tidewater` command.
//!
//! Invariant: standard output carries only what was asked for, and the exit status is a job's
//! own or else 0 or 125, so scripts can tell a job's failure from Tidewater's. Only `health`
//! has statuses of its own.

mod batch;
mod certs;
mod cluster;
mod compile;
mod dev;
mod doctor;
mod follow;
mod health;
mod interrupts;
mod jobs;
mod listings;
mod log;
mod private_cluster;
mod processes;
mod results;
mod run;
mod sbatch;
mod show;
mod status_line;
mod stdin;
mod tenant;
mod top;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use std::{ffi::OsString, io, path::Path, sync::LazyLock};
use tidewater_client::{Client, Config};
use tidewater_model::api::STATUS_TIDEWATER_FAILED;
use tidewater_mpicc::Language;

/// As if killed by SIGPIPE, like any other command whose reader has gone.
const STATUS_BROKEN_PIPE: u8 = 141;

/// Runs parallel programs on a shared cluster, and moves their threads while they run.
#[derive(Parser)]
#[command(
    name = "tidewater",
    version,
    long_version = formats(),
    after_help = "\
Examples:
  tidewater dev --nodes 4 --dir cluster &
  export TIDEWATER_CONFIG=$PWD/cluster/admin.toml
  tidewater run -n 8 \"$(tidewater build)\" -- --steps 1000

TIDEWATER_CONFIG names the file that holds the cluster's address and your token.
Exit status 125 means that Tidewater itself refused or failed."
)]
enum Command {
    /// Build a Rust program so that Tidewater can run it, and print its path
    #[command(after_help = "\
Examples:
  tidewater build
  tidewater build --manifest-path solver/Cargo.toml --bin solver

For C, C++ or Fortran, see `tidewater help mpicc`.")]
    Build {
        /// Options for `cargo build`; the profile is `release` unless they choose one
        #[arg(allow_hyphen_values = true, value_name = "CARGO_OPTIONS")]
        options: Vec<OsString>,
    },
    /// Compile and link a C program, with MPI and tidewater.h
    Mpicc(compile::Args),
    /// The same for C++
    Mpicxx(compile::Args),
    /// The same for Fortran
    Mpifort(compile::Args),
    Run(Box<run::Args>),
    #[command(after_help = "Example: tidewater wait 3f2a && tidewater fetch 3f2a")]
    Wait(jobs::Wait),
    #[command(after_help = "\
Examples:
  tidewater logs -f 3f2a
  tidewater logs --rank 0 3f2a > answer.txt")]
    Logs(jobs::Logs),
    #[command(after_help = "Example: tidewater fetch --output-dir results 3f2a")]
    Fetch(jobs::Fetch),
    #[command(after_help = "Example: tidewater cancel 3f2a")]
    Cancel(jobs::Cancel),
    #[command(after_help = "Example: tidewater suspend 3f2a")]
    Suspend(jobs::Suspend),
    #[command(after_help = "Example: tidewater resume 3f2a")]
    Resume(jobs::Resume),
    #[command(after_help = "Example: tidewater fetch 3f2a && tidewater rm 3f2a")]
    Rm(jobs::Remove),
    Jobs(listings::Jobs),
    Usage(listings::Usage),
    #[command(after_help = "Example: tidewater threads 3f2a")]
    Threads(jobs::Threads),
    Move(jobs::Move),
    /// List the nodes
    #[command(after_help = "Example: tidewater nodes --json | jq -r '.[].name'")]
    Nodes(show::Format),
    Health(health::Args),
    /// Show each tenant's CPU against its entitlement, over the last 60 s
    #[command(after_help = "Example: watch tidewater share")]
    Share(show::Format),
    #[command(after_help = "Example: tidewater top --once > snapshot.txt")]
    Top(top::Args),
    /// Print a link to the dashboard, with your token in it
    #[command(after_help = "Example: tidewater dashboard | xclip -selection clipboard")]
    Dashboard,
    /// List the moves that the planner ordered lately, and why
    #[command(after_help = "Example: tidewater decisions | grep node-3")]
    Decisions(show::Format),
    /// Move every thread off a node and keep it empty; returns when it is
    #[command(after_help = "Example: tidewater drain n01 && ssh n01 sudo reboot")]
    Drain {
        node: String,
    },
    /// Let a drained node take threads again
    #[command(after_help = "Example: tidewater undrain n01")]
    Undrain {
        node: String,
    },
    /// Declare a node gone for good, with its disk, so that no thread waits for it
    #[command(after_help = "Example: tidewater forget n01")]
    Forget {
        node: String,
        // This ends the wait of threads whose last checkpoint is on the node. The time saved was
        // not measured. It is off because their jobs then fail, and the node may only be away. Turn
        // it on when its disk is certainly gone. See journal/clocks-and-absence.md.
        /// Do it even if the node has the last copy of a checkpoint, whose job will fail
        #[arg(long)]
        force: bool,
    },
    /// Manage tenants, their weights, quotas and tokens
    #[command(subcommand)]
    #[command(after_help = "\
Examples:
  tidewater tenant add genomics --weight 3
  tidewater tenant token genomics --config > genomics.toml")]
    Tenant(tenant::Command),
    Dev(dev::Args),
    /// Check whether this machine can be a node
    #[command(after_help = "Example: ssh n01 tidewater doctor")]
    Doctor,
    /// Run a node, which gives this machine's CPUs and memory to a cluster
    #[command(after_help = "\
Example:
  tidewater node --dir data --credentials keys/n01 --listen 0.0.0.0:7410 \\
      --controllers head-1:7400 --link 10Gbit")]
    Node(tidewater_node::Args),
    /// Run a controller, which keeps the directory, plans moves and serves the API
    #[command(after_help = "\
Example:
  tidewater controller --dir data --credentials keys/head-1 --admin-token-file keys/admin.token \\
      --listen 0.0.0.0:7400 --advertise head-1:7400 --http 0.0.0.0:7401")]
    Controller(tidewater_controller::Args),
    /// Run a job's threads for the node that started this process
    #[command(hide = true)]
    Worker {
        /// Only for `ps` to show
        job: Option<String>,
    },
    Etcd(tidewater_catalog::member::Args),
    Certs(certs::Args),
    /// Print a script that teaches a shell these commands
    #[command(after_help = "Example: source <(tidewater completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() {
    exit(status())
}

/// Runs no library's destructor. aws-lc's aborts the process if another thread then begins its first handshake.
fn exit(status: u8) -> ! {
    log::flush();
    signal_hook::low_level::exit(status.into())
}

fn status() -> u8 {
    // Every task starts a worker, which need not build the parser of all the other commands.
    if std::env::args_os().take(2).eq(["/proc/self/exe", "worker"]) {
        tidewater_worker::main();
    }
    let command =
        match Command::try_parse_from(compile::as_subcommand(std::env::args_os().collect())) {
            Ok(command) => command,
            Err(usage) => {
                // There is nowhere left to report a failure to print.
                let _ = usage.print().and_then(|()| io::Write::flush(&mut io::stdout()));
                return if usage.use_stderr() { STATUS_TIDEWATER_FAILED } else { 0 };
            }
        };
    let status = survive_file_size_limit().and_then(|()| command.run()).unwrap_or_else(|error| {
        if is_broken_pipe(&error) {
            return STATUS_BROKEN_PIPE;
        }
        show::note(format_args!("{error:#}"));
        STATUS_TIDEWATER_FAILED
    });
    interrupts::die_if_interrupted();
    status
}

impl Command {
    /// Returns the exit status.
    fn run(self) -> Result<u8> {
        match self {
            Self::Run(args) => return args.run(),
            Self::Wait(args) => return args.run(),
            Self::Health(args) => return args.run(),
            Self::Build { options } => {
                let programs = tidewater_local::build::cargo(Path::new("."), &options)?;
                programs.iter().try_for_each(|path| show::line(path.display()))
            }
            Self::Mpicc(args) => args.run(Language::C),
            Self::Mpicxx(args) => args.run(Language::Cxx),
            Self::Mpifort(args) => args.run(Language::Fortran),
            Self::Logs(args) => args.run(),
            Self::Fetch(args) => args.run(),
            Self::Cancel(args) => args.run(),
            Self::Suspend(args) => args.run(),
            Self::Resume(args) => args.run(),
            Self::Rm(args) => args.run(),
            Self::Jobs(args) => args.run(),
            Self::Usage(args) => args.run(),
            Self::Threads(args) => args.run(),
            Self::Move(args) => args.run(),
            Self::Nodes(format) => cluster::nodes(format),
            Self::Share(format) => cluster::share(format),
            Self::Top(args) => args.run(),
            Self::Dashboard => cluster::dashboard(),
            Self::Decisions(format) => cluster::decisions(format),
            Self::Drain { node } => cluster::drain(&node),
            Self::Undrain { node } => Ok(connect()?.undrain(&node)?),
            Self::Forget { node, force } => Ok(connect()?.forget(&node, force)?),
            Self::Tenant(command) => command.run(),
            Self::Dev(args) => args.run(),
            Self::Etcd(args) => {
                log::start()?;
                tidewater_storage::DiskBlock::require_pages(&args.dir)?;
                tidewater_catalog::member::main(args)
            }
            Self::Doctor => doctor::run(),
            Self::Node(args) => {
                log::start()?;
                tidewater_node::main(args)
            }
            Self::Controller(args) => {
                log::start()?;
                tidewater_controller::main(args, log::flush)
            }
            Self::Worker { .. } => tidewater_worker::main(),
            Self::Certs(args) => args.run(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "tidewater", &mut script);
                show::line(String::from_utf8(script)?)
            }
        }
        .map(|()| 0)
    }
}

/// A write past `ulimit -f` then fails, as on a full disk. Unlike ignoring the signal, this is not passed on to other programs.
fn survive_file_size_limit() -> Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default())?;
    Ok(())
}

/// Two releases can run side by side only if these agree.
fn formats() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        format!(
            "{}\nformats: wire {}, record {}, checkpoints {}, catalog {}",
            env!("CARGO_PKG_VERSION"),
            tidewater_transport::WIRE_VERSION,
            tidewater_worker::RECORD_VERSION,
            tidewater_storage::DISK_VERSION,
            tidewater_controller::CATALOG_VERSION,
        )
    });
    &TEXT
}

fn connect() -> Result<Client> {
    Ok(Client::new(&Config::from_env()?)?)
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let cause = match error.downcast_ref() {
        Some(tidewater_client::Error::Output(cause)) => Some(cause),
        _ => error.downcast_ref::<io::Error>(),
    };
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe)
}

fn parse_positive(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or_else(|| "it must be a number above 0".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_an_example() {
        for command in Command::command().get_subcommands().filter(|it| !it.is_hide_set()) {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("Example"), "{}", command.get_name());
        }
    }
}
