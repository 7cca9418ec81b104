//! Finds the comments and the variables in a shell script, without parsing it.
//!
//! A variable that is missed is empty in the job, and one too many does no harm to the answer. So in doubt a word is a variable.

use super::directives::is_blank_or_comment;
use std::collections::BTreeSet;

/// Between these, a variable needs no `$` of its own.
const BRACKETS: [(&str, char, char); 4] =
    [("((", '(', ')'), ("$[", '[', ']'), ("${", '{', '}'), ("[[", '[', ']')];

fn is_break(letter: char) -> bool {
    !letter.is_ascii_alphanumeric() && letter != '_'
}

fn has_open_quote(text: &str) -> bool {
    let (mut open, mut letters) = (None, text.chars());
    while let Some(letter) = letters.next() {
        match (open, letter) {
            (None | Some('"'), '\\') => _ = letters.next(),
            (None, '"' | '\'') => open = Some(letter),
            _ if open == Some(letter) => open = None,
            _ => {}
        }
    }
    open.is_some()
}

/// For a line that begins outside any string.
pub fn without_comment(line: &str) -> &str {
    if is_blank_or_comment(line) {
        return "";
    }
    let mut marks =
        line.match_indices('#').filter_map(|(at, _)| line[..at].strip_suffix([' ', '\t']));
    marks.find(|it| !has_open_quote(it)).unwrap_or(line)
}

/// Whether a `#` after this code may lie in one. A plain `${NAME}` is no more than `$NAME`.
fn has_open_substitution(code: &str) -> bool {
    let is_plain = |rest: &str| {
        rest.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || it == '_').starts_with('}')
    };
    code.contains("$(")
        || code.contains("${")
            && (code.contains(['(', '`']) || !code.split("${").skip(1).all(is_plain))
}

/// The names of all that the script may read.
pub fn variables(script: &str) -> BTreeSet<String> {
    // After a here-document or a string of several lines has begun, a `#` may be text.
    let mut is_plain = true;
    let code = Vec::from_iter(script.lines().map(|line| {
        let code = without_comment(line);
        let is_sure = is_plain && !has_open_substitution(code) && !code.contains('\\');
        is_plain &= !code.contains("<<") && !has_open_quote(code);
        if is_sure { code } else { line }
    }));
    let text = code.join("\n");
    let plain = text.split('$').skip(1).filter_map(|it| it.split(is_break).next());
    let sums = code.iter().filter_map(|it| {
        Some(it.split_once("let ").filter(|it| !it.0.ends_with(char::is_alphanumeric))?.1)
    });
    let sums = sums.chain(code.iter().flat_map(|it| assigned_indices(it)));
    let sums = sums.chain(integers(&text).into_iter().flat_map(|it| assigned_values(&text, it)));
    let bare = BRACKETS.into_iter().flat_map(|it| between(&text, it)).chain(sums);
    let names = plain.chain(bare.flat_map(|it| it.split(is_break)));
    names.filter(|it| !it.is_empty()).map(String::from).collect()
}

fn after_equals(text: &str) -> Option<&str> {
    text.strip_prefix('=').or(text.strip_prefix("+=")).filter(|it| !it.starts_with('='))
}

/// The `I` of each `row[I]=`. One in quotes is a key, and no sum.
fn assigned_indices(line: &str) -> impl Iterator<Item = &str> {
    let ends = line.match_indices(']').filter(|(at, _)| after_equals(&line[at + 1..]).is_some());
    let indices = ends.filter_map(|(end, _)| {
        let mut depth = 1;
        let start = line[..end].rfind(|it| {
            depth += i32::from(it == ']') - i32::from(it == '[');
            depth == 0
        })?;
        Some(&line[start..end])
    });
    indices.filter(|it| !it.contains(['"', '\'']))
}

/// The names that are declared with `-i`. Whatever is assigned to one of them is a sum.
fn integers(text: &str) -> BTreeSet<&str> {
    let names = text.split(['\n', ';', '&', '|']).flat_map(|command| {
        let words = command.split_whitespace();
        let words = words.skip_while(|it| !["declare", "local", "typeset"].contains(it)).skip(1);
        let has_flag =
            words.clone().take_while(|it| it.starts_with('-')).any(|it| it.contains('i'));
        words.filter(move |_| has_flag).filter_map(|it| it.split(is_break).next())
    });
    names.filter(|it| !it.is_empty()).collect()
}

/// The word after each `name=`.
fn assigned_values<'a>(text: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    let before = text.match_indices(name).map(|(at, _)| &text[..at]);
    before.filter(|it| it.chars().next_back().is_none_or(is_break)).filter_map(|before| {
        let rest = after_equals(&text[before.len() + name.len()..])?;
        match rest.strip_prefix(['"', '\'']) {
            Some(quoted) => quoted.split(['"', '\'', '\n']).next(),
            None => rest.split([' ', '\t', '\n', ';', '&', '|']).next(),
        }
    })
}

/// Each stretch from a `start` to the bracket that closes it.
fn between<'a>(mut text: &'a str, (start, open, close): (&str, char, char)) -> Vec<&'a str> {
    let mut all = Vec::new();
    while let Some(at) = text.find(start) {
        let mut depth = 0;
        let end = text[at..].find(|it| {
            depth += i32::from(it == open) - i32::from(it == close);
            it == close && depth == 0
        });
        let (inside, rest) = text[at..].split_at(end.unwrap_or(text.len() - at));
        all.push(inside);
        text = rest;
    }
    all
}

#[test]
fn a_variable_is_found_wherever_the_shell_reads_it() {
    for script in [
        "echo \"run #1 of $X\"",
        "echo \"it's #1\" $X # why",
        "echo \"$(echo \"a # $X\")\"",
        "cat <<END\n#define X $X\nEND",
        "echo \"a\n# $X\"",
        "echo $(( (1 + 2) *\n X ))",
        "for ((i = 0; i < X; i++))",
        "echo ${all[X]}",
        "echo ${all:0:X}",
        "echo ${#X}",
        "let y=X+1",
        "row[X]=a",
        "row[X + all[1]]+=a",
        "row=([X]=a)",
        "declare -i n=X+1",
        "f() { local -r -i m=1 n='1 + X'; }",
        "typeset -gi n\nn+=X",
        "[[ X -gt 1 ]]",
        "echo ${A} ${B:- # $X}",
        "echo \"${A} `echo \"run #$X\"`\"",
        "echo \"$(echo \"1) run #$X\")\"",
        "[[ a =~ (${A} #$X) ]]",
        "echo \"$(case a in a) echo \"b # $X\";; esac)\"",
    ] {
        assert!(variables(script).contains("X"), "{script}");
    }
    for script in [
        "# it's $X\n  # $X",
        "echo 'a' # $X",
        "echo ${A} ${B_1} # $X",
        "echo $((1)) X ${Y} X $XY",
        "row[1]=X; ls [X] # row[X]=a",
        "keys['X']=a",
        "declare -i n=1; echo X; an=X; n=2 run X",
        "declare -r n=X",
    ] {
        assert!(!variables(script).contains("X"), "{script}");
    }
}
