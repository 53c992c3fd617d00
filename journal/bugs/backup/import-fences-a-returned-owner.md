# An import fenced an owner that had returned since its check

**Found by** the last tester of the operator's commands, a model.

**How it showed.** A zone without a lease was cut off while `import --merge` checked the names. It returned and saved a value. The import later reached its first key, fenced it, replaced the value, and exited with 0.

**Cause.** The import opens a name at the epoch that it has checked, which detects a new process. One that was only cut off returns with the same epoch.

**Fix.** A name that was open at the check is checked again before the page that first opens it. Fencing all names right after the check was rejected: it ends the zone that this rule keeps.

**Cost.** One more check for each page that opens such a name. The import then fails after some of its writes. An owner that returns between that check and the open, within one page, is still fenced.

**Test.** `TestImportRefusesAWriterThatHasReturnedSinceItsCheck`.
