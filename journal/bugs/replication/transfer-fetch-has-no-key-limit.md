# The fetch of a transfer had no limit on its key bytes

**Found by** a model, by reading. No stall was staged.

**Cause.** A source is silent until a whole `Fetch` has arrived, so `99964aff` limited the keys of one to 64 KiB. It left out `fetchListedValues`, whose 1,024 keys could take 1 MiB.

**Fix.** It has the same limit. So have the fetches of one interval of the repair of corrupt values.

**Cost.** Keys of over 64 bytes take more requests, and a repair of many such keys more intervals.

**Tests.** `TestFetchOfATransferLimitsItsKeyBytes` and `TestFetchOfARepairLimitsItsKeyBytes`.
