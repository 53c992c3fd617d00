# The changes omitted an unfinished adoption

**Found by** the tester of the archive as a lead, and reproduced by a tester of the operator's tools, both models.

**How it showed.** A zone adopted another, and was killed before it had written all keys. A new snapshot named the adopter for every key, and a consumer of the changes kept the former owner for most.

**Cause.** An adoption changes the owners of keys with no write. A snapshot resolves each record by the adoptions of its cut, but a batch had only the records that had changed.

**Fix.** A batch whose cut has an adoption that the previous cut lacks also has the keys that this covers, from the state at its cut. A standby needs none of that, since it stores the adoptions.

**Attempt.** Reporting the record's own owner everywhere makes the two tables equal, and both differ from the cluster.

**Cost.** Such a batch reads the headers of all keys of its prefix and partition, and the values of the adopted ones. In a large archive that delays the consumer after each adoption, by a time that was not measured.

**Tests.** `TestConsumerOfChangesHasTheOwnersOfItsCut`, `TestKnownAdoptionRepeatsNoKey`.
