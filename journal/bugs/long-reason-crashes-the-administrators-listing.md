# A long reason crashed the administrator's `jobs`

**How it showed.** A job's reason quoted a URL of 70,000 letters, and `tidewater jobs` panicked for as long as it was on record.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** A column's width went to `format!`, which takes at most 65,535.

**Fix.** Tables are padded without `format!`, and such a URL is refused.

**Test.** `tests/cases/tenants/long-reason-crashes-the-administrators-listing.py`.

**Cost.** None.
