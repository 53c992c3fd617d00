# Dispose threw a write's error that the program had handled

A model that built a game against `0b590d3` caught `NotOwner` from `Wait`, and the process then ended in the writer's `using`.
The C library left every failed write for the next flush or close, since it could not know whether the caller had looked at the future. Go omits one that `Wait` has returned.

The library now keeps a failed write's future until the caller has observed or freed it, as it did for a flush, and omits the observed ones.
A successful write costs nothing more. `test_observed_failures` in `calls.c`, and `CheckHandledErrors` in `Runtime.cs`, test it. [windows.md](../../decisions/windows.md#tasks) has the rejected option.
