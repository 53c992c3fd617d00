# A conditional write ignored Config.Timeout

**Found by** the writer tester, a model, on real processes without a quorum.

**How it showed.** With a `Timeout` of 1 s and a deadline of 8 s, `Create` returned after 8 s, and `Put` after 1 s.

**Cause.** The timeout was applied only to a context without a deadline.

**Fix.** `conditional.Call.SendTimeout` ends a call that no node may have appended, as for a writer's blocking call. `Send` and `Call` use it too. It costs a timer for each call.

**Test.** `TestUnsentConditionalWriteEndsAtTheTimeoutDespiteALaterDeadline`.
