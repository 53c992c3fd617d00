# `ringkv_take_changes` did not return while commits kept coming

**Found by** the clients' tester, a model.

**How it showed.** With 200,000 watched keys and 22,000 commits a second, one call took 14 s, until the writer stopped.

**Cause.** The call reads again whatever a commit has overlapped, and each attempt also takes the newest changes. Once an attempt lasts longer than the gap between commits, none succeeds. `ringkv_get_many` had the same loop for many keys of one busy tag.

**Fix.** After 8 attempts, either call takes the table's write mutex for the rest. The longest of 824 calls under that load then took 0.35 s, on a loaded machine.

**Rejected.** Leaving the overlapped buckets to the next call: a busy tag would never be returned.

**Cost.** Such a call delays the view's updates until it returns. `ringkv_get` still takes no lock.

**Test.** `test_constant_groups` in `table.cc`.
