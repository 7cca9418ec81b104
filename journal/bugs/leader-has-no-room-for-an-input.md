# A leader with no room for one input held up its job for ever, and refused uploads

**How it showed.** One controller of three had less room than a job's input, and came to lead. When the job's node died, the job was never restored. A new job with that input was refused, though the two other controllers held it.

**Found by.** An independent tester.

**Cause.** A file that does not fit is dropped with its draft, so the disk never looked full, and the leader never gave way. Nodes asked that leader alone for the file.

**Fix.** A node that gets no piece of a file from the leader asks every controller. A leader that has no room for an upload asks the others, and gives way if those that have room or hold the file are a majority.
The client then sends the file to the next leader. If the leader has no room for a file that a submission names, the client is told to upload it again, which has the same effect.

**Test.** `tests/cases/control/leader-has-no-room-for-an-input.py`.

**Cost.** A change of leader, and a second sending of the file. Neither was measured. Controllers have one more request, `CheckRoom`. An upload that declares no length is still refused by such a leader; the command line always declares one.
