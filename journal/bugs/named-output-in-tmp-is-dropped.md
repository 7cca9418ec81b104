# A named output in /tmp was dropped

**How it showed.** `run --apply-in /tmp/new` exited with 0, and what the job wrote there was nowhere.

**Found by.** An independent test.

**Cause.** The worker never learnt of the flag, and took any new name in /tmp for scratch.

**Fix.** The view has the real paths that `--apply-in` and `--output-dir` name, and nothing in those is scratch.

**Test.** `tests/cases/changes/named-output-in-tmp-is-dropped.py`.

**Cost.** None. A detached job has no such flags, so its folder must still exist at submission.

**Options.** `delivers_scratch` would bring all other scratch back too. Making the folder at submission would fail a job's own `mkdir`.

**What the fix broke.** An independent test found that `--output-dir /tmp` and `--apply-in /` delivered all scratch (`output-dir-tmp-brings-back-all-scratch.py`). Neither is given to the view now. `--apply-in /tmp` still is, since it asks for the job's changes there.
