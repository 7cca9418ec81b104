# A store's replies were trusted

**How it showed.** A job succeeded on 1,000 of 1,500 inputs, took an empty folder for a file, or read a filled file as empty. An endless reply killed nodes. An accent in a header hung a read, and a gateway's 522 failed one.

**Found by.** An independent tester of the stores.

**Cause.** The library took any XML for a last page, dropped a marker's `/`, and read bodies whole. A folder's sizes came from cached attributes.

**Fix.** We read the pages ourselves, and only one that says it is the last ends a listing. Each reply is held to 8 MiB, and each listing to 2,000 pages and 4 MiB. Headers that are not ASCII are dropped, and every 5xx but 501 is waited for. A folder's files are opened as they are listed.

**Test.** In `tests/cases`: `clients/error-in-a-page-cuts-a-listing-short.py`, `clients/empty-folder-in-s3-becomes-a-file.py`, `clients/cached-size-empties-an-input.py`, `tenants/endless-reply-from-a-store-kills-nodes.py`, `clients/accent-in-a-header-hangs-a-read.py`, `clients/gateways-error-fails-a-job.py`.

**Cost.** One `open` for each listed file.
