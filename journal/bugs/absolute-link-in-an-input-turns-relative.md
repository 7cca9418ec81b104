# An absolute link in an input folder became a relative one

**How it showed.** A job copied a template folder, and the copy's link to a mesh led to another file, with status 0.

**Found by.** An independent tester of scientific programs.

**Cause.** The link's target does not exist in the job, so it was rewritten, always as a relative path.

**Fix.** It says the absolute path of its target in the job.

**Test.** `tests/cases/clients/absolute-link-in-an-input-turns-relative.py`.

**Cost.** None.
