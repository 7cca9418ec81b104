# A misspelt limit was confirmed and ignored, and bad bodies had unlisted statuses

**How it showed.** An independent audit changed a tenant with `{"max_thread": 5}`. The reply was 200, and the tenant still had no limit. A field of the wrong type got 422,
another type of content 415 and a wrong method 405, none of which `docs/API.md` listed.

**Found by.** A later independent audit.

**Cause.** Every field of `TenantChange` may be left out, and unknown ones were passed over. The router's own refusals kept the statuses that its library chose.

**Fix.** `TenantChange` refuses unknown fields, and every bad body gets 400. 405 is the right answer to a wrong method, so it is now in the table.

**Test.** `tests/cases/promises/bad-bodies.py`.

**Cost.** A client that sends fields which a controller does not know is refused.
