# A Snakemake rule uploaded folders that it never read

**How it showed.** `cp {input} results` shipped all of `results`, and failed on the limit on storage. `$(dirname {input})/*/` shipped a whole top-level folder.

**Found by.** An independent tester of the client's fixes.

**Cause.** The fix that ships a folder which a command names took every word for a path.

**Fix.** A folder is left out if it is named only in a message, as a copy's target or after a flag for output. What follows a computed part is no path. This still guesses from the command's text, so `tool results/` still failed. Now a named folder of over 4 MiB is withheld: the job has its names, and is stopped at the first call that names one of its files. The profile then starts it again with the folder. Running such a rule locally was rejected, since it is likely to be a heavy one.

**Test.** `rule-fails-by-a-folder-that-it-never-reads.py`, `rules-tool-writes-in-a-large-folder.py` and `rules-star-ships-a-whole-disk.py` in `tests/cases/clients`.

**Cost.** A tool that reads its own output folder sees only the files that the rule declares or names. One that reads a large undeclared folder repeats its work up to there.
