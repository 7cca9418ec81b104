# A typed path named another input, and a walk found inputs twice

**How it showed.** `diff data/x.txt backup/data/x.txt` called two different files equal. `find` counted 200 rows as 400. Links in an input folder became copies, `../ref.fa` was not found, and folders dated from 1970.

**Found by.** Independent testers of the clients and of programs.

**Cause.** An input's first name was its base name. The typed path was an alias, which was listed like any file, and dropped in silence if another input's base name began it.

**Fix.** The typed path always names its input, even outside the job's folder. The base name is given only if nothing else claims it. Only one of the two is listed, and the thread may make a file of its own under the other. Links and folders' times travel with the inputs' attributes.

**Test.** In `tests/cases`: `clients/path-leads-to-another-input.py`, `clients/input-is-not-at-its-relative-path.py`, `clients/typed-paths-name-their-files.py`, `programs/input-path-names-another-file.py`, `programs/inputs-are-listed-twice.py`, `programs/links-in-an-input-folder-become-copies.py` and `programs/folders-date-from-1970.py`.

**Cost.** A glob that counted on the second name finds nothing. The inputs' attributes have two new fields, and jobs of 8d25f939 keep their listed aliases.
