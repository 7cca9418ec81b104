# A job that a slow store admitted read a later input

**How it showed.** `run --detach` returned after 9 s, its user rewrote the input, and the job succeeded on the new one.

**Found by.** An independent tester of the connectors.

**Cause.** Nothing was recorded at submission, and the later listing took what it found.

**Fix.** The time of the submission is recorded, and an input that changed after it fails the job by name. Holding `run` until the listing ends would be exact, but the released documents promise admission after 9 s.

**Test.** `tests/cases/connectors/slow-submission-reads-a-later-input.py`.

**Cost.** This trusts the store's clock to within 4 s. A file that is removed from an input folder before that listing is not missed.
