# Changes to a shared input in the working folder were dropped

**How it showed.** A job's `mv`, `gzip`, `rm` and `chmod` in a `data/` that was named by `file://` left the originals as they were, with status 0. A link to such an input by its path was left out, with a false notice.

**Found by.** An independent test.

**Cause.** The client took its user's files out of the view though they were the URL's own, and a remote input has no version from which a change can begin. A job's origin named only local inputs.

**Fix.** At its own path in the working folder, the input keeps its user's entries, and a worker leaves one in place if the store's size and time agree. The bytes still come from the store. The origin names each shared input that the client can reach (`stores/link-to-a-shared-input-is-dropped.py`).

**Test.** `stores/removal-of-a-shared-input-is-dropped.py`.

**Cost.** The client lists that folder. Jobs with `--after` or `--output` are as they were, since a later listing can differ from the view.
