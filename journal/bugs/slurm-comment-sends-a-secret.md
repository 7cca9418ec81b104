# A batch script's comment sent a secret

**How it showed.** `echo ${A} # $SECRET` gave the job the variable `SECRET`. So did any comment after a here-document or a string of several lines.

**Found by.** Reading.

**Cause.** [An earlier fix](slurm-script-loses-named-variables.md) looked at single lines, and kept the comment wherever it was in doubt.

**Fix.** One pass over the script follows quotes, escapes, substitutions and here-documents, and drops the comments between them.

**Test.** `tests/cases/guards/slurm-comment-sends-a-secret.py`, and more spellings in the unit test of `sbatch::words`.

**Cost.** Comments are still searched after a `case` inside `$(...)`, a single quote inside `"${...}"`, or a `<<` that is a shift. A missed variable would change the answer, so doubt goes that way.
