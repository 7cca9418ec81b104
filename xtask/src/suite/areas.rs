//! Chooses steps by the parts of their names.

/// Every step's name begins with one of these.
const GROUPS: [&str; 6] = ["audit", "cases", "demo", "faults", "lint", "rust"];

/// With none, every step is chosen.
pub struct Areas(Vec<String>);

impl Areas {
    /// A case's path will do for its name.
    pub fn new(words: &[String]) -> Self {
        let name = |word: &String| {
            word.trim_start_matches("tests/").trim_end_matches(".py").trim_end_matches('/').into()
        };
        Self(words.iter().map(name).collect())
    }

    pub fn include(&self, step: &str) -> bool {
        self.0.is_empty() || self.0.iter().any(|area| is_in(area, step))
    }

    /// Whether it is worth finding out what steps the group has.
    pub fn may_include(&self, group: &str) -> bool {
        self.0.is_empty() || self.0.iter().any(|area| group_of(area).is_none_or(|it| it == group))
    }

    pub fn without_steps(&self, steps: &[String]) -> Vec<&String> {
        self.0.iter().filter(|area| !steps.iter().any(|step| is_in(area, step))).collect()
    }
}

fn group_of(area: &str) -> Option<&str> {
    area.split('/').next().filter(|first| GROUPS.contains(first))
}

fn is_in(area: &str, step: &str) -> bool {
    let at = format!("/{step}/").find(&format!("/{area}/"));
    at.is_some_and(|at| at == 0 || group_of(area).is_none())
}

#[test]
fn an_area_is_made_of_whole_parts_of_a_name() {
    let areas = Areas::new(&["mail".into(), "tests/cases/state/drain.py".into()]);
    let chosen = ["cases/mail/early-exit", "rust/cli/cluster/mail", "cases/state/drain"];
    assert!(chosen.iter().all(|step| areas.include(step)));
    assert!(!areas.include("audit/big_mail") && !areas.include("cases/state/drain-waits"));
    assert_eq!(areas.without_steps(&["rust/sdk/mail".into()]), ["cases/state/drain"]);
    assert!(areas.may_include("rust") && !Areas::new(&["cases/mail".into()]).may_include("rust"));
}
