# The README's `put` made the C++ and C# examples crash

**Found by** the studio tester, a model.

**How it showed.** After `ringkv put --writer zone-1 player/42 '{"hp":100}'`, both examples ended with a parse error.

**Cause.** They load the keys of `zone-1` under `player/` as integers.

**Fix.** Their players are under `example/player/`.

**Test.** `TestLibrary/C++_zones` and `C#_zones` run that command first.
