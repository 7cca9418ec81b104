//! Chooses where each of a job's files goes in the output folder.
//!
//! Invariant: whatever names a job chose, no two files get the same path, no file's path is another's
//! folder, and every part of a path is short enough for a disk and safe to print. Nothing in a
//! folder of the user's starts with a dot, since other programs take such files as their owner's orders. And
//! git takes no folder of a job's for a repository, whose settings a shell's prompt would obey as soon as one
//! enters it. Fetching and publishing both go by this.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;

const LONGEST_NAME_BYTES: usize = 255;
/// The extended attribute of a folder that was made for a job's files, and so is not the user's own.
pub const MARK: &str = "user.tidewater.output";
/// They describe arrays and give no orders, and a Zarr store is useless without them.
const ZARR_FILES: [&str; 4] = [".zarray", ".zattrs", ".zgroup", ".zmetadata"];

/// A shell, git, an editor or a debugger obeys a dot file whose name starts or ends so, merely for being in its folder.
const STARTS: [&str; 14] = [
    ".bash",
    ".config",
    ".direnv",
    ".env",
    ".git",
    ".hg",
    ".husky",
    ".login",
    ".logout",
    ".nvim",
    ".pre-commit",
    ".ssh",
    ".vscode",
    ".z",
];
const ENDS: [&str; 4] = ["rc", "profile", "init", "environ"];
const HARMLESS: [&str; 2] = [".gitignore", ".gitkeep"];

/// The paths that have been given out, relative to the output folder.
#[derive(Default)]
pub struct OutputNames {
    /// A folder is known by the files in it, so a deep one costs no more than their names.
    files: BTreeSet<String>,
    ignores_case: bool,
}

impl OutputNames {
    pub fn new(ignores_case: bool) -> Self {
        Self { ignores_case, ..Self::default() }
    }

    /// The parts of a file's path. One that is taken becomes `NAME.AUTHOR`. Returns `None` if the
    /// name leads out of the folder.
    pub fn choose(
        &mut self,
        name: &str,
        author: &str,
        is_users_folder: impl Fn(&Path) -> bool,
    ) -> Option<Vec<String>> {
        self.choose_for(name, false, author, is_users_folder)
    }

    /// The same, for a file or an empty folder.
    pub fn choose_for(
        &mut self,
        name: &str,
        is_folder: bool,
        author: &str,
        is_users_folder: impl Fn(&Path) -> bool,
    ) -> Option<Vec<String>> {
        let parts = Vec::from_iter(name.split('/').filter(|part| *part != "."));
        if parts.is_empty() || parts.iter().any(|part| ["", ".."].contains(part)) {
            return None;
        }
        let (mut path, mut chosen) = (String::new(), Vec::new());
        for (index, part) in parts.iter().enumerate() {
            let is_file = index + 1 == parts.len() && !is_folder;
            let folder = path.trim_end_matches('/').as_ref();
            let shown =
                if could_give_orders(folder, part, is_file, &is_users_folder) { "_" } else { "" };
            let mut part =
                with_suffix(&format!("{shown}{part}").replace(char::is_control, "_"), "");
            while self.is_taken(&self.key([&*path, &part].concat()), is_file) {
                part = with_suffix(&part, &format!(".{author}"));
            }
            path.extend([&*part, "/"]);
            chosen.push(part);
        }
        self.files.insert(self.key(if is_folder { path } else { chosen.join("/") }));
        Some(chosen)
    }

    /// It is the same for paths that name one file.
    pub fn key(&self, path: String) -> String {
        if self.ignores_case { path.to_lowercase() } else { path }
    }

    fn is_taken(&self, path: &str, for_file: bool) -> bool {
        self.files.contains(path) || (for_file && self.is_folder(path))
    }

    fn is_folder(&self, path: &str) -> bool {
        let inside = format!("{path}/");
        self.files.range(inside.clone()..).next().is_some_and(|file| file.starts_with(&inside))
    }
}

/// Whether a name may be changed even if no other wants it. Such names choose last, so that they take none of the job's own.
pub fn may_be_changed(name: &str) -> bool {
    OutputNames::default().choose(name, "", |_| true).is_none_or(|it| it.join("/") != name)
}

pub fn gives_orders(name: &str) -> bool {
    let name = &*name.to_ascii_lowercase();
    let is_like_one =
        STARTS.iter().any(|it| name.starts_with(it)) || ENDS.iter().any(|it| name.ends_with(it));
    // Hadoop keeps a checksum beside each file.
    name.starts_with('.') && is_like_one && !HARMLESS.contains(&name) && !name.ends_with(".crc")
}

fn could_give_orders(
    folder: &Path,
    name: &str,
    is_file: bool,
    is_users: impl Fn(&Path) -> bool,
) -> bool {
    let lower = name.to_ascii_lowercase();
    // Git needs no `.git` where it finds a `HEAD`, and what else it needs there may come from another job.
    if lower == ".git" || lower.starts_with(".tidewater-") || is_file && name == "HEAD" {
        true
    } else if name.starts_with('.') {
        !(is_file && ZARR_FILES.contains(&name)) && is_users(folder)
    } else {
        // The user's own bare repository has settings and hooks.
        !is_file && lower.ends_with(".git") && is_users(&folder.join(name))
    }
}

/// What sets a file apart from another's of the same name.
pub fn author(task: Option<u32>, thread: u64) -> String {
    match (task, thread) {
        (None, thread) => format!("thread-{thread}"),
        (Some(task), 0) => format!("task-{task}"),
        (Some(task), thread) => format!("task-{task}.thread-{thread}"),
    }
}

/// Whether a file of this name is one that publishing has replaced, and keeps out of sight.
pub fn is_hidden_earlier(name: &str) -> bool {
    name.starts_with(".tidewater-") && name.contains(".before-")
}

/// What the file that had this name is called, once `job` has published another. `*` does not match it if it `is_hidden`.
pub fn earlier_name(name: &str, job: crate::JobId, is_hidden: bool) -> String {
    let prefix = if is_hidden { ".tidewater-" } else { "" };
    // There must be room for a number too.
    let suffix = format!(".before-{job}");
    let mut padded = with_suffix(&format!("{prefix}{name}"), &format!("{suffix}.000"));
    padded.truncate(padded.len() - ".000".len());
    padded
}

/// The names to try in turn for an [earlier file](earlier_name).
pub fn numbered(name: &str) -> impl Iterator<Item = String> {
    std::iter::once(name.into()).chain((2..1000).map(move |nth| format!("{name}.{nth}")))
}

/// If the result would be too long, a hash stands for the end of `name`.
pub fn with_suffix(name: &str, suffix: &str) -> String {
    if name.len() + suffix.len() <= LONGEST_NAME_BYTES {
        return format!("{name}{suffix}");
    }
    let mut hasher = DefaultHasher::new();
    name.hash(&mut hasher);
    let end = format!("~{:08x}{suffix}", hasher.finish() as u32);
    format!("{}{end}", &name[..name.floor_char_boundary(LONGEST_NAME_BYTES - end.len())])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(names: &[&str]) -> Vec<String> {
        let mut local = OutputNames::default();
        let is_users = |folder: &Path| ["", "home", "own.git"].map(Path::new).contains(&folder);
        let choose = |(name, thread): (&&str, u64)| {
            local.choose(name, &format!("thread-{thread}"), is_users).unwrap().join("/")
        };
        names.iter().zip(0..).map(choose).collect()
    }

    #[test]
    fn a_job_cannot_name_a_file_outside_the_folder() {
        let stays_inside =
            |name| OutputNames::default().choose(name, "thread-0", |_| true).is_some();
        assert!(["out.sam", "./a/b.png"].into_iter().all(stays_inside));
        assert!(!["", ".", "/etc/passwd", "../x", "a/../../x"].into_iter().any(stays_inside));
    }

    #[test]
    fn a_job_cannot_make_a_hidden_file_or_write_in_a_hidden_folder() {
        let names = chosen(&[".bash_profile", "./.ssh/authorized_keys", "code/.git/config", "a.b"]);
        assert_eq!(names, ["_.bash_profile", "_.ssh/authorized_keys", "code/_.git/config", "a.b"]);
    }

    #[test]
    fn a_hidden_file_keeps_its_name_only_in_a_folder_of_the_jobs_own() {
        let names = chosen(&["a.zarr/.zarray", "home/.profile", "home/new/.cache/.lock"]);
        assert_eq!(names, ["a.zarr/.zarray", "home/_.profile", "home/new/.cache/.lock"]);
    }

    #[test]
    fn a_job_neither_makes_a_bare_repository_nor_writes_in_the_users() {
        let names = chosen(&["a/HEAD", "HEAD/b", "own.git/hooks/update", "new.git/c", ".zgroup"]);
        assert_eq!(names, ["a/_HEAD", "HEAD/b", "_own.git/hooks/update", "new.git/c", ".zgroup"]);
    }

    #[test]
    fn files_and_folders_of_one_name_are_kept_apart() {
        assert_eq!(chosen(&["a", "a/b", "a"]), ["a", "a.thread-1/b", "a.thread-2"]);
        assert_eq!(chosen(&["a/b", "a", "a/c"]), ["a/b", "a.thread-1", "a/c"]);
    }

    #[test]
    fn every_name_fits_on_a_disk_and_is_safe_to_print() {
        let (long, longer) = ("é".repeat(127), "x".repeat(300));
        let names = chosen(&[&long, &long, &longer, &longer, "\x1b\n", "__"]);
        assert_eq!(BTreeSet::from_iter(&names).len(), names.len());
        assert!(names.iter().all(|name| name.len() <= 255 && !name.contains(char::is_control)));
    }
}
