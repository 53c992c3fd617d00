# Saved payments stayed in an outbox for ever

**Found by** the studio, archive and operator testers and the one who adapted other systems' reports, all models. Two further causes were leads of the writer tester, a model, from the code.

**Symptom.** Payers had paid, and the payee got nothing, after commands that all succeeded: `writer retire` of a crashed zone, an open and a close of its name, `restore --released`, `import --released`, and a forced restore of a retired name.

**Cause.** Only its owner delivers an entry.

- `retire`, `restore` and `import` treated entries as any other key, and removed that owner.
- `Close` and `Stats` ignored the listing that an open starts, and `Close` dropped its timeout silently.
- An entry whose range was listed after that of its absent marker was skipped.
- An absent marker that another name had acquired refused the transfer for ever.

**Fix.** Whatever removes an owner delivers first, or fails.

| who | does |
|---|---|
| `writer retire`, `writer close --force` | Run the outbox under the name |
| `restore`, `import` | Deliver the entries that they write without an owner, after their last write, since a marker may be on any page. With a prefix they refuse such entries: the payer or the marker may be outside it |
| `Close` | Waits while the outbox makes progress, and otherwise returns `ErrUnavailable` |
| `status`, `writer deliver` | Name and deliver the entries without an owner, or of a name whose last epoch has ended |

All use the writer's own outbox, so the marker still makes each delivery exact.

**Rejected.** One delivering name that takes entries by force: a writer that has lost an entry can still commit its message after the taker has deleted the marker. So an owned entry is delivered only under its owner's name, whose open is the fence.
Nodes that deliver entries would need commits across ranges.

**Cost.** `Close` can wait 10 s instead of 1 s, and fails for a writer that was opened while a range had no quorum and could never list its outbox. `status` of a healthy cluster scans `outbox/ringkv/`, and lists the writer names if that has a key.

**Tests.** `TestEveryEndOfANameDeliversItsOutboxOnce`, `TestStatusNamesStrandedEntriesAndOneCommandDeliversThem`, `TestCloseReportsAnOutboxThatItCannotDeliver`, `TestAbsentMarkerOfAnotherNameBlocksNoTransfer`,
`TestEntryThatIsListedAfterItsAbsentMarkerIsDelivered` and `TestRestoreDeliversTheEntriesThatItWritesWithoutAnOwner`.

**Scripts.** Those that trade through an agent ran as adapted copies, with the IDs and cursors of 0.6 and otherwise the same checks. `released-import-strands-payments` looked for an entry after the import, which now delivers it, so its copy looks in the import's dry run.
The two that import in place pass with the refusal, and also with `--exact`.
