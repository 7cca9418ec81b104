# After a join, the values of early descendants were missed

**How it showed.** `try_recv` missed a grandchild's large value if its parent had joined 4,096 other senders since.

**Cause.** [The list of descendants' streams](grandchilds-values-are-missed.md) dropped its oldest, so that it could not grow for ever.

**Fix.** Nothing is dropped. Streams of equal length from consecutive ids share an entry, so 200,000 like children with two channels take 8 entries. Unlike ones take 32 bytes each, which past 256 KiB count as the thread's mail.
Passing a full list up to the parent early was rejected, since a parent that is not yet joining would only hold the same bytes.

**Test.** `tests/cases/mail/first-of-many-grandchildren-is-missed.py`, and `every_descendants_stream_is_listed_in_order_and_like_ones_share_entries`.
