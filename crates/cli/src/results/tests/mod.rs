//! Random jobs' changes, planned and applied in real folders.

mod model;

use super::apply::{Applier, Done};
use super::disk::Disk;
use super::item::{Found, Item, Survey};
use super::notices::Notice;
use super::plan::plan;
use super::roots::Roots;
use super::steps::Step;
use model::{Call, Job, Node, Tree, calls};
use proptest::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;
use tidewater_client::sharing::Policy;
use tidewater_model::JobId;
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Base, Change, Edit};

/// A working folder, `top/work`, and the jobs that have run in it.
struct Scene {
    top: TempDir,
    work: PathBuf,
    output: PathBuf,
    view: Tree,
    bases: BTreeMap<PathBuf, Base>,
    threads: Vec<Job>,
    items: Vec<Item>,
    job: JobId,
}

impl Scene {
    fn with(view: Tree) -> Self {
        // Nothing here judges a disk, and a sync costs nothing in memory.
        let top = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let work = top.path().canonicalize().unwrap().join("work");
        fs::create_dir(&work).unwrap();
        model::write(&work, &view);
        let base = |path: &PathBuf| match Disk::default().found(&work.join(path)) {
            Found::File(version) => Base::File(version),
            Found::Folder(attributes) => Base::Folder(attributes),
            Found::Link(target) => Base::Link(target.display().to_string()),
            other => panic!("{other:?}"),
        };
        let bases = view.keys().map(|it| (it.clone(), base(it))).collect();
        let (output, threads, items) = (work.clone(), Vec::new(), Vec::new());
        Self { top, work, output, view, bases, threads, items, job: JobId(7) }
    }

    fn new(setup: &[Call], threads: &[&[Call]]) -> Self {
        let mut view = Job::run(&Tree::new(), setup, "old").tree;
        for (path, node) in &mut view {
            if let Node::File(text, _) = node {
                *text = format!("old {}\n", path.display());
            }
        }
        let mut scene = Self::with(view);
        threads.iter().for_each(|calls| scene.run(calls));
        scene
    }

    fn run(&mut self, calls: &[Call]) {
        let job = Job::run(&self.view, calls, &format!("thread{}", self.threads.len()));
        for (path, change) in job.changes(&self.view, &self.bases, &self.work) {
            self.items.extend(self.item(&path.display().to_string(), change));
        }
        self.threads.push(job);
    }

    fn item(&self, name: &str, change: Change) -> Option<Item> {
        let about = serde_json::json!({
            "thread": self.threads.len(), "name": name, "bytes": 0, "mode": 0, "folder_modes": [], "change": change,
        });
        Item::new(serde_json::from_value(about).unwrap(), &self.work)
    }

    /// Stops after so many steps.
    fn fetch_until(&self, steps: usize) -> Done {
        let roots = Roots::new(self.job.into(), &self.work, true, &self.output, &[]);
        let mut disk = Disk::default();
        disk.policy = Some(Policy::gather(&self.work, &[], &[]));
        let mut plan = plan(&self.items, &roots, &disk);
        plan.steps.truncate(steps);
        let download = |file: &OutputFile, to: &Path| match self
            .threads
            .get(file.thread as usize)
            .and_then(|it| it.tree.get(Path::new(&file.name)))
        {
            Some(Node::File(text, _)) => Ok(fs::write(to, text)?),
            _ => Ok(fs::write(to, "forged\n")?),
        };
        let (ledgers, done) = (Some(self.top.path().join("ledgers")), Done::default());
        let mut applier = Applier {
            roots: &roots,
            disk,
            download: &download,
            ledgers,
            dating: <_>::default(),
            overwrite: false,
            done,
        };
        applier.apply(plan, &self.items).unwrap();
        applier.done
    }

    fn fetch(&self) -> Done {
        self.fetch_until(usize::MAX)
    }

    fn tree(&self) -> Tree {
        model::read(&self.work)
    }

    /// A `ctime` shows any change at all.
    fn fingerprint(&self) -> Vec<(PathBuf, Node, [i64; 3])> {
        let all = model::read(&self.output).into_iter().map(|(path, node)| {
            let about = self.output.join(&path).symlink_metadata().unwrap();
            (path, node, [about.ino() as i64, about.ctime(), about.ctime_nsec()])
        });
        all.collect()
    }

    fn text(&self, name: &str) -> String {
        fs::read_to_string(self.work.join(name)).unwrap()
    }
}

fn lines(tree: &Tree) -> BTreeSet<&str> {
    let texts =
        tree.values().filter_map(|it| if let Node::File(text, _) = it { Some(text) } else { None });
    texts.flat_map(|it| it.lines()).collect()
}

fn files(names: &[&str]) -> Tree {
    let entry = |name: &&str| match name.strip_suffix('/') {
        Some(folder) => (folder.into(), Node::Folder),
        None => (name.into(), Node::File(format!("{name}\n"), 0o644)),
    };
    names.iter().map(entry).collect()
}

/// Files' clocks may tick only every few milliseconds.
fn let_time_pass() {
    std::thread::sleep(Duration::from_millis(11));
}

proptest! {
    #[test]
    fn a_folder_ends_as_the_job_left_it_wherever_a_fetch_is_cut(setup in calls(30), job in calls(14), cuts in [0..12usize, 0..12usize]) {
        let scene = Scene::new(&setup, &[&job]);
        cuts.into_iter().for_each(|steps| _ = scene.fetch_until(steps));
        prop_assert_eq!(scene.fetch().failures, [""; 0]);
        prop_assert_eq!(&scene.tree(), &scene.threads[0].tree);
    }

    #[test]
    fn an_undisturbed_folder_needs_no_notice(setup in calls(30), job in calls(14)) {
        let scene = Scene::new(&setup, &[&job]);
        for mut notices in [scene.fetch().notices, scene.fetch().notices] {
            notices.retain(|it| !matches!(it, Notice::Dangles(_)));
            prop_assert_eq!(notices, []);
        }
    }

    #[test]
    fn all_that_the_user_or_any_thread_wrote_survives_and_a_second_fetch_changes_nothing(
        setup in calls(30), one in calls(10), other in calls(10), meanwhile in calls(6), cut in 0..12usize,
    ) {
        let scene = Scene::new(&setup, &[&one, &other]);
        let users = Job::run(&scene.view, &meanwhile, "user").tree;
        let_time_pass();
        model::write(&scene.work, &users);
        scene.fetch_until(cut);
        scene.fetch();

        let (tree, before) = (scene.tree(), scene.fingerprint());
        for (path, node) in users.iter().filter(|(path, node)| scene.view.get(*path) != Some(node)) {
            let is_kept = match (node, tree.get(path)) {
                (Node::File(text, _), Some(Node::File(now, _))) => now.starts_with(text),
                (Node::Folder, _) => true,
                (_, now) => now == Some(node),
            };
            prop_assert!(is_kept, "{path:?} was {node:?}: {tree:?}");
        }
        for thread in &scene.threads {
            // What a thread only renamed is lost only if the user has removed it.
            let is_due = |it: &&str| !it.starts_with("old") || users == scene.view;
            let lost = Vec::from_iter(lines(&thread.tree).into_iter().filter(is_due).filter(|it| !lines(&tree).contains(it)));
            let is_dropped_by_another = |line: &str| scene.threads.iter().any(|it| !lines(&it.tree).contains(line));
            prop_assert!(lost.iter().all(|it| it.starts_with("old") && is_dropped_by_another(it)), "{lost:?} is not in {tree:?}");
        }
        let_time_pass();
        scene.fetch();
        prop_assert_eq!(scene.fingerprint(), before);
    }

    #[test]
    fn another_folder_gets_copies_and_the_working_folder_stays_as_it_is(setup in calls(30), job in calls(14)) {
        let mut scene = Scene::new(&setup, &[&job]);
        scene.output = scene.work.with_file_name("output");
        prop_assert_eq!(scene.fetch().failures, [""; 0]);
        prop_assert_eq!(&scene.tree(), &scene.view);
        for item in scene.items.iter().filter(|it| !it.is_only_stamped()) {
            if let Some(Node::File(text, _)) = scene.threads[0].tree.get(Path::new(&item.file.name)) {
                prop_assert_eq!(&fs::read_to_string(scene.output.join(&item.file.name))?, text);
            }
        }
    }

    #[test]
    fn a_part_of_a_jobs_changes_takes_nothing_away(setup in calls(30), job in calls(14), kept: u32) {
        let mut scene = Scene::new(&setup, &[&job]);
        let mut bits = (0..).map(|nth| kept >> (nth % 32) & 1 == 1);
        scene.items.retain(|_| bits.next().unwrap());
        let roots = Roots::new(scene.job.into(), &scene.work, true, &scene.work, &[]);
        super::unfinished::disarm(&mut scene.items, |_| true, &roots);
        scene.fetch();
        let tree = scene.tree();
        for (path, node) in &scene.view {
            prop_assert_eq!(tree.get(path), Some(node));
        }
    }

    /// The job knows every version, as if it could read all of the disk.
    #[test]
    fn whatever_a_job_says_nothing_outside_changes_and_no_guarded_name_is_written(
        said in prop::collection::vec((0..NAMES.len(), 0..NAMES.len(), 0..7, any::<u16>()), 1..8),
    ) {
        let mut view = files(&["a", "d/", "d/b", ".profile", ".git/", ".git/config"]);
        view.insert("out".into(), Node::Link("../private".into()));
        let mut scene = Scene::with(view);
        let private = scene.work.with_file_name("private");
        fs::create_dir(&private)?;
        model::write(&private, &files(&["key"]));
        let name = |nth: usize| NAMES[nth].replace('~', &private.display().to_string());
        let version = |nth| fs::metadata(scene.work.join(name(nth))).ok().map(|it| (&it).into());
        for (nth, other, kind, mode) in said {
            let edit = match (kind, version(other)) {
                (0, _) => Edit::Removed,
                (1, _) => Edit::Appended { at: 0 },
                (2, _) => Edit::Folder,
                (3, _) => Edit::Link(name(other)),
                (4 | 5, Some(version)) => Edit::Kept { from: scene.work.join(name(other)).display().to_string(), version },
                _ => Edit::Written,
            };
            let change = Change::new(version(nth).map(Base::File), edit, mode | 0o600, Some(1));
            let item = scene.item(&name(nth), change);
            scene.items.extend(item);
        }
        scene.fetch();

        let tree = scene.tree();
        prop_assert_eq!(model::read(&private), files(&["key"]));
        prop_assert!(!lines(&tree).contains("key"));
        let dotted = |tree: &Tree| Tree::from_iter(tree.clone().into_iter().filter(|it| it.0.to_str().unwrap().starts_with('.')));
        prop_assert_eq!(dotted(&tree), dotted(&scene.view));
        prop_assert!(tree.values().all(|it| !matches!(it, Node::File(_, 0o1000..))));
    }
}

const NAMES: [&str; 12] = [
    "a",
    "d",
    "d/b",
    "d/new",
    ".profile",
    ".git/config",
    ".git/hook",
    "out/key",
    "out/new",
    "../private/key",
    "~/key",
    "~/new",
];

#[test]
fn renames_and_swaps_move_no_bytes() {
    let mut scene = Scene::with(files(&["a", "b", "d/", "d/c"]));
    let inode = |scene: &Scene, name| fs::metadata(scene.work.join(name)).unwrap().ino();
    let before = ["a", "b", "d/c"].map(|it| inode(&scene, it));
    let renames = [("a", "t"), ("b", "a"), ("t", "b"), ("d/c", "t"), ("t", "d")];
    scene.run(&renames.map(|(from, to)| Call::Rename(from.into(), to.into())));
    scene.fetch();
    assert_eq!(["b", "a", "d"].map(|it| inode(&scene, it)), before);
}

#[test]
fn two_jobs_that_append_the_same_line_each_add_it_once() {
    let mut scene = Scene::with(files(&["log"]));
    scene.run(&[Call::Append("log".into())]);
    for job in [1, 2, 1, 2] {
        scene.job = JobId(job);
        scene.fetch();
    }
    assert_eq!(scene.text("log"), "log\nthread0 0\nthread0 0\n");
}

#[test]
fn an_append_that_was_cut_at_any_byte_is_finished() {
    for len in 4..=14 {
        let mut scene = Scene::with(files(&["log"]));
        scene.run(&[Call::Append("log".into())]);
        scene.fetch();
        let ledger = fs::read_dir(scene.top.path().join("ledgers")).unwrap().next().unwrap();
        fs::write(ledger.unwrap().path(), "task 0 thread 0 at 4\ntask 0 thr").unwrap();
        fs::write(scene.work.join("log"), &"log\nthread0 0\n"[..len]).unwrap();
        scene.fetch();
        assert_eq!(scene.text("log"), "log\nthread0 0\n");
    }
}

#[test]
fn a_part_that_a_kill_cut_between_pages_is_mended_around_what_came_next() {
    let mut scene = Scene::with(files(&["log"]));
    scene.run(&[Call::Append("log".into())]);
    let whole = String::from_iter((0..3000).map(|nth| format!("{nth}\n")));
    let whole = format!("log\n{whole}");
    scene.threads[0].tree.insert("log".into(), Node::File(whole.clone(), 0o644));
    scene.fetch();
    let ledger = fs::read_dir(scene.top.path().join("ledgers")).unwrap().next().unwrap();
    fs::write(ledger.unwrap().path(), "task 0 thread 0 at 4\n").unwrap();
    // It begins as the rest of the part does.
    let theirs = format!("{} theirs\n", &whole[8192..8200]);
    fs::write(scene.work.join("log"), [&whole[..8192], &theirs].concat()).unwrap();
    scene.fetch();
    assert_eq!(scene.text("log"), whole + &theirs);
}

#[test]
fn a_read_only_file_that_a_killed_fetch_left_writable_gets_its_mode_back() {
    let mut scene = Scene::with(Tree::from([("log".into(), Node::File("log\n".into(), 0o444))]));
    scene.run(&[Call::Append("log".into())]);
    scene.fetch();
    let ledger = fs::read_dir(scene.top.path().join("ledgers")).unwrap().next().unwrap().unwrap();
    let notes = fs::read_to_string(ledger.path()).unwrap();
    let first_notes = notes.lines().take_while(|it| !it.ends_with("done"));
    fs::write(ledger.path(), String::from_iter(first_notes.flat_map(|it| [it, "\n"]))).unwrap();
    fs::set_permissions(scene.work.join("log"), fs::Permissions::from_mode(0o644)).unwrap();
    fs::write(scene.work.join("log"), "log\n").unwrap();
    scene.fetch();
    assert_eq!(scene.tree(), scene.threads[0].tree);
}

#[test]
fn threads_that_rewrite_the_users_file_leave_it_alone() {
    let mut scene = Scene::with(files(&["table"]));
    (0..2).for_each(|_| scene.run(&[Call::Write("table".into())]));
    scene.fetch();
    let texts = ["table", "table.thread-0", "table.thread-1"].map(|it| scene.text(it));
    assert_eq!(texts, ["table\n", "thread0 0\n", "thread1 0\n"]);
}

#[test]
fn a_file_that_changes_between_the_plan_and_its_step_is_kept() {
    let mut scene = Scene::with(files(&["removed", "renamed", "written"]));
    let renamed = Call::Rename("renamed".into(), "new".into());
    scene.run(&[Call::Remove("removed".into()), Call::Write("written".into()), renamed]);
    let roots = Roots::new(scene.job.into(), &scene.work, true, &scene.work, &[]);
    let mut disk = Disk::default();
    disk.policy = Some(Policy::gather(&scene.work, &[], &[]));
    let mut plan = plan(&scene.items, &roots, &disk);
    // A removal would otherwise be left undone only because the rename has failed.
    plan.steps.sort_by_key(|it| !matches!(it, Step::Remove { .. }));
    scene.view.keys().for_each(|name| fs::write(scene.work.join(name), "edited").unwrap());
    let download = |_: &OutputFile, to: &Path| Ok(fs::write(to, "the job's")?);
    let (ledgers, done) = (None, Done::default());
    let mut applier = Applier {
        roots: &roots,
        disk,
        download: &download,
        ledgers,
        dating: <_>::default(),
        overwrite: false,
        done,
    };
    applier.apply(plan, &scene.items).unwrap();
    assert_eq!(["removed", "renamed", "written"].map(|it| scene.text(it)), ["edited"; 3]);
    assert_eq!(scene.text(&format!("written.job-{}", scene.job)), "the job's");
}

#[test]
fn a_repository_is_renamed_whole_or_stays_whole() {
    let view = files(&["r/", "r/.git/", "r/.git/HEAD", "r/.git/refs/", "r/.envrc", "r/code"]);
    let names = |calls: &[Call]| {
        let mut scene = Scene::with(view.clone());
        scene.run(calls);
        _ = (scene.fetch(), scene.fetch());
        let all = scene.tree().into_keys().map(|it| it.display().to_string());
        Vec::from_iter(all.filter(|it| !it.starts_with("s/_.git"))).join(" ")
    };
    let (rename, hook) = (Call::Rename("r".into(), "s".into()), Call::Write("s/.git/hook".into()));
    assert_eq!(
        names(&[rename.clone(), hook]),
        "r r/.git r/.git/HEAD r/.git/refs s s/.envrc s/code"
    );
    assert_eq!(names(&[rename]), "s s/.envrc s/.git s/.git/HEAD s/.git/refs s/code");
    assert_eq!(names(&[Call::Remove("r".into())]), "");
}

#[test]
fn only_the_dot_files_that_give_orders_are_renamed_where_the_job_ran() {
    let mut scene = Scene::with(files(&[".params", "own.git/"]));
    let names =
        [".bashrc", ".done", ".envrc", ".gitattributes", ".params", ".zshenv", "own.git/config"];
    scene.run(&names.map(|it| Call::Write(it.into())));
    scene.fetch();
    let found =
        Vec::from_iter(scene.tree().into_keys().map(|it| it.display().to_string())).join(" ");
    assert_eq!(
        found,
        ".done .params _.bashrc _.envrc _.gitattributes _.zshenv _own.git _own.git/config own.git"
    );
}
