# A URL hid a named input

**How it showed.** With `--input table --input URL/table`, the job read the store's file under both names. 0.3.0 did not.

**Found by.** An independent test.

**Cause.** Only other URLs had a claim to a base name.

**Fix.** A URL gives up a base name that is on the way to a named input or image, and the job is refused if its key is. A file that only an argument names has no claim, since that argument usually means the URL.

**Test.** `stores/url-hides-a-named-input.py`.

**Cost.** A URL still hides a file that lies in a named folder, as with `--input .`.
