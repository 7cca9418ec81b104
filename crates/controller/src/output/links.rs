//! Follows a thread's symbolic links among its own results. No file system is asked.

use tidewater_model::image::MOST_LINKS;

const JOB_FOLDER: &str = "/job/";
const LONGEST_PATH_BYTES: usize = 4096;

/// The name that `name` leads to, if that is in the job's folder. `link` gives what the link of some name says.
pub fn follow<'a>(name: &'a str, link: impl Fn(&str) -> Option<&'a str>) -> Option<String> {
    let (mut reached, mut followed) = (JOB_FOLDER.trim_end_matches('/').to_owned(), 0);
    let mut ahead = Vec::from_iter(name.rsplit('/'));
    while let Some(part) = ahead.pop() {
        match part {
            "" | "." => {}
            ".." => reached.truncate(reached.rfind('/').unwrap_or(0)),
            _ => {
                let folder_len = reached.len();
                reached.extend(["/", part]);
                if let Some(target) = reached.strip_prefix(JOB_FOLDER).and_then(&link) {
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
    reached.strip_prefix(JOB_FOLDER).map(String::from)
}

#[test]
fn a_link_leads_where_it_did_in_the_job() {
    let links = [
        ("latest", "runs/7"),
        ("best", "latest/../6/model"),
        ("whole", "/job/best"),
        ("out", "../etc/passwd"),
        ("loop", "loop"),
    ];
    let follow = |name| follow(name, |path| links.iter().find(|it| it.0 == path).map(|it| it.1));
    assert_eq!(follow("whole").as_deref(), Some("runs/6/model"));
    assert_eq!([follow("out"), follow("loop")], [None, None]);
}
