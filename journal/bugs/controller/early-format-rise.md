# The controller's format rose while an old node was down

**Found by** the operator-tools tester, a model, on real processes.

**Symptom.** Five of six nodes were upgraded, and the sixth was stopped for 10 s and returned on the old release. A rollback of the five then either stalled, or gave two live writers one epoch.

**Cause.** `raiseFormatVersion` skipped a member that was down and had no controller replica. Format 3 skips an epoch at each adoption, and the old release replays the same log without the skip.

**Fix.** The format rises to the lowest version that the members report, and only while every member reports. That includes a replaced node, which may return on any release.
`status` warns with the addresses that the rise waits for, and with those of nodes that run an older format than the controller. `status --json` has `format_version`.
Only the step from format 2 resets the table's unconfirmed fences, so only that step waits for an idle log.

**Not built.** Making `64074c6` refuse a directory after a finished upgrade. It treats a controller snapshot that it cannot decode as damage and deletes it, which is worse. `544aa63` ignores every replica once its state has format 4.

**Cost.** A member that is lost during an upgrade delays the new rules until `ringkv leave` removes it.

**Tests.** `TestFormatVersionWaitsForStoppedMember`, `TestFormatVersionRisesOnceLostMemberHasLeft`, `TestRaiseFromFormatVersion3KeepsUnconfirmedFences`.
