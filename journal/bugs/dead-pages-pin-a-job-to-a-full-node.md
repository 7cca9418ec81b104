# Another job's dead pages pinned a job to a node that could not hold its input

**How it showed.** A job was listed as running, with no reason, on a node whose disk was smaller than its input. A neighbour there took a checkpoint about once a second.

**Found by.** An independent test. No release had it.

**Cause.** A failed copy was reported only if nothing could be freed, and the neighbour left new dead pages before every try. By reading, a stream of short jobs could do the same with unused inputs.

**Fix.** Unused inputs and dead pages are freed together, and that earns one more try, at once. If it fails too, the job is given back.

**Options.** Comparing the freed bytes with the file's size needs that size, which is not known for a program, and would not cover quotas.

**Test.** `tests/cases/moves/dead-pages-pin-a-job-to-a-full-node.py`: 20 failed copies and no giving back before, and one of each now.

**Cost.** If two copies fail at once and one takes all the room that was made, the job is given back, and keeps off that node for 5 s.
