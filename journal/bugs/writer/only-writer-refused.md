# The only writer of a key was refused

Found by the writer tester, the clients tester and the tester of known wrong answers, all models.

| how it showed | cause | test |
|---|---|---|
| After a quick restart, a put of an ephemeral key ended as unknown, and later ones with `ErrNotOwner` | The delete of the predecessor's value looked like another owner's | `TestPutIsRepeatedAfterItsPredecessorsEphemeralValueWasDeleted` |
| After a partition, `PutAsync` over an expired value was dropped | Any rise of the slot's floor counted as another owner | `TestPutIsRepeatedAfterThePrecedingValueExpiredAndWasPurged` |
| A create ended as unknown if its only copy was lost before a purge in its slot | The same | `TestCreateIsRepeatedIfItsOnlyCopyWasLostBeforeAPurge` |
| An expired key was refused after the sale of another key of its slot | The floor has the gap of every key | `TestPausedWriterKeepsAnExpiredKeyBesideADisplacedOne` |
| An expired key was refused after two later owners | Their gap looked like a sale | `TestWriterKeepsAnExpiredKeyThatLaterOwnersTookByForce` |
| A put or commit whose reply was lost for longer than its TTL ended as unknown, and blamed another owner | Its own expiry was not recognized | `TestWriteIsSavedIfItExpiredBeforeItsReplyWasLost` |

**Fix.** [One rule](sold-key-returns.md) decides the first five, and lists the cost. A saved put can only be removed by force, or by its TTL. So a put whose key shows no gap was not saved,
and is sent again. With a TTL that holds until [almost all of it](create-with-ttl-ends-early.md) has passed. The tombstone of an ephemeral value now counts as an expiry.
A tombstone with the write's own expiry ID completes it, because a TTL runs only once its record is saved.

**What stays.** A put ends with `ErrOutcomeUnknown` if its reply is lost and it may itself have expired and been purged, or if the gap of another key hides its fate. Repeating it could undo a later owner's delete.

Of 100,000 simulator seeds at `be945fd`, one (5081179) had the pattern that stays open: an expiry, a sale of another key of the slot, and the restart of a node.
