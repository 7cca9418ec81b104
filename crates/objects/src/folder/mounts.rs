//! What this node has mounted, by which a real folder is told from a bare mount point.

use cap_std::fs::{Dir, MetadataExt};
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
        let path = fields.next()?.strip_prefix('/')?.replace("\\040", " ").replace("\\134", "\\");
        let at = "file:///".parse::<Url>().ok()?.join(&path).ok()?.into_folder();
        let kind = fields.next()?.to_owned();
        Some(Mount { at, is_remote: REMOTE.contains(&kind.split('.').next()?), kind })
    };
    let mut mounts = Vec::from_iter(String::from_utf8_lossy(&table).lines().filter_map(parse));
    mounts.retain(|mount| mount.holds(root) || mount.is_inside(root));
    mounts.sort();
    Ok(mounts)
}

/// Names the file system that has, or would have, the folder at `path`. Nodes that mount it alike give one name.
pub fn place_of(root: &Dir, path: &Path) -> io::Result<String> {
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
    let kind = rustix::fs::fstatfs(&mount)?.f_type;
    let inode = if RENUMBERING.contains(&kind) { 0 } else { mount.dir_metadata()?.ino() };
    Ok(format!("{kind:x}:{depth}:{inode}"))
}
