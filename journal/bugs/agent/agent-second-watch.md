# A second `RKV.WATCH` did not list the keys again

**Found by** the connectors' tester, a model.

**How it showed.** A program that took a used connection from its pool watched a prefix, and `RKV.CHANGES` returned no key.

**Cause.** A watch of a prefix that the connection already held did nothing. A test required that, against the manual.

**Fix.** Every `RKV.WATCH` marks the prefix's keys as changed. The test now requires them.

**Cost.** None.

**Test.** `TestReadsOfOneConnection/second_watch_of_one_prefix`.
