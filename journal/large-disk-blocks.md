# Disks with blocks larger than 4 KiB

## The problem

A loss of power may leave garbage in a whole sector. The store kept confirmed data out of the 4 KiB pages that it wrote, and no further. A test that tore 16 KiB lost the whole store.
Reading showed the same fault in two more files: the heap put a new checkpoint beside a live one, and a volume put a chunk's header in the block where the last chunk ended.

## Options

None was timed, since the chosen one changes nothing on a disk with blocks of 4 KiB.

| option | verdict |
|---|---|
| Pad every write to 64 KiB on all disks | Not built. Each logged answer would write 16 times as much, and a tiny checkpoint take 128 KiB. |
| Leave gaps of 64 KiB between the journal's pages on all disks | Not built. A batch of 1 MiB becomes 256 scattered writes. |
| Two journals, written in turn, each with the last two batches | Not built. It needs no knowledge of the disk, but mends only the journal, and replaces its marks and tallies. |
| Refuse such disks everywhere | Not chosen for nodes, since large flash drives are where they will be met. |
| **Ask the file system, and lay each file out for its blocks** | Chosen for nodes. |

The file system's block is the right unit. If a sector were larger than that, two files could share one, and the file system itself would be torn. Only ext4 and XFS are asked:
those that copy on write, and servers, give large sizes and tear no old data.

| file | on larger blocks | one that was made on smaller blocks |
|---|---|---|
| journal | Each page has a block to itself. The header has the size, and version 10. | It has no room, so the first change replaces it. |
| heap | Slots are taken only from wholly free blocks, and holes are punched only in those. | It needs no change. |
| volume | Slots are padded, and the file's name ends with the size. | It keeps its layout, so a repair that writes into it is not protected. |

redb and etcd put confirmed and new pages side by side, and neither has a setting for that. So a controller and an etcd member refuse such a folder.

## The cost

On blocks of 16 KiB the journal takes four times the room, and a checkpoint up to 24 KiB more.

## Tests

`a_torn_block_of_any_size_takes_no_confirmed_write` replaces the test that was expected to fail. That one tore 16 KiB on a disk which reports 4, and only a fixed padding could pass it.
`tests/cases/operator/disk-with-large-blocks.py` runs nodes on real XFS with blocks of 16 KiB. No test cuts real power.
