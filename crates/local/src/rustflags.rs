//! Adds flags for the compiler to those that a project's cargo configuration has.
//!
//! Cargo uses `build.rustflags` only if no table under `target` applies and has any. So the flags are
//! added to `build` and to each such table that has some already, and cargo makes its usual choice.

use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs};
use toml::{Table, Value};

/// Cargo itself reports files that include one another.
const DEEPEST_INCLUDE: usize = 12;

/// What to put after `options`, so that cargo, run in `dir`, passes `flags` as well as the project's own.
pub fn options_to_add(
    dir: &Path,
    options: &[&str],
    target: &str,
    flags: &[&str],
) -> Result<Vec<String>> {
    let given = flags_by_table(&configuration(dir, options)?);
    let with_flags = given.iter().filter(|(_, own)| has_flags(own));
    let mut tables = BTreeSet::from_iter(with_flags.map(|(table, _)| table.clone()));
    let variable = format!("CARGO_TARGET_{}_RUSTFLAGS", target.to_uppercase().replace('-', "_"));
    if env::var(variable).is_ok_and(|own| has_flags(&own.into())) {
        tables.insert(format!("target.{target:?}"));
    }
    tables.insert("build".into());
    let option = |table: String| {
        // Cargo joins lists, but a string replaces a string.
        let value = match given.get(&table) {
            Some(Value::String(text)) => Value::from(format!("{text} {}", flags.join(" "))),
            _ => Value::from(flags.to_vec()),
        };
        format!("--config={table}.rustflags={value}")
    };
    Ok(tables.into_iter().map(option).collect())
}

/// Each `--config` among `options`, and each file that cargo reads, with the one that prevails first.
/// What cannot be read is left out, since cargo itself says what is wrong with it.
fn configuration(dir: &Path, options: &[&str]) -> Result<Vec<Table>> {
    let dir = fs::canonicalize(dir)?;
    let settings = (0..options.len()).rev().filter_map(|at| match options[at] {
        "--config" => options.get(at + 1).copied(),
        option => option.strip_prefix("--config="),
    });
    let settings = settings.flat_map(|it| match dir.join(it) {
        file if file.is_file() => from_file(&file, 0),
        _ => with_included(it, &dir, 0),
    });

    let home = env::var_os("CARGO_HOME").map(PathBuf::from);
    let home = home.or_else(|| Some(env::home_dir()?.join(".cargo")));
    let files = dir.ancestors().map(|it| it.join(".cargo")).chain(home).filter_map(|folder| {
        ["config", "config.toml"].into_iter().map(|name| folder.join(name)).find(|it| it.is_file())
    });
    Ok(settings.chain(files.flat_map(|it| from_file(&it, 0))).collect())
}

fn from_file(path: &Path, depth: usize) -> Vec<Table> {
    with_included(&fs::read_to_string(path).unwrap_or_default(), &path.with_file_name(""), depth)
}

/// A file prevails over those that it includes, and a later one of those over an earlier.
fn with_included(text: &str, folder: &Path, depth: usize) -> Vec<Table> {
    let table: Table = text.parse().unwrap_or_default();
    let listed = table.get("include").and_then(Value::as_array).filter(|_| depth < DEEPEST_INCLUDE);
    let paths =
        listed.into_iter().flatten().rev().filter_map(|it| it.get("path").unwrap_or(it).as_str());
    let mut tables = Vec::from_iter(paths.flat_map(|it| from_file(&folder.join(it), depth + 1)));
    tables.insert(0, table);
    tables
}

/// The `rustflags` of each table that sets them, merged as cargo does it.
fn flags_by_table(configuration: &[Table]) -> BTreeMap<String, Value> {
    let mut merged = BTreeMap::new();
    for file in configuration.iter().rev() {
        let targets = file.get("target").and_then(Value::as_table).into_iter().flatten();
        let targets = targets.map(|(name, table)| (format!("target.{name:?}"), table));
        for (name, table) in targets.chain(file.get("build").map(|it| ("build".into(), it))) {
            match (merged.get_mut(&name), table.get("rustflags").cloned()) {
                (Some(Value::Array(list)), Some(Value::Array(more))) => list.extend(more),
                (_, Some(flags)) => _ = merged.insert(name, flags),
                (_, None) => {}
            }
        }
    }
    merged
}

fn has_flags(rustflags: &Value) -> bool {
    match rustflags {
        Value::String(text) => !text.trim().is_empty(),
        Value::Array(list) => !list.is_empty(),
        _ => false,
    }
}
