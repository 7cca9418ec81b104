//! Follows a thread's symbolic links among its own results. No file system is asked.

use tidewater_model::image::MOST_LINKS;

/// It is the job's folder, or leads there.
pub const JOB_FOLDER: &str = "/job";
const LONGEST_PATH_BYTES: usize = 4096;

/// The name that `name` leads to, if that is in the job's `folder`. `link` gives what the link of some name says.
pub fn follow<'a>(
    name: &'a str,
    folder: &str,
    link: impl Fn(&str) -> Option<&'a str>,
) -> Option<String> {
    let folder = folder.trim_end_matches('/');
    let (inside, mut reached, mut followed) = (format!("{folder}/"), folder.to_owned(), 0);
    let mut ahead = Vec::from_iter(name.rsplit('/'));
    while let Some(part) = ahead.pop() {
        match part {
            "" | "." => {}
            ".." => reached.truncate(reached.rfind('/').unwrap_or(0)),
            _ => {
                let folder_len = reached.len();
                reached.extend(["/", part]);
                if reached == JOB_FOLDER && !inside.starts_with("/job/") {
                    reached = folder.into();
                } else if let Some(target) = reached.strip_prefix(&inside).and_then(&link) {
                    reached.truncate(if target.starts_with('/') { 0 } else { folder_len });
                    ahead.extend(target.rsplit('/'));
                    followed += 1;
                }
            }
        }
        if followed > MOST_LINKS || reached.len() > LONGEST_PATH_BYTES {
            return None;
        }
    }
    Some(format!("{reached}/").strip_prefix(&inside)?.trim_end_matches('/').into())
}

/// What a link called `name` must say to lead to `end`. Both are relative to one folder.
pub fn relative_path(name: &str, end: &str) -> String {
    let mut folders = Vec::from_iter(name.split('/'));
    folders.pop();
    let end = Vec::from_iter(end.split('/').filter(|it| !it.is_empty()));
    let common = folders.iter().zip(&end).take_while(|(a, b)| a == b).count();
    let parts = [&vec![".."; folders.len() - common][..], &end[common..]].concat();
    if parts.is_empty() { ".".into() } else { parts.join("/") }
}

#[test]
fn a_published_link_takes_the_shortest_way() {
    let paths = [("a", "b/c"), ("a/b/c", "a/d"), ("a/b", "a"), ("a/b", "")];
    assert_eq!(paths.map(|(name, end)| relative_path(name, end)), ["b/c", "../d", ".", ".."]);
}

#[test]
fn a_link_leads_where_it_did_in_the_job() {
    let links = [
        ("latest", "runs/7"),
        ("best", "latest/../6/model"),
        ("whole", "/job/best"),
        ("true", "/home/ann/whole"),
        ("out", "../etc/passwd"),
        ("loop", "loop"),
    ];
    let follow = |name| {
        follow(name, "/home/ann", |path| links.iter().find(|it| it.0 == path).map(|it| it.1))
    };
    assert_eq!(follow("true").as_deref(), Some("runs/6/model"));
    assert_eq!([follow("out"), follow("loop")], [None, None]);
}
