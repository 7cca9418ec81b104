use super::*;
use crate::sharing::Policy;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use tidewater_model::api::Batch;

fn snapshot_of(folder: &Path) -> Snapshot {
    let workspace = Some(Workspace { folder: folder.canonicalize().unwrap(), outputs: Vec::new() });
    let batch = Batch { attached: true, ..Batch::default() };
    Snapshot::take(&Launch { workspace, batch, ..Launch::new("/bin/true") }).unwrap()
}

#[test]
fn a_large_folder_is_listed_only_when_asked_and_its_small_neighbour_at_once() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().canonicalize().unwrap().join(name);
    ["large", "small"].iter().for_each(|name| fs::create_dir(at(name)).unwrap());
    fs::write(at("small/a"), "a").unwrap();
    (0..=MOST_UNASKED_NAMES / 2)
        .for_each(|nth| fs::write(at(&format!("large/{nth}")), "").unwrap());
    let mut snapshot = snapshot_of(root.path());
    let [small, large] = [at("small/a"), at("large/7")].map(|it| it.display().to_string());
    assert!(matches!(snapshot.lookup(&small), Lookup::Found(Entry::File(_))));
    assert!(matches!(snapshot.lookup(&large), Lookup::Unlisted(_)));

    // A file's times move on only at a tick of the kernel's.
    std::thread::sleep(std::time::Duration::from_millis(20));
    fs::write(at("large/8"), "written after the submission").unwrap();
    snapshot.list(&at("large")).unwrap();
    let is_unchanged = |name| snapshot.is_unchanged(&at(name), &at(name).metadata().unwrap());
    assert_eq!(["small/a", "large/7", "large/8"].map(is_unchanged), [true, true, false]);
}

#[test]
fn a_name_that_is_not_utf8_is_listed_and_cannot_be_used() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join(OsStr::from_bytes(b"caf\xe9")), "").unwrap();
    let listing = Lister::new(Policy::default(), None, Vec::new()).list(root.path());
    assert_eq!(listing.entries, [("caf\\xe9".into(), Entry::Unusable)].into());
}

#[test]
fn a_job_in_the_top_folder_sees_nothing_of_the_kernels_and_changes_no_software() {
    let view = snapshot_of("/".as_ref()).view.unwrap();
    assert_eq!(["/proc", "/sys", "/dev/zero"].map(|it| view.lookup(it)), [Lookup::Absent; 3]);
    assert_eq!(
        [view.folders["/"].access, view.folders["/usr"].access],
        [Access::Write, Access::Read]
    );
}

#[test]
fn urls_go_by_their_base_names_unless_they_share_one() {
    let names = |urls: &[&str]| {
        let all = remote::name_all(&Vec::from_iter(urls.iter().map(|it| it.parse().unwrap())));
        remote::check(&all).ok()?;
        let paths = all.iter().flat_map(remote::Names::both).map(|it| remote::path_of(it, "/w"));
        Some(Vec::from_iter(paths).join(" "))
    };
    assert_eq!(
        names(&["s3://d/", "s3://b/ref/x", "file:///mnt/y/"]).unwrap(),
        "/w/d /w/x /w/ref/x /w/y /mnt/y"
    );
    assert_eq!(names(&["s3://b/old/x", "s3://b/new/x"]).unwrap(), "/w/old/x /w/new/x");
    assert_eq!(names(&["s3://one/x", "s3://other/x"]), None);
}

#[test]
fn a_late_listing_has_the_names_of_the_submission() {
    let root = tempfile::tempdir().unwrap();
    let large = root.path().canonicalize().unwrap().join("large");
    fs::create_dir(&large).unwrap();
    (0..=MOST_UNASKED_NAMES / 2)
        .for_each(|nth| fs::write(large.join(nth.to_string()), "").unwrap());
    let mut snapshot = snapshot_of(root.path());
    while !snapshot.walk.has(large.to_str().unwrap()) {
        std::thread::yield_now();
    }

    fs::rename(large.join("7"), large.join("new")).unwrap();
    let listing: Folder = stored::decode(&snapshot.list(&large).unwrap()).unwrap();

    assert_eq!(["7", "new"].map(|it| listing.entries.contains_key(it)), [true, false]);
}
