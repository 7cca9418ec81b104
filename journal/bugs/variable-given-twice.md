# A variable that was given twice had its earlier value

**How it showed.** In an independent audit, a program that was run with `--env MODE=default --env MODE=chosen` saw `default`.

**Found by.** A later independent audit.

**Cause.** `run` passed both on, and `getenv` finds the first.

**Fix.** `run` keeps the later value of each name, as `env` does.

**Test.** `tests/cases/promises/variable-given-twice.py`.

**Cost.** A job's variables are now in the order of their names.
