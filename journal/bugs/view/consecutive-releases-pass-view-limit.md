# Consecutive releases took a view past twice its limit

**Found by** a tester, a model, who suspected 2.5 times `MaxBytes`. A developer, also a model, confirmed the cause in the model cluster, with injected sizes. It was not staged on real processes.

**Cause.** While the keys of a failed watch leave, other watches may add `MaxBytes` to the size at which that release began. If the view was still too large at its end, the next watch failed, and its release began a new allowance from the larger size.

**Fix.** The releases share one allowance for as long as watches keep the view past its limit.

**Cost.** Those watches fail sooner. During one release the view can still hold the leaving keys and `MaxBytes` of new ones.

**Test.** `TestConsecutiveReleasesShareOneAllowance`.
