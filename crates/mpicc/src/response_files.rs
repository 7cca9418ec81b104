//! Reads the arguments that `@FILE` stands for, as gcc and the linker do.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};

/// What lies deeper is left for the compiler, which reports a file that names itself.
const DEEPEST: usize = 8;

pub fn expand(arguments: &[OsString]) -> Vec<OsString> {
    (0..DEEPEST).fold(arguments.to_vec(), |arguments, _| expand_once(arguments))
}

fn expand_once(arguments: Vec<OsString>) -> Vec<OsString> {
    let for_linker =
        |word: &OsStr| words_of(word).into_iter().flat_map(|it| ["-Xlinker".into(), it]);
    let (mut expanded, mut arguments) = (Vec::new(), arguments.into_iter());
    while let Some(argument) = arguments.next() {
        if let Some(list) =
            argument.as_bytes().strip_prefix(b"-Wl,").filter(|it| it.contains(&b'@'))
        {
            expanded
                .extend(list.split(|&it| it == b',').map(OsStr::from_bytes).flat_map(for_linker));
        } else if argument == "-Xlinker"
            && let Some(word) = arguments.next()
        {
            expanded.extend(for_linker(&word));
        } else {
            expanded.extend(words_of(&argument));
        }
    }
    expanded
}

/// The argument itself, unless it names a file that can be read.
fn words_of(argument: &OsStr) -> Vec<OsString> {
    let path = argument.as_bytes().strip_prefix(b"@").map(OsStr::from_bytes);
    let file = path.filter(|it| fs::metadata(it).is_ok_and(|it| it.is_file()));
    file.and_then(|it| fs::read(it).ok()).map_or_else(|| vec![argument.into()], |text| split(&text))
}

fn split(text: &[u8]) -> Vec<OsString> {
    let (mut words, mut word, mut quote) = (Vec::new(), None::<Vec<u8>>, None);
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        if quote.is_none() && byte.is_ascii_whitespace() {
            words.extend(word.take());
            continue;
        }
        let word = word.get_or_insert_default();
        match byte {
            b'\\' => word.extend(bytes.next()),
            _ if quote == Some(byte) => quote = None,
            b'"' | b'\'' if quote.is_none() => quote = Some(byte),
            _ => word.push(byte),
        }
    }
    words.into_iter().chain(word).map(OsString::from_vec).collect()
}

#[test]
fn quotes_and_backslashes_keep_a_word_together() {
    assert_eq!(split(b" a\\ b\n'c \"d' -De=\"f g\" ''"), ["a b", "c \"d", "-De=f g", ""]);
}
