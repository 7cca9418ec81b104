# Blank flags for a target hid a project's own, and `--config` hid Tidewater's

**How it showed.** A project had `rustflags` under `[build]`, and a blank string of them for its target. `tidewater build` left the former out, though cargo uses them.
With a string for `--config build.rustflags` the build failed, and with flags for the target in `--config` the program was not static.

**Found by.** An independent tester.

**Cause.** [Tidewater adds its flags](build-drops-the-projects-flags.md) to each table that has some. It took a blank string for some, so that table was no longer empty and prevailed. It did not read `--config` at all.

**Fix.** `local::rustflags` merges the options and the files as cargo does, and only then asks which tables have flags. Its own options come last.

**Test.** `tests/cases/programs/blank-flags-hide-the-projects.py`, which compares eight projects with what cargo builds.

**Cost.** None is known. It was not measured.
