# Snakemake

0.3.0's profile had 462 lines. It parsed each rule's shell to guess what to send, ran a job again when the guess was short, and delivered the files itself. Six of its cases were
open bugs. Snakemake 8 and 9 refused it, and `benchmark` measured the client. [The workspace](workspace.md), [late files](late-files.md) and [change sets](change-sets.md) leave nothing to guess.

## What to send to the cluster

| option | for it | against it |
|---|---|---|
| Snakemake's whole job, as on Slurm | Every kind of rule runs there, `run` and pipes too, through a public interface. | Each job starts Snakemake, for 2.3 s of CPU. The first in a folder wants about 1,500 small files one by one. That took 105 s on a busy disk, and 35 s once a late file needed fewer syncs. |
| only the rule's command | A job starts a shell and its tools. | It needs a hook that Snakemake does not offer. Python in `run` rules, and pipes, stay behind. |

The plugin for 9 sends the whole job. The profile for 7 sends the command, in 57 lines. Snakemake 7 cannot be told to keep a job's records out of `.snakemake`, so a whole job would
change the folder that the main process is changing. In 9 the plugin withholds `persistence` and `source-cache` from what the job takes for shared. The job starts from a copy of the main process's
cached sources, so it needs nothing under `~/.cache`, and gets wrappers from outside the working folder.

`mem_mb` becomes `--reserve` and not `--memory`. A local run does not enforce it, so a cap would fail rules that work there.

## Other people's workflows

From Snakemake's own tests we took those that its suite runs with no options, and whose Snakefile names no URL, conda environment, container, storage or wrapper. They were shuffled with a fixed seed,
and the first ones run locally and on two nodes, at the same path. Every file outside `.snakemake` was compared by its hash, and every link by its text.

| | work locally | same | the others |
|---|---|---|---|
| plugin; 40 of 121, from Snakemake's `e2132f129` | 39 | 36, of which 4 start no job | One has a benchmark. One writes its group's id, which is random on a cluster. One was stopped after 240 s: its Snakefile starts a thread that waits for ever in any Snakemake but the main one. |
| profile; 30 of 93, from 7.21.0 | 29 | 27 | One has a benchmark. One, with `dynamic`, fails in the same way under `--cluster-sync sh`. |
| plugin; the tests of 7 wrappers, from snakemake-wrappers' `19088b70c` | 7 | 2 | bwa's two and minimap2 differ only in their logs, which have times. `samtools sort` puts its random scratch folder in the header. FastQC succeeds, but Java's font cache comes back under `outside.job-ID`, and its report was not compared. |

One of the 36 failed at first, because the plugin's source was edited while it was being sent, and was run again. The tutorial's data was not at hand.

## Time for one rule

A rule sorts two lines. The runs alternated, on three cores of a machine whose load was 100 to 150, and 0.4.0 was built at a low level of optimisation. So these show only rough proportions.
Each range is of three runs that follow a first one.

| | until the output exists | until Snakemake exits |
|---|---|---|
| Snakemake 7, local | 0.9 to 1.5 s | 1.2 to 2.0 s |
| 0.3.0's profile | 2.0 to 2.9 s | 21.4 to 21.7 s |
| this profile | 1.7 to 2.7 s | 21.1 to 22.9 s |
| Snakemake 9, local | 1.0 to 1.5 s | 2.6 to 3.0 s |
| the plugin | 5.0 to 6.6 s | 5.5 to 7.2 s |

Snakemake 7's twenty seconds are its own polling. The plugin polls ten times a second, since that only asks after a local process.

## Wrong guesses

- `--with PYTHON` seemed the way to make Snakemake's environment count as installed software. It also searches Python's imports, for 6 s in each job, and a rule took 7.7 to 12.4 s. Adding the folder to `PATH` is enough.
- A rule's `retries:` were expected to make new jobs. Snakemake uses them up inside the job. Only `--retries` comes back to the executor.
- Sampling inside the job was expected to mend `benchmark`. psutil finds the right memory there, but Snakemake drops the sample because `/proc/PID/io` is missing, and the times in `/proc/PID/stat` are 0.
  Adding only the first would turn `NA` into a wrong CPU time. Both are still to do, and the times must go through the log.
- A conda rule was expected to need only its environment. Snakemake calls `conda info` in the job, which reads `~/.conda` and then every environment that this lists. With `HOME=/tmp` it works.

The work also found that a declared output could not be a dot file, and that in a project of over 4,000 names a job failed if another had delivered into its folder meanwhile. Both were fixed in the client.
