# A voided delivery of 7a560f1 had lost a file's name

**How it showed.** A thread resumed from a checkpoint that 7a560f1 had taken after one of its two files had left. Another copy had voided that delivery, and `fetch` failed.

**Found by.** The author of [the fix for such deliveries](voided-delivery-of-7a560f1.md).

**Cause.** The checkpoint lacks the name of a file that has left, so the thread could not send it again.

**Fix.** The controllers still have its records. The thread begins anew from the file in hand, and sends a record that makes the earlier files of its old delivery valid again.

**Test.** `tests/cases/upgrade/voided-delivery-has-lost-a-name.py`.

**Cost.** Output has a new kind of record, and a listing keeps the index of voided files.

A nameless file that [was not yet stored](voided-delivery-has-an-unstored-file.md) was dealt with later.
