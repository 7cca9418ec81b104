# Stored formats

## The problem

Until 7a560f1, every release made users start afresh. From it on, all that was stored must open in every later release. An independent review found two obstacles.

- The guard hashed the serialisable types in some folders. It took a new field in `OutputChunk`, `Mark`, `Watermark`, `Progress` or `Position`, or a first variant in `Need`, for a change
  of the wire alone. It missed `NodeId` becoming signed, inside its macro. For a field in `NodeSpec` it demanded that every checkpoint be voided.
- Equal bytes are not enough. A replay works out again every answer that is not logged, so changing "; see" to ". See" in one notice failed a restored job.

## Extending stored values

| option | verdict |
|---|---|
| Protobuf or CBOR for everything | Not built. Today's decoder would be needed too, with frozen copies of about 150 types. |
| Tagged sections after each value | Not built. Each new field would need a tag, and code to write and find it. |
| Reading zeros past the end of the bytes | Not built. A value that is cut within a field would pass for a whole one. |
| **The outermost struct's fields end where the bytes do** | Chosen. A new field is one line with `#[serde(default)]`. |

A default is encoded as zeros. So a release ignores trailing zeros, and refuses anything else that it does not know. That gives what optional and required sections
would: a later release can be rolled out beside an earlier one until a new field is used. The price is that nested structs cannot grow. `Job` is nested, so the catalog has a flat copy of it.

## Versions

| data | its version |
|---|---|
| catalog | 15, and 14 is read. It is looked at before any other key. It is raised at the first load, because 7a560f1 ignores trailing bytes, and would replay a new job with old answers. |
| output | The catalog's, through which alone it is found. A header in each segment was rejected, since clients' offsets count a segment's bytes. A record that a later release extended is refused by name. |
| log | The job's behaviour level. A thread may have a log and no record, but always has a job. |
| record | Still 14. |
| checkpoints | 9, and 8 is read. See [torn sectors](torn-sectors.md). |
| `cluster` files | After the value, where 7a560f1 ignores it. One that is sound and not understood is an error, and no longer counts as absent. |
| a pack's index | The upper half of the count, which was always zero. No digest changes. |

## The guard

`serde-reflection` keys types by their bare names, and these formats have several called `Entry`, `State` or `Position`. It also needs each nested enum to be traced by name, and most
are private. `postcard-schema` needs another derive on every type. Neither was built. The tracer in `crates/schema` is a deserializer of about 300 lines that keys types by their full paths.

It compares with the *released* schema, and not with the last commit's. So nothing is edited between releases, and branches cannot conflict. Structs and tuples are flattened first, as postcard does.
Shape alone is not enough, though: a new first variant in an enum of bare names looks like a new last one. So a name that survives must keep its position.

Each of the review's changes was tried in reverse, by taking it out of the released schemas. The tests of these formats then failed, and no others:

| change | formats |
|---|---|
| a field in `OutputChunk` | output |
| a field in `Mark`; a first variant in `Need` | record |
| a field in `Watermark` | record, catalog |
| a field in `Progress` or `NodeSpec`; a signed `NodeId` | catalog |
| a field in `lineage::Position` | catalog, checkpoints, a node's `cluster` file |

The wire is compared only while its version is a released one, and must then be equal both ways. Version 27 was not traced, since nothing speaks it any more.

## The upgrade test

A checkpoint is tied to a kind of processor, so running jobs cannot be committed as samples. The test builds 7a560f1 from history instead. Samples that need no processor are committed: a controller's and two nodes'
folders, and a store with layers, a kept checkpoint and an offloaded log.

A job must stand still until the upgrade, for however long that takes. It asks for more memory than its tenant's quota has, until the test raises the quota. That needs no clock, and works for MPI too.
Each job has a twin that the old release finishes, so no expected output is written down, and answers after the upgrade are checked as well as those that are replayed.

With the notice reworded as above, the survey of calls failed, as it should. Each case takes about 40 s on a busy machine.
