# A predecessor's create appeared after `Writer.Scan`

Version 0.5 [replaced](../../decisions/open-promises.md) both mechanisms of this page.

**Found by** the project, which had recorded it as a limit. The tester of known answers, a model, showed it on real processes.

**How it showed.** A machine with a zone and a node was cut off. The zone restarted elsewhere and scanned. When the machine returned, the name owned 26 to 43 keys that the scan had omitted. None had been acknowledged.

**Cause.** The creates were pending at the one voter outside the scan's quorum, and a recovery saved them.

**Fix.** A voter that the controller has removed returns as a learner, and drops such records: with the scan 0.4 s after the cut 37 keys appeared, and with 9 s none did.
So in the first 8 s of a writer, a scan needs the list of every voter, which a removal also satisfies. After that time the controller is not going to remove the voter, and a quorum has to do, or one cut link would block every restart.

My first version held back all keys of such a range, so that an `RKV.OWNED` that timed out returned none. Now the quorum's keys come after at most 1 s, and only the end of the scan waits. If its context ends first, it fails with `ErrUnavailable` after those keys, and can be repeated.

**Cost.** A restart within about 3 s of a node's failure ends with that node's removal. If only the client cannot reach a voter, it takes 8 s. In a healthy cluster a scan follows the slowest of three voters.

**Adoptions.** At first `Adopt` did not wait, nor did a scan for the names that its writer had adopted. With the adoption 0.2 s after the cut, 18 keys appeared in one of three runs, and 4 to 23 after each of three `RKV.ADOPT`.
Now each new adoption starts the 8 s again, for every listed name. A range with several names and a late voter first lists them all at a quorum, and then again at all voters. A first version always listed twice, which doubled the requests in a healthy cluster.
No key appeared in three runs of `Adopt` and two of `RKV.ADOPT PARTIAL`, which asks for a repetition while it waits.
`Adopt` took 3.1 to 4.3 s there instead of 1.3 to 1.6 s. Its first keys come up to 1 s later, so a shorter context needs a repeated call, and C gets all keys at the end.

`RKV.ADOPT` without `PARTIAL` waits only 2 s, and keys still appeared in two of three runs. Common clients give up after 3 s, and a repeated command would omit the saved keys of the lost reply.

**Discard by the voters.** No client can close that gap: the quorum's answers are the same with and without the create, and a listing must end while one voter is down.
So a voter marks a *late create*, in memory and for one range epoch: an ungrouped record of a writer that it has fenced, of which it learns while it can vote and holds no record of the key.

- It refuses the holder's recovery of that record. The third voter grants that if it has accepted the record too.
- It omits the record from its answer to any other recovery.
- Its own recovery needs a promise that comes with no record, and then saves a tombstone.

*Invariant.* A record is saved only by two acceptances of its proposal, and a pulled copy is none. An acceptance removes the mark. So the two voters are a phase 1 quorum that would have answered
"no record" had the pull come later, and Paxos then allows any value. A copy on which a change of voters or a restart relies arrives in another epoch or before the node can vote, and has no mark.
A lost mark only keeps the value. No message or format changes.

After `RKV.ADOPT` without `PARTIAL` no key appeared in six runs on real processes. In 200 simulated seeds the create was saved in none, and in all without the change.

*Cost.* Barriers wait longer for such a record: in those seeds 155 ms instead of 28 ms in the median, and at most 422 ms instead of 191 ms. If no discard succeeds, and the other two cannot recover it, the wait is 16 recovery delays, or 1.6 s. A view can get a delete of a key that it never had.

**What remains.** The create is kept if one of the two voters is down, suspected or not upgraded, or loses its mark. One voter cannot tell it from a write that the absent one has saved.
It is also kept if it is part of a commit, follows a tombstone that is not purged, is not discarded in time, or is one of over 4,096 in its range.
The complete fix is a durable mark at the scan's quorum, written after every listed key is saved and carried through each change of voters. It is not built.

**Tests.** `TestScanWaitsForTheRemovalOfASilentVoter`, `TestAdoptionWaitsForTheRemovalOfASilentVoter`, `TestListingAwaitsTheLastVoterForEveryAdoptedName` and `TestListingsEndOnlyAfterTheRemovalOfAStoppedVoter`.
For the discard: `TestAdoptionOmitsNoLateCreate`, `TestScanOmitsNoLateCreateOfAVoterThatIsNotRemoved`, `TestCreateIsDiscardedOnlyIfTwoVotersLackedItAfterTheFence` and `TestVoterIgnoresOnlyAPulledCreateOfAFencedWriter`.
`TestLateCreateBelongsToAdopter` delays the voter's removal and cuts off the third voter, since the create would otherwise be gone. `TestAdoptionOmitsNoLateCreateIfASecondVoterFails` is expected to fail.
