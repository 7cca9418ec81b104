# Snakemake rules left other files than in a local run

**How it showed.** A rule with `>>` wiped the user's notes. One with `zcat` counted no reads, one lost its variables, and one joined its inputs twice. Snakemake succeeded each time. Six ordinary kinds of rule failed.

**Found by.** An independent tester of the clients.

**Cause.** The profile stood in for `bash`, shipped only the command's words, passed no variables, and fetched everything with `--overwrite`.

**Fix.** The profile takes over where Snakemake starts a rule's shell, since the command, variables and files are all known there. It fetches into a folder of its own, and replaces only declared files.

It needs two hidden flags of `run`. `--no-base-names` leaves out second names, which mislead a tool that tests whether its output exists. `--find-commands` ships the commands that are named, and withholds the rest of `PATH`, so none passes for absent. Neither can be the default, because documented jobs use base names and do without optional commands. No reading of a command shows that `tar -z` executes gzip, so a job that meets a withheld command starts again with it.

Snakemake 7.21's own tests then showed more. A `run` rule lost what its Python wrote to an open output, because the profile replaced that file after each command. It is now written in place, and only if it has changed. Links and empty folders [were not delivered](links-folders-and-times-are-dropped.md). Rules with a `pipe` failed, and now run locally, as do those with outputs outside the folder.

**Test.** In `tests/cases/clients`: `rule-that-appends-wipes-a-file.py`, `rule-with-zcat-reads-nothing.py`, `rule-loses-its-variables.py`, `rule-sees-its-inputs-twice.py`, `ordinary-rules-fail.py` and `rules-run-as-they-do-locally.py`.

**Cost.** A rule repeats its work up to each command that could not be foreseen. Its standard output is held until it ends. The profile depends on Snakemake 7's internals.
