# A restart during an upgrade spoilt the way back

**How it showed.** A controller crashed after the new binary was installed, and before the backup. The old release refused that backup.

**Found by.** An independent tester of the operator's tools.

**Cause.** The changelog installed first, and the new release converts the catalog as it starts.

**Fix.** The steps install only once everything is stopped and backed up.

**Test.** `tests/cases/operator/early-restart-spoils-the-way-back.py`, which reads their order from the changelog.

**Cost.** The cluster is down while the binary is installed.
