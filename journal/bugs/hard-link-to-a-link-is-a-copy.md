# A hard link to a symbolic link was a copy

**How it showed.** Renaming one name to the other removed it, where Linux does nothing. About one random sequence of calls on names in 400 differed.

**Found by.** New seeds of `random-calls.c`, with and without userfaultfd.

**Cause.** A link is known by its path, so its second name was another link.

**Fix.** The two share an inode number, by which `rename` and `stat` know them. The same seeds showed that a renaming into itself must fail with `EINVAL` before a last slash is looked at.

**Test.** `tests/cases/programs/hard-link-to-a-link-is-a-copy.py`.

**Cost.** `lstat` of a thread's own link looks through its folders and links.
