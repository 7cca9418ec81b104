# The file that `--stdin` named was also in the job's folder

**How it showed.** A program saw one file more than with `<`, and could not append to a file of that name.

**Found by.** An independent tester.

**Cause.** The file was sent as an input under its own name, and only the names that `run` gives to standard input are hidden.

**Fix.** It is sent under such a name.

**Test.** `tests/cases/programs/stdin-file-is-in-the-folder.py`.

**Cost.** A program that also opens the file by name needs `--input` for it.
