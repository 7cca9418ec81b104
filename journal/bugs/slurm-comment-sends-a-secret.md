# A batch script's comment sent a secret

**How it showed.** `echo ${A} # $SECRET` gave the job the variable `SECRET`. So did any comment after a here-document or a string of several lines.

**Found by.** Reading.

**Cause.** [An earlier fix](slurm-script-loses-named-variables.md) looked at single lines, and kept the comment wherever it was in doubt.

**What failed** (`../batch-script-scanner.patch`). One pass followed quotes, escapes, substitutions and here-documents. An independent test had it leave out five variables that scripts read, with status 0, and send whole-line comments' secrets once it was in doubt. It was undone.

**Fix, in part.** A line's comment is now dropped after a plain `${NAME}` too. Counting brackets, to allow any closed substitution, was tried, and another test broke that with a quoted bracket. After other substitutions, a here-document or a string of several lines, comments are still searched, since a missed variable would change the answer.

**Tests.** The unit test of `sbatch::words`, and `tests/cases/guards/slurm-comment-sends-a-secret.py`, which is marked.
