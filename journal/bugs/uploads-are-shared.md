# A tenant could use files that it had not uploaded

**How it showed.** There were three faults in one place.

- `HEAD /v1/blobs` confirmed a guess at another tenant's input, and a job that named the digest read the file.
- An empty `PUT` of an expired upload kept it on the leader's disk, free of charge, so `--max-storage` bounded nothing.
- Jobs that were started together with one large input were refused, though it fitted the limit once.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The leader looked for a file on its disk, which also marks it as wanted, before it asked whose it was. And each upload of one file reserved its size again.

**Fix.** A file exists for a tenant only if that tenant has it among its uploads. Any other is sent, charged and written like a new one. An upload that is refused while
another of the same file is arriving waits for that, for up to 100 s.

**Tests.** `tests/cases/security/uploads-are-shared.py`, `tests/cases/control/uploads-outlive-their-charge.py` and `tests/cases/security/same-upload-counts-twice.py`.

**Cost.** Each tenant sends a shared file once for itself. `HEAD /v1/blobs` and `POST /v1/jobs` now give 404 for another's file.
