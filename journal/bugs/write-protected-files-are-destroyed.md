# A job destroyed write-protected files

**How it showed.** `rm -f raw/*; echo mine > theirs` emptied a folder of mode 555 and replaced a colleague's file, with status 0. Natively both are refused.

**Found by.** An independent test.

**Cause.** A job was never refused by a folder's mode, and `fetch` unlocks a folder on the assumption that the job did. For a file, the worker read the owner's bit whoever owned it, and `fetch` renames over it.

**Fix.** With a view, a name comes or goes only if its folder's present mode allows that, unless the user is root or it is the working folder. The client marks others' files that its user may not write as `is_locked`, and the worker refuses to write those.

**Test.** `tests/cases/changes/write-protected-files-are-destroyed.py`.

**Cost.** One `access` call for each listed file of somebody else's in a writable folder, and a byte for each file in the view. Neither was measured. A job can no longer write in a read-only subfolder for the sake of an `--output-dir`.

**Options.** Listing such a folder as `Access::Read` would also refuse a job that runs `chmod u+w` first. Refusing at the fetch cannot tell that job from a careless one, since the order of changes is not kept.
