# An object's key emptied its folder's

**How it showed.** With `s3://bucket/runs/7/` and then `s3://bucket/runs/7/sheet.csv` as inputs, `runs/7` had only the sheet.

**Found by.** An independent test.

**Cause.** The object's link was made below the folder's link, which turned that into a bare folder.

**Fix.** [Keys are no longer links](result-below-a-key-is-published-elsewhere.md), so nested ones merge. The user's own inputs below a key stay too, as in 0.3.0.
Making outer links last was the first fix, but hid an inner key of another bucket.

**Test.** `stores/url-inside-a-folders-url-empties-it.py`.

**Cost.** None of its own.
