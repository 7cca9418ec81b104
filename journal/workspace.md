# One view at true paths

## The problem

Until 0.3.0 the client guessed which files a job needed, and showed its inputs under `/job`, most of them under two names. All else was absent.
About twenty known issues came from that, and each fix had added a special case. Tried as a new user would, with status 0 every time:

- `if grep -q FAIL qc.txt` accepted a failed sample, since `grep` had not been shipped.
- `make` took `raw/names.txt`, by its base name, for the finished `names.txt`.
- `>>` replaced a table that had not been shipped with its last line.

## The decision

A job gets a *view*: the user's folders by true path, with each name's size, mode and time. Every answer follows from the view.
The old guesses (`ldd`, Python's imports) stay only as prefetch. [Late files](late-files.md) bring any other contents, and a copy-on-write layer holds what a thread changes.

### How much is listed

| option | cost | |
|---|---|---|
| all installed software and the whole working folder | about 2 µs and 50 bytes for each name, at every submission and in every worker | Not built. A system has hundreds of thousands of names, and a home folder any number. |
| nothing: each folder is listed when the job looks into it | a durable round trip for each | Not built. Every detached job of 0.3.0 would fail, as the loader probes for files that are absent. |
| the folders on the way to what is sent ahead, `PATH`, `/etc`, and the working folder breadth first | 0.25 MB for a shell | Chosen. Others are listed late. |

The working folder gets 4,000 names, or 50,000 if the job is detached and so cannot ask. The first plan had 20,000 for both: too many for each short attached
job, and too few for a detached one. The working folder itself is always listed whole.

A late listing at first failed the job if its folder had changed. That stopped every parallel workflow whose jobs deliver into one large folder. It now shows the names of that moment, as a native
run would see them. It is stored before it is read, so replays agree. A file that has changed since the submission gets a version that nothing matches: without that, a fetch replaced the user's edit.

`run bash -c true`, from start to exit, second and third runs. The build had `opt-level = 1`, and the machine a load of 100 on 32 cores.

| working folder | attached | detached |
|---|---|---|
| a few files | 0.14 to 0.17 s | 0.13 s |
| 100,000 files in 200 folders, and a sparse terabyte | 0.14 to 0.15 s | 0.25 to 0.29 s |
| 100,000 files in the folder itself | 0.49 to 0.86 s | 0.42 s |

At first the view was one upload, and a second job with the same libraries stored 246 kB more. The read-only folders of software are now an upload of their own, which jobs share.

### Submitting Python again

An unchanged project took 5.8 s, or 6.4 s if it imported Snakemake. The standard library's folder went whole, and under pyenv 38,500 of its 46,300 files were installed packages. Python and `ldd` were asked again each time, and every pack was hashed.
Those packages now go only if they are imported, and the three answers are remembered until one of their files changes. The same submissions take 0.9 and 1.3 s, on three cores of a host with a load of 60. The changes were not timed apart.
The walk, the listings and the checks of packs then went onto all cores, and a file is searched for a key only if it has five dashes in a row. In alternating runs on a host with a load of 70, the Snakemake project went from 0.87-1.41 s to 0.62-0.85 s, and its CPU from 1.1 to 0.9 s.
These were not timed apart either. What is left is several `stat` calls for each file. Data is always hashed again, since a store through a mapping may leave its times alone.

### The names of the submission

That still let a file that was removed after the submission pass for absent. No file system keeps a trace of a removal, so the names must be read in time. An attached client now walks the rest of the working folder as it
submits, and keeps the listings until they are asked for. The submission waits for that for at most 0.4 s. It stops at a million names, which take 50 MB, and at other file systems.

Past that, and outside the working folder, a folder has the names of the moment at which it is asked for. Failing if its time has moved would be sound, but would stop every workflow whose jobs share a folder, and every job beside
which a local Python writes a cache. Those names are what a native run would have found at that moment, so the answer is one that the program could always get.

A file's hard links in a folder that the thread has yet to list cannot be found without a walk of the disk. The thread now remembers which files of several names it has written, and fails if it meets another name later.

### How the worker names a file

Records hold descriptors, so a file needs one number in every worker, whether or not its contents have come. Numbering by position fails for folders that are listed late, in any order.
The number is a 62-bit hash of the path, in the `Input` node that inputs already had. So reading, mapping, splicing and executing did not change.

**A wrong guess:** that a thread which has moved needs its late listings only by its next system call. FastQC then crashed inside the JVM, and only on first runs. A landing thread's
page guards follow from the lengths of the files that it has mapped, and the new worker took unknown files for empty. The thread now records which late listings it has seen, and does nothing until its worker has them.

### The layer

Before anything changes an entry of the view, the thread *adopts* it: the view's entry is hidden, and the same node joins the thread's own names. The code that renames and removes
a thread's own files then does the rest. Renaming a folder adopts all that is inside. A redirect, as overlayfs has, would lift the limit of 65,536 names, but every lookup and the change set would have to follow it.

A file is copied up at its first write, and not when it is opened. `touch`, Fortran and SQLite all open files for writing that they may never write, and those may be terabytes that were never sent.

### What is not the user's

- At first `/tmp` showed only the names on the way to the user's files, so that all else there was plainly scratch. That was wrong: a tester's list in `/tmp/x` passed for absent, and
  `mv reads /tmp/archive/` lost the only copy. It now shows all names, and only a new name is scratch.
- Installed software is read-only. Otherwise each Python would send back compiled modules.
- `/etc/passwd` and `/etc/hosts` are the job's own, since the user's describe other ids and another network.
- Only listed variables are passed. The rest of an environment often holds tokens.

### Programs at fixed addresses

Whether a thread has a process to itself is decided at admission, and Debian's Python needs one. Giving one to every script would cost coupled jobs their direct links.
So a job of one rank gets it if its program imports `exec*`, `system`, `popen` or `posix_spawn`. A job of several gets it if a word of its script names such a program.

## What it cost

- Base names are gone, which breaks commands such as `--input /data/x.fa tool x.fa`. The job's last notice says where the input is.
- A detached job now fails where it used to do without. Software reads more than one would think: this machine's Python read a certificate from a `.pth` file, and OpenSSL's settings
  include one another. The prefetch now asks Python what it opens as it starts.
- 2,000 runs of `/bin/true` from a shell took 6.3 s, against 5.2 s for 0.3.0. That compares `opt-level = 1` with 3 on a busy machine, so it is only an upper bound.
- The client library keeps a small second way for programs such as the harness: with no workspace, inputs lie in an otherwise empty `/job` under their base names.
- The worker keeps the old tree (`input_tree.rs`, `image_files.rs`) for running jobs of earlier releases, and for jobs that are posted with no view.
