# A pause shorter than `--timeout` fenced a tool

**Found by** the tester of the last fixes, a model, on real processes. The [fewer renewals of tools](../backup/import-fails-on-a-slow-link.md) caused it.

**How it showed.** An `import` with the default `--timeout` of 60 s was paused for 49 s, 14 s after its open, and failed with "writer is fenced".

**Cause.** The lease was `--timeout`, and a tool renews it four times per lease. A pause that started just before a renewal had only 45 s left.

**Fix.** The lease is 4/3 of `--timeout`, after that is limited to between 10 s and 10 minutes.

**Cost.** The names of a killed tool return a third later: after up to 80 s by default. Renewals are 20 s apart instead of 15 s, and a `recover` that loses a tool's epoch may fence it in that time.

**Test.** `TestToolLeaseOutlastsAPauseOfTheTimeoutBeforeARenewal`.
