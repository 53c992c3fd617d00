# A slow range saved less the more clients waited, and a burst of large values never drained

**Found by** the tester of limits, a model, after a bulk load into 240 nodes had stalled.

**How it showed.** Beside two slow voters, 10,000 clients saved one key a second, and 40 clients 2,297. When 1,000 clients each wrote 1 MiB, most of what they sent was refused or dropped, and sent again.

**Cause.** A client chose its first window itself, and no window could be below one request of any size. Waiting clients also sent an epoch check each second, and polled each range with waiting keys.

**Fix.** The node grants every window, and pauses the clients beyond its queue until their turn. A large value waits for room. All ranges of a client share one rate of polls, and a range whose voters have all paused it has none.
[paused-clients.md](../../decisions/paused-clients.md) has the attempts, the figures and the costs.

**Tests.** `TestBulkLoadOfManyClientsKeepsTheRateOfAFew`, `TestBurstOfLargeValuesIsSentOnce`, `TestWaitingKeysCostNoMoreInManyRangesThanInFew` and `TestTenThousandClientsWithOneRequestEachAreNotRefused` fail without the fix.
`admission/turns_test.go` covers the order of turns, and clients that stop or close during one.
