# One awkward name kept all later files from being fetched

**How it showed.** One rank had a file `log` and another a folder `log`, or a name was too long for the disk, alone or with `.thread-N`.
`run` and `fetch` stopped at that file every time.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** `fetch` chose names only for files that clashed with files, and returned at its first error.

**Fix.** `local_names` gives every file a path that fits and clashes with nothing, and a note says if any was renamed. A file that still cannot be
copied is reported, the rest are copied, and the command fails at the end.

**Tests.** `tests/cases/programs/one-name-blocks-fetch.py`, and those in `crates/cli/src/local_names.rs`.

**Cost.** None.
