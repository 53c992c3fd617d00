# Review of the tests that changed in 0.5

A model that wrote none of the code read every test and check that changed since `0b590d3`, from the diff and not from the authors' lists. 273 test names went and 241 came.
Where it doubted a test, it planted a defect and ran the test, on both releases if both had it.

## Wrongly weaker or lost, and restored

| test | what was lost | now |
|---|---|---|
| `TestPreemptedCommitKeepsItsReservations` | Its window fell from 900 to 170 ms. A client that ends its reservations at a preemption failed it in 0.4, and passed in 0.5 | It checks the messages, and that defect fails it again |
| The overload check | Any demotion of the first node, even in the spike, waived the check of the whole ring | Only a demotion before the spike does, and every other node must keep its votes throughout. Seeds 1040 and 1045 are in the test |
| Equal writer tables on replicas of two releases | Its tests went with the earlier builds, although 0.4 and 0.5 share a log during an upgrade | A digest of 16,000 random changes and of an overflowing table. 0.4's code gives the same digest |
| A lost node refuses its open connections | Deleted with the exit of such nodes. Only the seal of a survivor still tested it | `TestLostNodeRefusesItsOpenConnectionsWhenItStops` |
| Truncated messages | Any one prefix could be valid | That prefix must be the message's encoding in format 4 |
| promisecheck's 30 s after a recovery | A pause had made them 34 s | The pause counts |

The new recovery had tests of its contract, but six planted defects passed the controller's tests of it: a log chosen without its term, or without its incarnation, a log of an earlier incarnation
called exact, a seal reported before its sync, and a seal or a trust that arrives after its lifetime. Each now fails a test in `recovery_steps_test.go`.

## A regression that further overload seeds found

Of 545 overload seeds from 1000, 9 fail, and each of them passes on 0.4. The other seeds were not run on 0.4, and the causes are not traced.

| seeds | failure | under the looser check |
|---|---|---|
| 1335, 1413, 1415, 1453, 1484 | One of four equal nodes with saturated links loses its votes. This is now a known issue | Fail |
| 1209, 1305 | The node with other hardware is demoted in the spike | Pass |
| 1099, 1282 | The spike saves 47% and 74.6% of the capacity, instead of 75% | Fail |

## Weaker by a stated contract

| change | where it is stated | remark |
|---|---|---|
| A `Force` of unknown outcome may follow later writes | What an error means | The simulator allows it only if a `ForceAcquire` was sent. The changelog lacked it |
| A reservation against a grouped key's owner lasts 200 ms | The client's manual | A regression for distant clients of 0.4, which then time out. The changelog lacked it |
| The default of `WithMaxPendingBytes` is 1.25 GiB, not 256 MiB | The client's manual | The known issue ended by a true figure, not by less memory |
| A put that outlasts its TTL is unknown; version 0.0; a lossy recovery ends writers and leases, and its surviving record decides | Ownership, Recovery | |
| A failed open may fence a writer without a lease; `RKV.FLUSH ACK`; a stalling node is demoted, not replaced; new clients join after the last node | Takeover, the changelog | |
| The tests of known issues that became limits | Limits | The same scenarios assert the stated behavior |
| promisecheck lets `recover` restart a range from a voter, and end writers | Recovery | Every check of saved writes still applies |

## As strict

- The variants of the witness tests for format 3 are gone. Of four planted defects, the same three fail in 0.4 and in 0.5. The fourth, an unnoticed pause, passes those tests in both.
- An acquisition may share its version with an unknown write (seed 292). Only the new checks see such writes, so no check of 0.4 changed.
- Comparisons at least 5 s apart in the directed ownership tests: their purge delay exceeded the comparison interval, which production never has. Random seeds keep short intervals.
- The snapshot test draws only states that can occur. Every field at 53 random bits would take 22 MB of 16, but an adopted entry has fewer fields than the test's.
- The market, the simulator's operator, the listings and the waits of the merge and stop tests check what they did, or more.
- Two later changes of that operator follow what `status` says: a new incarnation after a refused lossless recovery, which may still give no range a source, and an empty disk for a lost member's outdated one.

Of the 96 tests in 0.4's known issues, 26 are still listed, and 9 pass under their names. The other 61 have a passing successor, a stated limit or an upgrade step, or need a release before 0.4.
Each new test was read, and none asserts nothing.

# Second review: the changes since `06ac14c5`

Another model that wrote none of the code read the diff of every changed or deleted test, of the simulator's checks and of promisecheck, up to `daef9aeb`. Tests in new files were read only where they replace an old one.

## Weaker, and restored

| test | what was lost | now |
|---|---|---|
| `TestCrossedForcedAcquisitionsDoNotWaitForEachOther` | One of the two calls could end with `ErrOutcomeUnknown`. The manual's sentence that allows it is as new as that change. The old assertion fails in 0 of 200 seeds on 0.4, in 10 at `06ac14c5`, and in 18 now: a regression, which 5 seeds had missed | The old assertion is an expected failure, `TestCrossedForcedAcquisitionsBothSucceed`, and a known issue. The looser test stays as a bound. The cause is not traced |
| `TestLargeTableGrowsAndIsListedInSteps` | It called one step itself, so it passed with a take that holds the lock across all steps: 431 keys | It counts at each real unlock, without a second thread. That defect gives 100,000 keys, and fails it |
| `TestOnlyScansOfTheSharedWriterTakeASlot`, `TestScanThatFailsAfterSomeKeysIsNoSuccess` | Their successors tested the limiter and the cursor, but not the command that joins them | Both run `RKV.OWNED`. A slot for every writer fails the first, and a deferred error that counts as a success the second |
| `TestFetchedItemIsInvalidatedUnlessTheViewHasItsVersion` | The simulation that replaced it fetches only unwatched keys, and passed without the comparison of versions | Restored, and that defect fails it |

## Weaker by a stated contract

| change | remark |
|---|---|
| 300,000 keys with one deadline expire in 4 s, not 2 s | The known issue ended by a stated rate, not by a fix. Simulated: 1.0, 1.9 and 2.8 s for 100,000, 200,000 and 300,000 keys |
| The first hold of a demoted node is 21 s, not 30 s | Health within 30 s requires it. The tolerances are no wider |
| The second archiver stops with the faults | Real workers exclude each other by a lease, and the simulator's have none. Both run during all faults, and every cut is checked. Progress beside a second coordinator is not promised |
| An export waits for an undecided commit, and pauses none | The pause is deleted, and its two planted defects have successors. `archive-waits-for-no-pending-record` is caught at seed 63, and `archive-ignores-a-broken-cycle` by `TestCutLacksAnIntentWithoutItsNextMember` |
| No cycles in the event loop; `export -`; `KEEPTTL`, `EXPIRE` and `INCR` | The mechanism is deleted, or the refused input is now a feature |

## As strict

- `rollBackDuringRemoval` resets one connection, so that the rollback stays hidden. That keeps its premise, and its assertions are unchanged. The same holds for the purge test and `TestCutIsLostWithItsOnlyCopyOfAValue`.
- The remote site's test runs in both topologies with the same assertions, and passes.
- `TestDeniedTakeoverHasNoEffect` compares the name and epoch of the record's writer. Each refused command would have changed one of them.
- `TestSaturatedLinksOfEqualNodesDemoteNoNode` runs 7 seeds instead of up to 100. All of those 100 pass every overload check. Seed 1099 remains as a known issue.
- The agent's six former known issues and the spares of a full index pass with assertions as strict. `TestCachedWideReadOfAFullCacheStaysWithinTheLimit` now simulates the budget, and allows one minimal reply above the limit.
- The agent's tests fail without the invalidations before a reply, and without those of an unwatched key.
- `TestWriteOfClosedConnectionIsRefused` requires an earlier write to be no obstacle only on a Unix socket. By its author's account, which was not checked, its old TCP case ran without the history of TCP closes.
- promisecheck has only additions.

## Not covered

The tests of package `agent` pass if a tracked `TTL` omits `HandleClusterRead`. About 40 deleted tests of the agent's replaced types were mapped to successors mostly by their names and their author's list, and only 6 defects were planted there.

## Two checkers that changed in the check of relays

Read by a model that wrote neither change.

| change | verdict |
|---|---|
| The simulator's convergence needs each client to reach zero outstanding requests, and no longer all at one instant | Accepted. A leaked request keeps its client above zero for ever, and a new test shows that this still fails. The limit of 30 s is the same |
| promisecheck accepts `WriterClosed` for a leased open that returned at its timeout and saved no put | Accepted. It follows from the confirmation of opens: the controller never saw this one confirmed. Such a writer has no key that a takeover could miss. The contract gained a sentence |

## Three late changes

Read by a model that wrote none of them.

| change | verdict |
|---|---|
| The half-closed loaders of `TestHalfClosedConnectionsPastTheKeyLimitAreNotRefused` are accepted first, and the other case is a known issue | Accepted as the record of a defect, but less strict: no test now sends a bulk load that closes in the backlog through a real agent. The changed test still fails without the throttle, 3 of 3 times. The row's limit was wrong: in `order.Table`, two loads of 132,000 keys suffice, and either can be refused. The row is corrected |
| One pair of voters for each slot with an intent | Accepted. Reading found no half commit and no unbounded wait: a resync reads values from the pair of its headers, shares and lanes end at slot boundaries, one worker's files serve a whole share, and a pinned voter that fails ends the read. The test fails without the pin, and without the check of a resumed export. No directed test covers the pins in an archive's difference or resync |
| A restore checks its own epoch for a name that it has opened | Accepted with a gap. The new `TestRestoreTakesNoKeyFromAZoneThatStartsBetweenPages` fails without either branch of the check. But `CheckEpoch` asks one random node, so if both checks reach a node that has missed the zone's open, as in a partition, the restore takes that live zone's key without `--force`. This was read, not reproduced; the test has only nodes that know the epoch |

## Changes since 3bd26bca

A model that wrote none of them read every changed test, checker, planted defect and part of the benchmark, from the diff, up to `36464798`. No test was wrongly weaker.

| finding | now |
|---|---|
| A removed known issue was fixed only in part: `maintenance start` commands still wait for each other after the loss of most controller replicas | It has a row and an expected failure again |
| That test's set-up showed that `recover` [never returned](../bugs/controller/learner-replica-promoted-in-maintenance.md) if its only spare was in maintenance. `3bd26bca` passes | Fixed |
| `steady` discarded the latencies and failures from the second kill until the node had lost its votes | They are the phase `lost`. The published runs lack it |
| Only seeds from 4000 on have a pass time, so no seed of the tests had one | A test runs 40 of them. 200 pass |

| change | verdict |
|---|---|
| Later watches of `TestViewsOfRepeatedFailoversFitInTheOtherVoters` may be refused | A stated contract. It fails without the neighbors' room, and with a quarter of it |
| Tests of damage corrupt a key or an operation, not a value | A stated contract. Both tests of a full stop also pass without the commit that their set-up gained |
| `TestCutLacksAnIntentWithoutItsNextMember` holds replies for less time; the test of forgetting checks a whole pass | As strict. Each fails with its defect |
| Rewritten planted defects | All 8 are caught. Those of a delta's retry and of an upgrade need a directed test: 400 seeds miss them |
| The tests of the utilization controller and of crossed acquisitions | The first mechanism is deleted, and its successor has the same cases. The second test is stricter |
| The test of deltas in commits discounts hedges; a slow rescuer also calls `Adopt` | As strict. The first fails without deltas. The second still needs exactly one winner, who saw the lapse |
| Changes to the router were [narrowed](../decisions/many-clients.md) after a test of lag had failed | The test is unchanged. 6 of 500 seeds exceed 1 s, and 7 on `3bd26bca`. The known issue of lag under jitter covers them |
| `-short` | No seed or test is lost without the flag, and CI runs both ways |
| The benchmark recognizes a checked document by its hash, and touches its heap in parallel | The same for every store |
| `reconnect` counts refused dials apart, which halves `dials_per_connection` | Both figures are printed. Compare their sum with earlier runs |
| `peak-double`, its variant with many keys, and `peak-halve` last 25 s instead of 35 | Their load covers less of a slow copy, so the figures are not comparable with earlier ones |

The other seven removed known issues have passing tests with their old assertions. That of writer names counts the work of one step; its pauses were not timed again.

## The fix of `recover` in a3c07241

The review above led to this fix, which only its author had read. A second model read `SelectSpares`, both callers and the test. It found no defect.

| question | answer |
|---|---|
| Can it lose saved data? | No. Its spares are controller replicas, not voters of a range. `DecideMembership` takes the same steps as before, and `confirmIncarnation` only decides when the command returns |
| Can it choose a stale source? | No. `StartIncarnation` has committed the sources before the group has the leader that runs this code |
| Can it leave a range without voters? | No. It writes no range, and the command still waits until every running member has joined |
| Do both callers count the same voters? | Yes. One counts nodes and the other replicas, and `listSpares` gives no node a second replica |
| Can the command return while a replica is being added? | No. Until the addition is applied the node is still a spare, and afterwards it is a learner |
| What does it give up? | Beside one spare in maintenance, the command returns with a group of one, as it does without any spare. `status` reports that. The comment of `confirmIncarnation` promised a second disk, and is corrected |

# Third review: the changes since `4a8fea09`

A model that wrote none of them read each change of behavior. For the tests, a script paired the functions of both trees by name, across moves, and printed those whose assertions, numbers, comparisons or control flow differ. Those were read.
A change to only a string or an identifier is thus not covered, and nor are the pure splits, whose authors compared traces.

## The end of a loss by an adoption

On three node processes, zone-1 lost a key to zone-2, was refused it, adopted zone-2, and then put its outdated value.

| zone-2's key | zone-1's calls | they report | the outdated put |
|---|---|---|---|
| Deleted | A whole `Adopt` | Nothing | `ErrNotOwner` |
| Deleted, and acquired again | A whole `Adopt` | Nothing | Creates the key, unless it has `IfExists` |
| Has a value | `Adopt`, stopped at the key before | Nothing | Replaces a value that zone-1 never saw, even with `IfExists` |
| Expires | That stopped `Adopt`, and another | `ErrOutcomeUnknown` | Creates the key |
| Expires | That stopped `Adopt`, and `Writer.Scan` | Nothing | Creates the key |

The rule of 21cbc911 is whole for one operation: none that may have ended a loss is reported as refused. O2 and O3 hold, since the put is a new call of the key's owner.
The last four rows are a bound of O1, and no known issue. The adopter must be able to commit every key of the adopted name, and `Acquire` too ends a loss before its caller has read the result.
But the guarantees did not state that bound. O1 named only `Acquire`, nothing mentioned a sequence that stops early, and the last row contradicted the promise of `ErrOutcomeUnknown`. They now state all three.

The manual's takeover loop and `examples/zones` returned at `ErrOutcomeUnknown`, and so left adopted players unloaded. Both now repeat the call. No page said what to do if `Writer.Scan`, `RKV.OWNED` or `ringkv_load_own_keys` ends with it.

## Tests

| change | verdict |
|---|---|
| The test of an unanswered resumption lost its case of a name that had never lost the key | Weaker, and restored as `TestUnansweredResumptionOfAnAdoptedKeyCausesNoLoss`, which passes |
| The known issue of a slow reload was closed with a limit of 1.25 times the transfer time, where its expected failure had 1.2 | Weaker, and restored to 1.2, which passes. The test is simulated, while the row had a figure of real processes |
| `TestIntervalDelaysOnlyTheRequestsOfClients` and the assertions on the client delay are deleted | Accepted. So is that mechanism |
| The overload check waives the ring for a node that had lost a vote before the spike, and whose lag is reported after it | Accepted. A demotion that begins in the spike still fails |
| `TestNoDeltaIsSentDuringAnUpgrade` is deleted | Accepted. No writer opens before the upgrade is in effect, and a planted defect covers that |
| `TestRaftStorageSurvivesCrashAtEveryWrite` has a store of its own | As strict: it loads the state after each mutation, as before. Its author had not listed it |
| The view's tests read lengths by reflection | As strict. A missing field panics |
| Two view tests wait for every voter, or connect to the reporter | As strict. Each sets up what its seed had given it by chance |
| The tests of an import beside a forced acquisition, and of a span's totals | Stricter |
| The tests of contention, of file IDs, of restarted clients, of an export's latency and of `ringkv dev` | The same assertions and limits |

## Changes of behavior

Each, up to `5c4fe981`, was read for a lost write, an older version, an understated lag, a split commit, unbounded growth and a message that 0.4 misreads. None was found. 6,328 new seeds pass on `7f548eb6`, half of them with relays.

| change | verdict |
|---|---|
| A standby relay's preload | **A bug, fixed.** A prefix that did not fit passed the limit of new watches, and the relay refused its own clients with `ErrFull` until the mirror had freed it, at each repetition. Simulated: 1 of 7,000 watches of one absent key. It now refuses none during that release, up to `MaxBytes` |
| A relay's cursors | Each release of a watch has an entry above every earlier cursor, and its drop refuses those. A client discards its cursors with its connection and with its incarnation |
| An import forces only the owner that it has checked | The origin's forced acquisition needs the holder that phase 1 accepted. A key that a zone takes and deletes meanwhile is now imported, as any absent key is |
| A fence answers the listing of an empty outbox | Each node counts once, and range epochs are unique. It is sent only after the upgrade. No test covered an outbox's open promise after a checkpoint; `TestOpenPromiseOfAnOutboxSurvivesAConcurrentRecovery` does |
| An open waits 100 ms for surplus fences | It still needs a quorum of every range, and of its previous voters |
| `RingUpdate.ClientNumber` | It follows the fields of format 5. An agent and `status` of 0.4 work beside the new nodes |
| `recover` checks for a running lost disk in its survey | Every request is built from a survey, and no disk has the retired ID |
| `Client.Close` cancels the opens in progress | The cancellation runs on the loop, so after the open has started. Its test passes with the race detector |
| Pacing of the first cut, of loads and of bulk messages; the deleted client delay | They change only times. The first cut's waiting reads keep their limit of 64 |

## The guarantees as contracts

Each sentence of `docs/guarantees.md` at `5c7fe171` was compared with the present page. No promise or limit was dropped. The two limits of the agent's writes moved to its own page, whole.
