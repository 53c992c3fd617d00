# The exit of a .NET process closed its leased writers

**Found by** the tester of the clients, a model.

**How it showed.** With the binding in a collectible `AssemblyLoadContext`, `Environment.Exit(1)` left the writer `closed`, so no zone adopted it.

**Cause.** .NET raises `Unloading` for every context at the end of the process, and does so before `ProcessExit`.

**Options.** Closing in a thread that waits for the context to leave `AssemblyLoadContext.All` uses only public calls, but `Unload` would then return before the close.

**Fix.** The handler looks for the runtime's `OnProcessExit` in its stack. That name is internal, so the test guards it.

**Test.** `TestLibrary/C#_unload`, which needs the .NET SDK.
