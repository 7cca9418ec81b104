# A key hid its user's linked folder

**How it showed.** `data` was a link to a folder. With `s3://bucket/data/ref.fa` as an input, all of the user's files in `data` passed for absent.

**Found by.** An independent test.

**Cause.** A view's paths have no link before their last part, and a key was put there as it was spelled. A bare folder took the link's place.

**Fix.** The client follows its user's links in each name, and lists the folders on the way. It still stops at a mount that hangs. Two inputs that then have one name are refused.
Refusing every such job was the other option, but 0.3.0 ran them.

**Test.** `stores/key-hides-the-users-linked-folder.py`.

**Cost.** A `readlink` for each part of a key. A plain file on the way, or a link that loops, is still hidden by the key's folder.
