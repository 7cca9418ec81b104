# A job found other commands, libraries and locales than the shell does

**How it showed.** The order of `--with` flags chose between two Pythons. `os.system` ran nothing, a shipped plugin was not found, a UTF-8 locale counted bytes, and a named time zone gave UTC. Each job succeeded.

**Found by.** Independent testers of the clients and of programs.

**Cause.** `PATH` was ordered by the flags, and `LD_LIBRARY_PATH` was cut to where `ldd` had found something. `/bin`, `/bin/sh`, locales and zones were not shipped.

**Fix.** Both paths keep the user's order. The top folder's links, `/bin/sh`, every processor's variant of a library, and the locales and zone that the job's variables name are shipped. Other libraries on `LD_LIBRARY_PATH` are withheld, as [modules](python-ran-other-modules.md) are.

**Test.** In `tests/cases`: `clients/path-order-picks-another-program.py`, `clients/system-finds-no-shell.py`, `clients/library-path-is-cut.py`, `clients/typed-paths-name-their-files.py` and `programs/utf8-locale-is-silently-bytes.py`.

**Cost.** Each dynamically linked program brings a shell. A static program that is given a locale or a zone gets an image.
