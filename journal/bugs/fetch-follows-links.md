# `fetch` followed links out of its folder, and printed a job's names raw

**How it showed.** If the output folder had a link to a folder, a job could write there, and with `--overwrite` replace a file. A name with
escapes or a newline could drive the terminal, or add a path to the list that `fetch` prints.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Folders were made with `create_dir_all`, which follows links, and names were used as they came.

**Fix.** Each folder is entered by itself. If a link or a file has its name, it becomes `NAME.job-ID`. Control characters in a name become `_`, and
notes defuse them too. A file or folder whose name starts with a dot gets a `_` in front, or a job that is fetched into a home folder could make `.ssh/authorized_keys` or `.bash_profile`.
A job can still add a `Makefile`, say, so fetch a stranger's job into a folder of its own.

**Tests.** `tests/cases/security/fetch-follows-links.py` and `fetch-prints-escapes.py`, and `a_job_cannot_make_a_hidden_file_or_write_in_a_hidden_folder`.

**Cost.** A link that the user put inside the output folder on purpose is not followed either. `--output-dir` itself may be a link. An honest job's hidden files are renamed too, and `fetch` says so.
