# One input object hid others

**How it showed.** With `in/2026` beside `in/2026/a` and `in/2026/b`, a job found only some of the three, and succeeded. With `s3://a/k/x` and `s3://b/k/` as inputs, `k/x` was bucket b's file.

**Found by.** Independent tests. The nested links below were found by reading.

**Cause.** Keys are not paths, and nothing checked that a job's objects fit in one tree. The client compared only the names of its URLs, and not what lay below them.
It also made the links at their keys in the order of the arguments. A link inside another turned that into a folder with one entry, and a later folder removed an earlier link inside it.

**Fix.** Each listing is checked as a whole, by names and by the keys at which the client makes links (`stores::input_paths`). Two objects at one path, or a file where a folder must be, refuse the job and are named.
The client makes links after it has cleared the inputs' places, and outer links last.

Refusing all URLs whose keys overlap would need no listing. It would also refuse jobs in which nothing is hidden.

**Test.** `connectors/object-hides-the-folder-of-its-name.py` and `connectors/one-buckets-input-hides-anothers.py`.

**Cost.** A job that had such a clash, and never used that path, is now refused. An input whose key lies below another bucket's folder link is found only by its base name.
