# A failed `Adopt` or `OpenWriter` took effect

**Found by** the writer's tester, a model.

| how it showed | cause | fix |
|---|---|---|
| `Adopt` returned `ErrUnavailable` and had won. Neither name's scan had the 100 players | The writer learned its adoptions only from replies | The error matches `ErrOutcomeUnknown`. The writer keeps the command, and repeats it before a listing or a refusal |
| `Adopt` on a closed writer returned `ErrClosed`, and 106 of 800 were applied | The command overtook the close | A stopped writer sends nothing, and `Close` ends its commands with an unknown outcome |
| A failed open made a lapsed name alive, or a closed one lapsed | Only an open that had received its epoch closed it, with one unconfirmed message | The client withdraws the open by its ID until the controller answers. A withdrawal that comes first blocks the open. `Client.Close` waits up to 1 s for it |

The search for the same mistake found a fourth: a winner whose reply was lost and whose epoch then ended got a plain `ErrFenced` for its retry. The controller now marks that refusal.

A repetition is the only way to resolve an adoption, since its first request may arrive at any time. It runs on demand and not in the background, so that a zone that has given up leaves the keys to other rescuers.

I rejected an epoch that stays provisional until its first use. The confirmation can be lost as well, and would then fence a running writer without a lease.

**Cost.** One commit for each failed open, which the next open of that name waits for. A scan waits for the controller while an adoption is undecided.

**What remains.** If the process dies before the withdrawal, or is cut off for longer than the new lease, the name looks as after a successful open and a crash. The call has reported an unknown outcome.

**Tests.** `TestUndecidedAdoptionIsResolvedByLaterCalls`, `TestClosedWriterAdoptsNothing`, `TestOpenWithoutReplyIsWithdrawn`, `TestWithdrawalPrecedesOrUndoesItsOpen`, `TestRefusalOfAnEndedWinnerIsNotDefinite`.
