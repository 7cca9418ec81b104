# A listing in JSON printed a tenant's control characters

**How it showed.** `jobs --json` printed U+009B in an argument as it was, and some terminals obey that.

**Found by.** An independent test.

**Cause.** `serde_json` escapes only the control characters below U+0020.

**Fix.** Every listing, and `health --json`, escapes the others too. The values that a parser gets are the same.

**Test.** `tests/cases/guards/json-listing-prints-a-tenants-escapes.py`.

**Cost.** One more copy of the text.
