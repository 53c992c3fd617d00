# A predecessor's create appeared after `Writer.Scan` (partly open)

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

**What remains.** That case. A voter that stays, but is silent or cannot reach the others, can also still hold such a create.
No client can close that gap: the quorum's answers are the same with and without the create, and a listing must end while one voter is down.
The complete fix is a mark at the scan's quorum that makes recoveries, pulls and phase 1 discard the record. I did not build it: a wrong discard loses a saved write, where this bug only shows an unacknowledged one.

**Tests.** `TestScanWaitsForTheRemovalOfASilentVoter`, `TestAdoptionWaitsForTheRemovalOfASilentVoter`, `TestListingAwaitsTheLastVoterForEveryAdoptedName` and `TestListingsEndOnlyAfterTheRemovalOfAStoppedVoter`.
`TestLateCreateBelongsToAdopter` now delays the voter's removal by the length of the wait, since the create would otherwise be gone. `TestAdoptionOmitsNoLateCreate` is expected to fail.
