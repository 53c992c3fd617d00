# Keys with a TTL prolonged an outage

**Found by** the tester of client histories, a model. It was a regression of [the fix for joins](joins-reset-ttl.md).

**How it showed.** Two voters of a range crashed 10 s apart, and the first restarted. With a million TTLs and a round trip of 40 ms, the range saved no write for 36 s.

**Cause.** The returning learner could vote only after a pass over its source's timers, which fetched one page in each round trip.

**Fix.** A learner waits for no pass while its source reaches no other voter. It runs the pass as a voter, and gives no TTL until then. No planned move can remove its source before that.
A pass also keeps up to 8 pages outstanding, and continues after the last reply if one is refused, lost or shorter than expected.

**Cost.** If the source fails too before that pass has ended, the keys that the learner has copied expire late.

**Tests.** `TestLearnerOfARangeWithoutAQuorumWaitsForNoDeadlines`, `TestTimerPassSendsSeveralRequestsInOneRoundTrip`, `TestTimerPassSkipsNoPageThatIsShortOrRefused`.
The tester's run on real processes, with 1.2 million keys, now has an outage of 3.3 s.
