# A fetched link could lead anywhere

**How it showed.** A job left `results/.cache -> ../../.private`, and the next `run --input results` uploaded that folder. With `results/step2 -> ../../.ssh`, a later `--output-dir results/step2` wrote there.

**Found by.** An independent tester of the clients.

**Cause.** `fetch` made a link with the job's own text, and only patched that in special cases.

**Fix.** The text is never used. It is resolved among the thread's files, and a new link is made to the local place of what it reached: a delivered file, a folder that a fetch made, or an input of this `run`. Any other link is left out by name. Delivering the target's bytes was rejected, since a link to a large input is made to avoid a copy.

**Test.** `tests/cases/clients/fetched-link-sends-a-private-file.py`, `tests/cases/clients/fetched-link-leads-a-later-fetch-out.py`.

**Cost.** Dangling links, links to installed files and links between threads' files are left out. So are links to inputs in `fetch`, which does not know where those came from. `files/links-folders-and-times-are-dropped.py` expected three such links, and was changed to expect their notices. [The harmless ones](harmless-links-are-dropped.md) were brought back later.
