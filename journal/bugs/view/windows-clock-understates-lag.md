# The client's clock on Windows could understate lag

A model found it by reading, while it prototyped the port of `0b590d3`: Go's monotonic time advances in steps of up to 15.6 ms there, and lag allows for 0.25 ms.
It was not observed on Windows. The client now reads the performance counter. [windows.md](../../decisions/windows.md#the-clock) has the options, and `TestClockStepIsWithinTheDurationError` tests it under Wine.
