# A link to a shared input was left out

**How it showed.** A job linked to a `file://` input by its path. The fetch left the link out, and said that the job could not read its target.

**Found by.** An independent test.

**Cause.** A job's origin named only local inputs.

**Fix.** It also names each shared input that the client can reach. This is the part of [a larger attempt](removal-of-a-shared-input-is-dropped.md) that changes nothing in the job's view.

**Cost.** Each such URL takes its path's length in the catalog, and a fetch resolves that path. So only the first 1,000 are named.

**Test.** `stores/link-to-a-shared-input-is-dropped.py`.
