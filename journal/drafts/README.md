# Drafts of fixes

These patches are not part of the product, and none has been through the whole suite. Their bugs are still among
[the known issues](../../README.md#known-issues). Apply one with `git am -3`, and delete it here once it is merged.

| patch | is meant to fix |
|---|---|
