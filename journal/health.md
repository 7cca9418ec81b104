# May I lose a machine now?

`tidewater health` answers that by counting copies on processes that have answered since it was asked. Uploads are now in the
catalog, so that they are copied like output. What has no copy left says so, and no longer looks like an outage.

## The problem

An operator replaced three heads in turn, and before each waited for the two signs that our own guide named: no thread short
of a copy, and `votes again` from etcd. Neither says anything about output. With eight results of 400 MiB and links of 400 Mbit/s,
a new head needs 67 s to copy them, and the signs came after 22 s. Six results were lost. Their jobs still showed `succeeded`, and
`fetch` waited ten minutes, because "nobody has it" and "its holder is down" were the same error.

The copying itself was right. What was missing was anyone who knew how far it had got: the leader sent each controller the list of
files, and threw the reply away. Uploads that no job used were not on the list at all.

## Options

| option | why not, or why |
|---|---|
| Name a third line in the log, `holds a copy of all`. | It is true only of the moment when it was written, and an operator must read four logs on three machines. |
| Keep a new head's etcd member from voting until its files are copied. | It makes one old sign true, but leaves the catalog with two voters for as long as the copy takes. |
| Answer from what the leader last heard. | A node that died a second ago still has a lease and a clean report. A script that kills and then asks would be told yes. |
| Ask everybody, each time. | Chosen. It costs one call to each controller and etcd member, and two more heartbeats from each node. |

The rest fell on paper; only the last was built.

## What counts

- **A thread** is judged from the directory, which names its holders and their boots, and not only from its owner's report: the owner
  may be the machine that died. The report adds what only the owner knows, such as a copy that has rotted.
- **A file** counts on a controller only if this very process has written or checked it, and it is still that long. The answer reads no
  file, so it comes at once even from a controller that is checking a terabyte.
- **Slack.** Two good copies would be enough to say yes, so a second head could go the moment the first was back with an empty disk.
  That would leave one copy, with nothing to spare if it had rotted. So each controller must also have been through the whole list once.
- **Rot.** A copy was checked once for each start of its process, so it could be counted for months after it had gone bad. Each
  controller now reads back 16 MiB after each sweep, about 270 GiB a day.
- **Lost** needs a "no" from every controller. It is worked out afresh and never saved, because a disk that was only unmounted may come
  back. A running job whose output is lost fails, since its output could only go on with a hole in it. One whose program is lost carries on, and says so.
- **Uploads** age by the leaders' own running time, in steps of five minutes that are saved, so no wall clock deletes one.

## Measured

Eight results of 160 MiB, with all traffic sharing one link of 800 Mbit/s, and each head wiped in turn. Its etcd member voted again after 0.4 to 6.3 s,
which was the old sign to go on. `health --wait` returned after 14.6 to 16.2 s, about the time that the copy takes, and every result came back whole.
