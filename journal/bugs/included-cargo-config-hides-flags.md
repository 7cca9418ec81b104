# Flags in an included cargo configuration hid Tidewater's

**How it showed.** `tidewater build` made a program that was not static.

**Found by.** It was a known issue of 8d25f939.

**Cause.** Tidewater adds its flags to each table that has some, but did not read the files that a configuration includes.

**Fix.** It reads them, in cargo's order.

**Test.** `tests/cases/clients/included-cargo-config-hides-flags.py`.

**Cost.** None.
