# `import` of many names failed on a slow link

**Found by** the tester of writer names, a model, on real processes. The [lease of tools](../operations/killed-tool-keeps-names-alive.md) caused the first case.

**How it showed.** An import of 4,000 owners failed at 2 Mbit/s with "no reply". At 1 Mbit/s it had also failed before that lease, in 3 of 4 runs.

**Cause.** Each name was renewed every 3 s, whatever its lease, which saturated the link. And the check for live writers before a page failed unless a node listed all its writers within 1 s.

**Fix.** A tool renews four times per lease, and the lease of an import is at least 0.1 s per open name. A poll that no node answers is repeated with twice the timeout.
The import then took 28 s at 2 Mbit/s, as before the lease, and 72 to 79 s in 4 of 4 runs at 1 Mbit/s.

**Failed attempts.** Fewer renewals were enough at 2 Mbit/s. At 1 Mbit/s, repeated polls of 1 s failed in 7 of 8 runs. Doubled timeouts without the longer lease finished none of 4 runs in 95 s.

**Cost.** The names of a killed import return after up to 9 minutes with the default `--timeout`. A `recover` that loses a tool's epoch may fence it before its next renewal, and the tool must then be run again.

**Tests.** `TestToolRenewsFourTimesPerLease`, `TestLeaseGrowsWithTheNumberOfOpenNames` and `TestPollIsRepeatedIfNoNodeAnswersInTime`.
