# A cancelled put stayed queued

Found by the writer tester and the history tester, both models. It failed 8 of 16 runs of the history checker.

**How it showed.** A client that was cut off cancelled two `PutAsync` of one key, the later first. Both failed, and `Flush` returned nil.
After the cut the later put was sent, and created a key that another writer had created and deleted meanwhile.

**Cause.** A queued put freed the value of the one before it. To serve that earlier put, a cancelled put stayed in the queue, and nothing removed it.
A put that was cancelled in flight also stayed after every node had refused it.

**Fix.** A cancelled write that no node may hold leaves the queue. A superseded put keeps its value, so it no longer needs its successor.

| option | why not, or why |
|---|---|
| Remove the cancelled put once no other needs it | While one does, the cancelled value still lands after other writers' later writes |
| Always fail the superseded puts with it | One `Cancel` would drop writes that nobody cancelled |
| Count superseded values as pending | A hot key would fill `WithMaxPendingBytes` in a short outage |
| **Keep them in a budget of their own** | Chosen. Past it, a value is freed, and its put fails with `ErrUnavailable` if all its successors are cancelled. [A later fix](../agent/timed-out-set-drops-writes.md) narrows that |

**Cost.** Up to a sixteenth of `WithMaxPendingBytes` more memory for each client.

**Tests.** `internal/writer/cancel_test.go`. It replaces `TestCancelKeepsTheValueThatEarlierWritesNeed`, which required the cancelled value to be saved.
