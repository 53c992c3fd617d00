# An import fenced an owner that had returned since its check

**Found by** the last tester of the operator's commands, a model.

**How it showed.** A zone without a lease was cut off while `import --merge` checked the names. It returned and saved a value. The import later reached its first key, fenced it, replaced the value, and exited with 0.

**Cause.** The import opens a name at the epoch that it has checked, which detects a new process. One that was only cut off returns with the same epoch.

**Fix.** A name that was open at the check is checked again before the page that first opens it, or before the fences of an exact run, which take 4,096 names at a time. Fencing all names right after the check was rejected: it ends the zone that this rule keeps.

**Cost.** One more check for each page that opens such a name. The import then fails after some of its writes. An owner that returns between that check and the open, within one page, is still fenced: the controller opens a name, and only the nodes know its connections.
An open right after the check would shorten that time, and not end it.

**Test.** `TestImportRefusesAWriterThatHasReturnedSinceItsCheck`. `TestImportFencesNoOwnerThatReturnsWithinAPage` shows what is open.
