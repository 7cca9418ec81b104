# A job whose inputs took hours to upload never started

**How it showed.** An independent audit sent four inputs that took half an hour each. `run` sent them all twice, and gave up with "there is no upload ...; upload it again".

**Found by.** A later independent audit.

**Cause.** An upload is forgotten once nobody has used it for an hour, so the first files were gone before the last had arrived.

**Fix.** A file that no job has named yet does not age while its owner is sending another. Files that have had their job age as before, so a tenant that uploads all day still gets its room back.
Only the leader knows which files are waiting. After a failover the earlier ones age again, and the client's second attempt sends what has expired.

**Test.** `tests/cases/promises/long-upload-never-starts.py`.

**Cost.** A file that was uploaded and never used counts against its tenant's limit until that tenant has sent nothing for an hour in all. No format changed.
