# `cp data/in .` was refused

**How it showed.** With `--input data/in`, `cp` said that the two are the same file.

**Found by.** An independent tester of the clients.

**Cause.** An input's two names had one inode.

**Fix.** The second name has an inode of its own. The copy then replaces it, as any new file does.

**Test.** `tests/cases/clients/copy-of-an-input-is-the-same-file.py`.

**Cost.** `test -ef` and locks take the two names for two files.
