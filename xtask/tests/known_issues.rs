//! The known issues, with the limits of the promises, and the cases that are expected to fail must name one another.

use std::{collections::BTreeSet, fs, path::Path};

#[test]
fn the_known_issues_name_exactly_the_cases_that_are_expected_to_fail() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let inside = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let marked: BTreeSet<_> = inside(&root.join("tests/cases"))
        .filter(|area| area.is_dir())
        .flat_map(|area| inside(&area).collect::<Vec<_>>())
        .filter(|case| {
            fs::read_to_string(case).is_ok_and(|it| it.contains("\n# Expected to fail.\n"))
        })
        .map(|case| case.strip_prefix(root.join("tests/cases")).unwrap().display().to_string())
        .collect();

    let read = |page| fs::read_to_string(root.join(page)).unwrap();
    let page = read("docs/KNOWN-ISSUES.md") + &read("docs/PROMISES.md");
    let named = page.split('`').filter(|word| word.ends_with(".py")).map(String::from).collect();

    let odd = Vec::from_iter(marked.symmetric_difference(&named));
    assert!(odd.is_empty(), "these are marked or named, but not both: {odd:?}");
    assert!(!read("README.md").contains(".py`"), "name cases in the full list, not in the README");
}
