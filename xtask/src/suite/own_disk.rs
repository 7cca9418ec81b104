//! Gives a step a disk that no other step's writes can slow: ext4 in memory, which goes when the step does.
//!
//! It is ext4, and not tmpfs, because the two answer differently about mappings and holes.

use crate::outside_cargo;
use std::process::Command;

/// Each step has its own disk mounted here, out of the others' sight.
pub const FOLDER: &str = "/tmp/tidewater-disk";

/// The image takes memory only for what is in use.
const MOUNT_AND_RUN: &str = r#"set -e
mkdir -p "$0"
mount -t tmpfs -o size=32g none "$0"
truncate -s 32G "$0/image"
mkfs.ext4 -q -O ^has_journal,^resize_inode -N 500000 -m 0 -E nodiscard "$0/image"
mount -o loop,discard,noinit_itable "$0/image" "$0"
chmod 1777 "$0"
TMPDIR=$0 exec "$@""#;

/// The same command, with its temporary files on that disk. It needs root.
pub fn around(inner: &Command) -> Command {
    let mut outer = outside_cargo("unshare");
    outer.args(["--mount", "sh", "-c", MOUNT_AND_RUN, FOLDER]);
    outer.arg(inner.get_program()).args(inner.get_args());
    for (name, value) in inner.get_envs() {
        match value {
            Some(value) => outer.env(name, value),
            None => outer.env_remove(name),
        };
    }
    if let Some(folder) = inner.get_current_dir() {
        outer.current_dir(folder);
    }
    outer
}
