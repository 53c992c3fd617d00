# Under TLS, a repeated flush confirmed a failed write

**Found by** the connectors' tester, a model.

**How it showed.** After a failed `RKV.SETASYNC`, a TLS client sent `RKV.FLUSH` twice to a paused agent. The replies were `NOTOWNER` and `OK` in 22 to 27 of 30 attempts.

**Cause.** A command is a [receipt](flush-repeated-on-its-connection.md) of the error only if no input was unread when the reply was sent. That check covered the kernel and the read-ahead buffer, but not the records that `tls.Conn` had buffered.
On any socket it also missed bytes that the goroutine that reads ahead had taken from the kernel and not yet appended.

**Fix.** The check reads ahead until that yields input, or until the read under TLS finds the kernel's queue empty. Only then does no layer hold a command. The same run repeats the error in 30 of 30 attempts.

**Cost.** The reply to a failed flush may wait for one goroutine switch.

**Test.** `TestFlushInABufferedTLSRecordRepeatsTheFailure`.
