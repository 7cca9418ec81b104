# `fetch` followed links out of its folder, and printed a job's names raw

**How it showed.** If the output folder had a link to a folder, a job could write there, and with `--overwrite` replace a file. A name with
escapes or a newline could drive the terminal, or add a path to the list that `fetch` prints.

**Cause.** Folders were made with `create_dir_all`, which follows links, and names were used as they came.

**Fix.** Each folder is entered by itself. If a link or a file has its name, it becomes `NAME.job-ID`. Control characters in a name become `_`, and
notes defuse them too. A job can still make a new file whose name starts with a dot, so fetch a stranger's job into a folder of its own.

**Tests.** `tests/cases/security/fetch-follows-links.py` and `fetch-prints-escapes.py`.

**Cost.** A link that the user put inside the output folder on purpose is not followed either. `--output-dir` itself may be a link.
