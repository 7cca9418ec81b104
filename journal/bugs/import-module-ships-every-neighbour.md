# A broken link in a neighbouring package stopped `run`

**How it showed.** A script that calls `import_module` was refused for a dangling link in a package that it never names.

**Found by.** An independent tester of scientific programs.

**Cause.** Such a script may import any package beside it, so all go. They were read as strictly as an `--input`.

**Fix.** What cannot be read is left out of a folder that the user did not name.

**Test.** `tests/cases/clients/import-module-ships-every-neighbour.py`.

**Cost.** None. The packages still go whole.
