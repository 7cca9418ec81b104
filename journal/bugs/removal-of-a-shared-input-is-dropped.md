# Changes to a shared input in the working folder are dropped (open)

**How it showed.** A job's `mv`, `gzip`, `rm` and `chmod` in a `data/` that was named by `file://` left the originals as they were, with status 0. A link to such an input by its path was left out, with a false notice.

**Found by.** An independent test.

**Cause.** The client took its user's files out of the view though they were the URL's own, and a remote input has no version from which a change can begin. A job's origin named only local inputs.

**What was tried** (`../shared-input-in-place.patch`). At its own path in the working folder, the input keeps its user's entries, and a worker leaves one in place if the store's size and time agree. The bytes still come from the store. The origin names each shared input that the client can reach (`stores/link-to-a-shared-input-is-dropped.py`).

**Why it was undone.** An independent test broke it four ways. A job saw a link in such an input as a copy, so removing "all but the current version" deleted the user's only one (`stores/link-in-a-shared-input-costs-its-target.py`). A later job could not read a renamed input, `tar` failed on publishing's hidden files, and fetching one job's hard link failed another. The bug itself loses no file. A second attempt must keep the user's links in the view.

**Meanwhile.** A thread names such a file as it exits (`stores/dropped-change-to-a-shared-input-is-told.py`). That is no fix.

**Tests.** `stores/removal-of-a-shared-input-is-dropped.py`, marked. The link has [a fix of its own](link-to-a-shared-input-is-dropped.md).
