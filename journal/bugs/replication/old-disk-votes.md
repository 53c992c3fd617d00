# A node with an old disk voted without the other holder of its writes

**Found by** the tester of known losses, a model. [old-disks.md](../../decisions/old-disks.md) had recorded the window as 1.3 s; on real processes it had no bound.

**How it showed.** A and B save writes while C is away. A restarts on an earlier disk while B is dead or cut off. A and C then served old values, and removed B.
B returned as a learner and dropped the only copies: 23 of 23 writes in one run, and writes that were 20 s old in another. A copy of A's directory, started beside the
original, did the same. Two full nodes skipped the pull of a running B, and served 20 of 20 reads stale.

**Cause.** The controller's stored position stood in for an absent voter. It learns of a position only after the write is acknowledged, and never from two nodes that are cut off.

**Why no weaker rule is safe.** "A is intact and B is dead" and "A is rolled back and B holds a write" give A, C and the controller the same state. Only B, or an operator, can tell them apart.

## Fix

A restarted node counts for nothing (votes, barriers, copies, the drain of a removal) until it has fully pulled each **holder**: the other voters, and the outgoing voter of an unfinished removal or swap.
A removal cannot end without it, so B never becomes a learner while it alone has a saved write. A holder is settled by one of these:

| evidence | why it suffices |
|---|---|
| A full pull, up to the head of its log | A sync under way may still save a record for which A's earlier process voted |
| A full pull of C, whose cursor in B's log has passed an end that B named after A's start (`relay.go`) | One broken link must not stop a range |
| `recover --accept-data-loss` has given B up | B can never return with its disk |
| B has left the range | The drain put its writes on both remaining voters. A pulls those again if it had not pulled B |
| `--skip-disk-verification` | The operator vouches for the disk. Reachable holders are still pulled |

Before its pull, A gives the holder a position of its new process. The original of a copied directory lacks that position, and gives up its disk when it next connects.
The holder stores it within 200 ms. The controller no longer takes one voter of two for a whole copy while that voter waits.

**Not built.** A final position stored in the controller at SIGTERM would spare the wait after a clean stop. It needs a revocation before the next vote, and helps only when another node dies during that stop.

**Wrong guesses.**

- That a pulled holder stays pulled in later epochs. The incoming voter of a swap can get a write from the outgoing one after A has pulled it.
- That a restarted outgoing voter may never count for the incoming one. One detected rollback and one crash then needed an operator. It now counts in place of a disk that a recovery has abandoned.
- That a holder which has [given up its disk](../operations/corrupt-holder-counts-as-lost.md) has nothing to return.
- That a learner's `IsCaughtUp` shows that this process made the copy. A pause replaces its source and clears the flag, and a node that had never restarted then waited.
- That a holder would be suspected while A awaits its witness. A sent it no request, so a holder that paused after its hello, or received nothing, counted as reachable, and `status` named nobody (3 of 10,000 seeds).

## Cost

A range waits when one of its nodes restarts while another is dead, cut off from both others or on an empty, corrupt or outdated disk (also one from before its move to another address), and not yet removed (3 s and a drain). So 5 nodes no longer resume by themselves
after a power loss that one does not survive. A node that cannot fit what it missed into its headroom waits for space. `status` names the awaited node and the override.
A rolling restart, a single crash and a restart beside a removed node do not wait. Wire format 4 has three new messages; beside older nodes there is no relay.

## Tests

`TestRestoredNodeWaitsForTheOtherHolderOfAnUnwitnessedWrite`, `TestRestoredNodeIsCheckedByAHolderThatItCannotReach`, `TestHolderRefusesTheOriginalOnceACopyHasPulledIt`,
`TestRestartedNodePullsTheIncomingVoterAgainIfItMissedTheOutgoingOne`, `TestRestartedNodeWithoutHeadroomVotesOnlyWithSpaceOrTheOverride` and `TestRestartBesideARemovedNodeDoesNotWait`.
The simulator now rolls a disk back during any other fault, where it waited for a quiet cluster.
