# A path could go through what was no folder

**How it showed.** `missing/../file` and `file/` both found the file, and `std::filesystem::weakly_canonical` threw.

**Found by.** A later independent audit.

**Cause.** Paths were shortened as text, before anything was looked up.

**Fix.** A name that is followed by `.`, `..` or a last `/` is first checked to be a folder.

**Test.** `tests/cases/promises/paths-through-what-is-no-folder.py`.

**Cost.** None.
