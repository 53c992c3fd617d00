# Closes during an outage were reported as lapses

**Found by** the tester of histories, a model.

**How it showed.** A client closed 400 leased writers while it was cut off, and reconnected within their leases. 144 were reported as lapsed.

**Cause.** Closes shared the limit of 256 with the withdrawals of failed opens, and the oldest was abandoned.

**Fix.** Closes have a limit of their own, above the writers that the controller can hold open. They cannot accumulate further, since no open succeeds during the outage.

**Cost.** Each unreported close is repeated until the controller answers.

**Test.** `TestEveryCloseIsReportedAfterAnOutage`.
