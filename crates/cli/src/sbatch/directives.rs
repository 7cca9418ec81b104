//! Splits a script's `#SBATCH` lines into options, as Slurm's `sbatch` does.

/// The options that mean something here, each with its short form. All take a value.
const KNOWN: [(&str, Option<char>); 13] = [
    ("array", Some('a')),
    ("chdir", Some('D')),
    ("cpus-per-task", Some('c')),
    ("dependency", Some('d')),
    ("export", None),
    ("input", Some('i')),
    ("job-name", Some('J')),
    ("mem", None),
    ("mem-per-cpu", None),
    ("nodes", Some('N')),
    ("ntasks", Some('n')),
    ("ntasks-per-node", None),
    ("time", Some('t')),
];
const PREFIX: &str = "#SBATCH";

#[derive(Debug, Default, PartialEq)]
pub struct Directives {
    /// By their long names, in order.
    pub known: Vec<(&'static str, Value)>,
    /// As they were written, without their values.
    pub others: Vec<String>,
    /// The lines that come after the first command. Slurm does not read those.
    pub late_lines: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Value {
    pub line: usize,
    pub text: String,
}

impl Directives {
    pub fn parse(script: &str) -> Result<Self, String> {
        let (mut all, mut has_begun) = (Self::default(), false);
        for (line, text) in (1..).zip(script.lines()) {
            match text.strip_prefix(PREFIX) {
                Some(_) if has_begun => all.late_lines.push(line),
                Some(options) => {
                    all.add(line, options).map_err(|why| format!("line {line}: {why}"))?
                }
                None => has_begun |= !is_blank_or_comment(text),
            }
        }
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty() && self.others.is_empty()
    }

    /// Of two values for one option, the later counts.
    pub fn get(&self, name: &str) -> Option<&Value> {
        self.known.iter().rfind(|(known, _)| *known == name).map(|(_, value)| value)
    }

    fn add(&mut self, line: usize, options: &str) -> Result<(), String> {
        let words = shlex::split(options).ok_or("a quote is not closed")?;
        let mut words = words.into_iter().peekable();
        while let Some(word) = words.next() {
            let (written, attached) = split(&word)?;
            let Some(name) = long_name(written) else {
                words.next_if(|next| attached.is_none() && !next.starts_with('-'));
                self.others
                    .extend((!self.others.iter().any(|it| it == written)).then(|| written.into()));
                continue;
            };
            let text = attached.map(String::from).or_else(|| words.next());
            let text =
                text.filter(|it| !it.is_empty()).ok_or(format!("{written} needs a value"))?;
            self.known.push((name, Value { line, text }));
        }
        Ok(())
    }
}

pub fn is_blank_or_comment(line: &str) -> bool {
    line.trim_start().chars().next().is_none_or(|first| first == '#')
}

/// An option's name with its dashes, and any value that is in the same word.
fn split(word: &str) -> Result<(&str, Option<&str>), String> {
    let (name, value) = match word.split_once('=') {
        Some((name, value)) if word.starts_with("--") => (name, Some(value)),
        None if word.starts_with("--") => (word, None),
        _ => match word.split_at_checked(2).filter(|_| word.starts_with('-')) {
            Some((name, value)) => (name, Some(value).filter(|it| !it.is_empty())),
            None => ("", None),
        },
    };
    if !name.is_empty() && name.is_ascii() {
        return Ok((name, value));
    }
    Err(match word.chars().find(|it| !it.is_ascii()) {
        Some(odd) => format!(
            "{word:?} has the character U+{:04X}, as text from a web page may; type the line again",
            u32::from(odd)
        ),
        None => format!("{word:?} is not an option; a comment begins with #"),
    })
}

/// A long option may be cut short, as long as only one fits.
fn long_name(written: &str) -> Option<&'static str> {
    let Some(start) = written.strip_prefix("--") else {
        return KNOWN.iter().find(|it| it.1 == written.chars().nth(1)).map(|it| it.0);
    };
    let start = if start == "tasks-per-node" { "ntasks-per-node" } else { start };
    let fits = Vec::from_iter(KNOWN.iter().map(|it| it.0).filter(|it| it.starts_with(start)));
    let shortest = fits.first().filter(|first| fits.iter().all(|it| it.starts_with(**first)));
    shortest.copied().filter(|_| start.len() >= 3)
}
