# A job's own trial of its output folder failed its late listing

**How it showed.** A job published beside its inputs, and the store hung at submission. It failed, saying that its input folder had been changed.

**Found by.** An independent tester of the stores.

**Cause.** The output folder is tried by making a folder in it. That came late, and changed the time by which the listing judges.

**Fix.** An output folder inside an input folder is tried only after the listing. If that is late, the folder is first tried when the job publishes.

**Test.** `tests/cases/clients/own-probe-fails-a-late-listing.py`.

**Cost.** After a slow submission, such a job learns only at its end that it cannot publish.
