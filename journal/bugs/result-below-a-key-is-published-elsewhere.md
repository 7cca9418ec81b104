# A remote input's key was only a link

**How it showed.** With `s3://bucket/runs/7/` as an input, `find runs/7` found nothing, and `runs/7/count` was published as `7/count`. 0.3.0 had both right.

**Found by.** An independent test.

**Cause.** The client made the key a symbolic link to the base name. Results go by their real paths, and many programs do not follow links.

**Fix.** The view says which second names there are, and the worker puts each object at both paths, as 0.3.0 did. Listings of the working folder leave out what is there only for a second name, until the thread makes something in it.

**Options.** Turning the link round moves the bug to the base name. Naming each URL twice halves the 10,000 files that a job may name, and fetches each twice. Listing both names has `find .` count each input twice.
Never listing a second name would have a name of the user's pass for absent, so one that the user has too is listed. None of these was timed.

**Test.** `stores/result-below-a-key-is-published-elsewhere.py`.

**Cost.** A worker keeps two entries for each object. The view has a new field, and no release has views. `find .` meets an input twice if its user has that key as a path too.
