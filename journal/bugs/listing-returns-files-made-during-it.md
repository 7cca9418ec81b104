# A listing returned files that were made during it

**How it showed.** A loop over `os.scandir` that renamed each file counted 10 files as 14. A renamed folder also changed its inode number.

**Found by.** An independent tester of ordinary programs.

**Cause.** A listing's position is the hash of a name, so any new name that hashed higher was listed. A folder's inode number was the hash of its path.

**Fix.** A name that is made while any listing is open is stamped, and listings that began earlier leave it out. A thread's own folders and links are numbered as they are made.

**Test.** `tests/cases/programs/listing-returns-files-made-during-it.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** An entry in the record for each such name.
