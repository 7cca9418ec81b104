//! Finds the comments and the variables in a shell script, without parsing it.
//!
//! A variable that is missed is empty in the job, and one too many does no harm to the answer. So in doubt a word is a variable.

use super::directives::is_blank_or_comment;
use std::collections::BTreeSet;

/// Between these, a variable needs no `$` of its own.
const BRACKETS: [(&str, char, char); 4] =
    [("((", '(', ')'), ("$[", '[', ']'), ("${", '{', '}'), ("[[", '[', ']')];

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
    let mut marks = line.match_indices(" #").map(|(at, _)| &line[..at]);
    marks.find(|it| !has_open_quote(it)).unwrap_or(line)
}

/// What has begun, and has yet to end.
#[derive(Clone, Copy, PartialEq)]
enum Open {
    /// `'`, in which only its end is special.
    Single,
    /// `$'` or a backquote, with the letter that ends it unless it is escaped.
    Until(char),
    Double,
    /// `${`
    Brace,
    /// `$(`, or a `(` inside it.
    Command,
}

/// The script without its comments. From any point at which it cannot tell a comment from text, it drops no more.
fn without_comments(mut rest: &str) -> String {
    let (mut code, mut open, mut documents) = (String::new(), Vec::new(), Vec::new());
    let mut begins_word = true;
    while let Some(letter) = rest.chars().next() {
        let (mut len, after) = (letter.len_utf8(), &rest[letter.len_utf8()..]);
        let inside = open.last().copied();
        let is_code = matches!(inside, None | Some(Open::Command));
        match (inside, letter) {
            (Some(Open::Single), '\'') => _ = open.pop(),
            (Some(Open::Single), _) => {}
            (_, '\\') => len += after.chars().next().map_or(0, char::len_utf8),
            (Some(Open::Until(end)), _) => _ = open.pop_if(|_| letter == end),
            (Some(Open::Double), '"') | (Some(Open::Brace), '}') | (Some(Open::Command), ')') => {
                open.pop();
            }
            (_, '"') => open.push(Open::Double),
            (_, '`') => open.push(Open::Until('`')),
            (_, '$') => {
                let begun = match after.chars().next() {
                    Some('(') => Some(Open::Command),
                    Some('{') => Some(Open::Brace),
                    Some('\'') if is_code => Some(Open::Until('\'')),
                    _ => None,
                };
                len += usize::from(begun.is_some() || after.starts_with('$'));
                open.extend(begun);
            }
            (Some(Open::Double), _) => {}
            // Shells differ over this quote, and the patterns of a `case` have brackets that close nothing.
            (Some(Open::Brace), '\'') if open.contains(&Open::Double) => break,
            (Some(Open::Command), 'c') if begins_word && rest.starts_with("case ") => break,
            (_, '\'') => open.push(Open::Single),
            (Some(Open::Brace), _) => {}
            (Some(Open::Command), '(') => open.push(Open::Command),
            (_, '#') if begins_word => {
                rest = &rest[rest.find('\n').unwrap_or(rest.len())..];
                continue;
            }
            (_, '<') if after.starts_with("<<") => len = 3,
            (_, '<') if after.starts_with('<') => documents.push(end_of_document(&after[1..])),
            (_, '\n') => {
                documents.drain(..).for_each(|end| len += document_len(&rest[len..], &end));
            }
            _ => {}
        }
        if !rest.starts_with("\\\n") {
            begins_word = is_code && " \t\n;".contains(letter) || rest.starts_with("$(");
        }
        code += &rest[..len];
        rest = &rest[len..];
    }
    code + rest
}

/// The line that ends a here-document, from what follows its `<<`.
fn end_of_document(text: &str) -> String {
    let word = text.strip_prefix('-').unwrap_or(text).trim_start_matches([' ', '\t']);
    let ends = word.match_indices([' ', '\t', '\n', ';', '&', '|', '<', '>', ')']);
    let word = ends.map(|(at, _)| &word[..at]).find(|it| !has_open_quote(it)).unwrap_or(word);
    word.replace(['\'', '"', '\\'], "")
}

/// All of the text, if no line is the end.
fn document_len(text: &str, end: &str) -> usize {
    let mut len = 0;
    let mut lines = text.split_inclusive('\n').inspect(|line| len += line.len());
    lines.find(|line| line.trim_start_matches('\t').strip_suffix('\n') == Some(end));
    len
}

/// The names of all that the script may read.
pub fn variables(script: &str) -> BTreeSet<String> {
    let text = without_comments(script);
    let is_break = |it: char| !it.is_ascii_alphanumeric() && it != '_';
    let plain = text.split('$').skip(1).filter_map(|it| it.split(is_break).next());
    let sums = text.lines().filter_map(|it| {
        Some(it.split_once("let ").filter(|it| !it.0.ends_with(char::is_alphanumeric))?.1)
    });
    let bare = BRACKETS.into_iter().flat_map(|it| between(&text, it)).chain(sums);
    let names = plain.chain(bare.flat_map(|it| it.split(is_break)));
    names.filter(|it| !it.is_empty()).map(String::from).collect()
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
        "[[ X -gt 1 ]]",
        "echo ${A:- # $X}",
        "echo a\\ #$X a#$Y",
        "echo a\\\n#$X",
        "echo $(date)#$X",
        "echo \"`echo \"a # $X\"`\"",
        "echo $'it\\'s' ' # '$X",
        "echo \"$(case a in a) echo \"b # $X\";; esac)\"",
        "cat <<A <<-'B C'\nA\nB\n# $X\n\tB C",
    ] {
        assert!(variables(script).contains("X"), "{script}");
    }
    for script in [
        "# it's $X\n  # $X",
        "echo 'a' # $X",
        "echo $((1)) X ${Y} X $XY",
        "echo ${A} # $X",
        "echo \"$(basename \"${A}\")\" `date` $# ${#A}\t# ${X}",
        "printf 'a\\n' \\\n  b;# $X",
        "cat <<-'END' # $X\n\tit's\n\tEND\n# $X",
        "echo \"a\nb\" <<< $A # $X\n# $X",
        "a=$(\n  # it's $X\n  date\n) # $X",
    ] {
        assert!(!variables(script).contains("X"), "{script}");
    }
}
