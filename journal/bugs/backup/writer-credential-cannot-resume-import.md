# An import with a writer credential could not resume

**Found by** the operator tools' tester, a model. [The fix that gave each import its own name](imports-fence-each-other.md) caused it.

**How it showed.** The rerun was denied, and up to 512 keys stayed with the name of the interrupted run.

**Cause.** With two names to check, the import asked for all names, which only an operator may.

**Fix.** With another credential it asks for each name.

**Cost.** One request to each node for each name.

**Test.** `TestWriterCredentialImportsTheKeysOfAnInterruptedImport`.
