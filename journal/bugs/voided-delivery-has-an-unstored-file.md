# A voided delivery of 7a560f1 had a file that was not yet stored

**How it showed.** The old checkpoint came after a file's last byte had left its thread, and before that was stored. `fetch` failed after the upgrade.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** The thread could keep only whole files of its earlier delivery.

**Fix.** It keeps that delivery up to the offset that it knows to be stored, sends again what its output still holds, and goes on from there.

**Test.** `tests/cases/upgrade/voided-delivery-has-an-unstored-file.py`.

**Cost.** A listing takes 16 more bytes for each record of a stopped thread's files.
