# The expiry of prefixes stalled tracking connections

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** With 800,000 tracked keys, a connection with 5,000 prefixes closed. Cached `GET`s then took up to 4.4 s.

**Cause.** The agent compared each tracked key with each expired prefix, under the mutex that every tracked read needs.

**Fix.** The index of tracked keys is a B-tree, so a prefix costs only its own keys.

**Failed attempt.** One hash lookup for each tracked key still stalled a `GET` for 1.1 s.

**Cost.** A lookup in that index is logarithmic.

**Test.** `TestManyUnwatchedPrefixesInvalidateOnlyTheirKeys`.
