"""Asks bash what a command's words stand for. None of the command is run, but for the few programs that only spell a path."""

import os
import re
import shutil
import subprocess
import tempfile

SPELLERS = ("basename", "dirname", "pwd", "readlink", "realpath")
SPELLING = rf"\$\(\s*(?:{'|'.join(SPELLERS)})\b(?:[^();&|<>`\n]|%s)*\)"
SUBSTITUTION = SPELLING % (SPELLING % (SPELLING % "(?!)"))
BACKQUOTED = re.compile(rf"`((?:{'|'.join(SPELLERS)})\b[^`]*)`")
WORD = re.compile(rf"""(?:{SUBSTITUTION}|'[^']*'|"(?:{SUBSTITUTION}|\\.|[^"\\])*"|\\.|[^\s;&|<>()`'"\\])+""")
COMPUTED = re.compile(r"[$<>]\(|`|\$$")
TIMEOUT_S = 120
# The job has a scratch folder of its own, so these name nothing here.
SCRATCH_VARIABLES = ("TMPDIR", "TMP", "TEMPDIR", "TEMP")
# A word may have been cut out wrongly, so this shell can run nothing else, and redirect nothing.
SCRIPT = r"""
mapfile -d '' _words
enable -n command enable exec history kill mapfile readarray source suspend trap ulimit .
for _word in "${_words[@]}"; do
    if [[ $_word =~ ^([A-Za-z][A-Za-z0-9_]*)= ]]; then
        _name=${BASH_REMATCH[1]}
        _value=$(eval "$_word" && printf %s "${!_name}")
        unset "$_name" && [[ $_value ]] && printf -v "$_name" %s "$_value" && printf '%s\0' "$_value"
    else
        (eval "printf '%s\0' $_word")
    fi
done
"""


def expanded(command: str, matches_patterns: bool = False) -> set[str]:
    """Leaves out a word whose value only a run would show."""
    command = BACKQUOTED.sub(r"$(\1)", command.replace("\\\n", ""))
    words = []
    for found in WORD.finditer(command):
        if COMPUTED.search(re.sub(SUBSTITUTION, "_", found[0])) or command.endswith((")", "`"), 0, found.start()):
            # This makes the shell forget the variable.
            words += re.findall(r"^\w+=", found[0])
        elif re.search(r"""[$'"\\{=*?[~]""", found[0]) and found[0].strip("*?./") and not re.search(r"\.\.\d{6}", found[0]):
            words.append(found[0])
    bash = shutil.which("bash")
    if not words or not bash:
        return set()
    with tempfile.TemporaryDirectory() as programs:
        for path in filter(None, map(shutil.which, SPELLERS)):
            os.symlink(os.path.abspath(path), os.path.join(programs, os.path.basename(path)))
        variables = {name: value for name, value in os.environ.items() if not name.startswith("TIDEWATER_")} | {"PATH": programs}
        variables |= dict.fromkeys(SCRATCH_VARIABLES, os.devnull)
        # One that fails must not leave `/*` of its word.
        text = "".join(re.sub(SUBSTITUTION, lambda it: f"{it[0][:-1]} || echo /dev/null)", word) + "\0" for word in words)
        said = subprocess.run([bash, "-pruc" if matches_patterns else "-prufc", SCRIPT], input=os.fsencode(text), env=variables, capture_output=True, timeout=TIMEOUT_S, check=False)
    return set(os.fsdecode(said.stdout).split("\0")) - {""}
