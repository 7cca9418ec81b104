# A Snakemake rule uploaded folders that it never read

**How it showed.** `cp {input} results` shipped all of `results`, and failed on the limit on storage. `$(dirname {input})/*/` shipped a whole top-level folder.

**Found by.** An independent tester of the client's fixes.

**Cause.** The fix that ships a folder which a command names took every word for a path.

**Fix.** A folder is left out if it is named only in a message. What follows a computed part is no path. Leaving out a copy's target and what follows a flag for output failed: it missed `tool results/`, and some tools read there. Now a named folder of over 4 MiB is withheld: the job has its names, and is stopped at the first call that names one of its files. The profile then starts it again with the folder. Running such a rule locally was rejected, since it is likely to be a heavy one.

**Test.** `rule-fails-by-a-folder-that-it-never-reads.py`, `rules-tool-writes-in-a-large-folder.py` and `rules-star-ships-a-whole-disk.py` in `tests/cases/clients`.

**Cost.** A rule that reads a large undeclared folder repeats its work up to there.
