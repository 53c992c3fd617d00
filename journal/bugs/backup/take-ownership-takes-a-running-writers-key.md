# `--take-ownership` took a running writer's key without `--force`

**Found by** a tester of the operator's commands, a model.

**How it showed.** `delete --writer support --take-ownership KEY` deleted the key of a running zone, and exited with 0. `put` and `release` share that path.

**Cause.** The commands checked only the name in `--writer`, and then forced the acquisition. The manual of 0.5 says that another name's key needs the flag, and nothing about an owner that runs.

**Fix.** Without `--force`, a first acquisition forces nobody, and learns the owner and the version. The command checks that owner, or its adopter, as it checks its own name. It then forces only the version that it has seen, and checks again if there is a later one.
`import`, `restore`, `delete --prefix`, `writer retire` and `writer close` already had such a check. The other forced acquisitions are those of markers.

**Cost.** A script that edits an online player needs `--force`. So does a credential that does not cover the owner's name, since the nodes do not tell it whether that runs. A crashed owner's key takes 3 s more.

**Test.** `TestTakeOwnershipLeavesTheKeyOfARunningWriter` and `TestTakeOwnershipLeavesAKeyThatWasWrittenSinceItsCheck`.
