//! Every relative link in the repository's Markdown must lead to a file, and to a heading in it.

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use std::{collections::BTreeSet, fs, path::Path};
use walkdir::{DirEntry, WalkDir};

#[test]
fn every_relative_link_and_anchor_resolves() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let is_ours = |file: &DirEntry| file.file_name() != "target" && file.file_name() != ".git";
    let files = WalkDir::new(root).into_iter().filter_entry(is_ours);
    let paths = files.map(|file| file.unwrap().into_path());
    let pages = Vec::from_iter(paths.filter(|path| is_markdown(path)));
    assert!(pages.contains(&root.join("docs/ARCHITECTURE.md")), "the documents were not found");

    let mut broken = Vec::new();
    for page in &pages {
        for link in links(&fs::read_to_string(page).unwrap()) {
            if !link.contains(':') && !resolves(page, &link) {
                broken.push(format!("{}: {link}", page.strip_prefix(root).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}

#[test]
fn anchors_are_those_that_github_makes() {
    let page = "# Linux's `pid_max` (P4)\n## Run-time\n## Run-time\n```sh\n# a comment\n```";
    assert_eq!(Vec::from_iter(anchors(page)), ["linuxs-pid_max-p4", "run-time", "run-time-1"]);
}

fn is_markdown(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

fn resolves(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
    let has_anchor = || anchors(&fs::read_to_string(&target).unwrap()).contains(anchor);
    target.exists() && (anchor.is_empty() || !is_markdown(&target) || has_anchor())
}

fn links(page: &str) -> impl Iterator<Item = String> {
    Parser::new_ext(page, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some(dest_url.into_string())
        }
        _ => None,
    })
}

fn anchors(page: &str) -> BTreeSet<String> {
    let mut anchors = BTreeSet::new();
    let mut text = String::new();
    for event in Parser::new_ext(page, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text.push_str(&part),
            Event::End(TagEnd::Heading(_)) => {
                let mut slug = text.to_lowercase().replace(' ', "-");
                slug.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                let repeats = (1..).map(|repeat| format!("{slug}-{repeat}"));
                let mut names = [slug.clone()].into_iter().chain(repeats);
                anchors.insert(names.find(|name| !anchors.contains(name)).unwrap());
            }
            _ => {}
        }
    }
    anchors
}
