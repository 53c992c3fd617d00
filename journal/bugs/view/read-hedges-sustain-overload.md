# Hedged reads sustained an overload

**Found by** the run at full size.

**How it showed.** With 237 nodes and 10,000 clients on a network limited in packets, about 9.9 million plain reads had 62 million hedges, and 4.6 million timed out. 11 million writes had 0.4 million.

**Cause.** The hedge delay of reads ended at 500 ms, so every slower read went to all three voters. That explains at most 20 million hedges.
The others were repeats after a refusal or a disconnect, beside an open attempt, which only the voter's backoff delayed.

**Fix.** The delay has the bound of writes, 5 s. Once a read has sent three requests, a repeat beside an open attempt waits for that delay too.
Until then a delay takes at most half of the remaining timeout, so that the last voter is asked in time.
In the simulator, 30 reads of voters that take 2 to 2.5 s make at most 33 requests instead of 90, and a read that two voters refuse makes 3 instead of 52. The run has not been repeated.

**Rejected.** The comparison of writes needs each voter's latency, and a client that reads little in a large ring has no samples of most voters. The higher bound alone left 25 requests for the refused read, and missed the last voter.

**Cost.** While over a tenth of a client's reads take more than 250 ms, and for up to about 20 fast reads afterwards, it leaves a silent voter that is not suspected after up to 5 s instead of 500 ms.
Only replies are samples, so a read that times out still asks all three voters.

**Tests.** Those of `internal/client/view/read_hedge_test.go`.
