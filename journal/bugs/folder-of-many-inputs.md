# A folder of a few thousand files could not be an input

**How it showed.** An independent audit gave `--input` a folder of 5,000 files. All were uploaded, and the job was then refused, with the advice to pass them with `--input`.

**Found by.** A later independent audit.

**Cause.** Each input is a line in the job's description, which is one record of the catalog and is at most 256 KiB. Each also took a record of its own, two requests, and one of a worker's 65,530 mappings.

**Fix.** When the list would pass 32 KiB, the client sends the files in *packs* of about 64 MiB (`model::pack`). To controllers and nodes a pack is one input. The worker maps it once, and shows the job the files in it.

**Tests.** `tests/cases/promises/folder-of-many-inputs.py`, and the test in `model::pack`.

**Cost.** A packed file is padded to a whole page, and a change to one has its pack sent again, and later ones too if its size changed. A worker needs about 150 bytes of its own memory for each file.
An input has the new field `is_pack`, in the API, in the catalog and between nodes.
