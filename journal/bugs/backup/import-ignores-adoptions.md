# `import` took the keys of a running adopter

**Found by** the operator tools' tester, a model.

**How it showed.** A zone had adopted another, and had not yet acquired every key. `import --released` replaced its saved values without `--force`. An import with owners failed halfway through a player.

**Cause.** A read shows the former owner until the adopter writes the key. The import asked whether that name was running.

**Fix.** The import lists the adoptions. For a key of an adopted name it reads the epoch of its record, which decides the owner. It does so in its check, in a resumption, and again before it takes a key.

**Rejected.** Going by names alone would refuse for good the keys of a name that was adopted and then opened again.

**Cost.** A few requests for each batch that has such keys. Every credential may list the adoptions, which hold only names; a writer credential's import of owned keys needs upgraded nodes.

**Test.** `TestImportKnowsTheOwnerOfAKeyInAnUnfinishedAdoption`.
