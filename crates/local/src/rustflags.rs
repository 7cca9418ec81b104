//! Adds flags for the compiler to those that a project's cargo configuration has.
//!
//! Cargo uses `build.rustflags` only if no table under `target` applies and has any. So the flags are
//! added to `build` and to each such table that has some already, and cargo makes its usual choice.

use anyhow::Result;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};
use toml::{Table, Value};

/// The options with which cargo, run in `dir`, passes `flags` as well as the project's own.
pub fn options_to_add(dir: &Path, target: &str, flags: &[&str]) -> Result<Vec<String>> {
    let home = env::var_os("CARGO_HOME").map(PathBuf::from);
    let home = home.or_else(|| Some(env::home_dir()?.join(".cargo")));
    let dir = fs::canonicalize(dir)?;
    let folders = dir.ancestors().map(|it| it.join(".cargo")).chain(home);
    // Cargo itself says what is wrong with a file.
    let read = |folder: PathBuf| {
        let mut names = ["config", "config.toml"].into_iter();
        names.find_map(|name| fs::read_to_string(folder.join(name)).ok())?.parse().ok()
    };
    let mut tables = tables_with_flags(&Vec::from_iter(folders.filter_map(read)));
    let variable = format!("CARGO_TARGET_{}_RUSTFLAGS", target.to_uppercase().replace('-', "_"));
    if env::var_os(variable).is_some_and(|it| !it.is_empty()) {
        tables.entry(format!("target.{target:?}")).or_default();
    }
    tables.entry("build".into()).or_default();
    let option = |(table, text): (String, Option<String>)| {
        // Cargo joins lists, but a string replaces a string.
        let value = match text {
            Some(text) => Value::from(format!("{text} {}", flags.join(" "))),
            None => Value::from(flags.to_vec()),
        };
        format!("--config={table}.rustflags={value}")
    };
    Ok(tables.into_iter().map(option).collect())
}

/// The name of each table that has flags, with those flags if they are one string. The nearest file is first.
fn tables_with_flags(files: &[Table]) -> BTreeMap<String, Option<String>> {
    let mut tables = BTreeMap::new();
    for file in files {
        let targets = file.get("target").and_then(Value::as_table).into_iter().flatten();
        let targets = targets.map(|(name, table)| (format!("target.{name:?}"), table));
        for (name, table) in targets.chain(file.get("build").map(|it| ("build".into(), it))) {
            match table.get("rustflags") {
                Some(Value::String(text)) => _ = tables.entry(name).or_insert(Some(text.clone())),
                Some(Value::Array(list)) if !list.is_empty() => _ = tables.entry(name).or_default(),
                _ => {}
            }
        }
    }
    tables
}
