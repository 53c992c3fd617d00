# Confirmed messages were withheld without an error

**Found by** the tester of the connectors, a model. The restart was a stated limit.

| how it showed | cause | fix |
|---|---|---|
| go-redis repeated `RKV.RECEIVE` after a timeout, or a closed connection ran it late | The command removed what it returned | It takes a cursor, and removes nothing |
| It was empty after a restart | Nothing tied it to the subscriptions | The cursor names them, and gets `UNSUBSCRIBED` |
| A closed connection's `RKV.UNSUBSCRIBE` or refused `EXEC` ended a newer subscription | Only writes were ordered across connections | Both go through the order of writes |
| A release got `EXISTS` or `UNAVAILABLE`, in Go and C too | The submission ended the subscription | A failure starts it again |

**A wrong first fix.** The new subscription waited for the last operation in its key's queue, which could be the cancelled release itself. The tester's script showed that.

**Options.** Assigning each message to one cursor would keep the old distribution over connections, but an abandoned cursor could then take messages.

**Cost.** Programs must change. Several receivers of one `--writer` each get every message, so one thread should receive and distribute them.

**Tests.** `TestAgent` (the closed receiver), `TestMessagesSurviveLostAndRepeatedCommands` (`restart`, `closed-commands`), `TestSubscriptionsFollowTheWritesOfTheirAddress`.
The tester's scripts ran with cursors. The one for go-redis also runs its updates on Valkey.
