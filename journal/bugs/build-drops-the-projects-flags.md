# `tidewater build` dropped a project's flags, and so built another program

**How it showed.** A project had `rustflags` under `[build]` in `.cargo/config.toml`. Its program printed another answer when `tidewater build` had built it than when cargo had.

**Found by.** An independent tester.

**Cause.** Tidewater's own two flags were given under `[target]`, and cargo ignores `[build]` if that has any.

**Fix.** They are added to `[build]`, and to each table under `[target]` that has flags already (`local::rustflags`). So cargo chooses the same table as it would without them.

**Test.** `tests/cases/programs/build-drops-the-projects-flags.py`.

**Cost.** None is known. Flags for a target that are given only in a file that another includes now hide Tidewater's own. The program is then not static, and `run` refuses it.
