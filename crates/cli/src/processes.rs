//! What `/proc` tells of the processes that share `run`'s standard input.

use signal_hook::consts::SIGINT;
use std::fs::{self, Metadata};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::time::{Duration, Instant};
use std::{iter, process, thread};

const SHELLS: [&str; 8] = ["ash", "bash", "dash", "ksh", "ksh93", "mksh", "sh", "zsh"];
/// How long a crowded machine may take to bring a shell to its wait for a command.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Whether a script with the same standard input has used a bare `&`, which makes a command ignore SIGINT.
pub fn is_in_background(input: &Metadata) -> bool {
    let ignores_sigint = |process| {
        let mask = status_of(process, "SigIgn:").and_then(|it| u64::from_str_radix(&it, 16).ok());
        mask.is_some_and(|it| it & 1 << (SIGINT - 1) != 0)
    };
    ignores_sigint(process::id()) && !sharers(input).all(|(parent, _)| ignores_sigint(parent))
}

/// Whether a shell with the same standard input waits for anything but this command, and so may read meanwhile.
pub fn may_shell_go_on(input: &Metadata) -> bool {
    sharers(input).any(|(parent, child)| {
        SHELLS.iter().any(|it| executes(parent, it)) && !waits_only_for(parent, child, input)
    })
}

/// The ancestors from which the input is inherited, each with its child on the way here.
fn sharers(input: &Metadata) -> impl Iterator<Item = (u32, u32)> {
    let with_parent = |child| Some((parent_of(child)?, child));
    iter::successors(with_parent(process::id()), move |(parent, _)| with_parent(*parent))
        .take_while(|(parent, _)| reads(*parent, input) == Some(true))
}

fn waits_only_for(shell: u32, child: u32, input: &Metadata) -> bool {
    let sleeps = || {
        let is_asleep = status_of(shell, "State:")?.starts_with('S');
        is_asleep.then(|| status_of(shell, "voluntary_ctxt_switches:"))
    };
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    while Instant::now() < deadline {
        let (before, children) = (sleeps(), children_of(shell));
        let has_rival = children.iter().any(|it| *it != child && reads(*it, input) == Some(true));
        let mut later = children.windows(2).skip_while(|pair| pair[0] != child);
        let is_last = later.all(|pair| is_piped_into(pair[0], pair[1]));
        if before.is_some() && before == sleeps() {
            return is_last && !has_rival;
        }
        thread::sleep(LOOK_EVERY);
    }
    false
}

/// Another user's process, such as `sudo tee`, is taken to be.
fn is_piped_into(writer: u32, reader: u32) -> bool {
    fs::metadata(format!("/proc/{reader}/fd/0"))
        .map_or(true, |it| it.file_type().is_fifo() && writes(writer, &it))
}

/// Whether that is the process's standard input, if this user may know.
pub fn reads(process: u32, about: &Metadata) -> Option<bool> {
    fs::metadata(format!("/proc/{process}/fd/0")).ok().map(|it| is_same(&it, about))
}

pub fn writes(process: u32, about: &Metadata) -> bool {
    let open = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let written = open.filter(|it| it.metadata().is_ok_and(|link| link.mode() & 0o200 != 0));
    written.flat_map(|it| fs::metadata(it.path())).any(|it| is_same(&it, about))
}

pub fn executes(process: u32, name: &str) -> bool {
    fs::read_link(format!("/proc/{process}/exe")).is_ok_and(|it| it.ends_with(name))
}

pub fn parent_of(process: u32) -> Option<u32> {
    status_of(process, "PPid:")?.parse().ok()
}

/// The oldest comes first.
pub fn children_of(process: u32) -> Vec<u32> {
    let list = fs::read_to_string(format!("/proc/{process}/task/{process}/children"));
    list.unwrap_or_default().split_whitespace().flat_map(str::parse).collect()
}

fn status_of(process: u32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|it| Some(it.strip_prefix(field)?.trim().into()))
}

fn is_same(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}
