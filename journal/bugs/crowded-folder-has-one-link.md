# A folder with over 64 names below it had one link

**How it showed.** `stat` gave 1, where Linux gives two more than the folders in it.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Counting took a listing of all that lay below, which is too slow for large inputs.

**Fix.** The given folders in a crowded folder never change, so a worker lists them once. The thread's own are added to those.

**Test.** `tests/cases/programs/crowded-folder-has-one-link.py`.

**Cost.** The first `stat` of such a folder in a worker lists it. Each later one looks at the thread's own names below it, of which there are at most 4,096.
