# A private cluster took a publishing job's links with it

**How it showed.** With `--output` and no cluster, the notice said that `fetch` gets the links, but the cluster had gone.

**Found by.** An independent tester of the clients.

**Cause.** `run` removed the cluster of any job that had published.

**Fix.** It keeps the folder if the job left links, and says how to reach it.

**Test.** `tests/cases/clients/private-cluster-loses-links.py`.

**Cost.** The user has to remove that folder.
