# Four C functions crashed on NULL arguments

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** `ringkv_get` and `ringkv_get_many` ended in SIGSEGV for a key with NULL data and a length. So did `ringkv_get_result` and `ringkv_get_writer_events` for a NULL `count`.

**Cause.** Only queued calls checked their arguments.

**Fix.** The reads return `RINGKV_INVALID`, and the other two NULL.

**Cost.** One comparison for each key that is read.

**Test.** `TestLibrary/calls`.
