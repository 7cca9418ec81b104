# The fixes of inputs' names and of Python's modules broke seven kinds of job

**How it showed.** `cat *.txt` missed `../a.txt`. `mkdir -p reads/index` emptied the listing of `reads`, and a walk missed a file that was written there. A link's base name led to another input. `gzip /tmp/x` lost its result. A script's `split("/")` shipped `/lib`, and its `"results"` became a read-only input.

**Found by.** An independent tester of those fixes.

**Cause.** `../a.txt` was listed outside the job's folder. A folder's second name gave way to `mkdir` as a file's does, and stayed hidden whatever it held. A link was copied with its relative target. Only scripts in `/tmp` had scratch delivered. Any string could be taken for a folder of modules, or for a package.

**Fix.** An input from above is listed by its base name. A folder's second name is taken, and is listed once it holds the thread's own files. A second name's link leads to the first's. An input in `/tmp` counts as a script there does. The system's top folders are never searched, and a guessed folder with no `__init__.py` gives only its modules.

**Test.** In `tests/cases/clients`: `base-name-of-a-link-names-another-file.py`, `input-from-above-is-never-listed.py`, `mkdir-empties-an-input-folder.py`, `own-file-is-missing-from-a-walk.py`, `result-beside-an-input-in-tmp-is-lost.py`, `slash-in-a-script-ships-the-machines-lib.py`, `string-in-a-script-ships-its-results.py`.

**Cost.** After a job has written in a folder by its second name, a walk finds that folder's inputs twice, as in 8d25f939. Making the name a link would end that, but would move the delivered files.
