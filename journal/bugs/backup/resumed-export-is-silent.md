# A resumed export did not say that it was of an earlier instant

**Found by** the operator tools' tester, a model.

**How it showed.** An export was killed before its first key. The next one printed no notice, and lacked a write from before its start.

**Cause.** The notice depended on the number of keys that were kept.

**Fix.** It depends on whether the cut was kept, and names that instant.

**Cost.** None.

**Test.** `TestExportReportsAnEarlierCutAlsoIfItHadNoKey`.
