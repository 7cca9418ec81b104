# Python ran other modules than it does natively

**How it showed.** A job ran the system's older version of a package that was also in the user's site or on `PYTHONPATH`. Compiled modules and some imports passed for absent, so scripts took their fallbacks. `venv --copies` and `--image` of an environment failed.

**Found by.** Independent testers of the clients and of programs.

**Cause.** The client imitated Python's search path and its parser, in Rust.

**Fix.** The job's own interpreter runs `imports.py`, which uses its path, finders and parser, and none of the user's script. Shipping every installed package would take gigabytes, so the first file of each other one is listed as withheld. Opening that fails the job and names it, where an `ImportError` could be caught. `zoneinfo`, pytz and dateutil bring the system's time zones.

**Test.** In `tests/cases/clients`: `users-own-packages-are-ignored.py`, `pythonpath-is-ignored.py`, `compiled-module-is-left-behind.py`, `packages-imports-are-misread.py`, `image-of-python-drops-the-script.py`, `input-keeps-a-package-from-being-shipped.py`, `copied-python-has-no-standard-library.py` and `no-module-passes-for-absent.py`.

**Cost.** `run` starts Python once for each interpreter, and ships more packages. A job that probes for a module by a computed name now fails.
