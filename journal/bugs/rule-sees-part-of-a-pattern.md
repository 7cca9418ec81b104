# A Snakemake rule saw part of a pattern, or of its output folder

**How it showed.** `data/*.{fq,fastq}`, `'run 1'/*.fq` and `$(dirname {input})/*.txt` matched only the declared inputs. So did a tool that read its `--outdir`, and `cp out backup/` failed.

**Found by.** An independent tester of scientific programs.

**Cause.** The profile cut the command into words by itself, and took a folder after `-o` or `cp` for unread.

**Fix.** A restricted bash expands each word, with the command's assignments. It can run only `dirname` and four like it. The guess about output folders is gone, since [a large one is withheld](rules-ship-folders-that-they-never-read.md) until it is read.

**Test.** `rule-sees-part-of-a-pattern.py`, `rules-words-are-expanded.py`, `rule-reads-its-outdir.py` and `rule-copies-into-a-folder.py` in `tests/cases/clients`.

**Cost.** A small folder is uploaded even if the rule only writes there. A path that only a program computes is still unknown: `rules-tool-sees-part-of-a-folder.py` is expected to fail.
