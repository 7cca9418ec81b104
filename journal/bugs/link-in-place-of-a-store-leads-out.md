# A link in the place of a store led out of it

**How it showed.** A tenant swapped its listed folder for a link, and read and replaced another tenant's file.

**Found by.** An independent tester of tenants' isolation.

**Cause.** Only the path below the listed folder was confined.

**Fix.** That folder is opened with `RESOLVE_NO_SYMLINKS`.

**Test.** In `tests/cases`: `tenants/link-in-place-of-a-store-leads-out.py`.

**Cost.** Administrators must list real paths.
