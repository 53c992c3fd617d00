# Only a confirmed open changes a name's state

## Problem

A closed name could be reported as lapsed, and then adopted. An `OpenWriter` with a lease got its epoch, failed, and its withdrawal was late.
To the controller that equals a writer that has opened and crashed. 0.4 kept a chain of 4,096 recent opens with six flags each, hid ends from watchers for 3 s,
and restored states when withdrawals arrived in any order. It still guessed wrongly once a withdrawal took over 3 s.

## Options

| option | verdict |
|---|---|
| Wait longer for withdrawals | A client that is cut off or dead never sends one |
| Let a late withdrawal turn a lapse into a close | The name may have been adopted meanwhile |
| State it as a limit | It is avoidable |
| `OpenWriter` waits for a confirmation, and fails if that times out | The same fault, one message later: the confirmation commits, and its reply is lost |
| `OpenWriter` returns at once, and only the first write waits | A writer that crashes right after its open would not lapse, which surprises users |
| **`OpenWriter` waits for the confirmation, but can no longer fail** | Chosen |

## The rule

An unconfirmed epoch is treated as a tool's epoch already was: when it ends, the name returns to its earlier state. That state is one flag, which each open copies from its predecessor,
so the order of withdrawals does not matter. The client confirms once its fences are stored. If the caller's deadline passes during that commit, the open succeeds, and the writer
holds its writes until the commit. An adoption confirms its adopter. Watches report the reserved epoch, and `Adopt` needs that epoch, so it also covers what a tool has written.

The chain, the deferral and the restored state are deleted. A withdrawal is now only a close that names its open by ID. It is kept because it ends an unused epoch at once,
and because clients of 0.4 send it. Those clients confirm nothing, so their opens count at once, and two of their failed opens that overlap can leave the wrong state.

**Cost:** one more Raft commit for each open. A withdrawn open now also fences a running predecessor without a lease, which the contract always allowed.

## A mistake

The confirmation was first left out of the names that an entry changes. A recovery then restored the open but not its confirmation, and a crashed zone was reported as closed.
