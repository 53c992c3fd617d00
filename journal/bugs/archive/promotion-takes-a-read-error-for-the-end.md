# A promotion took an error of the bucket for the end of the archive

**Found by** the last tester of the operator's commands, a model.

**How it showed.** A gateway answered a listing with `200 OK` and no body. `promote` exited with 0 at cut 2 of 8, and so lost archived writes.

**Cause.** The XML decoder returns `io.EOF` for an empty body, and the bucket's error wraps that. The follower's stream also ended with `io.EOF`, which was tested with `errors.Is`.

**Fix.** The stream ends with an error of its own, `follower.ErrEndOfStream`. The promotion now fails, and can be repeated. It has no cost.

**Test.** `TestListingWithoutABodyIsNoEndOfTheStream`.
