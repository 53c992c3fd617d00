# The release's archive lacked the upgrade steps

A model that followed the manual of an archive of `0b590d3` was sent to `CHANGELOG.md`, which `scripts/release.sh` did not copy. Every link to the source or the journal was dead too.

The archive now has the changelog, `ringkv.h` and `RingKV.cs`, and the script turns each other such link into a path. `TestRelease/manual` follows every link to its file.
