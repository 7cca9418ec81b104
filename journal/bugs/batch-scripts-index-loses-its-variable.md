# A batch script lost a variable that it used in an index or under `declare -i`

**How it showed.** `row[COLUMN]=x` and `declare -i n=COUNT+1` took both variables for 0, and the job succeeded.

**Found by.** An independent test.

**Cause.** A name with no `$` was looked for only in `((`, `$[`, `${` and `[[`, and after `let`.

**Fix.** It is also looked for in an assignment's index, and in whatever is assigned to a name that the script declares with `-i`. An index in quotes is left out, so that Python's `os.environ["KEY"]=` sends nothing.

**Test.** `tests/cases/wide/batch-scripts-index-loses-its-variable.py`, and `a_variable_is_found_wherever_the_shell_reads_it`.

**Cost.** A variable is sent if an associative array is given a bare key of its name, as it already was if the script read that key.
