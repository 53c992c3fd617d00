# `recover` compared addresses as strings

**Found by** the operator tester, a model.

**Symptom.** `--lost LOCALHOST:7001` failed with the false "answers the other nodes, but not this command". `--source` was refused, and a repetition in another spelling would have started a second incarnation.

**Cause.** Only the lookup of the member ignored case and notation.

**Fix.** Each survey replaces the operator's addresses by those that the members advertise. It costs nothing.

**Test.** `TestRecoverAcceptsAnySpellingOfAnAddress`.
