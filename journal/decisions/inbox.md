# Messages to an owner

## The problem

Nothing let a process ask an owner to change a key. The obvious design for a shop's gifts credited 3,507 for 2,000 orders, and the manual's trade needed 65 lines and lost gold after a restore.

## The rules

1. `Send` is a [`Create`](conditional-writes.md) of `inbox/ADDRESS/ID`, and an existing key is success.
2. `Ack` is a member of the owner's commit, which must also write the address. It replaces the message by a receipt, **if its phase 1 finds the message**.
3. If a commit with an `Ack` or a `Send` fails, later writes of its keys fail until they are acquired. That includes a failure before the submission, and writes that are already queued.
4. `Batch.Send` writes an owned entry. One commit then creates the message and an owned marker, if the marker is absent. The entry is deleted, and then the marker.
5. `Subscribe` loads the address with the prefix. A view shows no part of a commit, so one that has this writer's acquisition has every earlier receipt.

The prototype's `Ack` had no condition, and exactness rested on rule 5 and on the program's never acknowledging twice. Phase 1 of the message runs anyway, so the condition costs only the value in its reply.
Rule 5 now only prevents failed commits, except for a message with a TTL, whose `Ack` also accepts an absent key.

## Options

The figures are the prototype's.

| option | why not |
|---|---|
| A queue in the nodes | Ordinary keys carried 16,000 messages/s |
| One key with all messages of an address | 640 writes/s |
| Acquire each message | Exact too, but it delivered in 8.3 ms instead of 3.8, owners force each other, and each message retains a tombstone |
| No receipts | 7,449 of 8,000 orders were applied twice |
| Receipts for trades, in place of markers | A sender that is down past their TTL pays twice. With neither, 2 of 6,159 transfers were repeated |

## What went wrong

- A transfer was first registered when its commit was acknowledged. A listing could finish the entry before that, and it would then be sent again. It is now registered before the commit. This was found by reading.
- The first 600 seeds found [an older bug of adoptions](../bugs/writer/adoption-ends-a-loss.md).

## Checks

A third of the simulator's seeds run shops and zones that are killed, fenced, forced and adopted, and that ignore errors. Every backup and archived cut must balance too.
