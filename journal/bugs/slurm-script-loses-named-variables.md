# A batch script lost variables that it named

**How it showed.** Variables after a `#` in a string, in a here-document, and in `$((...))` were empty in the job.

**Found by.** An independent test.

**Cause.** Every ` #` began a comment, and only a word just after a `$` was a variable. The first also hid an `srun` after such a string.

**Fix.** `sbatch::words` drops a comment only where it is sure of one. Every word in `((...))`, `$[...]`, `${...}`, `[[...]]` or after `let` counts as a variable.
A parser for the shell would be exact, and far larger. Searching all comments would send secrets that only a disabled line names.

**Test.** `wide/slurm-script-loses-named-variables.py`, and a unit test of more spellings.

**Cost.** A variable that only a comment names is sent if that follows a here-document or a string of several lines, or ends a line that has a substitution.
