# `export` replaced a symbolic link, and left the old backup at its target

**Found by** the tester of upgrades, a model.

**How it showed.** `export LINK` exited with 0. The link became a file, and its target, perhaps on a backup volume, kept the old contents.

**Cause.** The check of the existing file followed the link, and the final rename did not.

**Fix.** The command refuses a link, and names its target. Following it would let whoever can create the link choose the file that the operator's account writes.

**Test.** `TestExportRefusesASymbolicLink`.
