# A file that a script wrote beside itself was dropped

**How it showed.** A project lay under `/tmp`, and its script did `cd "$(dirname "$0")"`. The job succeeded, said nothing and delivered nothing.

**Found by.** Independent testers of the clients and of programs.

**Cause.** All of `/tmp` was scratch, including the folders that had been shipped there.

**Fix.** Shipped folders are read-only there too, with a notice. `/tmp` itself must stay writable, so a job whose script lies there delivers its scratch files. Running such a script from the job's folder was tried first. That helped only when `run` was started in `/tmp`, and parted the script from its neighbours.

**Test.** In `tests/cases`: `clients/results-beside-a-script-vanish.py`, `programs/result-beside-a-script-in-tmp-is-lost.py` and `clients/typed-paths-name-their-files.py`.

**Cost.** A script in `/tmp` itself also delivers the temporary files that it leaves. The manifest has a new field.
