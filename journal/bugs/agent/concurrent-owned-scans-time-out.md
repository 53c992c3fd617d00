# Concurrent `RKV.OWNED` commands timed out together

**Found by** the tester of clients and connectors, a model, as a lead.

**How it showed.** 200 connections sent `RKV.OWNED` over 20,000 keys, in a healthy cluster. 195 got `UNAVAILABLE`, and a `SET` took 1 to 2 s. At `544aa63`, 159 failed with `COUNT 10000`, and none with `COUNT 10`.

**Cause.** Each scan lists and sorts all keys on the client's one event loop. All advanced at the same rate, so hardly any ended within `--write-timeout`.

**Fix.** Under `--writer`, four such commands run at once, and the timeout of each starts when it does. If none ends for half of `--write-timeout`, the waiting ones run anyway, so an unavailable range does not block the keys of the others.

**Cost.** The 200 commands took 4.7 s with `COUNT 10`, and 34 s with `COUNT 10000`. In an outage, a waiting command gets its error up to one `--write-timeout` later.

**Tests.** `TestScanWaitsForASlotUnlessAllAreStalled` and `TestOnlyScansOfTheSharedWriterTakeASlot`.
