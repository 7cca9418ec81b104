//! The files of the locales and the time zone that a job's variables name.

use super::Variables;
use std::path::{Path, PathBuf};

const LOCALES: &str = "/usr/lib/locale";
const MESSAGES: &str = "/usr/share/locale";
const ZONES: &str = "/usr/share/zoneinfo";

/// Those that exist, of the files and folders in which glibc would look.
pub fn named_by(env: &Variables) -> Vec<PathBuf> {
    let mut places = Vec::new();
    for locale in locales(env) {
        let folders = env.get("LOCPATH").into_iter().flat_map(|it| it.split(':')).chain([LOCALES]);
        let own =
            folders.flat_map(|folder| spellings(locale).map(|name| Path::new(folder).join(name)));
        let own = Vec::from_iter(own.filter(|it| it.join("LC_CTYPE").is_file()));
        places.extend(own.is_empty().then(|| Path::new(LOCALES).join("locale-archive")));
        places.extend(own);
    }
    let zones = Path::new(env.get("TZDIR").map_or(ZONES, String::as_str));
    places.extend(
        env.get("TZ").map(|it| zones.join(it.trim_start_matches(':'))).filter(|it| it.is_file()),
    );
    places.retain(|it| it.is_absolute() && it.exists());
    places
}

/// Whether one of the locales may have a character set that is not built into glibc.
pub fn need_converters(env: &Variables) -> bool {
    locales(env).any(|it| !spellings(it)[1].contains(".utf8"))
}

fn locales(env: &Variables) -> impl Iterator<Item = &str> {
    let named = env.iter().filter(|(name, _)| *name == "LANG" || name.starts_with("LC_"));
    named.map(|(_, locale)| locale.as_str()).filter(|it| !["", "C", "POSIX"].contains(it))
}

/// As it is given, with its character set in the normal form, and without that.
fn spellings(locale: &str) -> [String; 3] {
    let (rest, modifier) = locale.split_at(locale.find('@').unwrap_or(locale.len()));
    let (language, set) = rest.split_once('.').unwrap_or((rest, ""));
    let set = set.replace(|it: char| !it.is_ascii_alphanumeric(), "").to_ascii_lowercase();
    [locale.into(), format!("{language}.{set}{modifier}"), format!("{language}{modifier}")]
}

/// The folders in which glibc looks for those locales, and for messages in their languages.
pub fn probed_by(env: &Variables) -> Vec<PathBuf> {
    let languages = env.get("LANGUAGE").into_iter().flat_map(|it| it.split(':'));
    let names = locales(env).chain(languages).flat_map(|it| {
        spellings(it).into_iter().chain(it.split(['_', '.', '@']).next().map(String::from))
    });
    names
        .flat_map(|it| {
            [Path::new(LOCALES).join(&it), Path::new(MESSAGES).join(it).join("LC_MESSAGES")]
        })
        .collect()
}
