# A subscription was overtaken, and a close dropped sends

**Found by** the tester of the connectors, a model.

**How it showed.** `ringkv_unsubscribe` or `ringkv_release` just after `ringkv_subscribe` left the subscription in 31 to 38 of 40 trials. `ringkv_close` returned `RINGKV_OK` and lost a send and a create in 20 of 20.

**Cause.** Each of those calls started a goroutine, which nothing ordered or awaited.

**Fix.** A subscription is registered at once, and loads after the earlier operations of its address. Sends and conditional writes run in call order for each key.
The close waits for them, though not for the reply of a call, and returns the first failure that no wait has returned.

**Cost.** One client's conditional writes of one key are no longer combined. A close can now fail with `RINGKV_EXISTS` or `RINGKV_CONFLICT` of a call whose future was ignored.

**Tests.** `TestLibrary/messages`, `TestSubscriptionsFollowTheWritesOfTheirAddress`.
