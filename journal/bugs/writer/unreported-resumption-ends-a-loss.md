# An adoption's unanswered acquisition ended a loss

**How it showed.** Seeds 81510136 with `-ticks` and 81113896, the only failures in 78,859. A name lost a key, and adopted the name that had taken it. `Adopt` omitted the key, and the name then wrote it, against O1.

**Cause.** The adoption's acquisition, a resumption, was saved, which took the adopter off the former owners, but its reply was lost. The value then expired, and the repetition was refused.
Every other operation reports that as `ErrOutcomeUnknown`. A resumption was exempt, because it "changes neither value nor name". That was true until adoptions became losses, and nobody revisited the exemption.

**The rule.** An operation that may have been saved is reported as refused only if each of its records repeats the value, the owner's name and the former owners. That leaves one case, a scan of the name's own key.
The writer notes each acquisition's `Effect`, and `Adopt` and `Writer.Scan` end with `ErrOutcomeUnknown` if they omit a key whose loss they may have ended. They yield the other keys first.

| path | before | now |
|---|---|---|
| Resumption of an adopted key, unanswered | Refused. Besides O1, that broke O2: the refused call had listed a former owner | Unknown |
| A resumption that the scan cancelled, because its range was late or its caller stopped, and then repeated | The repetition was refused, and the key omitted | The sequence ends with `ErrOutcomeUnknown` |
| The agent's read within `INCR`, `EXPIRE` or `SET KEEPTTL` | Ended the loss, even if the command then failed. `SET KEEPTTL` replaced a value that its client had not seen | Refused, like the put that follows |
| `Acquire`, with or without `Force`, at an origin, or in a group; `IfAbsent`; a release that keeps the value; conditional updates | Unknown already | The same |

## Options

| option | result |
|---|---|
| Cache the loss before the resumption (779a7b89) | Fixed the first seed only: a new process has no cache. It added a condition to a wrong rule, and is deleted |
| Repeat the resumption as an acquisition of the absent key | It is then saved, but `Adopt` yields no absent key, so the program still learns nothing |
| A resumption keeps the name listed, and its next put drops it | A yielded key that expires before that put is refused, against O2 |
| Acquire a lost key only when it is its turn to be yielded | Closes the first case below, but takes several round trips for each key in sequence. Neighboring zones have lost many of each other's players |
| Refuse to resume a lost key without a value | The adopter's commit of `gold` and an absent `offer` then fails whole, which is the second fault of [the first design](../../decisions/former-owners.md#what-the-first-design-had-wrong) |
| End the sequence after every unknown resumption | More failed takeovers for nothing: without a loss, the key was the name's since the adoption |

**What remained in 0.5,** and [is fixed in 0.6](scan-acquires-ahead-of-its-caller.md). A sequence that the caller stops has acquired keys ahead of the last that it yielded. An adopted key that is owned and has no value is acquired, and not yielded. A later `Writer.Scan` does not know what an earlier sequence acquired. O1 names both calls as the end of a loss, and [the review](../../measurements/test-review.md#the-end-of-a-loss-by-an-adoption) has each case.

## Tests

The market has a step in which a former holder acquires in any way, loses the reply, and writes from a new process. With the old exemption planted (`unanswered-adoption-is-refused`), 3 of 1,500 seeds fail, against 2 of 78,859 without the step.
`TestAcquisitionThatIsSavedAndExpiresUnansweredIsNotRefused` is the directed scenario. The checker is unchanged.
