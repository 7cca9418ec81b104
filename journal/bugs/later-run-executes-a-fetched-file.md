# `run` executed a fetched file

**How it showed.** A job delivered `__future__.py`, and the next `run python3` executed it on the user's machine.

**Found by.** An independent tester of the clients.

**Cause.** Python was asked with `-c`, which puts the current folder on its path. An empty entry of `PYTHONPATH` did the same for `sitecustomize.py`.

**Fix.** The question is a script in a private folder. Entries of `PYTHONPATH` that are relative, or are the current folder, reach it only as data.

**Test.** `tests/cases/clients/later-run-executes-a-fetched-file.py`.

**Cost.** One temporary file.
