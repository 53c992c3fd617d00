# A closed writer stayed `connected`

**Found by** a developer, a model, in a search for intermittent failures. With one delayed link, `TestToolsAreNoSuccessorsOfAStoppedWriter` failed in 2 of 9 runs.

**How it showed.** An agent opened and closed a name while one node was paused. For as long as that agent ran, `writer list` called the name `connected`,
and `put` and `import` refused it without `--force`. This repeats on real processes.

**Cause.** A node lists a name from its first request on a connection until `CloseWriter`. The client sent that only to nodes that had answered its `Hello`, but it sends fences before the answer.
`CloseWriter` also overtook a large write in flight, which then listed the name again.

**Fix.** `CloseWriter` goes to every connection, established or not. If bulk messages are undelivered, a second one follows them. There is no cost, and no change of format.

**Tests.** `TestCloseReachesANodeThatHasYetToAnswerItsHello` and `TestCloseFollowsALargeWriteInFlight`.
