# Closing a client hid the effect of its open

**Found by** the [sixth check of the promises](../../measurements/promise-check.md#sixth-check), on real processes.

**How it showed.** `Client.Close` ran during `OpenWriter`, which failed with `ErrClosed` alone. That promises no effect, but the open had fenced the name's earlier writer in 18 of 167 calls.
Nothing withdrew it, so a name without a lease stayed alive in an epoch that no process held.

**Cause.** A blocking call returns when the client is closed, without cancelling its operation. Only a cancellation withdraws an open and marks its error as unknown.
The simulator drives the writer below the root package, so it never ran that code.

**Fix.** `Close` first cancels each open in progress, and waits for those calls. One that succeeds is closed with the other writers, and the existing wait for withdrawals covers the rest.
Marking the error as unknown would have been shorter, but would have left the name alive.

**Test.** `TestCloseDuringOpenWriterReportsItsEffect`.
