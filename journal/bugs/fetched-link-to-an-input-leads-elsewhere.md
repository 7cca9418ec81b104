# A fetched link to an input read another file

**How it showed.** With `--output-dir`, a base name or `realpath ../x`, the link led to another file or to none.

**Found by.** An independent tester of the clients.

**Cause.** The output folder was taken for `/job`, inputs included.

**Fix.** `run` knows each input's local path by both its names in the job. It follows from [the one rule for links](fetched-link-sends-a-private-file.md).

**Test.** `tests/cases/clients/fetched-link-to-an-input-leads-elsewhere.py`.

**Cost.** `fetch` leaves such a link out, with a notice.
