# Two commands accepted arguments that cannot work

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** `export ''` wrote a whole backup to `.partial`, and then failed. `credentials generate --hosts a:7000` issued a certificate that no client could match.

**Cause.** Neither argument was checked.

**Fix.** Both are refused at once, with the cause.

**Tests.** `TestInvalidArguments`, `TestHostThatNoClientCouldMatchIsRefused`.
