//! What this node has mounted, by which a real folder is told from a bare mount point.

use cap_std::fs::{Dir, MetadataExt};
use rustix::fs::{Mode, OFlags, openat};
use std::io::{self, ErrorKind};
use std::path::Path;
use tidewater_model::objects::{Mount, Url};

/// Types of file system that lie on no one node's disk. Each of FUSE's is `fuse.NAME`.
const REMOTE: [&str; 15] = [
    "9p", "afs", "beegfs", "ceph", "cifs", "fuse", "gfs2", "gpfs", "lustre", "nfs", "nfs4",
    "ocfs2", "smb3", "virtiofs", "wekafs",
];
/// The magic numbers of FUSE, CIFS, SMB2 and 9P, which may number inodes anew at each mount.
const RENUMBERING: [i64; 4] = [0x6573_5546, 0xff53_4d42, 0xfe53_4d42, 0x0102_1997];

/// Those above and below `root`. No file system is asked, so this cannot hang.
pub fn around(root: &Url) -> io::Result<Vec<Mount>> {
    let table = std::fs::read("/proc/self/mounts")?;
    let parse = |line: &str| {
        let mut fields = line.split(' ').skip(1);
        let path = unescape(fields.next()?.strip_prefix('/')?);
        let at = "file:///".parse::<Url>().ok()?.join(&path).ok()?.into_folder();
        let kind = fields.next()?.to_owned();
        Some(Mount { at, is_remote: REMOTE.contains(&kind.split('.').next()?), kind })
    };
    let mut mounts = Vec::from_iter(String::from_utf8_lossy(&table).lines().filter_map(parse));
    mounts.retain(|mount| mount.holds(root) || mount.is_inside(root));
    mounts.sort();
    Ok(mounts)
}

fn unescape(field: &str) -> String {
    field.replace("\\040", " ").replace("\\134", "\\")
}

/// Names the file system that has, or would have, the folder at `path`. Nodes that mount it alike give one name.
pub fn place_of(root: &Dir, path: &Path) -> io::Result<String> {
    let (top, depth) = top_of(root, path)?;
    let kind = rustix::fs::fstatfs(&top)?.f_type;
    let number =
        if RENUMBERING.contains(&kind) { depth_in_mount(&top)? } else { top.dir_metadata()?.ino() };
    Ok(format!("{kind:x}:{depth}:{number}"))
}

/// Whether the folder at `path` is more than an unmounting of the `former` place would leave: either something
/// is mounted there again, or the folder exists though it lay inside.
pub fn has_moved(root: &Dir, path: &Path, former: &str) -> io::Result<bool> {
    let former_depth = former.split(':').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
    let (top, depth) = top_of(root, path)?;
    let lay_inside = path.iter().filter(|&part| part != ".").count() > former_depth;
    Ok(if lay_inside {
        root.is_dir(path)
    } else {
        depth == former_depth && depth_in_mount(&top)? == 0
    })
}

/// How many folders above this one are on its file system.
fn depth_in_mount(folder: &Dir) -> io::Result<u64> {
    let (mut folder, mut depth) = (folder.try_clone()?, 0);
    loop {
        let above =
            Dir::from(openat(&folder, "..", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
        let (inner, outer) = (folder.dir_metadata()?, above.dir_metadata()?);
        if inner.dev() != outer.dev() || inner.ino() == outer.ino() {
            return Ok(depth);
        }
        (folder, depth) = (above, depth + 1);
    }
}

/// The outermost folder from `root` down that is on the file system of `path`, and how far down that is.
fn top_of(root: &Dir, path: &Path) -> io::Result<(Dir, usize)> {
    let top = root.dir_metadata()?;
    let (mut mount, mut device, mut depth) = (root.try_clone()?, top.dev(), 0);
    let folders = Vec::from_iter(path.ancestors().filter(|it| !it.as_os_str().is_empty()));
    for (nth, folder) in folders.into_iter().rev().enumerate() {
        let folder = match root.open_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => break,
            opened => opened?,
        };
        let its_device = folder.dir_metadata()?.dev();
        if its_device != device {
            (mount, device, depth) = (folder, its_device, nth);
        }
    }
    Ok((mount, depth))
}
