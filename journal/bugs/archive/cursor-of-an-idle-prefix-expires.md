# The cursor of an idle prefix expired

**Found by** the tester who read the reports, a model.

**How it showed.** `ringkv changes --follow --prefix P` printed nothing for longer than the retention. A restart with its last cursor failed, although it had read every cut.

**Cause.** The command printed a cursor only with a change. The Go package yields empty batches, and was not affected.

**Options.** A line without a key would break a consumer of 0.5, and only after days. The archive cannot show that a prefix was idle in cuts that have expired.

**Fix.** Once a base follows the consumer's cursor, an empty batch prints a delete of `ringkv-archive/last-cut`, which no archive has. Consumers already accept the delete of a key that they never saw.

**Second attempt.** The first fix looked for a base in every 64th empty batch. A tester of the archive, a model, found that a retention of 24 cuts ends before that. The checks now follow the cuts' times: an eighth of their age apart, and from 1 to 30 s.

**Cost.** One line in a twentieth of the retention, whose key is outside the prefix. Up to one listing a second for a current consumer of an idle prefix, and one for 30 s of a backlog.

**Test.** `TestChangesRenewTheCursorOfAnIdlePrefix`.
