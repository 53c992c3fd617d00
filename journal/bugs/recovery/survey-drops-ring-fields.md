# `recover` took its own recovery for another command's

**Found by** CI on a loaded machine, before any release: `recover` ended with "the cluster was replaced or recovered by another command".

**Cause.** The command fetches a ring, and then asks each node for a newer one with `InspectDisk`. That reply encoded only the fields of wire format 4.
So a ring that changed between the two requests arrived without its recovery's ID and its flag for withheld keys.

**Fix.** The reply uses the encoding of all other messages, and the partial one is no longer exported.

**Test.** `TestEveryMessageCarriesAllFieldsOfItsRing` fills a ring by reflection, and sends it in each kind of message that has one.
