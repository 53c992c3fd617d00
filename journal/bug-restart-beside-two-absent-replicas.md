# A restart beside two dead replicas of five stopped the controller

**Found by** the membership tester, a model, on real processes.

**How it showed.** Two nodes of five were dead and removed from every range. After a clean restart of a third, there was no leader, and half of the keys were unwritable until the override.

**Cause.** The restarted A could have formed a majority with the absent D and E, and have been rolled back since. B and C cannot rule that out.
[Exclusions](bug-refused-connection.md) do so beforehand, but existed only for 3 replicas.

**Fix.** Three replicas of five now exclude the other two, when both meet the conditions for one of three.

1. A ignores both D and E. One would not do, since the other could lead all three.
2. A stops ignoring them only once B or C has durably withdrawn, or has lost its replica. Neither ever returns to an exclusion's number.
3. So if both B and C keep the exclusion on A's disk after A's start, no later state of A has worked with D or E. Any other majority includes B or C, which attest for themselves.

**Rejected.** Ending only when both partners have withdrawn lets one attest alone, but D could then not replace a dead B.

**Wrong guess.** That each of the three hears the other two. Followers hear only their leader, so they now take the second partner from its proposal.

**Cost.** If B and C both fail and D and E return, the three have no leader until B or C returns, or until the override. Restarted, D and E waited anyway; cut off, they did not.
A restart still waits beside two silent machines that vote in one range, until `--replace-after`. An exclusion has one more field in wire format 4.

**Tests.** `TestReplicasRestartWhileTwoOfFiveAreDead`, `TestBothExcludedReplicasAreIgnored`, `TestTwoExcludedReplicasFormNoMajorityUntilOnePartnerKnows`, `TestOnePartnerOfTwoAttestsToNoDisk`.
