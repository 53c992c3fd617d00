# `writer retire` denied a name that owned keys

**Found by** the operator's tester, a model.

**How it showed.** After 60,000 other names, it answered "no writer was ever opened", and the keys stayed owned.

**Cause.** The check against misspelled names read only the controller's table, which evicts closed names.

**Fix.** The leader also looks in its node's table of fences, which keeps a name much longer. Once the nodes have forgotten any name, after about 330,000, every name is accepted.

**Cost.** From then on, a misspelled name is retired with 0 keys.

**Test.** `TestEvictedNameCanBeRetired`.
