# Crashed writers without a lease fill the table of names (open)

**Found by** the project, on a real cluster.

**How it shows.** After about 60,000 such names of 16 bytes, `OpenWriter` of a new name fails with `ErrTooLarge`. `status` warns from 75%, and `ringkv writer close` frees them.

**Cause.** Nothing ends an epoch without a lease.

**Why it stays.** The controller cannot tell a crashed writer from one that is cut off. Closing it fences a running zone, which was an earlier bug. Evicting it unfenced only moves the limit to the nodes' tables, which must keep an open name too.

**Test.** `TestCrashedWritersWithoutALeaseLeaveRoomForNewNames`, expected to fail.
