# A copied link to a sent file was dropped

**How it showed.** `cp -r template run` arrived without the links of `template`, though their data had been sent.

**Found by.** An independent test.

**Cause.** A job's origin named its inputs, but not where their links led.

**Fix.** It names those places too, but for private files and installed software.

**Test.** `changes/copied-link-to-a-sent-file-is-dropped.py`.

**Cost.** They take room in the catalog, so only 1,000 are named.
