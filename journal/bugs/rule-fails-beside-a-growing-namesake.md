# A Snakemake rule failed by a file that another was writing

**How it showed.** `wc -c < s.bam` failed in its upload while another rule wrote `s.bam.counts`.

**Found by.** An independent tester of scientific programs.

**Cause.** `s.bam.*` goes with `s.bam`, in case it is an index, and a file that changes cannot be uploaded.

**Fix.** A large namesake is withheld until the job uses it. So is any undeclared path that changed during a failed upload. Outside the workflow's folder nothing can be withheld, so a namesake that changes there is left out.

**Test.** `tests/cases/clients/rule-fails-beside-a-growing-namesake.py`.

**Cost.** A rule that reads an undeclared index of over 4 MiB starts twice.
