# A link to a folder led to another task's file, or to only part of the folder

**How it showed.** `latest.task-1/x` was task 0's file, and after a second run `latest/x` was the first job's. With `--output-dir`, a link to an input folder in which the job wrote showed only the new files.

**Found by.** An independent tester of the client's fixes.

**Cause.** A link was made to the local folder of that name, whatever had become of the files in it.

**Fix.** It stays a link only if one local folder has all that the thread had there, by the same names. Otherwise it becomes a folder with a link to each entry. Leaving it out was rejected, since the job was right. The Snakemake profile moves the files in among the inputs, so it keeps plain links, by the hidden flag `--staged`.

**Test.** `tasks-link-leads-to-another-tasks-file.py` and `link-to-a-folder-shows-part-of-it.py` in `tests/cases/clients`.

**Cost.** `readlink` fails on such a folder, and it does not show files that are added to the original later.
