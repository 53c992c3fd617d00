# Did the ownership and recovery redesigns remove code?

The aim was to remove more product lines than they added. **Ownership did, by 792 lines. The whole work did not: it added 248, and a part of 704 more.**

**Method.** The sum of `git show -M --numstat` over each part's commits, for Go, C++, C and C# files. It omits tests, `internal/testing`, `ringkvtest`, `bench`, `examples` and `scripts`, and includes comments and blank lines.
It omits the later splits into packages. An earlier estimate of 60 left no list of its commits, and could not be reproduced.

| part | commits | added | removed | net |
|---|---|---|---|---|
| Ownership | baa53bb9, 6c5a47b6, 0e2f85bb, af1aff8d, 8e8def02, c9651d4d | 1,994 | 2,856 | -862 |
| Its later fixes | 47ddb198, e3f44be3, 779a7b89, 21cbc911 | 126 | 42 | +84 |
| Deltas during an upgrade, deleted with this entry | | 16 | 30 | -14 |
| A restarted controller replica's partial majority | 358b99cf | 88 | 1 | +87 |
| Upgrades from 0.4 only, and trailing fields | 43ab2c71, 6bca2780, a0eee7f1, 8bdf7266, 80ddfcc5, 561f66fa, cd2d5d0d | 1,405 | 1,727 | -322 |
| Recovery and its tools | cc7cb0d2, 8a6d24f7, f0e9097b, e5c9a730, f03cbde2, 5bdc055a, 32817981, 024f3974, 4e25e3db, 1bc72193, b0ecfdbe, b475c9e1 | 3,784 | 2,776 | +1,008 |
| [What those two left to delete](../decisions/controller-modules.md) in the controller and the tools | d1a1d2e9, f0aec93e | 17 | 52 | -35 |
| The smaller wrong answers, and the limits | 7a6f187f, 5c4cab3d, 69081d0c, ce3c88fe, 5f09a800, 40aedf68 | 697 | 395 | +302 |
| Confirmed opens, in one commit with the watches of many names | 6d73ad80 | 1,209 | 505 | A part of +704 |

## What else could go

The writer was read whole, and its coverage taken under its tests and 150 seeds. The agent's ownership code was searched for the old mechanisms, and has only the remnant below.

| candidate | decision |
|---|---|
| Resolving deltas during an upgrade | Deleted. Since the redesign an open waits for format 5, and a ring's format never falls |
| The slot's floor as a proof that an unanswered create was not saved, 6 lines | Kept. The record's former owners prove nothing for an import's name or a message, whose lost replies would then end as unknown |
| The generation gap at the nodes | Kept while clients of 0.4 are supported |
| The agent's removal of the claim file of 0.4, 2 lines | Kept. The file would otherwise stay for ever |
