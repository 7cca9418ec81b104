//! Lets a script that was written for Slurm run as it is. `docs/SLURM.md` has the rules.
//!
//! Invariants: a flag wins over a directive. The script runs once, as under `sbatch`, however many tasks it asks for.
//! A directive that could change the answer is honoured or refused, and every other is named.

mod directives;
mod values;
mod words;

use crate::show;
use anyhow::{Context, Result, anyhow, ensure};
use directives::Directives;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, env, fmt::Display, fs::File, io::Read};
use tidewater_client::Launch;
use tidewater_model::{Array, image, workspace::OWN_SCRATCH};
use tidewater_worker::program::SLURM_JOB_VARIABLE;

/// Slurm takes no longer script.
const LONGEST_SCRIPT_BYTES: u64 = 4 << 20;
const LAUNCHERS: [&str; 3] = ["srun", "mpirun", "mpiexec"];
/// A job has its own values of these, and of all that begin with the two prefixes.
const OWN_VARIABLES: [&str; 8] =
    ["HOME", "HOSTNAME", "OLDPWD", "PATH", "PWD", "SHLVL", "TMPDIR", "_"];
const OWN_PREFIXES: [&str; 2] = ["SLURM_", "TIDEWATER_"];
/// With one task, `srun COMMAND` is the command. Bash takes this function from its environment.
/// It ends the whole script over an option that a variable gave it, since a pipeline would go on after an `exit`.
const SRUN: (&str, &str) = (
    "BASH_FUNC_srun%%",
    "() { if [[ $1 == -* ]]; then echo \"tidewater: srun takes no options here; remove $1\" >&2; kill -KILL $$; exit 125; fi; \"$@\"; }",
);

/// The flags whose defaults a script may change.
#[derive(Clone, Copy, Default)]
pub struct Given {
    pub ranks: bool,
    pub cpus: bool,
}

type Variables = BTreeMap<String, String>;

/// Completes a launch with what its script asks for, if it is one.
pub fn apply(launch: &mut Launch, given: Given) -> Result<()> {
    // Taking the snapshot says what is wrong with a program that cannot be read.
    let Ok(path) = launch.find_program() else { return Ok(()) };
    let Some(text) = read_script(&path) else { return Ok(()) };
    let name = launch.program.display().to_string();
    let notices = honour(&text, launch, given).with_context(|| format!("cannot run {name}"))?;
    notices.iter().for_each(|notice| show::note(format_args!("{name}: {notice}")));
    if text.contains("\n#SBATCH") && path.metadata()?.permissions().mode() & 0o100 == 0 {
        give_to_interpreter(launch, path, &text);
    }
    Ok(())
}

/// Slurm asks for no execute bit, so most of its scripts have none.
fn give_to_interpreter(launch: &mut Launch, path: PathBuf, text: &str) {
    let line = image::shebang(text.as_bytes());
    let Some((interpreter, argument)) = line.filter(|_| !text.contains("\r\n")) else { return };
    let command = argument.filter(|it| interpreter.ends_with("/env") && !it.contains(' '));
    launch.with.extend(command.map(PathBuf::from));
    launch
        .args
        .splice(..0, argument.map(String::from).into_iter().chain([path.display().to_string()]));
    launch.batch.label.get_or_insert(path.file_name().unwrap_or_default().to_string_lossy().into());
    launch.inputs.push(path);
    launch.program = interpreter.into();
}

/// On some systems `/bin/sh` is Bash too.
fn is_for_bash(text: &str) -> bool {
    let Some((interpreter, argument)) = image::shebang(text.as_bytes()) else { return false };
    let words = interpreter.split_whitespace().chain(argument.unwrap_or("").split_whitespace());
    let mut names = words.map(PathBuf::from).chain(Path::new(interpreter).canonicalize());
    names.any(|it| it.ends_with("bash"))
}

/// A script has no one encoding, and only its comments are likely to be other than ASCII.
fn read_script(path: &Path) -> Option<String> {
    let (mut file, mut bytes) =
        (File::open(Some(path).filter(|it| it.is_file())?).ok()?, vec![0; 2]);
    file.read_exact(&mut bytes).ok().filter(|()| bytes == b"#!")?;
    file.take(LONGEST_SCRIPT_BYTES).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into())
}

/// Returns what its user should be told.
fn honour(text: &str, launch: &mut Launch, given: Given) -> Result<Vec<String>> {
    let directives = Directives::parse(text).map_err(anyhow::Error::msg)?;
    let mut script = Script { text, directives, variables: Variables::new() };
    if !script.directives.is_empty() {
        script.ask_for_cpus(launch, given)?;
        script.ask_for_memory(launch)?;
        script.say_when(launch)?;
        script.describe_surroundings(launch)?;
    } else if given.cpus {
        script.set("SLURM_CPUS_PER_TASK", launch.cpus);
    }
    let Script { directives: Directives { others, late_lines, .. }, mut variables, .. } = script;
    variables.extend(launch.env.drain(..));
    launch.env.extend(variables);
    let ignored = (!others.is_empty()).then(|| format!("ignoring #SBATCH {}", others.join(", ")));
    let late = late_lines.first().map(|line| {
        format!(
            "ignoring #SBATCH from line {line} on, as Slurm does after a script's first command"
        )
    });
    Ok(ignored.into_iter().chain(late).collect())
}

struct Script<'a> {
    text: &'a str,
    directives: Directives,
    variables: Variables,
}

impl Script<'_> {
    fn value<T, E: Display>(
        &self,
        name: &str,
        read: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>> {
        let read = |it: &directives::Value| {
            read(&it.text).map_err(|why| anyhow!("line {}: --{name}={:?}: {why}", it.line, it.text))
        };
        self.directives.get(name).map(read).transpose()
    }

    fn set(&mut self, name: &str, value: impl ToString) {
        self.variables.insert(name.into(), value.to_string());
    }

    /// Its lines, without their comments.
    fn commands(&self) -> impl Iterator<Item = &str> {
        self.text.lines().map(words::without_comment)
    }

    fn uses(&self, command: &str) -> bool {
        let is_break = |it: char| !it.is_alphanumeric() && !"_-.".contains(it);
        self.commands().flat_map(|it| it.split(is_break)).any(|word| word == command)
    }

    /// `sbatch` passes on all of its user's variables. Some may be secrets, so a job gets those that its script names.
    fn pass_named_variables(&mut self) {
        let names = (words::variables(self.text).into_iter())
            .filter(|name| !OWN_VARIABLES.contains(&&name[..]))
            .filter(|name| !OWN_PREFIXES.iter().any(|it| name.starts_with(it)));
        let found = names.filter_map(|name| env::var(&name).ok().map(|it| (name, it)));
        let found = Vec::from_iter(found);
        self.variables.extend(found);
    }

    /// It gets the CPUs of all the tasks that Slurm would put on its own node.
    fn ask_for_cpus(&mut self, launch: &mut Launch, given: Given) -> Result<()> {
        let each = self.value("cpus-per-task", values::count)?;
        let nodes = self.value("nodes", values::nodes)?.unwrap_or(1);
        let on_each_node = self.value("ntasks-per-node", values::count)?;
        let all = self.value("ntasks", values::count)?;
        let all = all.unwrap_or(nodes.saturating_mul(on_each_node.unwrap_or(1)));
        let launcher = LAUNCHERS.into_iter().find(|it| self.uses(it));
        if let Some(launcher) = launcher.filter(|_| all > 1 && !given.ranks) {
            anyhow::bail!(
                "it starts {all} tasks with {launcher}, which a job cannot do; run its program itself, with \
                 `tidewater run -n {all} PROGRAM`"
            );
        }
        let here = on_each_node.unwrap_or(all.div_ceil(nodes)).min(all);
        let mut tasks = if given.ranks { 1 } else { here };
        if given.cpus {
            tasks = tasks.min(launch.cpus);
        } else {
            launch.cpus = tasks.saturating_mul(each.unwrap_or(1));
        }
        if each.is_some() || given.cpus {
            self.set("SLURM_CPUS_PER_TASK", launch.cpus / tasks);
        }
        for name in ["SLURM_NTASKS", "SLURM_NPROCS"] {
            self.set(name, launch.ranks.saturating_mul(tasks.into()));
        }
        self.set("SLURM_TASKS_PER_NODE", tasks);
        on_each_node.into_iter().for_each(|_| self.set("SLURM_NTASKS_PER_NODE", tasks));
        ["SLURM_CPUS_ON_NODE", "SLURM_JOB_CPUS_PER_NODE"]
            .iter()
            .for_each(|it| self.set(it, launch.cpus));
        ["SLURM_JOB_NUM_NODES", "SLURM_NNODES"].iter().for_each(|it| self.set(it, 1));
        if self.uses("srun") {
            let mut calls = self.commands().flat_map(|line| line.split("srun ").skip(1));
            let has_option = calls.any(|rest| rest.trim_start().starts_with('-'));
            drop(calls);
            ensure!(!has_option, "srun takes no options here; remove them");
            // Any other mention may be a test for it, or mere text.
            let is_surely_called = (self.commands().filter(|line| line.contains("srun")))
                .all(|line| line.trim_start().starts_with("srun "));
            ensure!(
                is_for_bash(self.text) || !is_surely_called,
                "srun works only in Bash here; remove it, or begin the script with #!/bin/bash"
            );
            self.set(SRUN.0, SRUN.1);
        }
        Ok(())
    }

    /// It is reserved and is no cap, since Slurm counts the pages that a job touches, and Tidewater all that it maps.
    fn ask_for_memory(&mut self, launch: &mut Launch) -> Result<()> {
        let (all, each) =
            (self.value("mem", values::memory)?, self.value("mem-per-cpu", values::memory)?);
        ensure!(all.is_none() || each.is_none(), "it has both --mem and --mem-per-cpu; remove one");
        let cpus = u64::from(launch.cpus);
        let Some(asked) = all.or(each.map(|it| it.saturating_mul(cpus))).filter(|&it| it > 0)
        else {
            self.directives.others.extend(all.or(each).map(|_| "--mem=0".into()));
            return Ok(());
        };
        let asked = asked.min(launch.memory_cap_bytes.unwrap_or(u64::MAX));
        let mib = *launch.batch.reserve_bytes.get_or_insert(asked) >> 20;
        match each {
            Some(_) => self.set("SLURM_MEM_PER_CPU", mib / cpus),
            None => self.set("SLURM_MEM_PER_NODE", mib),
        }
        Ok(())
    }

    fn say_when(&mut self, launch: &mut Launch) -> Result<()> {
        let batch = &mut launch.batch;
        batch.queue = true;
        if batch.time_limit_s.is_none() {
            batch.time_limit_s =
                self.value("time", values::time)?.flatten().map(|it| it.as_secs_f64());
        }
        if batch.after.is_empty() {
            batch.after = self.value("dependency", values::dependencies)?.unwrap_or_default();
        }
        if batch.array.is_none() {
            batch.array = self.value("array", |text| text.parse::<Array>().map(|_| text.into()))?;
        }
        let Some(array) = batch.array.as_deref().map(str::parse::<Array>).transpose()? else {
            return Ok(());
        };
        let [first, second, last] = [0, 1, array.count() - 1].map(|it| array.nth(it));
        self.set("SLURM_ARRAY_TASK_COUNT", array.count());
        self.set("SLURM_ARRAY_TASK_MIN", first.unwrap_or(0));
        self.set("SLURM_ARRAY_TASK_MAX", last.unwrap_or(0));
        self.set(
            "SLURM_ARRAY_TASK_STEP",
            second.zip(first).map_or(1, |(second, first)| second - first),
        );
        Ok(())
    }

    fn describe_surroundings(&mut self, launch: &mut Launch) -> Result<()> {
        let here = env::current_dir()?;
        self.value("chdir", |to| match Path::new(to).canonicalize().is_ok_and(|it| it == here) {
            true => Ok(()),
            false => Err("a job starts in the folder where it is submitted; `cd` there first"),
        })?;
        self.value("input", |_| Err::<(), _>("remove it, and give `run` the flag --stdin"))?;
        let label = &mut launch.batch.label;
        *label = label.take().or(self.directives.get("job-name").map(|it| it.text.clone()));
        let file_name = launch.program.file_name().unwrap_or_default().to_string_lossy();
        self.set("SLURM_JOB_NAME", label.as_deref().unwrap_or(&file_name));
        self.set("SLURM_SUBMIT_DIR", here.display());
        self.set(SLURM_JOB_VARIABLE, "");
        self.set("TMPDIR", if Path::new("/tmp").is_symlink() { "/tmp" } else { OWN_SCRATCH });
        let exported = self.directives.get("export").map(|it| it.text.clone()).unwrap_or_default();
        if exported.is_empty() || exported.split(',').any(|it| it.eq_ignore_ascii_case("ALL")) {
            self.pass_named_variables();
        }
        for item in exported.split_terminator(',') {
            match item.split_once('=') {
                Some((name, value)) => self.set(name, value),
                None if item.eq_ignore_ascii_case("ALL") => {
                    self.directives.others.push("--export=ALL".into())
                }
                None => env::var(item).into_iter().for_each(|value| self.set(item, value)),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn launch_of(lines: &str, flags: Launch, given: Given) -> Result<(Launch, Vec<String>)> {
        let mut launch = flags;
        let notices = honour(&format!("#!/bin/bash\n{lines}\nwork\n"), &mut launch, given)?;
        Ok((launch, notices))
    }

    fn plain(lines: &str) -> Result<(Launch, Vec<String>)> {
        launch_of(lines, Launch::new("job.sh"), Given::default())
    }

    fn variable<'a>(launch: &'a Launch, name: &str) -> Option<&'a str> {
        launch.env.iter().find(|it| it.0 == name).map(|it| it.1.as_str())
    }

    #[test]
    fn every_spelling_of_a_directive_gives_the_same_job() {
        let clean =
            plain("#SBATCH --cpus-per-task=4\n#SBATCH --mem=2G\n#SBATCH --job-name=a#b").unwrap().0;
        assert_eq!((clean.cpus, clean.batch.reserve_bytes), (4, Some(2 << 30)));
        for lines in [
            "#SBATCH -c4 --mem 2048 -J 'a#b'",
            "\n# Don't panic.\n  \n#SBATCH\t-c 9 # it's too many\n#SBATCH --cpus 4\t\n##SBATCH -c 7\n#SBATCH --mem=\"2gb\" -Ja#b",
            "#SBATCH -c 4\r\n\r\n#SBATCH --mem=2G \r\n#SBATCH --job-name a#b\r",
        ] {
            assert_eq!(plain(lines).unwrap(), (clean.clone(), Vec::new()), "{lines}");
        }
    }

    #[test]
    fn a_script_runs_once_with_the_cpus_of_all_its_tasks_and_flags_win() {
        let lines = "#SBATCH -N 2 -n 6 -c 2 --mem-per-cpu=1G -t 10 -a 1-9:2 -d afterok:ab:cd";
        let (launch, _) = plain(lines).unwrap();
        assert_eq!((launch.ranks, launch.cpus, launch.batch.reserve_bytes), (1, 6, Some(6 << 30)));
        assert_eq!(
            (launch.batch.time_limit_s, &launch.batch.after[..]),
            (Some(600.0), &["ab".into(), "cd".into()][..])
        );
        let names = [
            "SLURM_NTASKS",
            "SLURM_CPUS_PER_TASK",
            "SLURM_ARRAY_TASK_MAX",
            "SLURM_ARRAY_TASK_STEP",
        ];
        assert_eq!(names.map(|it| variable(&launch, it).unwrap()), ["3", "2", "9", "2"]);

        let mut flags =
            Launch { cpus: 1, memory_cap_bytes: Some(1 << 29), ..Launch::new("job.sh") };
        (flags.batch.array, flags.env) =
            (Some("7".into()), vec![("SLURM_NTASKS".into(), "x".into())]);
        let (launch, _) = launch_of(lines, flags, Given { cpus: true, ranks: false }).unwrap();
        assert_eq!((launch.cpus, launch.batch.reserve_bytes), (1, Some(1 << 29)));
        assert_eq!(names.map(|it| variable(&launch, it).unwrap()), ["x", "1", "7", "1"]);
    }

    #[test]
    fn a_launcher_in_a_comment_is_not_used() {
        for blank in [' ', '\t'] {
            plain(&format!("#SBATCH -n 4\n./solver{blank}# it once needed mpirun")).unwrap();
        }
    }

    #[test]
    fn srun_is_refused_where_it_would_not_be_found() {
        let run_by = |interpreter| {
            let text = format!("#!{interpreter}\n#SBATCH -c 1\nsrun seq 3 | sort\n");
            honour(&text, &mut Launch::new("job.sh"), Given::default())
        };
        for other in ["/bin/dash", "/usr/bin/env zsh"] {
            assert!(run_by(other).unwrap_err().to_string().contains("#!/bin/bash"));
        }
        for bash in ["/bin/bash -l", "/usr/bin/env bash", "/usr/bin/env -S bash -e"] {
            run_by(bash).unwrap();
        }
    }

    #[test]
    fn what_is_not_honoured_is_named_or_refused() {
        let (launch, notices) =
            plain("#SBATCH -p short --exclusive --time-min=5 -o x.out\ntrue\n#SBATCH -c 2")
                .unwrap();
        assert_eq!((launch.cpus, launch.batch.time_limit_s), (1, None));
        assert_eq!(notices[0], "ignoring #SBATCH -p, --exclusive, --time-min, -o");
        assert!(notices[1].contains("line 4"));
        for (lines, cause) in [
            ("#SBATCH -d afterany:ab", "afterok"),
            ("#SBATCH -n 4\ntime srun ./solver", "-n 4 PROGRAM"),
            ("#SBATCH \u{2013}-mem=4G", "U+2013"),
            ("#SBATCH --mem\u{a0}4G", "U+00A0"),
            ("#SBATCH --time=2h", "line 2"),
            ("#SBATCH -c", "needs a value"),
            ("#SBATCH -D /proc", "`cd` there"),
        ] {
            let error = plain(lines).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
