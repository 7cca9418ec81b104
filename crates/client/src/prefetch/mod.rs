//! Guesses which of this machine's files a job will need, so that they can be sent with it.
//!
//! Invariant: a guess decides only when a file is sent. A job that needs another asks for it, or fails and names it.

mod builder;
mod commands;
mod executable;
mod libraries;
mod locales;
mod python;
mod tree;

pub use commands::Commands;

use crate::late::Needs;
use crate::sharing::Policy;
use crate::{Error, Launch};
use builder::Builder;
use executable::Executable;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs, mem};
use tidewater_model::image::{CODE, Manifest, is_code};
use tidewater_model::workspace::LoneProgram;
use tree::Tree;
pub use tree::text;

const LIBRARY_PATH: &str = "LD_LIBRARY_PATH";
/// What `system` and `popen` execute.
const SHELL: &str = "/bin/sh";
/// Every job has its user's values of these.
const USER_VARIABLES: [&str; 3] = ["HOME", "LOGNAME", "USER"];
/// Installed software also has these, and those of the locale. Any other may hold a secret, and so needs `--env`.
const SOFTWARE_VARIABLES: [&str; 22] = [
    "CLASSPATH",
    "CONDA_DEFAULT_ENV",
    "CONDA_PREFIX",
    "JAVA_HOME",
    "JAVA_LD_LIBRARY_PATH",
    "LANG",
    "LANGUAGE",
    LIBRARY_PATH,
    "LOCPATH",
    "PERL5LIB",
    "PYTHONHOME",
    "PYTHONNOUSERSITE",
    "PYTHONPATH",
    "PYTHONSAFEPATH",
    "PYTHONUSERBASE",
    "R_HOME",
    "R_LIBS",
    "R_LIBS_SITE",
    "R_LIBS_USER",
    "TZ",
    "TZDIR",
    "VIRTUAL_ENV",
];
/// The C library and its like read these unasked. Of a folder, only the names are sent.
const SETTINGS: [&str; 15] = [
    "/etc/gai.conf",
    "/etc/host.conf",
    "/etc/ld.so.preload",
    "/etc/localtime",
    "/etc/selinux/config",
    "/etc/timezone",
    "/home",
    "/opt",
    "/usr/share",
    "/usr/lib/locale",
    "/usr/lib/ssl/certs",
    "/usr/local/lib",
    "/usr/share/locale/locale.alias",
    "/usr/share/zoneinfo/UTC",
    "/usr/share/zoneinfo/posixrules",
];
/// Programs look there for settings and caches of their own. A detached job cannot ask, so it is told their names.
const HOME_FOLDERS: [&str; 3] = [".cache", ".config", ".local/share"];
/// Even hashing makes OpenSSL read its settings there, which may include one another.
const OPENSSL_FOLDERS: [&str; 3] = ["/etc/pki/tls", "/etc/ssl", "/usr/lib/ssl"];
/// A file that an argument names is sent ahead if it is no larger.
const LARGEST_ARGUMENT_BYTES: u64 = 1 << 20;

type Variables = BTreeMap<String, String>;
/// Paths on this machine, by the names of the inputs that they become.
pub type Files = BTreeMap<String, PathBuf>;

pub struct Prefetch {
    /// The ELF file that the job begins in.
    pub program: PathBuf,
    /// What its threads execute. A static PIE that is alone needs none.
    pub manifest: Option<Manifest>,
    /// Where that PIE lies, if the job has a workspace.
    pub lone_program: Option<LoneProgram>,
    /// The code of each folder of software, and its data. They do not depend on the job's program.
    pub folders: Vec<Files>,
    pub others: Files,
    pub inputs: Files,
    /// Where the links in input folders lead.
    pub linked_inputs: BTreeSet<PathBuf>,
    /// The folders that the job looks into to reach all those.
    pub listed: BTreeSet<PathBuf>,
    /// It may execute a program that is linked at fixed addresses.
    pub has_fixed_programs: bool,
    pub env: Vec<(String, String)>,
    /// It allows all that is here.
    pub policy: Policy,
}

impl Prefetch {
    pub fn gather(launch: &Launch) -> Result<Self, Error> {
        let workspace = launch.workspace.as_ref();
        let inputs = launch.inputs.iter().filter(|it| workspace.is_some() && !launch.is_stdin(it));
        let inputs = inputs.map(|it| absolute(it)).collect::<Result<Vec<_>, _>>()?;
        let images = launch.images.iter().map(|it| absolute(it)).collect::<Result<Vec<_>, _>>()?;
        // Without a workspace, no folder is the job's by right.
        let here = workspace.map_or("/dev/null".as_ref(), |it| it.folder.as_path());
        let mut named = [&inputs[..], &images].concat();
        let mut builder = Builder::new(launch, Tree::new(Policy::gather(here, &named, &[])))?;
        let command = builder.commands.find(&launch.program)?;
        let is_alone = launch.with.is_empty()
            && images.is_empty()
            // The cluster says what is wrong with a file that is no program.
            && matches!(Executable::read(&command)?, Executable::Static { is_fixed: false } | Executable::Other);
        executable::check_text(&command)?;
        let mut env = variables(launch, is_alone);
        let (mut program, mut manifest, mut folders) = (command.clone(), None, Vec::new());
        let command = absolute(&command)?;
        let is_by_name = commands::is_bare(&launch.program);
        let first_argument = if is_by_name { &launch.program } else { &command };
        let mut lone_program = None;
        if !is_alone {
            folders = builder.add_folders(&images)?;
            for name in &launch.with {
                let path = absolute(&builder.commands.find(name)?)?;
                builder.add_command(&path, 0)?;
                named.push(path);
            }
            program = builder.add_command(&command, 0)?;
            builder.allow_for_children(launch, &program);
            folders.extend(add_runtimes(&mut builder, launch, &mut env)?);
            manifest = Some(Manifest {
                command: text(&command)?.into(),
                first_argument: text(first_argument)?.into(),
                libraries: builder.libraries as u32,
                ..Manifest::default()
            });
            named.push(command);
        } else if workspace.is_some()
            && let Ok(real) = command.canonicalize()
            && let (Some(first_argument), Some(path)) = (first_argument.to_str(), real.to_str())
        {
            lone_program =
                Some(LoneProgram { first_argument: first_argument.into(), path: path.into() });
            builder.tree.probe(&command);
            named.push(command);
        }
        folders.extend(builder.add_all(locales::named_by(&env))?);
        if workspace.is_some() || !is_alone {
            builder.commands.set_path(&mut env)?;
        }
        let Builder { mut tree, executables, mut has_fixed_programs, .. } = builder;
        // A shell shows the way by which its user came to the working folder, links and all.
        if let Ok(way) = env::var("PWD")
            && !is_alone
            && Path::new(&way).is_absolute()
            && fs::canonicalize(&way).is_ok_and(|it| it == here)
        {
            tree.probe(way.as_ref());
            env.entry("PWD".into()).or_insert(way);
        }
        if !is_alone {
            let paths = ["PATH", LIBRARY_PATH].into_iter().filter_map(|name| env.get(name));
            paths.flat_map(env::split_paths).flat_map(path::absolute).for_each(|it| tree.list(&it));
        }
        if workspace.is_some() || !is_alone {
            locales::probed_by(&env).iter().for_each(|it| tree.list(it));
            tree.add_if_present("/etc/localtime".as_ref());
            env.get("HOME").into_iter().flat_map(path::absolute).for_each(|it| tree.list(&it));
        }
        if let Some(home) = env.get("HOME").filter(|_| !is_alone && !launch.batch.attached) {
            HOME_FOLDERS
                .iter()
                .flat_map(|it| path::absolute(Path::new(home).join(it)))
                .for_each(|it| tree.list(&it));
        }
        for want in workspace.and_then(|it| it.needs(launch)).iter().flat_map(Needs::load) {
            let path = Path::new(want.path());
            has_fixed_programs |= !is_alone && Executable::read(path).is_ok_and(|it| it.is_fixed());
            tree.add_if_present(path);
        }
        let mut others = mem::take(&mut tree.files);
        add_inputs(
            &mut tree,
            &inputs,
            workspace.map_or(&[], |_| &launch.args),
            launch.batch.attached,
        )?;

        let Tree { files: mut inputs, listed, roots, linked_inputs, .. } = tree;
        let mut policy = Policy::gather(here, &named, &Vec::from_iter(executables));
        // A program's libraries and modules are its own, wherever they were installed.
        let code = BTreeSet::from_iter(others.iter().filter(|it| is_code(it.0)).map(|it| it.1));
        let own = roots.into_iter().filter(|it| code.contains(it) || !policy.is_private(it));
        policy.allow(Vec::from_iter(own));
        let all = folders.iter().chain([&others, &inputs]).flat_map(Files::values);
        let refused = policy.refused(&Vec::from_iter(all));
        for files in folders.iter_mut().chain([&mut others, &mut inputs]) {
            files.retain(|_, path| !refused.contains(path));
        }
        let env = Vec::from_iter(env);
        Ok(Self {
            program,
            manifest,
            lone_program,
            folders,
            others,
            inputs,
            linked_inputs,
            listed,
            has_fixed_programs,
            env,
            policy,
        })
    }

    /// Whether it is one of the job's executables and libraries.
    pub fn is_code(&self, file: &Path) -> bool {
        self.others.contains_key(&format!("{CODE}{}", file.display()))
    }
}

fn variables(launch: &Launch, is_alone: bool) -> Variables {
    let is_passed = |name: &str| {
        let is_of_software = SOFTWARE_VARIABLES.contains(&name) || name.starts_with("LC_");
        launch.workspace.is_some()
            && (USER_VARIABLES.contains(&name) || is_of_software && !is_alone)
            || name == LIBRARY_PATH && !is_alone
    };
    let own = env::vars_os().filter_map(|(name, value)| {
        Some((name.into_string().ok().filter(|it| is_passed(it))?, value.into_string().ok()?))
    });
    own.chain(launch.env.clone()).collect()
}

/// Adds what the C library, Perl and Python look for as they run. Returns what whole folders add.
fn add_runtimes(
    builder: &mut Builder,
    launch: &Launch,
    env: &mut Variables,
) -> Result<Vec<Files>, Error> {
    let mut data = Vec::new();
    if !builder.libc_folders.is_empty() && Path::new(SHELL).is_file() {
        builder.add_executable(SHELL.as_ref(), 0)?;
    }
    SETTINGS.iter().for_each(|path| builder.tree.add_if_present(path.as_ref()));
    let of_openssl = OPENSSL_FOLDERS.iter().flat_map(|it| contents(it.as_ref()));
    let of_openssl = of_openssl.filter(|it| it.extension().is_some_and(|it| it == "cnf"));
    of_openssl.for_each(|path| builder.tree.add_if_present(&path));
    let converts =
        locales::need_converters(env) || builder.executables.iter().any(|it| it.ends_with("iconv"));
    for folder in builder.libc_folders.iter().map(|it| it.join("gconv")).filter(|it| it.is_dir()) {
        builder.tree.add_if_present(&folder.join("gconv-modules.cache"));
        data.extend(converts.then_some(folder));
    }
    builder
        .executables
        .iter()
        .flat_map(|it| perls_folders(it))
        .for_each(|it| builder.tree.list(&it));
    for needs in python::needs(&builder.executables, launch)? {
        data.extend(needs.shipped.iter().flat_map(path::absolute));
        needs
            .probed
            .iter()
            .flat_map(path::absolute)
            .for_each(|it| builder.tree.add_if_present(&it));
        // Python asks for this locale if it is given none.
        data.extend(locales::named_by(&[("LANG".into(), "C.UTF-8".into())].into()));
        // Each thread would deliver its own compiled copies of its user's modules.
        env.entry("PYTHONDONTWRITEBYTECODE".into()).or_insert_with(|| "1".into());
    }
    builder.tree.skips_packages = true;
    let folders = builder.add_all(data)?;
    builder.tree.skips_packages = false;
    builder.add_inherited_libraries().and(Ok(folders))
}

/// Where it looks for modules, if it is a Perl.
fn perls_folders(executable: &Path) -> Vec<PathBuf> {
    let mut perl = Command::new(executable);
    perl.env_remove("PERL5OPT").args(["-e", "print join ':', @INC"]).stdin(Stdio::null());
    let printed = executable.ends_with("perl").then(|| perl.output().ok()).flatten();
    let list = printed.and_then(|it| String::from_utf8(it.stdout).ok()).unwrap_or_default();
    env::split_paths(&list).filter(|it| it.is_absolute()).collect()
}

fn add_inputs(
    tree: &mut Tree,
    inputs: &[PathBuf],
    args: &[String],
    is_attached: bool,
) -> Result<(), Error> {
    tree.takes_inputs = true;
    for path in inputs {
        if path.is_dir() {
            tree.add_folder(path)?;
        } else {
            crate::pack::ordinary_file_bytes(path)?;
            fs::File::open(path).map_err(Error::file(path))?;
            tree.add(path)?;
        }
    }
    // A detached job cannot ask for the log that it adds to.
    let appended =
        args.iter().flat_map(|it| it.split(">>").skip(1).chain(it.split("tee -a ").skip(1)));
    let appended = appended.filter(|_| !is_attached).filter_map(|rest| {
        rest.split([' ', '\t', '\n', ';', ')', '|', '&', '"', '\'']).find(|it| !it.is_empty())
    });
    for path in args.iter().map(String::as_str).chain(appended).flat_map(path::absolute) {
        if path.metadata().is_ok_and(|it| it.is_file() && it.len() <= LARGEST_ARGUMENT_BYTES) {
            tree.add_if_present(&path);
        }
    }
    Ok(())
}

/// Nothing, if it cannot be listed.
fn contents(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn absolute(path: &Path) -> Result<PathBuf, Error> {
    path::absolute(path).map_err(Error::file(path))
}
