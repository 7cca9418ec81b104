# An input's empty folder did not exist for the job

**How it showed.** A job was given a folder that held an empty one. It could neither list that folder nor make a file in it, although the same program could when it ran by itself.

**Found by.** A later independent audit.

**Cause.** A submission named only files, and a thread's folders were implied by their paths.

**Fix.** An input whose name ends in `/` stands for a folder. The client sends one for each folder that is empty.

**Test.** `tests/cases/promises/empty-input-folder.py`.

**Cost.** The API accepts such names, which it used to refuse.
