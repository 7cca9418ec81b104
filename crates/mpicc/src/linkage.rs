//! Takes a Makefile's own choice of linkage out of the arguments, since every program is a static PIE.

use std::ffi::OsString;

const COMPILER_OPTIONS: [&str; 10] = [
    "-static",
    "-no-pie",
    "-pie",
    "-fno-pie",
    "-fno-PIE",
    "-export-dynamic",
    "-shared-libgcc",
    // These end with the linker's `-Bdynamic`.
    "-static-libstdc++",
    "-static-libgfortran",
    "-static-libquadmath",
];

/// With any of these the linker makes a program that crashes before `main`. They may have one dash or two.
const LINKER_OPTIONS: [&str; 5] = ["Bdynamic", "dy", "call_shared", "export-dynamic", "E"];
const LINKER_OPTIONS_WITH_A_FOLDER: [&str; 2] = ["rpath", "R"];

pub fn overrule(arguments: &[OsString]) -> Vec<OsString> {
    let (mut kept, mut linker, mut arguments) = (Vec::new(), Linker::default(), arguments.iter());
    while let Some(argument) = arguments.next() {
        let text = argument.to_str().unwrap_or_default();
        if let Some(words) = text.strip_prefix("-Wl,") {
            let words = Vec::from_iter(words.split(',').filter(|word| linker.keeps(word)));
            kept.extend((!words.is_empty()).then(|| format!("-Wl,{}", words.join(",")).into()));
        } else if text == "-Xlinker"
            && let Some(word) = arguments.next()
        {
            if linker.keeps(&word.to_string_lossy()) {
                kept.extend([argument.clone(), word.clone()]);
            }
        } else if !COMPILER_OPTIONS.contains(&text) {
            kept.push(argument.clone());
        }
    }
    kept
}

/// Sees the linker's words in turn. An option and its value may come in different arguments.
#[derive(Default)]
struct Linker {
    is_at_folder: bool,
}

impl Linker {
    fn keeps(&mut self, word: &str) -> bool {
        if std::mem::take(&mut self.is_at_folder) {
            return false;
        }
        let Some(option) = word.strip_prefix("--").or(word.strip_prefix('-')) else { return true };
        self.is_at_folder = LINKER_OPTIONS_WITH_A_FOLDER.contains(&option);
        let has_folder = option.starts_with("rpath=") || option.starts_with('R');
        !(self.is_at_folder || has_folder || LINKER_OPTIONS.contains(&option))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_options_for_dynamic_linking_are_taken_out() {
        let words = |text: &str| Vec::from_iter(text.split(' ').map(OsString::from));
        let given = "a.c -static -Wl,-rpath,/a,-z,now -Wl,-rpath -Wl,/b -Xlinker -R -Xlinker /c \
            -Wl,--rpath=/d,-R../lib -Wl,-Bstatic -lm -Wl,-Bdynamic -Xlinker -s -Wl,-rpath-link,/e -E";
        let kept = "a.c -Wl,-z,now -Wl,-Bstatic -lm -Xlinker -s -Wl,-rpath-link,/e -E";
        assert_eq!(overrule(&words(given)), words(kept));
    }
}
