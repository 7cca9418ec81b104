# `drain` succeeded after an `undrain`, or undid it

**How it showed.** A drain that waited only for copies returned 0 when its node was undrained. If that fell between two of its requests, it drained the node again.

**Found by.** An independent tester of the API, by reading.

**Cause.** Only a drain with threads left asked whether its node was still draining, and each of the command's requests began a drain.

**Fix.** A drain fails as soon as its node is undrained, and the command's later requests only watch.

**Test.** `tests/cases/operator/drain-outlasts-an-undrain.py`.

**Cost.** The API answers such a drain with 409, where it could give a reply that was marked as stuck.
