# Drafts of fixes

These patches are not part of the product, and none has been through the whole suite. Their bugs are still among
[the known issues](../../README.md#known-issues). Apply one with `git am -3`, and delete it here once it is merged.

| patch | is meant to fix |
|---|---|
| `last-copies.patch` | One rule for `drain`, `health` and `forget`, old catalogs and restores. It goes on top of the one above. No test has run on it, though it unmarks 18 cases. |
| `store-caches.patch` | Stores' caches and buffers. It does not compile yet. |
