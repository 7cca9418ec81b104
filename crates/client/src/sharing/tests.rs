use super::gather::Surroundings;
use super::*;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

/// A user's machine, whose home folder is `home`.
struct Machine(tempfile::TempDir);

impl Machine {
    fn with(files: &[&str]) -> Self {
        let machine = Self(tempfile::tempdir().unwrap());
        files.iter().for_each(|name| machine.write(name, "text"));
        machine
    }

    fn at(&self, name: &str) -> PathBuf {
        self.0.path().canonicalize().unwrap().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.at(name).parent().unwrap()).unwrap();
        fs::write(self.at(name), text).unwrap();
    }

    fn link(&self, name: &str, target: &str) {
        symlink(self.at(target), self.at(name)).unwrap();
    }

    fn policy(&self, working_folder: &str, named: &[&str], path: &[&str]) -> Policy {
        let all = |names: &[&str]| Vec::from_iter(names.iter().map(|it| self.at(it)));
        let (home, config) = (Some(self.at("home")), Some(self.at("home/work/client.toml")));
        let surroundings = Surroundings { home, path: all(path), modules: Vec::new(), config };
        surroundings.policy(&self.at(working_folder), &all(named), &[])
    }

    #[track_caller]
    fn check(&self, policy: &Policy, sent: &[&str], refused: &[(&str, Refusal)]) {
        for name in sent {
            assert_eq!(policy.open(&self.at(name)).err(), None, "{name}");
        }
        for (name, why) in refused {
            assert_eq!(policy.open(&self.at(name)).err().as_ref(), Some(why), "{name}");
        }
    }
}

fn pem(separator: &str) -> String {
    let line = |word| format!("-----{word} PRIVATE KEY-----");
    [line("BEGIN"), "A1b/".repeat(16), line("END")].join(separator)
}

#[test]
fn only_the_working_folder_and_what_was_named_leave() {
    let sent = ["home/work/a", "home/work/.hidden/b", "ref/genome.fa", "one"];
    let machine = Machine::with(&[&sent[..], &["home/diary", "home/work2/a", "two"]].concat());
    let outside = ["home/diary", "home/work2/a", "two"].map(|it| (it, Refusal::Outside));
    machine.check(&machine.policy("home/work", &["ref", "one"], &[]), &sent, &outside);
}

#[test]
fn a_link_or_a_detour_opens_nothing() {
    let machine = Machine::with(&["home/work/a", "home/diary"]);
    machine.link("home/work/file", "home/diary");
    machine.link("home/work/up", "home");
    let ways = ["home/work/file", "home/work/up/diary", "home/work/../diary"];
    machine.check(
        &machine.policy("home/work", &[], &[]),
        &[],
        &ways.map(|it| (it, Refusal::Changed)),
    );
}

#[test]
fn dot_files_stay_even_if_the_job_runs_in_the_home_folder_or_is_given_it() {
    let machine = Machine::with(&["home/a", "home/.bashrc", "home/.config/tool/token"]);
    let private = ["home/.bashrc", "home/.config/tool/token"];
    for policy in [machine.policy("home", &[], &[]), machine.policy("", &["home"], &["home"])] {
        machine.check(&policy, &["home/a"], &private.map(|it| (it, Refusal::DotFile)));
    }
    machine.check(
        &machine.policy("home", &["home/.bashrc", "home/.config/tool"], &[]),
        &private,
        &[],
    );
}

#[test]
fn dot_files_stay_wherever_they_lie() {
    let machine = Machine::with(&["home/work/dotfiles/zshrc", "home/work/store/x", "home/.token"]);
    machine.write("home/work/client.toml", "token");
    machine.link("home/.zshrc", "home/work/dotfiles/zshrc");
    machine.link("home/.secrets", "home/work/store");
    fs::hard_link(machine.at("home/.token"), machine.at("home/work/copy")).unwrap();
    let private =
        ["dotfiles/zshrc", "store/x", "copy", "client.toml"].map(|it| format!("home/work/{it}"));
    let private = private.each_ref().map(String::as_str);
    machine.check(
        &machine.policy("home/work", &[], &[]),
        &[],
        &private.map(|it| (it, Refusal::DotFile)),
    );
    machine.check(&machine.policy("home/work", &private, &[]), &private, &[]);
}

#[test]
fn a_hard_link_into_a_dot_folder_stays_unless_that_is_a_cache_of_packages() {
    let machine = Machine::with(&["home/.config/tool/token", "home/.cache/uv/a.py", "work/a"]);
    fs::hard_link(machine.at("home/.config/tool/token"), machine.at("work/token")).unwrap();
    fs::hard_link(machine.at("home/.cache/uv/a.py"), machine.at("work/a.py")).unwrap();
    let policy = machine.policy("work", &[], &[]);
    machine.check(&policy, &["work/a.py"], &[("work/token", Refusal::DotFile)]);
}

#[test]
fn keys_stay_wherever_they_lie_unless_they_are_named_themselves() {
    let machine =
        Machine::with(&["work/id_rsa", "work/old/.aws/config", "work/a.p12", "work/id_rsa.pub"]);
    machine.write("work/server.pem", &pem("\n"));
    machine.write("work/account.json", &format!("{{\"key\": \"{}\"}}", pem("\\n")));
    machine.write("work/utf16.txt", &pem("\r\n").replace("", "\0"));
    machine.write("work/parser.py", "START = '-----BEGIN PRIVATE KEY-----'\nEND = 1\n");
    let keys = [
        "work/id_rsa",
        "work/old/.aws/config",
        "work/a.p12",
        "work/server.pem",
        "work/utf16.txt",
        "work/account.json",
    ];
    let policy = machine.policy("work", &["work"], &["work"]);
    machine.check(
        &policy,
        &["work/id_rsa.pub", "work/parser.py"],
        &keys.map(|it| (it, Refusal::Key)),
    );
    machine.check(&machine.policy("work", &keys, &[]), &keys, &[]);
}

#[test]
fn a_folder_of_keys_leaves_if_it_is_named_and_not_because_the_job_runs_there() {
    let machine = Machine::with(&["home/.ssh/config"]);
    machine.write("home/.ssh/id_rsa", &pem("\n"));
    let keys = ["home/.ssh/config", "home/.ssh/id_rsa"];
    machine.check(&machine.policy("home/.ssh", &[], &[]), &[], &keys.map(|it| (it, Refusal::Key)));
    machine.check(&machine.policy("home", &["home/.ssh"], &[]), &keys, &[]);
}

#[test]
fn software_in_dot_folders_leaves_without_what_lies_beside_it() {
    let software = [
        "home/.local/bin/tool",
        "home/.local/lib/python3/site-packages/a.py",
        "home/.local/share/pipx/black/bin/black",
        "home/.local/share/pipx/black/pyvenv.cfg",
        "home/.pyenv/shims/python",
        "home/.pyenv/versions/3.12/lib/os.py",
        "home/.conda/envs/bio/bin/samtools",
        "home/.conda/envs/bio/conda-meta/history",
        "home/.conda/envs/bio/opt/fastqc/x.jar",
        "home/.cargo/bin/rg",
        "home/bin/mine",
    ];
    let private =
        ["home/.local/share/keyrings/login", "home/.cargo/credentials.toml", "home/.conda/tokens"];
    let machine =
        Machine::with(&[&software[..], &private, &["home/share/photo", "work/a"]].concat());
    fs::set_permissions(machine.at(software[2]), fs::Permissions::from_mode(0o755)).unwrap();
    machine.link("home/.local/bin/black", software[2]);
    let path = [
        "home/.local/bin",
        "home/.pyenv/shims",
        "home/.conda/envs/bio/bin",
        "home/.cargo/bin",
        "home/bin",
    ];
    let policy = machine.policy("work", &[], &path);
    machine.check(&policy, &software, &private.map(|it| (it, Refusal::DotFile)));
    machine.check(&policy, &[], &[("home/share/photo", Refusal::Outside)]);
}

#[test]
fn system_settings_leave_only_if_everyone_can_read_them() {
    let policy = Policy { working_folder: "/".into(), ..Policy::default() };
    let check = |is_public| {
        policy.check_file("/etc/shadow".as_ref(), Facts { is_alias: false, is_public, head: b"" })
    };
    assert_eq!([check(true), check(false)], [Ok(()), Err(Refusal::Protected)]);
}
