# A workflow with a `workdir` lacked its config

**How it showed.** With `configfile:` and `workdir:`, every rule failed under the plugin. So did `snakemake -d out` with an `include:`.

**Found by.** An independent test.

**Cause.** A config file was sought only in the new working folder, and nothing of the Snakefile's folder was named if that held the working folder.

**Fix.** A config file is also sought where Snakemake started. Included files and the rule's script are named. Naming the whole folder would upload all data and results with every job.

**Test.** `clients/workflow-with-a-workdir-lacks-its-config.py`.

**Cost.** Any other file there, such as a sample sheet, must be named. The job fails and says so.
