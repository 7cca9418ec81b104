# Files lost their modes, and dot files their names

**How it showed.** A file made with mode 0600 was delivered readable by all, and a Zarr store's `.zarray` as `_.zarray`. An independent audit found both.

**Modes.** The worker keeps them, and sends each before its file's contents, so that a partial file is private too. `fetch` gives the mode to the draft when it creates it, so the user's umask applies.
Obeying a `chmod` exactly was rejected: a job is told that the umask is 022, so the common `chmod(0666 & ~umask)` would expose the files of a user whose umask is 077.

**Dot files.** They were renamed so that a job [cannot plant a `.profile`](fetch-follows-links.md). That danger is only in folders that the user already had. Allowing them just in folders that this very fetch has made was not enough:
a second run with `--overwrite` would leave old metadata beside new chunks. A marker file would litter the results, so such a folder gets an extended attribute. `.git` is still renamed anywhere, since a shell's prompt runs git unasked.

**Tests.** `tests/cases/programs/modes-are-dropped.py` and `dot-files-are-renamed.py`, and `modes_are_as_on_linux_and_move_with_their_thread`.
