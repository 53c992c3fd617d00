# `import` overwrote the saves of a zone that started after its check

**Found by** the operator tools' tester, a model.

**How it showed.** A zone started after `import` had found no live writer. The import fenced it, or took its keys, and replaced values that the zone had been told were saved. `--force` was not given.

**Cause.** The liveness check ran once, before an import that can take hours.

**Fix.** The import records each name's epoch before that check, and opens the name only at that epoch. A name that has none is checked again just before its first open.
Before it changes a key of another owner, it checks that owner, acquires the key, and checks again: the second check sees every process that can have written the key. If one has started, the import releases the keys unchanged and fails.

**Cost.** Two liveness checks and one more write for each batch that displaces an owner. A zone that starts between the two checks must acquire its keys again.

**Test.** `TestImportSparesAWriterThatStartsAfterItsCheck`.

**Two more faults,** found in this fix by the ownership tester, a model. A key that had no owner at the second read was taken by force all the same, so a player who logged out and in lost a save.
And the first error cancelled up to 511 other keys between their acquisition and their release, which left them with the import's name.
Now only a key with a checked owner is forced, and its value must be the one that was read. A started key is always finished, so an interrupt can take a timeout longer. `TestImportBesideLoginsLosesNoSaveAndLocksNoKey` shows both.

A third tester, a model, showed that a zone's forced acquisition in that window keeps the value. It leaves a second gap in the generation, for which the import now releases the key unchanged and fails:
`TestImportDoesNotOverwriteAKeyThatAZoneTakesByForceMeanwhile`. That zone has still lost the key, and must acquire it again. Only an acquisition that names the expected owner could avoid that.

**The second gap was no evidence.** On an overloaded machine that test failed once, naming a key that nobody had taken. A zone's listing settles the import's open promise by rewriting the old record above it,
and the import's repetition then leaves a gap of its own. With zones that start in a loop, and the import or a node paused for 0.3 to 0.6 s at a time, 3 of 9 imports failed at generation 20,002, with the value unchanged. Without pauses, none of 3 did.

The import now names the owner that it may displace (`admin.ForceOnlyFrom`), and the writer compares that with the record that phase 1 finds. The count of gaps is deleted, and 9 of 9 such imports succeed.
A zone that forces a key meanwhile now keeps it, which the test requires.
