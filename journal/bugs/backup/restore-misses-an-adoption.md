# A restore left keys with a zone that had adopted them during its checks

**Found by** the tester of the restore's fixes, a model.

**Symptom.** `restore --force` exited with 0, and the restarted owner got `NOTOWNER` for 28 to 70% of its keys.

**Cause.** The destination listed the adoptions once, in the check pass. An adoption changes no record until its adopter rewrites it, so both comparisons after the fences found those keys equal.

**Fix.** `SettleWrites`, which precedes each comparison, discards the list.

**Cost.** Two more requests to the controller.

**Test.** `TestComparisonsOfARestoreSeeEveryEarlierAdoption`.
