# `A` and `a` replaced each other in a folder that ignores case

**How it showed.** The job succeeded with one of its two files.

**Found by.** An independent tester of the connectors, as a lead.

**Cause.** Names were compared by their bytes.

**Fix.** If two of a job's names differ only in case, a probe shows whether the folder tells them apart. If not, the later one gets a suffix.

**Test.** `tests/cases/connectors/names-that-differ-in-case-replace-each-other.py`.

**Cost.** Three more calls for such a job. Names that differ only in Unicode's normal forms still clash.
